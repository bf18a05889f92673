package rediscmd

import (
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

var validatorPool = sync.Pool{New: func() any { return new(Machine) }}

// ValidateProgram returns an error if a Machine would reject the program in operation without running it.
func ValidateProgram(operation *wire.Operation) error {
	validator := validatorPool.Get().(*Machine)
	defer validatorPool.Put(validator)
	defer validator.releaseReferences()
	return validator.decodeProgram(operation)
}
