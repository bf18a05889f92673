package wire

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unsafe"
)

// OpReadChanges is the short name of the operation type that reads one shard's changes.
const OpReadChanges = OperationType_OPERATION_TYPE_READ_CHANGES

// Short names of the codes of the change feed.
const (
	CodeCursorExpired = Code_CODE_CURSOR_EXPIRED
	CodeCursorInvalid = Code_CODE_CURSOR_INVALID
	CodeFeedDisabled  = Code_CODE_FEED_DISABLED
)

// Short names of the mutation types.
const (
	MutationPut          = MutationType_MUTATION_TYPE_PUT
	MutationDelete       = MutationType_MUTATION_TYPE_DELETE
	MutationDeletePrefix = MutationType_MUTATION_TYPE_DELETE_PREFIX
	MutationExpireHash   = MutationType_MUTATION_TYPE_EXPIRE_HASH
	MutationListChanged  = MutationType_MUTATION_TYPE_LIST_CHANGED
)

// ImportPartitionKey has, in each namespace, a row for each batch of an import that may still apply. It has a hash tag without
// being one, so no Redis key maps to it. Exports and the consumers of a feed do not get it.
const ImportPartitionKey = "\xffkvgate{import}"

const (
	// MaxChangeWait is the longest wait of a read of changes.
	MaxChangeWait = 10 * time.Second
	// ChangePageBytes is the size at which a page of changes stops taking those of further shards.
	ChangePageBytes = 4 << 20
	// maxChangeHeaderBytes is well above the names and scalars of a request.
	maxChangeHeaderBytes = 4 << 10
)

var mutationNames = [...]string{
	MutationPut: "put", MutationDelete: "delete", MutationDeletePrefix: "delete_prefix", MutationExpireHash: "expire_hash",
	MutationListChanged: "list_changed",
}

// Name returns the type's stable public name, or its number if it comes from a later release.
func (x MutationType) Name() string {
	if x < MutationPut || int(x) >= len(mutationNames) {
		return x.String()
	}
	return mutationNames[x]
}

// Validate returns nil, or the failure of a request whose fields are too long.
func (x *ReadChangesRequest) Validate() *Result {
	return cmp.Or(checkSize("partition_key", len(x.PartitionKey), MaxKeyBytes), checkSize("cursor", len(x.Cursor), MaxChangeCursorBytes))
}

// MeasureDecodedChanges returns the memory of changes, apart from the encoding that they alias.
func MeasureDecodedChanges(changes []*Change) (sizeBytes int) {
	for _, change := range changes {
		sizeBytes += int(unsafe.Sizeof(Change{})) + len(change.Mutations)*int(unsafe.Sizeof(Mutation{}))
	}
	return sizeBytes
}

// GetWait returns how long the request may wait for a change.
func (x *ReadChangesRequest) GetWait() time.Duration {
	return min(time.Duration(x.WaitMs)*time.Millisecond, MaxChangeWait)
}

// SetWait stores wait, rounded up to a millisecond and limited to MaxChangeWait.
func (x *ReadChangesRequest) SetWait(wait time.Duration) {
	x.WaitMs = uint32((min(max(wait, 0), MaxChangeWait) + time.Millisecond - 1) / time.Millisecond)
}

// DecodeChanges returns the changes of the response. They alias it.
func (x *ReadChangesResponse) DecodeChanges() ([]*Change, error) {
	list := &ChangeList{}
	if err := list.UnmarshalVTUnsafe(x.Changes); err != nil {
		return nil, fmt.Errorf("decode a page of changes: %w", err)
	}
	return list.Changes, nil
}

// IsEnabled reports whether the namespace has a feed. x may be nil.
func (x *FeedSettings) IsEnabled(namespaceID uint32) bool {
	_, found := slices.BinarySearch(x.GetNamespaceIds(), namespaceID)
	return found
}

// FindFeed returns the shard's feed of the namespace, or nil. x may be nil.
func (x *ShardFeeds) FindFeed(namespaceID uint32) *ShardFeed {
	index, found := slices.BinarySearchFunc(x.GetFeeds(), namespaceID, func(feed *ShardFeed, id uint32) int {
		return cmp.Compare(feed.NamespaceId, id)
	})
	if !found {
		return nil
	}
	return x.Feeds[index]
}

// DecodeReadChangesRequest is safe for untrusted input. The result has a header, which has no operations.
func DecodeReadChangesRequest(payload []byte) (*ReadChangesRequest, error) {
	const tagHeader = 1<<3 | bytesType
	request := &ReadChangesRequest{Header: &Request{}}
	reader := fieldReader{data: payload}
	for reader.next() {
		if reader.tag != tagHeader {
			reader.unmarshalField(request)
		} else if header := reader.getBytes(); len(header) > maxChangeHeaderBytes {
			return nil, ErrFieldTooLarge
		} else if request.Header, reader.err = (*Arena)(nil).DecodeClientRequest(header); reader.err == nil {
			request.Header.Operations = nil
		}
	}
	return request, reader.err
}

// ReadsChangesOfRange reports whether the operation reads the changes of many partitions.
func (x *Operation) ReadsChangesOfRange() bool {
	return x.Type == OpReadChanges && !isPartitionQuery(x.Value)
}

func isPartitionQuery(encoded []byte) bool {
	query := &ChangeQuery{}
	return query.UnmarshalVTUnsafe(encoded) == nil && query.IsPartition
}
