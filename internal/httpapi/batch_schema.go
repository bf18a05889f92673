package httpapi

import (
	"math/bits"

	"github.com/kiwave/kvgate/internal/wire"
)

// fieldSet is a set of the fields of a batch operation.
type fieldSet uint32

const (
	fieldOp fieldSet = 1 << iota
	fieldPartitionKey
	fieldSortKey
	fieldPrefix
	fieldRequestID
	fieldValue
	fieldTTL
	fieldIfVersion
	fieldIfAbsent
	fieldIfPresent
	fieldDelta
	fieldLimit
	fieldReverse
	fieldCursor
	fieldAll
	fieldOperations
	fieldInitialTTL
	fieldStart
	fieldEnd
	fieldPurge
	fieldMinimum

	// binaryFields also have a form with the suffix _base64.
	binaryFields    = fieldPartitionKey | fieldSortKey | fieldPrefix | fieldRequestID | fieldStart | fieldEnd
	conditionFields = fieldIfVersion | fieldIfAbsent | fieldIfPresent
	// topLevelFields belong to an atomic operation as a whole, not to the operations inside it.
	topLevelFields = fieldPartitionKey | fieldRequestID
)

// fieldNames is indexed by a field's bit position.
var fieldNames = [...]string{
	"op", "partition_key", "sort_key", "prefix", "request_id", "value", "ttl", "if_version",
	"if_absent", "if_present", "delta", "limit", "reverse", "cursor", "all", "operations", "initial_ttl", "start", "end",
	"purge", "minimum",
}

// getFirstName returns the name of the first field of a set that is not empty.
func (s fieldSet) getFirstName() string {
	return fieldNames[bits.TrailingZeros32(uint32(s))]
}

// operationSchema lists an operation's fields besides op and partition_key, which all require.
type operationSchema struct {
	name               string
	required, optional fieldSet
}

var operationSchemas = map[wire.OperationType]operationSchema{
	wire.OpGet:         {"get", fieldSortKey, fieldRequestID},
	wire.OpPut:         {"put", fieldSortKey | fieldValue, fieldRequestID | fieldTTL | conditionFields},
	wire.OpAppend:      {"append", fieldPrefix | fieldValue, fieldRequestID | fieldTTL},
	wire.OpDelete:      {"delete", fieldSortKey, fieldRequestID | conditionFields},
	wire.OpIncrement:   {"increment", fieldSortKey | fieldDelta, fieldRequestID | fieldTTL | fieldInitialTTL | fieldMinimum | conditionFields},
	wire.OpSetTTL:      {"set_ttl", fieldSortKey | fieldTTL, fieldRequestID | conditionFields},
	wire.OpCheck:       {"check", fieldSortKey, conditionFields},
	wire.OpScan:        {"scan", 0, fieldRequestID | fieldPrefix | fieldStart | fieldEnd | fieldLimit | fieldReverse | fieldCursor},
	wire.OpDeleteRange: {"delete_range", 0, fieldRequestID | fieldPrefix | fieldAll | fieldPurge},
	wire.OpAtomicBatch: {"atomic", fieldOperations, fieldRequestID},
}

var operationTypesByName = func() map[string]wire.OperationType {
	types := map[string]wire.OperationType{}
	for operationType, schema := range operationSchemas {
		types[schema.name] = operationType
	}
	return types
}()

// decodedOperation is an operation and the fields that can only be checked once all are known.
type decodedOperation struct {
	*wire.Operation
	present fieldSet
	all     bool
	cursor  string
}

// finish checks the combination of fields, and completes the operation.
func (o *decodedOperation) finish(isNested bool) *problem {
	if o.present&fieldOp == 0 {
		return newInvalidArgument("op is missing")
	}
	schema := operationSchemas[o.Type]
	required := schema.required | fieldOp | fieldPartitionKey
	allowed := required | schema.optional
	if isNested {
		required, allowed = required&^topLevelFields, allowed&^topLevelFields
	}
	if missing := required &^ o.present; missing != 0 {
		return newInvalidArgument("%s is missing for op=%q", missing.getFirstName(), schema.name)
	}
	if extra := o.present &^ allowed; extra != 0 {
		return newInvalidArgument("%s is not valid here for op=%q", extra.getFirstName(), schema.name)
	}
	if o.present&fieldRequestID != 0 && len(o.RequestId) == 0 {
		return newInvalidArgument(`request_id="" is empty; omit it to have one generated`)
	}
	if !o.IsWrite() {
		o.RequestId = nil
	}
	var problem *problem
	switch o.Type {
	case wire.OpDeleteRange:
		problem = checkRange(o.all, o.SortKey)
	case wire.OpScan:
		problem = applyCursor(o.Operation, o.cursor)
	}
	if problem != nil || isNested {
		return problem
	}
	if failure := wire.ValidateOperation(o.Operation); failure != nil {
		return newResultProblem(failure, nil)
	}
	return nil
}
