package wire

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// SetDefaultTTL parses the namespace setting default_ttl. It rounds up to a millisecond.
func (x *Namespace) SetDefaultTTL(text string) error {
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 || ttl > MaxTTL {
		return fmt.Errorf("default_ttl=%.40q must be a positive duration of at most %dh, such as 30s, 15m or 720h", text, MaxTTL/time.Hour)
	}
	x.DefaultTtlMs = uint64((ttl-1)/time.Millisecond) + 1
	return nil
}

// FormatDefaultTTL returns the value of default_ttl, such as 720h, or an empty string for none.
func (x *Namespace) FormatDefaultTTL() string {
	if x.DefaultTtlMs == 0 {
		return ""
	}
	text := (time.Duration(x.DefaultTtlMs) * time.Millisecond).String()
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(text)
}

// CheckDefaultTTL returns an error if ttlMs exceeds MaxTTL.
func CheckDefaultTTL(ttlMs uint64) error {
	if ttlMs > uint64(MaxTTL/time.Millisecond) {
		return fmt.Errorf("default_ttl=%dms exceeds the limit of %dh", ttlMs, MaxTTL/time.Hour)
	}
	return nil
}

// SetsTTL reports whether the request may start a TTL, of its own or the default.
func (x *Request) SetsTTL() bool {
	return slices.ContainsFunc(x.Operations, func(operation *Operation) bool {
		return operation.SetsTTL() || x.DefaultTtlMs != 0 && operation.Type != OpRestore && operation.AddsData()
	})
}
