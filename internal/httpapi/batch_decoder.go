package httpapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/kiwave/kvgate/internal/wire"
)

// batchDecoder reads a batch as a stream, so that it stops at the first byte past a limit. It uses
// jsontext, which rejects duplicate names and invalid Unicode; encoding/json would turn two
// different keys into the same one by substituting U+FFFD.
//
// The first problem is sticky: after it, every method returns a zero value.
type batchDecoder struct {
	tokens         *jsontext.Decoder
	problem        *problem
	operationCount int
	payloadBytes   int
	// Operations and keys are cut from slabs, which grow with the batch.
	operationSlab []wire.Operation
	keySlab       []byte
}

const (
	maxOperationSlabLength = 64
	maxKeySlabBytes        = 16 << 10
)

func decodeBatch(body io.Reader) (namespace string, operations []*wire.Operation, _ *problem) {
	d := &batchDecoder{tokens: jsontext.NewDecoder(body)}
	d.readObject("body", func(name string) {
		switch name {
		case "namespace":
			namespace = string(d.readString(name))
		case "operations":
			operations = d.readOperations(false)
		default:
			d.fail(newInvalidArgument("field %.100q is unknown, expected namespace and operations", name))
		}
	})
	if d.problem == nil {
		if _, err := d.tokens.ReadToken(); !errors.Is(err, io.EOF) {
			d.fail(newInvalidArgument("body has data after the end of the JSON object"))
		}
	}
	if operations == nil {
		d.fail(newInvalidArgument("operations is missing"))
	}
	return namespace, operations, d.problem
}

func (d *batchDecoder) fail(problem *problem) {
	if d.problem == nil {
		d.problem = problem
	}
}

func (d *batchDecoder) readToken() jsontext.Token {
	if d.problem != nil {
		return jsontext.Token{}
	}
	token, err := d.tokens.ReadToken()
	if err != nil {
		d.fail(newInvalidArgument("body is not valid JSON: %.300s", err.Error()))
	}
	return token
}

// failType consumes the next token and reports that it has the wrong type.
func (d *batchDecoder) failType(name, expected string) {
	if token := d.readToken(); d.problem == nil {
		d.fail(newInvalidArgument("%s=%.100q (JSON %s), expected %s", name, token.String(), token.Kind(), expected))
	}
}

func (d *batchDecoder) expectKind(name string, kind jsontext.Kind, expected string) bool {
	if d.problem == nil && d.tokens.PeekKind() != kind {
		d.failType(name, expected)
	}
	return d.problem == nil
}

// readObject calls readField for each member.
func (d *batchDecoder) readObject(name string, readField func(name string)) {
	d.expectKind(name, '{', "an object")
	d.readToken()
	for d.problem == nil && d.tokens.PeekKind() != '}' {
		if fieldName := internFieldName(d.readString("field name")); d.problem == nil {
			readField(fieldName)
		}
	}
	d.readToken()
}

// internFieldName allocates only for a name that is not in fieldNames.
func internFieldName(name []byte) string {
	for _, known := range fieldNames {
		if known == string(name) {
			return known
		}
	}
	return string(name)
}

func (d *batchDecoder) allocateOperation() *wire.Operation {
	if len(d.operationSlab) == 0 {
		d.operationSlab = make([]wire.Operation, min(d.operationCount+3, maxOperationSlabLength))
	}
	operation := &d.operationSlab[0]
	d.operationSlab = d.operationSlab[1:]
	return operation
}

// allocateKey returns an empty slice with capacity for sizeBytes. Values get allocations of their
// own, so that the keys, which a response needs, do not keep them in memory.
func (d *batchDecoder) allocateKey(sizeBytes int) []byte {
	if sizeBytes > len(d.keySlab) {
		d.keySlab = make([]byte, max(sizeBytes, min(64*(d.operationCount+3), maxKeySlabBytes)))
	}
	key := d.keySlab[:0:sizeBytes]
	d.keySlab = d.keySlab[sizeBytes:]
	return key
}

// readString returns bytes that are valid until the next read.
func (d *batchDecoder) readString(name string) []byte {
	if !d.expectKind(name, '"', "a string") {
		return nil
	}
	quoted, err := d.tokens.ReadValue()
	if err == nil && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	var text []byte
	if err == nil {
		text, err = jsontext.AppendUnquote(nil, quoted)
	}
	if err != nil {
		d.fail(newInvalidArgument("%s is not a valid JSON string: %.300s", name, err.Error()))
	}
	return text
}

func (d *batchDecoder) readBoolean(name string) bool {
	if kind := d.tokens.PeekKind(); kind != 't' && kind != 'f' {
		d.failType(name, "true or false")
	}
	return d.readToken().Kind() == 't'
}

// readInteger returns the text of a number, or of a string: many JSON libraries round 64-bit numbers.
func (d *batchDecoder) readInteger(name string) string {
	if kind := d.tokens.PeekKind(); kind != '0' && kind != '"' {
		d.failType(name, "an integer")
	}
	return d.readToken().String()
}

