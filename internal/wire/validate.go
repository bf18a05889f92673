package wire

import (
	"bytes"
	"cmp"
	"math"
	"time"
)

// ValidateRequest checks the limits of a whole request. It returns nil or the failure of all its
// operations. It does not check each operation; see ValidateOperation.
func ValidateRequest(request *Request) *Result {
	if timeout := request.Timeout(); timeout > MaxTimeout {
		return NewFailure(CodeInvalidArgument, "timeout=%s exceeds the limit of %s", timeout, MaxTimeout)
	}
	if failure := checkSize("namespace", len(request.Namespace), MaxNameBytes); failure != nil {
		return failure
	}
	if failure := checkSize("tenant", len(request.Tenant), MaxNameBytes); failure != nil {
		return failure
	}
	operationCount, payloadBytes, cursorBytes := 0, 0, 0
	for _, operation := range request.Operations {
		operationCount += operation.CallCount()
		payloadBytes += operation.PayloadBytes()
		cursorBytes += len(operation.GetOptions().GetResumeAfter())
	}
	if operationCount > MaxBatchOperations {
		return NewFailure(CodeTooLarge, "batch has %d operations, the limit is %d", operationCount, MaxBatchOperations)
	}
	if payloadBytes > MaxBatchBytes {
		payloadBytes -= countNativeIDBytes(request.Operations)
	}
	return cmp.Or(checkSize("batch", payloadBytes, MaxBatchBytes), checkSize("batch with its cursors", payloadBytes+cursorBytes, maxBatchWithCursorsBytes))
}

// countNativeIDBytes measures the request IDs that the SDK or a gateway may have added to a valid batch.
func countNativeIDBytes(operations []*Operation) (sizeBytes int) {
	for _, operation := range operations {
		if ParseRequestID(operation.RequestId).Kind == RequestIDNative {
			sizeBytes += len(operation.RequestId)
		}
	}
	return sizeBytes
}

// CallCount returns the number of operations that count toward MaxBatchOperations.
func (x *Operation) CallCount() int {
	return max(1, len(x.GetOptions().GetOperations()))
}

// ValidateOperation checks one operation from a client. It returns nil or the operation's failure.
func ValidateOperation(operation *Operation) *Result {
	if len(operation.PartitionKey) == 0 && operation.Type != OpLookup {
		return NewFailure(CodeInvalidArgument, "partition_key is empty")
	}
	if operation.GetOptions().GetHashRange() != nil {
		return NewFailure(CodeInvalidArgument, "hash_range is reserved for gateways")
	}
	return validateContent(operation)
}

// ValidateStorageOperation is ValidateOperation for a storage node, which also serves the metadata
// shard, restores, and the parts of a lookup without a partition key.
func ValidateStorageOperation(namespaceID uint32, operation *Operation) *Result {
	if operation.IsWrite() {
		if err := operation.checkDecodable(); err != nil {
			return NewFailure(CodeInvalidArgument, "%v", err)
		}
	}
	hashRange := operation.GetOptions().GetHashRange()
	switch {
	case hashRange != nil && hashRange.First > hashRange.Last:
		return NewFailure(CodeInvalidArgument, "hash_range=%v is empty", hashRange)
	case operation.Type == OpRestore && hashRange == nil:
		return NewFailure(CodeInvalidArgument, "a restore step has no hash_range")
	case operation.Type == OpRestore, operation.Type == OpReadChanges && hashRange != nil:
		return nil
	case len(operation.PartitionKey) == 0 && (namespaceID == MetadataNamespaceID && hashRange == nil || operation.Type == OpLookup):
		return validateContent(operation)
	}
	return ValidateOperation(operation)
}

func validateContent(operation *Operation) *Result {
	if failure := checkSize("partition_key", len(operation.PartitionKey), MaxKeyBytes); failure != nil {
		return failure
	}
	if failure := validateRequestID(operation); failure != nil {
		return failure
	}
	if failure := validateFields(operation); failure != nil {
		return failure
	}
	switch operation.Type {
	case OpAtomicBatch:
		return validateAtomicBatch(operation.GetOptions().GetOperations())
	case OpCheck:
		return NewFailure(CodeInvalidArgument, "the check of sort_key=%.100q is only valid inside an atomic batch", operation.SortKey)
	}
	return nil
}

func validateRequestID(operation *Operation) *Result {
	requestID := operation.RequestId
	if len(requestID) == 0 {
		if operation.Type == OpLookup || operation.Type == OpResolve {
			return NewFailure(CodeInvalidArgument, "request_id is empty")
		}
		return nil
	}
	if failure := checkSize("request_id", len(requestID), MaxRequestIDBytes); failure != nil {
		return failure
	}
	info := ParseRequestID(requestID)
	if info.Kind == RequestIDNative && len(operation.PartitionKey) > 0 && info.Hash != HashKey(operation.PartitionKey) {
		return NewFailure(CodeInvalidArgument, "request_id=%q was generated for a partition other than partition_key=%q",
			requestID, operation.PartitionKey)
	}
	return nil
}

