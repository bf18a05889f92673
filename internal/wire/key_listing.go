package wire

import "encoding/binary"

// OpListKeys is the short name of the operation type that lists Redis keys.
const OpListKeys = OperationType_OPERATION_TYPE_LIST_KEYS

// A listing position is a partition hash in big-endian order, and then a suffix that only storage nodes interpret.
const (
	ListingHashBytes = 8
	// ListingCursorBits is the number of high bits of a hash that a Redis cursor can hold.
	ListingCursorBits     = 52
	maxListingSuffixBytes = 3 * MaxKeyBytes
)

// NewKeyListing returns the operation that lists up to limit keys from position on.
func NewKeyListing(position []byte, limit uint32) *Operation {
	return &Operation{Type: OpListKeys, PartitionKey: position[:ListingHashBytes], Value: position[ListingHashBytes:], Options: &OperationOptions{Limit: limit}}
}

// getListingHash never returns the hash of the metadata shard.
func (x *Operation) getListingHash() uint64 {
	var hash [ListingHashBytes]byte
	copy(hash[:], x.PartitionKey)
	return max(binary.BigEndian.Uint64(hash[:]), MetadataHash+1)
}

func validateKeyListing(operation *Operation) *Result {
	if len(operation.PartitionKey) != ListingHashBytes || len(operation.SortKey) > 0 || operation.Options == nil {
		return NewFailure(CodeInvalidArgument, "a key listing needs a partition_key of %d bytes and options, and has no sort_key", ListingHashBytes)
	}
	if failure := checkSize("position", len(operation.Value), maxListingSuffixBytes); failure != nil {
		return failure
	}
	if failure := operation.Options.PartitionQuery.validate(); failure != nil {
		return failure
	}
	return validateOptions(operation.Type, operation.Options)
}
