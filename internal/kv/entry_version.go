package kv

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/wire"
)

// ValidateOperation returns the failure of an operation that must be neither executed nor proposed, or
// nil. Batch.Apply can decode every operation that passes.
func ValidateOperation(namespaceID uint32, operation *wire.Operation) *wire.Result {
	if failure := ValidateOperationFields(namespaceID, operation); failure != nil || operation.Type != wire.OpRedisWrite {
		return failure
	}
	if err := validateRedisWrite(operation); err != nil {
		return wire.NewFailure(wire.CodeInvalidArgument, "invalid Redis program: %v", err)
	}
	return nil
}

// ValidateOperationFields is ValidateOperation, except that it does not decode a Redis program.
func ValidateOperationFields(namespaceID uint32, operation *wire.Operation) *wire.Result {
	if (namespaceID == stagingNamespaceID || wire.IsListNamespace(namespaceID)) && operation.Type != wire.OpRestore {
		return wire.NewFailure(wire.CodeInvalidArgument, "namespace_id=%d is reserved", namespaceID)
	}
	return wire.ValidateStorageOperation(namespaceID, operation)
}

// version4SkippedVersions is added to the counter of a shard that leaves wire.EntryVersion3. The replay of such entries can
// end at a lower counter than their first apply did, so no replica may know the highest version that was issued.
const version4SkippedVersions = 1 << 32

// adoptEntryVersion raises the shard's entry version to that of command. The version never decreases: a
// command in fragments can take effect after a later one, and then follows the later rules.
func (b *Batch) adoptEntryVersion(command *wire.Command) error {
	if err := command.CheckDecodable(); err != nil {
		return fmt.Errorf("decode command: %w", err)
	}
	if command.EntryVersion <= max(b.state.EntryVersion, wire.EntryVersion1) {
		return nil
	}
	previousVersion := b.state.EntryVersion
	if wire.RuleConditionalPrograms.IsActive(previousVersion) && !wire.RuleReproducibleVersions.IsActive(previousVersion) &&
		b.state.LastVersion > 0 {
		b.state.LastVersion += version4SkippedVersions
	}
	b.state.EntryVersion = command.EntryVersion
	isNewRule := func(rule wire.Rule) bool {
		return rule.IsActive(command.EntryVersion) && !rule.IsActive(previousVersion)
	}
	if isNewRule(wire.RuleOldRowChecksums) && b.state.LastVersion > 0 {
		b.state.RowChecksumCursor = rowSegment.appendPrefix(nil)
	}
	if isNewRule(wire.RuleDetachedResults) {
		if err := b.startRecordMigration(); err != nil {
			return err
		}
	}
	if isNewRule(wire.RuleKeyedRecords) {
		return b.startRecordConversion()
	}
	return nil
}

// checkRejectedProgram returns an error if operation, which failed as an invalid argument, is a Redis
// program that its leader decoded and this release cannot. Checking only then saves decoding it twice.
func checkRejectedProgram(command *wire.Command, operation *wire.Operation) error {
	if !wire.RuleValidatedCommands.IsActive(command.EntryVersion) || operation.Type != wire.OpRedisWrite {
		return nil
	}
	if err := validateLoggedProgram(operation); err != nil {
		return fmt.Errorf("decode Redis program: %w", err)
	}
	return nil
}
