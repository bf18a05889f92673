package kv

import (
	"encoding/binary"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// The input gets a valid checksum, which the fuzzer would not find.
func FuzzDecodeKeyedRecord(f *testing.F) {
	f.Add([]byte{recordFlagFence})
	f.Add(append([]byte{recordFlagDetached}, make([]byte, 1+shortDigestBytes+hourBytes)...))
	f.Add(append([]byte{keyedFlagOwner | keyedFlagLongDigest}, make([]byte, 2*layout.PositionBytes+2+strongDigestBytes)...))
	f.Fuzz(func(t *testing.T, fields []byte) {
		key := []byte{tableKeyedOpaqueRecords}
		decoded, err := decodeKeyedRecord(key, append(binary.BigEndian.AppendUint32(nil, layout.ComputeChecksum(key, fields)), fields...))
		if err != nil {
			return
		}
		encoded, err := decoded.appendKeyedEncoding(nil, key)
		requireNoError(t, err)
		again, err := decodeKeyedRecord(key, encoded)
		if requireNoError(t, err); again.owner != decoded.owner || again.digest != decoded.digest || !again.result.EqualVT(decoded.result) {
			t.Errorf("record=%+v is decoded as %+v", decoded, again)
		}
	})
}
