package kv

import (
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// GetRequiredEntryVersion returns the lowest entry version that a shard must follow before its leader
// proposes operation, which has passed ValidateOperation. A read needs none, because only the leader executes it.
// A new type of read would: a release that does not know it takes it for a write, at which its replica stops.
func GetRequiredEntryVersion(operation *wire.Operation) uint32 {
	version := uint32(wire.EntryVersion1)
	switch {
	case !operation.IsWrite():
		return version
	case operation.GetOptions().GetPurge():
		return wire.RulePurge.GetEntryVersion()
	case operation.IsNamespaceRestoreStep():
		return wire.RuleNamespaceLifeCycle.GetEntryVersion()
	case operation.DecodeStandbyStep() != nil:
		return wire.RuleStandby.GetEntryVersion()
	case operation.Type == wire.OpAppend:
		return wire.RuleAppend.GetEntryVersion()
	case operation.Type == wire.OpCheck:
		return wire.RuleChecks.GetEntryVersion()
	case operation.Options.HasMinimum():
		return wire.RuleMinimum.GetEntryVersion()
	case operation.GetOptions().GetIsHashExpiry():
		return wire.RulePutHashExpiry.GetEntryVersion()
	case operation.Type == wire.OpSetTTL:
		return wire.RuleSetTTL.GetEntryVersion()
	case operation.GetOptions().GetInitialTtlMs() != 0:
		return wire.RuleInitialTTL.GetEntryVersion()
	case operation.Type == wire.OpRedisWrite:
		version = rediscmd.GetRequiredEntryVersion(operation)
	}
	for _, nested := range operation.GetOptions().GetOperations() {
		version = max(version, GetRequiredEntryVersion(nested))
	}
	return version
}
