package wire

import (
	"fmt"
	"time"
)

// NewEntryVersionRefusal refuses an operation that its shard can apply only after an upgrade.
func NewEntryVersionRefusal(retryAfter time.Duration, requiredVersion, shardVersion uint32) *Result {
	message := fmt.Sprintf("an operation requires entry_version=%d and the shard has entry_version=%d; finish upgrading the storage nodes",
		requiredVersion, shardVersion)
	return NewRefusal(CodeUnavailable, retryAfter, message).WithCause(CauseEntryVersion)
}
