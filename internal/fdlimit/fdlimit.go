// Package fdlimit divides a process's file descriptors among its ports and its store, so that no one of
// them can leave another without any. What no share covers is for outgoing connections and the Raft log.
package fdlimit

import (
	"fmt"
	"math"
)

const (
	// minLimit is the lowest limit at which a server starts.
	minLimit = 256
	// FullLimit is the lowest limit at which no default is lowered.
	FullLimit = 65_536
)

// A Share is one user's part of the descriptors.
type Share struct{ sixteenths, maxCount int }

// The shares of a role add up to at most 14 sixteenths. The maxima of a gateway, with its limiter, keep it
// under 256 MiB; see journal/gateway-memory.md.
var (
	AdminPort     = Share{1, 256}
	StoragePort   = Share{4, 16_384}
	StoreFiles    = Share{4, 16_384}
	GatewayPort   = Share{5, 4096}
	HTTPPort      = Share{4, 2048}
	HTTPRefusals  = Share{1, 512}
	RedisRefusals = Share{1, 64}
	RedisPort     = Share{6, math.MaxInt}
	// HTTPPortAndWaits replaces HTTPPort on a gateway, and adds the connections that wait for a change.
	HTTPPortAndWaits = Share{6, 2048 + 12_800}
	// SidecarWaits are those connections on a sidecar, where each has goroutines.
	SidecarWaits = Share{1, 1024}
)

// GetCount returns the number of descriptors that the share's user may hold.
func (s Share) GetCount() int {
	return min(s.GetUncappedCount(), s.maxCount)
}

// GetUncappedCount is GetCount for descriptors that take almost no memory.
func (s Share) GetUncappedCount() int { return GetLimit() * s.sixteenths / 16 }

// Limit returns requestedCount, or the share's count if that is lower.
func (s Share) Limit(requestedCount int) int {
	return min(s.GetCount(), requestedCount)
}

// CheckLimit returns an error if the process may not open enough files to run a server.
func CheckLimit() error {
	if limit := GetLimit(); limit < minLimit {
		return fmt.Errorf("the limit on open files is %d, expected at least %d; raise it with 'ulimit -n %d' or LimitNOFILE", limit, minLimit, FullLimit)
	}
	return nil
}
