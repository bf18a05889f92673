// Package monotonic turns a time into an integer, for atomic variables, that a step of the wall clock does not change.
package monotonic

import "time"

var origin = time.Now()

// ConvertToNanos is UnixNano by the wall clock that the process started with. Unlike UnixNano, it uses the monotonic reading of t.
func ConvertToNanos(t time.Time) int64 {
	return origin.UnixNano() + int64(t.Sub(origin))
}

// ConvertToTime is the inverse of ConvertToNanos.
func ConvertToTime(nanos int64) time.Time {
	return origin.Add(time.Duration(nanos - origin.UnixNano()))
}
