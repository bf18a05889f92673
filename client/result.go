package client

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Item is a stored value. Value belongs to the caller but shares an allocation with the other
// values of its response, so clone it for long-term retention.
type Item struct {
	SortKey string
	Value   []byte
	// Version is positive and only increases, also across delete and re-create.
	Version uint64
	// ExpiresAt is when the key expires, by the cluster's clock. It is zero if the key has no TTL.
	ExpiresAt time.Time
}

// Page is one page of a scan. It may be short or empty although more items follow.
type Page struct {
	Items []Item
	// NextCursor is empty on the last page.
	NextCursor string
}

// Result is the result of one operation of a batch.
type Result struct {
	// Value is the value of a get, the new value of an increment in ASCII decimal, or the sort key of an append.
	Value []byte
	// Version is the key's version; for a delete, the removed version or 0.
	Version uint64
	// ExpiresAt is the key's expiry time after a get, put, append, increment or SetTTL, or zero if it has none.
	ExpiresAt time.Time
	// Items and NextCursor are the page of a scan.
	Items      []Item
	NextCursor string
	// Err is nil or an *Error.
	Err error
}

// ParseInt returns the new value of an increment, or Err.
func (r Result) ParseInt() (int64, error) {
	if r.Err != nil {
		return 0, r.Err
	}
	value, err := strconv.ParseInt(string(r.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: value=%.32q", ErrNotAnInteger, r.Value)
	}
	return value, nil
}

// Outcome is what became of the write with a request ID.
type Outcome struct {
	// Applied is true if the write succeeded.
	Applied bool
	// Final is true if the outcome can no longer change. It is always true after Client.Resolve.
	Final bool
	// Result is the write's original result, or nil if none is recorded. Its Err matches
	// ErrResultExpired if the write was applied and its values are no longer kept.
	Result *Result
	// AtomicResults are the results of the writes of an applied atomic batch.
	AtomicResults []Result
}

// set fills a zero Result with the result of operation. cause is as for newError.
func (r *Result) set(result *wire.Result, operation *wire.Operation, cause error) {
	if result.Code != wire.CodeOK {
		r.Err = newError(result, operation.RequestId, cause)
		return
	}
	// Values alias one payload. Clipping keeps a caller's append from overwriting the next value.
	r.Value, r.Version, r.ExpiresAt = slices.Clip(result.Value), result.Version, convertExpiry(result.ExpiresAtMs)
	if result.Detail == nil {
		return
	}
	r.NextCursor = wire.EncodeCursor(operation, result.Detail.ResumeAfter)
	r.Items = make([]Item, len(result.Detail.Items))
	keyBytes := 0
	for _, item := range result.Detail.Items {
		keyBytes += len(item.SortKey)
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	for index, item := range result.Detail.Items {
		keys.Write(item.SortKey)
		r.Items[index] = Item{
			SortKey: keys.String()[keys.Len()-len(item.SortKey):], Value: slices.Clip(item.Value),
			Version: item.Version, ExpiresAt: convertExpiry(item.ExpiresAtMs),
		}
	}
}

func convertExpiry(expiresAtMs uint64) time.Time {
	if expiresAtMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(expiresAtMs))
}
