package storage

import (
	"testing"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestResultsPastTheReservationAreRefusedUnlessWritten(t *testing.T) {
	const largeBytes = 1 << 20
	pool := quota.NewPool(4 * largeBytes)
	(&quota.Charge{Pool: pool}).Add(largeBytes)
	operations := []*wire.Operation{{Type: wire.OpGet}, {Type: wire.OpScan}, {Type: wire.OpGet}, {Type: wire.OpRedisWrite}}
	results := []*wire.Result{
		{Value: []byte("first")}, {Detail: &wire.ResultDetail{Items: []*wire.Item{{Value: make([]byte, largeBytes)}}}},
		{Value: []byte("third")}, {Value: make([]byte, 4*largeBytes)},
	}
	getResult := func(index int) (*wire.Operation, *wire.Result) { return operations[index], results[index] }

	memory := resultMemory{charge: quota.Charge{Pool: pool}, limitBytes: quota.MaxSmallBytes}
	if !memory.coverResults(3, getResult) || memory.charge.Size() != len("firstthird") {
		t.Errorf("the reads are charged %d bytes, expected the two short values", memory.charge.Size())
	}
	if scan := results[1]; scan.Code != wire.CodeOverloaded || scan.Detail.RequiredBytes < largeBytes || len(scan.Detail.Items) > 0 {
		t.Errorf("the scan has code=%s and required_bytes=%d, expected a refusal with its size", scan.Code, scan.Detail.RequiredBytes)
	}
	if memory.coverResults(4, getResult) || results[3].Code != wire.CodeOK || results[0].Code != wire.CodeOK {
		t.Error("expected the write's result to stay, and to be reported as not covered")
	}
}
