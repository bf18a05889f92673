package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// recordFlagFence marks a fence, which has no other field.
	recordFlagFence byte = 1 << 0
	// recordFlagDetached marks a record whose header is followed by record.resultHour.
	recordFlagDetached byte = 1 << 1
	// recordFlagShared is record.isShared.
	recordFlagShared byte = 1 << 2
	// recordFlagStrongDigest marks a record whose header is directly followed by requestDigest.strong. The other bits are reserved.
	recordFlagStrongDigest byte = 1 << 3
	// recordHeaderBytes covers the flags, the operation type and requestDigest.weak.
	recordHeaderBytes = 10
)

// A record is the outcome of a request ID in one partition.
type record struct {
	isFence       bool
	operationType wire.OperationType
	digest        requestDigest
	result        *wire.Result
	// isDetached means that result is redacted, and that the results table has the whole one until resultHour expires.
	isDetached bool
	// resultHour is stored only if isDetached.
	resultHour uint32
	// isShared means that the value of result is the checksum of a shared result.
	isShared bool
	// owner is set in a keyed record whose result has user data, and in a purge mark.
	owner resultOwner
	// expiryHour is 0 unless the record is that of an opaque ID in a namespace with a retention.
	expiryHour uint32
}

// getExpiryMs returns the replicated time from which the record is absent, or 0 if it has none of its own.
func (r *record) getExpiryMs() uint64 {
	return uint64(r.expiryHour) * hourMs
}

func (r *record) isExpired(timeMs uint64) bool {
	return r.expiryHour != 0 && r.getExpiryMs() <= timeMs
}

func (r *record) isApplied() bool {
	return !r.isFence && (r.result.GetCode() == wire.CodeOK || r.result.Code == wire.CodeResultExpired)
}

// getRank orders the records of several spellings of one ID: a write that was applied, then a failure, then a fence.
func (r *record) getRank() uint64 {
	return encodeFlag(r.isApplied(), 2) | encodeFlag(!r.isFence, 1)
}

// appendEncoding appends the value of the record at key.
func (r *record) appendEncoding(buffer, key []byte) ([]byte, error) {
	if (segment{table: key[0]}).isKeyed() {
		return r.appendKeyedEncoding(buffer, key)
	}
	if r.isFence {
		return append(buffer, recordFlagFence), nil
	}
	flagsOffset := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, byte(r.operationType)), r.digest.weak)
	if strong := r.digest.getStrong(); strong != nil {
		buffer = append(buffer, strong...)
		buffer[flagsOffset] = recordFlagStrongDigest
	}
	if r.isShared {
		buffer[flagsOffset] |= recordFlagShared
	} else if r.isDetached {
		buffer[flagsOffset] |= recordFlagDetached
		buffer = binary.BigEndian.AppendUint32(buffer, r.resultHour)
	}
	resultOffset := len(buffer)
	buffer = append(buffer, make([]byte, r.result.SizeVT())...)
	_, err := r.result.MarshalToSizedBufferVT(buffer[resultOffset:])
	return buffer, err
}

// decodeRecord returns the record at key, which does not alias encoded.
func decodeRecord(key, encoded []byte) (*record, error) {
	if (segment{table: key[0]}).isKeyed() {
		return decodeKeyedRecord(key, encoded)
	}
	if len(encoded) == 1 && encoded[0] == recordFlagFence {
		return &record{isFence: true}, nil
	}
	var flags byte
	if len(encoded) > 0 {
		flags = encoded[0]
	}
	kind, digestEnd := flags&^recordFlagStrongDigest, recordHeaderBytes
	if flags != kind {
		digestEnd += strongDigestBytes
	}
	isDetached := len(encoded) >= digestEnd+hourBytes && kind == recordFlagDetached
	if !isDetached && (len(encoded) < digestEnd || kind&^recordFlagShared != 0) {
		return nil, fmt.Errorf("request record has invalid header=%x", encoded[:min(len(encoded), recordHeaderBytes)])
	}
	decoded := &record{
		operationType: wire.OperationType(encoded[1]),
		digest:        newRequestDigest(binary.BigEndian.Uint64(encoded[2:]), encoded[recordHeaderBytes:digestEnd]),
		result:        &wire.Result{},
		isDetached:    isDetached,
		isShared:      kind == recordFlagShared,
	}
	if encoded = encoded[digestEnd:]; isDetached {
		decoded.resultHour, encoded = binary.BigEndian.Uint32(encoded), encoded[hourBytes:]
	}
	if err := decoded.result.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode the result of a request record: %w", err)
	}
	return decoded, nil
}

// newOutcomeResult returns the result of a lookup or resolve that found stored, which may be nil.
func newOutcomeResult(id requestID, stored *record) *wire.Result {
	outcome := &wire.RequestOutcome{Final: stored != nil}
	if stored != nil && !stored.isFence {
		outcome.Applied = stored.isApplied()
		outcome.Result = stored.getClientResult(id)
		outcome.OperationType = stored.operationType
	}
	return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
}

func addIntegers(digest *xxhash.Digest, values ...uint64) {
	var buffer [64]byte
	addBytes(digest, appendIntegers(buffer[:0], values...))
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func addBytes(digest *xxhash.Digest, data []byte) {
	_, _ = digest.Write(data) // Write is documented never to fail.
}
