package wire

import "time"

// Size limits. Input past one of them gets CODE_TOO_LARGE.
const (
	MaxKeyBytes        = 1 << 10
	MaxValueBytes      = 4 << 20
	MaxRequestIDBytes  = 128
	MaxNameBytes       = 128
	MaxBatchOperations = 10_000
	// MaxBatchBytes bounds the keys, values and request IDs of one request, except for native IDs.
	MaxBatchBytes = 16 << 20
	// maxBatchWithCursorsBytes keeps a request of scans within the size of a message that a gateway receives.
	maxBatchWithCursorsBytes = MaxBatchBytes + 1<<20
)

// Response limits.
const (
	// MaxResponseBytes is the size at which a response stops taking further reads.
	MaxResponseBytes = 16 << 20
	// MaxScanPageBytes is the size at which a scan page stops taking further items.
	MaxScanPageBytes = 4 << 20
	DefaultScanLimit = 100
	// MaxScanLimit caps the items of one page. A higher limit is lowered to it.
	MaxScanLimit = 10_000
)

// Time limits.
const (
	DefaultTimeout = 5 * time.Second
	MaxTimeout     = 60 * time.Second
	MaxTTL         = 100 * 365 * 24 * time.Hour
	// RequestIDRetention is how long the record of an ID that embeds a time is kept, at least.
	RequestIDRetention = 24 * time.Hour
	// MaxRequestIDClockSkew is how far an ID's embedded time may be ahead of replicated time.
	MaxRequestIDClockSkew = 2 * time.Hour
)

// Timeout returns the request's remaining time at the moment it was sent.
func (x *Request) Timeout() time.Duration {
	if x.TimeoutUs == 0 {
		return DefaultTimeout
	}
	return time.Duration(x.TimeoutUs) * time.Microsecond
}

// SetTimeout stores remaining, clamped to the range from 1 µs to MaxTimeout.
func (x *Request) SetTimeout(remaining time.Duration) {
	x.TimeoutUs = uint32(min(max(remaining, time.Microsecond), MaxTimeout).Microseconds())
}

// ResponseBudget returns the size at which the response stops taking further reads.
func (x *Request) ResponseBudget() int {
	if x.MaxResponseBytes == 0 {
		return MaxResponseBytes
	}
	return min(int(x.MaxResponseBytes), MaxResponseBytes)
}
