package wire

import (
	"cmp"
	"encoding/binary"
	"time"
)

const (
	// PartitionListingMark is the Result.value of a key listing with a PartitionQuery. A storage node of an earlier release
	// ignores the query, and returns Redis keys without the mark.
	PartitionListingMark = "partitions"
	// DefaultPartitionLimit is the most partitions in a page, unless the caller sets a limit.
	DefaultPartitionLimit = 1000

	// A page ends early after this many storage pages or this long, since those can be empty between other namespaces' rows.
	maxPartitionRoundCount = 256
	maxPartitionPageTime   = 250 * time.Millisecond
)

// GetHashRange returns the hashes that the query covers. x may be nil.
func (x *PartitionQuery) GetHashRange() *HashRange {
	return GetWorkerRange(int(cmp.Or(x.GetWorkerNumber(), x.GetWorkerCount())), int(x.GetWorkerCount()))
}

func (x *PartitionQuery) validate() *Result {
	return cmp.Or(CheckWorker(int(x.GetWorkerNumber()), int(x.GetWorkerCount())), checkSize("prefix", len(x.GetPrefix()), MaxKeyBytes))
}

// CheckWorker returns nil or the failure of the worker of a PartitionQuery.
func CheckWorker(number, count int) *Result {
	if number < 0 || number > count || count > MaxWorkerCount {
		return NewFailure(CodeInvalidArgument, "worker=%d must be from 0 to worker_count=%d, and that at most %d", number, count, MaxWorkerCount)
	}
	return nil
}

// A PartitionPager joins the pages of storage nodes into one page of a namespace's partitions.
type PartitionPager struct {
	// Keys has the partition keys so far.
	Keys []string

	query *PartitionQuery
	// identity is the scan to which the cursors of this listing belong.
	identity *Operation
	// position is nil after the last partition.
	position          []byte
	limit, roundCount int
	startedAt         time.Time
}

// NewPartitionPager starts a page at cursor, or the first one if that is empty. A limit of 0 means DefaultPartitionLimit.
func NewPartitionPager(namespace string, query *PartitionQuery, limit int, cursor string) (*PartitionPager, *Result) {
	if failure := query.validate(); failure != nil {
		return nil, failure
	}
	if limit < 0 {
		return nil, NewFailure(CodeInvalidArgument, "limit=%d is negative", limit)
	}
	share := query.GetHashRange()
	bounds := &OperationOptions{
		StartKey: binary.BigEndian.AppendUint64(nil, share.First), EndKey: binary.BigEndian.AppendUint64(nil, share.Last),
	}
	identity := &Operation{PartitionKey: []byte(namespace), SortKey: query.Prefix, Options: bounds}
	bounds.ResumeAfter = bounds.StartKey
	if ApplyCursor(identity, cursor) != nil || len(bounds.ResumeAfter) < ListingHashBytes {
		return nil, NewFailure(CodeInvalidArgument,
			"cursor=%.100q is not a next cursor of a listing with this namespace, prefix and worker", cursor)
	}
	limit = min(cmp.Or(limit, DefaultPartitionLimit), MaxScanLimit)
	return &PartitionPager{query: query, identity: identity, position: bounds.ResumeAfter, limit: limit, startedAt: time.Now()}, nil
}

// SetNextOperation fills in the operation whose result AddResult needs next. It returns false if the page is complete.
func (p *PartitionPager) SetNextOperation(operation *Operation) bool {
	isLate := p.roundCount >= maxPartitionRoundCount || p.HasAdvanced() && time.Since(p.startedAt) > maxPartitionPageTime
	if p.position == nil || len(p.Keys) >= p.limit || isLate {
		return false
	}
	next := NewKeyListing(p.position, uint32(p.limit-len(p.Keys)))
	next.Options.PartitionQuery = p.query
	operation.Type = next.Type
	operation.PartitionKey = next.PartitionKey
	operation.Value = next.Value
	operation.Options = next.Options
	return true
}

// AddResult takes a successful result, and returns nil or a refusal. It retains nothing of result.
func (p *PartitionPager) AddResult(result *Result) *Result {
	if string(result.Value) != PartitionListingMark {
		return NewRefusal(CodeUnavailable, time.Second,
			"a shard's leader cannot list partitions; finish upgrading the storage nodes").WithCause(CauseEntryVersion)
	}
	for item := range result.Detail.IterateItems() {
		p.Keys = append(p.Keys, string(item.SortKey))
	}
	p.position = append([]byte(nil), result.Detail.GetResumeAfter()...)
	p.roundCount++
	return nil
}

// HasAdvanced reports whether Keys and the cursor are a useful page, even if the next operation fails.
func (p *PartitionPager) HasAdvanced() bool {
	return p.roundCount > 0
}

// GetNextCursor returns an empty string after the last partition.
func (p *PartitionPager) GetNextCursor() string {
	return EncodeCursor(p.identity, p.position)
}
