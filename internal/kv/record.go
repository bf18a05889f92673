package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// recordFlagFence marks a fence, which has no other field.
	recordFlagFence byte = 1 << 0
	// recordFlagDetached marks a record whose header is followed by record.resultHour.
	recordFlagDetached byte = 1 << 1
	// recordFlagShared is record.isShared. The other bits are reserved.
	recordFlagShared byte = 1 << 2
	// recordHeaderBytes covers the flags, the operation type and the digest.
	recordHeaderBytes = 10
)

// A record is the outcome of a request ID in one partition.
type record struct {
	isFence       bool
	operationType wire.OperationType
	digest        uint64
	result        *wire.Result
	// isDetached means that result is redacted, and that resultHour of tableOpaqueResults has the whole one until it expires.
	isDetached bool
	resultHour uint32
	// isShared means that the value of result is the checksum of a shared result.
	isShared bool
}

func (r *record) isApplied() bool {
	return !r.isFence && (r.result.Code == wire.CodeOK || r.result.Code == wire.CodeResultExpired)
}

func (r *record) appendEncoding(buffer []byte) ([]byte, error) {
	if r.isFence {
		return append(buffer, recordFlagFence), nil
	}
	flagsOffset := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, byte(r.operationType)), r.digest)
	if r.isShared {
		buffer[flagsOffset] = recordFlagShared
	} else if r.isDetached {
		buffer[flagsOffset] = recordFlagDetached
		buffer = binary.BigEndian.AppendUint32(buffer, r.resultHour)
	}
	resultOffset := len(buffer)
	buffer = append(buffer, make([]byte, r.result.SizeVT())...)
	_, err := r.result.MarshalToSizedBufferVT(buffer[resultOffset:])
	return buffer, err
}

// decodeRecord returns a record that does not alias encoded.
func decodeRecord(encoded []byte) (*record, error) {
	if len(encoded) == 1 && encoded[0] == recordFlagFence {
		return &record{isFence: true}, nil
	}
	isDetached := len(encoded) >= recordHeaderBytes+hourBytes && encoded[0] == recordFlagDetached
	if !isDetached && (len(encoded) < recordHeaderBytes || encoded[0]&^recordFlagShared != 0) {
		return nil, fmt.Errorf("request record has invalid header=%x", encoded[:min(len(encoded), recordHeaderBytes)])
	}
	decoded := &record{
		operationType: wire.OperationType(encoded[1]),
		digest:        binary.BigEndian.Uint64(encoded[2:]),
		result:        &wire.Result{},
		isDetached:    isDetached,
		isShared:      encoded[0] == recordFlagShared,
	}
	if encoded = encoded[recordHeaderBytes:]; isDetached {
		decoded.resultHour, encoded = binary.BigEndian.Uint32(encoded), encoded[hourBytes:]
	}
	if err := decoded.result.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode the result of a request record: %w", err)
	}
	return decoded, nil
}

// newOutcomeResult returns the result of a lookup or resolve that found stored, which may be nil.
func newOutcomeResult(stored *record) *wire.Result {
	outcome := &wire.RequestOutcome{Final: stored != nil}
	if stored != nil && !stored.isFence {
		outcome.Applied = stored.isApplied()
		outcome.Result = stored.result
		outcome.OperationType = stored.operationType
	}
	return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
}

// computeDigest identifies the effect of a write. It is part of the on-disk format: a new option
// may contribute only when it is set and the entry version has it, after the fields below.
func computeDigest(operation *wire.Operation, entryVersion uint32) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	addToDigest(&digest, operation, entryVersion)
	for _, nested := range operation.GetOptions().GetOperations() {
		addToDigest(&digest, nested, entryVersion)
	}
	return digest.Sum64()
}

func addToDigest(digest *xxhash.Digest, operation *wire.Operation, entryVersion uint32) {
	options, value := operation.GetOptions(), rediscmd.GetRequestContent(operation, entryVersion)
	var conditionFlags uint64
	if options.GetIfAbsent() {
		conditionFlags |= 1
	}
	if options.GetIfPresent() {
		conditionFlags |= 2
	}
	addIntegers(digest, uint64(operation.Type), conditionFlags, options.GetIfVersion(), options.GetTtlMs(),
		uint64(options.GetDelta()), uint64(len(operation.SortKey)), uint64(len(value)))
	addBytes(digest, operation.SortKey)
	addBytes(digest, value)
	if expiresAtMs := options.GetExpiresAtMs(); expiresAtMs != 0 {
		addIntegers(digest, expiresAtMs)
	}
	if initialTTLMs := options.GetInitialTtlMs(); initialTTLMs != 0 && entryVersion >= wire.EntryVersion3 {
		addIntegers(digest, initialTTLMs)
	}
}

func addIntegers(digest *xxhash.Digest, values ...uint64) {
	var buffer [64]byte
	encoded := buffer[:0]
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	addBytes(digest, encoded)
}

func addBytes(digest *xxhash.Digest, data []byte) {
	_, _ = digest.Write(data) // Write is documented never to fail.
}
