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

// GetRequiredEntryVersion returns the first entry version that has every command of a valid program.
func GetRequiredEntryVersion(operation *wire.Operation) uint32 {
	entryVersion, _ := inspectProgram(operation)
	return entryVersion
}

func inspectProgram(operation *wire.Operation) (entryVersion uint32, err error) {
	validator := validatorPool.Get().(*Machine)
	defer validatorPool.Put(validator)
	defer validator.releaseReferences()
	entryVersion, err = wire.EntryVersion1, validator.decodeProgram(operation, wire.MaxEntryVersion)
	for _, decoded := range validator.invocations {
		entryVersion = max(entryVersion, decoded.command.entryVersion)
	}
	return entryVersion, err
}
