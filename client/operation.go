package client

import (
	"cmp"
	"time"
	"unsafe"

	"github.com/kiwave/kvgate/internal/wire"
)

// Key names a value. All keys of a partition are stored together, ordered by sort key.
type Key struct {
	Partition, Sort string
}

// ScanOptions selects the items of a scan.
type ScanOptions struct {
	// Prefix restricts the scan to sort keys that start with it.
	Prefix string
	// Start and End restrict the scan to sort keys from Start up to, but without, End. Start is the lower
	// bound also if Reverse is set. An empty one is no bound.
	Start, End string
	// Limit is the most items in one page. The default is 100.
	Limit int
	// Reverse scans in descending order of sort key.
	Reverse bool
	// Cursor is the NextCursor of the previous page of the same scan.
	Cursor string
}

// WriteOption modifies a write. The zero value has no effect.
type WriteOption struct {
	kind      writeOptionKind
	ttl       time.Duration
	version   uint64
	minimum   int64
	requestID string
}

type writeOptionKind uint8

const (
	optionTTL writeOptionKind = iota + 1
	optionInitialTTL
	optionIfVersion
	optionIfAbsent
	optionIfPresent
	optionRequestID
	optionPurge
	optionMinimum
)

// WithTTL makes the key of a put, an append or an increment expire after ttl, rounded up to a millisecond.
func WithTTL(ttl time.Duration) WriteOption { return WriteOption{kind: optionTTL, ttl: ttl} }

// WithInitialTTL is WithTTL for an increment that creates its key. An existing key keeps its expiry time,
// so the counter of a rate limiter resets ttl after its first increment.
func WithInitialTTL(ttl time.Duration) WriteOption {
	return WriteOption{kind: optionInitialTTL, ttl: ttl}
}

// IfVersion applies the write only if the key exists with version, which must be positive.
func IfVersion(version uint64) WriteOption {
	return WriteOption{kind: optionIfVersion, version: version}
}

// IfAbsent applies the write only if the key does not exist.
func IfAbsent() WriteOption { return WriteOption{kind: optionIfAbsent} }

// IfPresent applies the write only if the key exists.
func IfPresent() WriteOption { return WriteOption{kind: optionIfPresent} }

// WithMinimum applies an increment only if the new value is at least minimum, such as 0 for a balance. Otherwise
// the error matches ErrConditionFailed.
func WithMinimum(minimum int64) WriteOption {
	return WriteOption{kind: optionMinimum, minimum: minimum}
}

// WithPurge makes DeletePartition an erasure: it also removes the values, such as those of increments, from the results
// that the cluster keeps for the partition's earlier writes. A retry of such a write gets ErrResultExpired, and does not apply again.
func WithPurge() WriteOption { return WriteOption{kind: optionPurge} }

// WithRequestID replaces the automatic request ID, so that the write applies at most once across
// calls and processes. Prefer an ID from Client.NewRequestID, a UUIDv7 or a ULID: the cluster keeps the
// record of any other ID permanently.
func WithRequestID(requestID string) WriteOption {
	return WriteOption{kind: optionRequestID, requestID: requestID}
}

// NewRequestID returns a new request ID for one write to partition. It embeds the cluster's time, so it is
// valid whatever the local clock says.
func (c *Client) NewRequestID(partition string) string {
	return string(c.core.fleet.clock.NewRequestID(time.Now(), wire.HashKey(viewBytes(partition))))
}

// NewRequestID is Client.NewRequestID by the local clock. The cluster rejects the ID if that is over 2 hours
// ahead or 24 hours behind.
func NewRequestID(partition string) string {
	return string(wire.NewRequestID(time.Now(), wire.HashKey(viewBytes(partition))))
}

// viewBytes returns the bytes of text without a copy. They must not be modified.
func viewBytes(text string) []byte {
	return unsafe.Slice(unsafe.StringData(text), len(text))
}

