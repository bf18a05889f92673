package history

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A small value is a decimal integer, so that any key can be incremented. A large value is
// "<integer>;" repeated, and is recorded as "<integer>*<repeat count>".
const (
	// valueSpacing keeps the results of increments distinct from the values of puts.
	valueSpacing = 1_000_000
	// maxSmallValueBytes is the length of the longest 64-bit decimal integer.
	maxSmallValueBytes = 20
)

func formatLargeValue(integer string, repeatCount int) string {
	return integer + "*" + strconv.Itoa(repeatCount)
}

// expandValue returns the bytes of a recorded value.
func expandValue(value string) []byte {
	integer, suffix, _ := strings.Cut(value, "*")
	repeatCount, err := strconv.Atoi(suffix)
	if err != nil {
		return []byte(value)
	}
	return bytes.Repeat([]byte(integer+";"), repeatCount)
}

// compactValue is the inverse of expandValue. Damaged bytes yield a value that no put has written.
func compactValue(value []byte) string {
	if len(value) <= maxSmallValueBytes {
		return string(value)
	}
	period := bytes.IndexByte(value, ';') + 1
	if period == 0 || len(value)%period != 0 || !bytes.Equal(value[period:], value[:len(value)-period]) {
		return fmt.Sprintf("corrupt(size=%d,hash=%x)", len(value), xxhash.Sum64(value))
	}
	return formatLargeValue(string(value[:period-1]), len(value)/period)
}
