package rediscmd

import "testing"

func TestGlobRangeComparesUnsignedBytes(t *testing.T) {
	for _, bounds := range [][2]byte{{0x00, 0xff}, {'a', 0xff}, {0x7f, 0x80}, {0x80, 0xff}} {
		pattern := []byte{'[', bounds[0], '-', bounds[1], ']'}
		for value := range 256 {
			expected := bounds[0] <= byte(value) && byte(value) <= bounds[1]
			if isMatch := MatchGlob(pattern, []byte{byte(value)}); isMatch != expected {
				t.Errorf("pattern=%q, byte=%#x: is_match=%t, expected %t", pattern, value, isMatch, expected)
			}
		}
	}
}
