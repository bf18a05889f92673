package rediscmd

import (
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

var validatorPool = sync.Pool{New: func() any { return new(Machine) }}

// ValidateProgram returns an error if a Machine would reject the program in operation without running it,
// whatever the entry version.
func ValidateProgram(operation *wire.Operation) error {
	_, err := inspectProgram(operation)
	return err
}

// GetRequiredEntryVersion returns the first entry version that has every command of a valid program, and that bounds its memory.
func GetRequiredEntryVersion(operation *wire.Operation) uint32 {
	entryVersion, _ := inspectProgram(operation)
	return entryVersion
}

func inspectProgram(operation *wire.Operation) (entryVersion uint32, err error) {
	validator := validatorPool.Get().(*Machine)
	defer validatorPool.Put(validator)
	defer validator.releaseReferences()
	entryVersion, err = wire.EntryVersion1, validator.decodeProgram(operation, wire.MaxEntryVersion)
	// Each argument can become a row, whose key repeats the partition key and the Redis key.
	rowKeyBytes := 0
	for _, decoded := range validator.invocations {
		if entryVersion = max(entryVersion, decoded.command.entryVersion); decoded.command.IsWrite() {
			rowKeyBytes += len(decoded.arguments) * (len(operation.PartitionKey) + len(decoded.arguments[1]))
		}
	}
	if rowKeyBytes > wire.MaxOperationWorkBytes {
		entryVersion = max(entryVersion, wire.RuleWorkLimits.GetEntryVersion())
	}
	return entryVersion, err
}