// readPayload returns a copy of a key, request ID or value, and counts it toward the batch's limit.
func (d *batchDecoder) readPayload(name string, isBase64 bool) []byte {
	text := d.readString(name)
	var payload []byte
	var err error
	if !isBase64 {
		payload = append(d.allocateKey(len(text)), text...)
	} else if payload, err = base64.StdEncoding.AppendDecode(nil, text); err != nil {
		d.fail(newInvalidArgument("%s=%.100q is not standard base64 with padding: %v", name, text, err))
	}
	if d.payloadBytes += len(payload); d.payloadBytes > wire.MaxBatchBytes {
		d.fail(newTooLarge("batch has at least %d bytes of keys, values and request IDs, the limit is %d", d.payloadBytes, wire.MaxBatchBytes))
	}
	return payload
}

// readOperations returns a slice that is not nil.
func (d *batchDecoder) readOperations(isNested bool) []*wire.Operation {
	operations := []*wire.Operation{}
	d.expectKind("operations", '[', "an array")
	d.readToken()
	for d.problem == nil && d.tokens.PeekKind() != ']' {
		// An atomic operation counts as the operations inside it, and has been counted as its first.
		if !isNested || len(operations) > 0 {
			d.operationCount++
		}
		if d.operationCount > wire.MaxBatchOperations {
			d.fail(newTooLarge("operations has at least %d entries, the limit is %d", d.operationCount, wire.MaxBatchOperations))
			break
		}
		operation := decodedOperation{Operation: d.allocateOperation()}
		d.readObject("operation", func(name string) { d.readField(&operation, name, isNested) })
		if d.problem == nil {
			d.problem = operation.finish(isNested)
		}
		if d.problem != nil {
			d.problem.Detail = fmt.Sprintf("operations[%d]: %s", len(operations), d.problem.Detail)
		}
		operations = append(operations, operation.Operation)
	}
	d.readToken()
	return operations
}

func (d *batchDecoder) readField(operation *decodedOperation, name string, isNested bool) {
	baseName, isBase64 := strings.CutSuffix(name, "_base64")
	var field fieldSet
	if index := slices.Index(fieldNames[:], baseName); index >= 0 {
		field = 1 << index
	}
	switch {
	case field == 0 || isBase64 && field&binaryFields == 0:
		d.fail(newInvalidArgument("field %.100q is unknown", name))
	case d.tokens.PeekKind() == 'n' && field != fieldIfVersion && field != fieldMinimum:
		// Null counts as absent, except where that would make a conditional write unconditional.
		d.readToken()
	case operation.present&field != 0:
		d.fail(newInvalidArgument("%s and %s_base64 are both set", baseName, baseName))
	case field == fieldOperations && isNested:
		d.fail(newInvalidArgument("operations is not valid inside an atomic operation"))
	default:
		operation.present |= field
		d.fail(d.readFieldValue(operation, field, name, isBase64))
	}
}

func (d *batchDecoder) readFieldValue(operation *decodedOperation, field fieldSet, name string, isBase64 bool) (problem *problem) {
	var ok bool
	switch field {
	case fieldOp:
		text := d.readString(name)
		if operation.Type, ok = operationTypesByName[string(text)]; !ok {
			return newInvalidArgument("op=%.100q, expected get, put, append, delete, increment, set_ttl, scan, delete_range, check or atomic", text)
		}
	case fieldPartitionKey:
		operation.PartitionKey = d.readPayload(name, isBase64)
	case fieldSortKey, fieldPrefix:
		operation.SortKey = d.readPayload(name, isBase64)
	case fieldRequestID:
		operation.RequestId = d.readPayload(name, isBase64)
	case fieldValue:
		operation.Value = d.readPayload(name, true)
	case fieldTTL:
		operation.Operation.EnsureOptions().TtlMs, problem = parseTTL(name, string(d.readString(name)))
	case fieldInitialTTL:
		operation.Operation.EnsureOptions().InitialTtlMs, problem = parseTTL(name, string(d.readString(name)))
	case fieldStart:
		operation.Operation.EnsureOptions().StartKey = d.readPayload(name, isBase64)
	case fieldEnd:
		operation.Operation.EnsureOptions().EndKey = d.readPayload(name, isBase64)
	case fieldIfVersion:
		text := d.readInteger(name)
		if operation.Operation.EnsureOptions().IfVersion, ok = parseVersion(text); !ok {
			return newInvalidArgument("if_version=%.100q, expected a positive decimal integer", text)
		}
	case fieldIfAbsent:
		operation.Operation.EnsureOptions().IfAbsent = d.readBoolean(name)
	case fieldIfPresent:
		operation.Operation.EnsureOptions().IfPresent = d.readBoolean(name)
	case fieldDelta:
		operation.Operation.EnsureOptions().Delta, problem = parseDelta(name, d.readInteger(name))
	case fieldMinimum:
		problem = setMinimum(operation.Operation, d.readInteger(name))
	case fieldLimit:
		operation.Operation.EnsureOptions().Limit, problem = parseLimit(d.readInteger(name))
	case fieldReverse:
		operation.Operation.EnsureOptions().Reverse = d.readBoolean(name)
	case fieldCursor:
		operation.cursor = string(d.readString(name))
	case fieldAll:
		operation.all = d.readBoolean(name)
	case fieldPurge:
		operation.Operation.EnsureOptions().Purge = d.readBoolean(name)
	case fieldOperations:
		operation.Operation.EnsureOptions().Operations = d.readOperations(true)
	}
	return problem
}