func validateFields(operation *Operation) *Result {
	if operation.IsRedis() {
		return validateRedisProgram(operation)
	}
	if operation.Type == OpListKeys {
		return validateKeyListing(operation)
	}
	if !operation.isRowOperation() {
		return NewFailure(CodeInvalidArgument, "operation type=%d is unknown", operation.Type)
	}
	if operation.Type == OpAppend && len(operation.SortKey) > MaxAppendPrefixBytes {
		return checkSize("the prefix of an append", len(operation.SortKey), MaxAppendPrefixBytes)
	}
	if failure := checkSize("sort_key", len(operation.SortKey), MaxKeyBytes); failure != nil {
		return failure
	}
	if failure := checkSize("value", len(operation.Value), MaxValueBytes); failure != nil {
		return failure
	}
	if len(operation.Value) > 0 && operation.Type != OpPut && operation.Type != OpAppend {
		return NewFailure(CodeInvalidArgument, "value is only valid for a put or an append")
	}
	if operation.Type == OpSetTTL && operation.GetOptions().GetTtlMs() == 0 {
		return NewFailure(CodeInvalidArgument, "ttl is missing")
	}
	if operation.Type == OpCheck && !operation.Options.HasCondition() {
		return NewFailure(CodeInvalidArgument, "the check of sort_key=%.100q needs if_version, if_absent or if_present", operation.SortKey)
	}
	if operation.Options == nil {
		return nil
	}
	if operation.Options.Purge && (operation.Type != OpDeleteRange || len(operation.SortKey) > 0) {
		return NewFailure(CodeInvalidArgument, "purge is only valid for the delete of a whole partition")
	}
	return validateOptions(operation.Type, operation.Options)
}

func validateOptions(operationType OperationType, options *OperationOptions) *Result {
	storesValue := operationType.StoresRow()
	switch {
	case options.TtlMs > uint64(MaxTTL/time.Millisecond):
		return NewFailure(CodeInvalidArgument, "ttl=%dms exceeds the limit of %s", options.TtlMs, MaxTTL)
	case options.TtlMs != 0 && !storesValue:
		return NewFailure(CodeInvalidArgument, "ttl=%dms is only valid for a put, an append or an increment", options.TtlMs)
	case options.InitialTtlMs > uint64(MaxTTL/time.Millisecond):
		return NewFailure(CodeInvalidArgument, "initial_ttl=%dms exceeds the limit of %s", options.InitialTtlMs, MaxTTL)
	case options.InitialTtlMs != 0 && (operationType != OpIncrement || options.TtlMs != 0):
		return NewFailure(CodeInvalidArgument, "initial_ttl=%dms is only valid for an increment without a ttl", options.InitialTtlMs)
	case options.ExpiresAtMs != 0 && (operationType != OpPut || options.ExpiresAtMs > math.MaxInt64):
		return NewFailure(CodeInvalidArgument, "expires_at_ms=%d is only valid for a put, and below 2^63", options.ExpiresAtMs)
	case options.IsHashExpiry && options.ExpiresAtMs == 0:
		return NewFailure(CodeInvalidArgument, "is_hash_expiry is only valid with expires_at_ms")
	case options.HasCondition() && (operationType == OpAppend || !storesValue && operationType != OpDelete && operationType != OpCheck):
		return NewFailure(CodeInvalidArgument, "a condition is only valid for a put, a delete, an increment, a TTL change or a check")
	case options.Minimum != nil && operationType != OpIncrement:
		return NewFailure(CodeInvalidArgument, "minimum=%d is only valid for an increment", *options.Minimum)
	case options.PartitionQuery != nil && operationType != OpListKeys:
		return NewFailure(CodeInvalidArgument, "partition_query is only valid for a key listing")
	case options.IfAbsent && (options.IfVersion != 0 || options.IfPresent):
		return NewFailure(CodeInvalidArgument, "if_absent contradicts if_version=%d, if_present=%t", options.IfVersion, options.IfPresent)
	case len(options.Operations) > 0 && operationType != OpAtomicBatch:
		return NewFailure(CodeInvalidArgument, "operations is only valid for an atomic batch")
	case options.HashRange != nil && operationType != OpLookup:
		return NewFailure(CodeInvalidArgument, "hash_range is reserved for gateways")
	}
	return validateScanRange(operationType, options)
}

func validateScanRange(operationType OperationType, options *OperationOptions) *Result {
	start, end := options.StartKey, options.EndKey
	switch {
	case len(start)+len(end) > 0 && operationType != OpScan:
		return NewFailure(CodeInvalidArgument, "start and end are only valid for a scan")
	case len(end) > 0 && bytes.Compare(start, end) > 0:
		return NewFailure(CodeInvalidArgument, "start=%.100q is above end=%.100q; start is the lower bound, also in a reverse scan", start, end)
	}
	return cmp.Or(checkSize("start", len(start), MaxKeyBytes), checkSize("end", len(end), MaxKeyBytes),
		checkSize("cursor", len(options.ResumeAfter), MaxKeyBytes))
}

func validateAtomicBatch(operations []*Operation) *Result {
	if len(operations) == 0 {
		return NewFailure(CodeInvalidArgument, "atomic batch has no operations")
	}
	for index, operation := range operations {
		switch operation.Type {
		case OpPut, OpDelete, OpIncrement, OpDeleteRange, OpSetTTL, OpAppend, OpCheck:
		default:
			return NewFailure(CodeInvalidArgument,
				"operations[%d] of an atomic batch must be a put, append, delete, increment, range delete, TTL change or check", index)
		}
		if len(operation.PartitionKey) > 0 || len(operation.RequestId) > 0 {
			return NewFailure(CodeInvalidArgument, "operations[%d] of an atomic batch has its own partition_key or request_id", index)
		}
		if operation.GetOptions().GetPurge() {
			return NewFailure(CodeInvalidArgument, "operations[%d] of an atomic batch has purge, which must be an operation of its own", index)
		}
		if failure := validateFields(operation); failure != nil {
			return NewFailure(failure.Code, "operations[%d]: %s", index, failure.Detail.Message)
		}
	}
	return nil
}

func checkSize(parameter string, sizeBytes, limitBytes int) *Result {
	if sizeBytes > limitBytes {
		return NewFailure(CodeTooLarge, "%s is %d bytes, the limit is %d", parameter, sizeBytes, limitBytes)
	}
	return nil
}
