package wire

import (
	"errors"
	"fmt"
)

// An entry version names the rules by which a replica applies a command. Every change to what a write
// stores or returns needs a new one, and so does a new operation type, field or Redis command. The rules of
// the earlier versions stay, because logs are replayed. In every message, 0 stands for EntryVersion1.
const (
	EntryVersion1 = 1
	// EntryVersion2 and the later versions each add the rules that rules.go lists.
	EntryVersion2 = 2
	EntryVersion3 = 3
	EntryVersion4 = 4
	EntryVersion5 = 5
	// MaxEntryVersion is the highest version that this release applies.
	MaxEntryVersion = EntryVersion5
)

// CheckEntryVersion returns an error unless a node with maxEntryVersion can apply entryVersion.
func CheckEntryVersion(entryVersion, maxEntryVersion uint32) error {
	if maxEntryVersion = max(maxEntryVersion, EntryVersion1); entryVersion > maxEntryVersion {
		return fmt.Errorf("entry_version=%d is above the node's max_entry_version=%d; upgrade the node", entryVersion, maxEntryVersion)
	}
	return nil
}

// CheckDecodable returns an error if the command has a version, or a write has a type or a field, that this
// release does not know. A command of EntryVersion1 always passes: its leader did not validate it, and an
// invalid write in it fails alike on every release.
func (x *Command) CheckDecodable() error {
	if x.MinLastVersion != 0 && !RuleMinLastVersion.IsActive(x.EntryVersion) || x.LaterClockMs != 0 && !RuleLaterClock.IsActive(x.EntryVersion) {
		return fmt.Errorf("command of entry_version=%d has min_last_version=%d and later_clock_ms=%d", x.EntryVersion, x.MinLastVersion, x.LaterClockMs)
	}
	if x.DroppedNamespaces != nil && !RuleNamespaceLifeCycle.IsActive(x.EntryVersion) {
		return fmt.Errorf("command of entry_version=%d has dropped_namespaces", x.EntryVersion)
	}
	if len(x.UnusedHashHeaders) > 0 && !RuleUnusedHeaders.IsActive(x.EntryVersion) {
		return fmt.Errorf("command of entry_version=%d has unused_hash_headers", x.EntryVersion)
	}
	if x.IsFeedCommand() && !RuleChangeFeed.IsActive(x.EntryVersion) {
		return fmt.Errorf("command of entry_version=%d has feeds, first_kept_change_hour or last_expired_change_version", x.EntryVersion)
	}
	if err := CheckEntryVersion(x.EntryVersion, MaxEntryVersion); err != nil || !RuleValidatedCommands.IsActive(x.EntryVersion) {
		return err
	}
	if len(x.unknownFields) > 0 {
		return fmt.Errorf("command has unknown fields=%.32x", x.unknownFields)
	}
	for _, request := range x.Requests {
		if len(request.unknownFields) > 0 {
			return fmt.Errorf("request has unknown fields=%.32x", request.unknownFields)
		}
		if request.CacheChange != nil && !RuleCacheGrants.IsActive(x.EntryVersion) {
			return fmt.Errorf("command of entry_version=%d has a cache_change", x.EntryVersion)
		}
		if (request.OpaqueIdRetentionHours != 0 || request.RejectsOpaqueIds) && !RuleOpaqueIDPolicy.IsActive(x.EntryVersion) {
			return fmt.Errorf("command of entry_version=%d has a policy for opaque request IDs", x.EntryVersion)
		}
		if request.DefaultTtlMs != 0 && !RuleDefaultTTL.IsActive(x.EntryVersion) {
			return fmt.Errorf("command of entry_version=%d has default_ttl_ms=%d", x.EntryVersion, request.DefaultTtlMs)
		}
		if _, err := request.ShardKey.Validate(); err != nil {
			return fmt.Errorf("shard_key: %w", err)
		}
		for _, operation := range request.Operations {
			if !operation.IsWrite() {
				continue
			}
			if err := operation.checkDecodable(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Operation) checkDecodable() error {
	switch {
	case len(x.unknownFields) > 0:
		return fmt.Errorf("operation has unknown fields=%.32x", x.unknownFields)
	case x.Options != nil && len(x.Options.unknownFields) > 0:
		return fmt.Errorf("operation has unknown options=%.32x", x.Options.unknownFields)
	case x.Type == OpRestore:
		return checkRestoreStep(x.Value)
	case x.IsRedis():
		if failure := validateRedisProgram(x); failure.GetCode() == CodeInvalidArgument {
			return errors.New(failure.Detail.Message)
		}
	case !x.isRowOperation():
		return fmt.Errorf("operation type=%d is unknown", x.Type)
	}
	for index, nested := range x.GetOptions().GetOperations() {
		if err := nested.checkDecodable(); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	return nil
}

func checkRestoreStep(encoded []byte) error {
	step := &RestoreStep{}
	if err := step.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("restore step is malformed: %w", err)
	}
	if step.Action == nil || len(step.unknownFields) > 0 {
		return fmt.Errorf("restore step has no action, or unknown fields=%.32x", step.unknownFields)
	}
	if nested := step.GetNamespaceStep(); nested != nil && (nested.Action == nil || len(nested.unknownFields) > 0) {
		return fmt.Errorf("namespace restore step has no action, or unknown fields=%.32x", nested.unknownFields)
	}
	if nested := step.GetStandbyStep(); nested != nil && (nested.Action == nil || len(nested.unknownFields) > 0) {
		return fmt.Errorf("standby step has no action, or unknown fields=%.32x", nested.unknownFields)
	}
	return nil
}

// IsFeedCommand reports whether the command starts or ends change feeds, or deletes changes.
func (x *Command) IsFeedCommand() bool {
	return x.Feeds != nil || x.FirstKeptChangeHour != 0 || x.LastExpiredChangeVersion != 0
}
