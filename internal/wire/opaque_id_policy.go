package wire

import (
	"fmt"
	"time"
)

// The values of the namespace setting opaque_request_ids, other than a retention.
const (
	OpaqueIDsPermanent = "permanent"
	OpaqueIDsRejected  = "rejected"
)

// MaxOpaqueIDRetention is ten years. The least retention is RequestIDRetention.
const MaxOpaqueIDRetention = 87600 * time.Hour

// SetOpaqueIDPolicy parses the value of opaque_request_ids. It rounds a retention up to whole hours.
func (x *Namespace) SetOpaqueIDPolicy(text string) error {
	x.OpaqueIdRetentionHours, x.RejectsOpaqueIds = 0, text == OpaqueIDsRejected
	if text == OpaqueIDsPermanent || text == OpaqueIDsRejected {
		return nil
	}
	retention, err := time.ParseDuration(text)
	if err != nil || retention < RequestIDRetention || retention > MaxOpaqueIDRetention {
		return fmt.Errorf("opaque_request_ids=%.40q must be %s, %s, or a retention from %dh to %dh",
			text, OpaqueIDsPermanent, OpaqueIDsRejected, RequestIDRetention/time.Hour, MaxOpaqueIDRetention/time.Hour)
	}
	x.OpaqueIdRetentionHours = uint32((retention + time.Hour - 1) / time.Hour)
	return nil
}

// FormatOpaqueIDPolicy returns the value of opaque_request_ids, or an empty string for the default.
func (x *Namespace) FormatOpaqueIDPolicy() string {
	switch {
	case x.RejectsOpaqueIds:
		return OpaqueIDsRejected
	case x.OpaqueIdRetentionHours != 0:
		return fmt.Sprintf("%dh", x.OpaqueIdRetentionHours)
	}
	return ""
}