// The set functions fill a zero operation. Each returns nil, or the failure of an argument that
// the wire format cannot represent; wire.ValidateOperation checks the rest.

func setKey(operation *wire.Operation, operationType wire.OperationType, key Key) {
	operation.Type = operationType
	operation.PartitionKey = viewBytes(key.Partition)
	operation.SortKey = viewBytes(key.Sort)
}

func setPut(operation *wire.Operation, key Key, value []byte, options []WriteOption) *wire.Result {
	operation.Value = value
	return setWrite(operation, wire.OpPut, key, options)
}

func setIncrement(operation *wire.Operation, key Key, delta int64, options []WriteOption) *wire.Result {
	operation.EnsureOptions().Delta = delta
	return setWrite(operation, wire.OpIncrement, key, options)
}

func setTTLChange(operation *wire.Operation, key Key, ttl time.Duration, options []WriteOption) *wire.Result {
	failure := setWrite(operation, wire.OpSetTTL, key, options)
	if operation.GetOptions().GetTtlMs() != 0 {
		return wire.NewFailure(wire.CodeInvalidArgument, "WithTTL is not valid for SetTTL, which has ttl=%s", ttl)
	}
	return cmp.Or(failure, WithTTL(ttl).applyTo(operation))
}

func setDeleteRange(operation *wire.Operation, partition, prefix string, options []WriteOption) *wire.Result {
	if prefix == "" {
		return wire.NewFailure(wire.CodeInvalidArgument, "prefix is empty; use DeletePartition to delete every key")
	}
	return setWrite(operation, wire.OpDeleteRange, Key{partition, prefix}, options)
}

func setWrite(operation *wire.Operation, operationType wire.OperationType, key Key, options []WriteOption) *wire.Result {
	setKey(operation, operationType, key)
	for _, option := range options {
		if failure := option.applyTo(operation); failure != nil {
			return failure
		}
	}
	return nil
}

// applyTo rejects the zero values that the wire format would read as an absent option.
func (o WriteOption) applyTo(operation *wire.Operation) *wire.Result {
	switch o.kind {
	case optionTTL, optionInitialTTL:
		if o.ttl <= 0 {
			return wire.NewFailure(wire.CodeInvalidArgument, "ttl=%s is not positive", o.ttl)
		}
		if ttlMs := uint64((o.ttl-1)/time.Millisecond) + 1; o.kind == optionTTL {
			operation.EnsureOptions().TtlMs = ttlMs
		} else {
			operation.EnsureOptions().InitialTtlMs = ttlMs
		}
	case optionIfVersion:
		if o.version == 0 {
			return wire.NewFailure(wire.CodeInvalidArgument, "if_version=0 matches no key; use IfAbsent")
		}
		operation.EnsureOptions().IfVersion = o.version
	case optionIfAbsent:
		operation.EnsureOptions().IfAbsent = true
	case optionIfPresent:
		operation.EnsureOptions().IfPresent = true
	case optionMinimum:
		operation.EnsureOptions().Minimum = new(o.minimum)
	case optionPurge:
		operation.EnsureOptions().Purge = true
	case optionRequestID:
		if o.requestID == "" {
			return wire.NewFailure(wire.CodeInvalidArgument, "request_id is empty")
		}
		operation.RequestId = viewBytes(o.requestID)
	}
	return nil
}

func setScan(operation *wire.Operation, partition string, options ScanOptions) *wire.Result {
	setKey(operation, wire.OpScan, Key{partition, options.Prefix})
	if options.Limit < 0 {
		return wire.NewFailure(wire.CodeInvalidArgument, "limit=%d is negative", options.Limit)
	}
	scan := operation.EnsureOptions()
	scan.Limit = uint32(min(options.Limit, wire.MaxScanLimit))
	scan.Reverse, scan.StartKey, scan.EndKey = options.Reverse, viewBytes(options.Start), viewBytes(options.End)
	return wire.ApplyCursor(operation, options.Cursor)
}
