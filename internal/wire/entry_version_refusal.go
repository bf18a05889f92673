package wire

import (
	"fmt"
	"strings"
	"time"
)

// entryVersionRefusalText identifies the refusal, because the gateways of every release relay a message unchanged.
const entryVersionRefusalText = "an operation requires entry_version="

// NewEntryVersionRefusal refuses an operation that its shard can apply only after an upgrade.
func NewEntryVersionRefusal(retryAfter time.Duration, requiredVersion, shardVersion uint32) *Result {
	return NewRefusal(CodeUnavailable, retryAfter, fmt.Sprintf(
		"%s%d and the shard has entry_version=%d; finish upgrading the storage nodes", entryVersionRefusalText, requiredVersion, shardVersion))
}

// IsEntryVersionRefusal reports whether the result is from NewEntryVersionRefusal.
func (x *Result) IsEntryVersionRefusal() bool {
	return x.GetCode() == CodeUnavailable && strings.Contains(x.GetDetail().GetMessage(), entryVersionRefusalText)
}
