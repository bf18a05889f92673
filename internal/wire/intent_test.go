package wire

import (
	"bytes"
	"testing"
)

func FuzzParsePreparation(f *testing.F) {
	f.Add([]byte("\x01\x01\x04\x0ekvgate.prepare\x01k\x02id\x04read\x02\x03get\x01k"))
	f.Add([]byte("\x01\x01\x04\x0ekvgate.prepare\x01k\x02id\x05write"))
	f.Add(NewCancellation(nil, nil).Value)
	f.Fuzz(func(t *testing.T, program []byte) {
		operation := &Operation{Type: OpRedisWrite, PartitionKey: []byte("k"), RequestId: []byte("id"), Value: bytes.Clone(program)}
		intent, prepared := operation.ParsePreparation()
		if !bytes.Equal(operation.Value, program) {
			t.Fatalf("program=%q has become %q", program, operation.Value)
		}
		if intent != nil && (intent.IsWrite() != prepared.IsWrite() || !bytes.HasSuffix(program, prepared.Value[RedisProgramHeaderBytes:])) {
			t.Errorf("program=%q gives intent=%v and prepared=%v", program, intent, prepared)
		}
	})
}
