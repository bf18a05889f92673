package wire

import (
	"bytes"
	"slices"
	"testing"
)

func TestArenaSlicesAreZeroAndDisjoint(t *testing.T) {
	var pool SlicePool[int]
	for range 3 {
		var arena Arena
		var allocated [][]int
		for _, count := range []int{0, 1, 16, 17, 17, 5, 8192, 8193} {
			elements := pool.Allocate(&arena, count)
			if len(elements) != count || cap(elements) != count || slices.ContainsFunc(elements, func(element int) bool { return element != 0 }) {
				t.Fatalf("length=%d, capacity=%d, expected %d zero elements", len(elements), cap(elements), count)
			}
			allocated = append(allocated, elements)
			copy(elements, slices.Repeat([]int{len(allocated)}, count))
		}
		for index, elements := range allocated {
			if !slices.Equal(elements, slices.Repeat([]int{index + 1}, len(elements))) {
				t.Fatalf("allocation index=%d was overwritten", index)
			}
		}
		arena.Release()
	}
}

func TestAdoptedMemoryIsReleasedWithItsNewOwner(t *testing.T) {
	var owner, source Arena
	copies := [][]byte{owner.CopyBytes([]byte("value")), source.CopyBytes([]byte("value")), source.CopyBytes([]byte("value"))}
	requireContent := func(expected string) {
		t.Helper()
		for index, copied := range copies {
			if string(copied) != expected {
				t.Fatalf("copies[%d]=%q, expected %q", index, copied, expected)
			}
		}
	}
	owner.Adopt(&source)
	source.Release()
	requireContent("value")
	owner.Release()
	requireContent("\x00\x00\x00\x00\x00")
}

// Admission, metrics and routing keep these fields after the request has been answered.
func TestHeadersOutliveTheArena(t *testing.T) {
	var arena Arena
	request, requestErr := arena.DecodeRequest(arena.CopyBytes(encodeMessage(t, &Request{Namespace: "default", Tenant: "search"})))
	response, responseErr := arena.DecodeResponse(arena.CopyBytes(encodeMessage(t, &Response{Results: []*Result{
		{Detail: &ResultDetail{Message: "message", ResumeAfter: []byte("key")}},
	}})))
	if requestErr != nil || responseErr != nil {
		t.Fatal(requestErr, responseErr)
	}
	detail := response.Results[0].Detail
	arena.Release()
	if request.Namespace != "default" || request.Tenant != "search" || detail.Message != "message" || !bytes.Equal(detail.ResumeAfter, []byte("key")) {
		t.Fatalf("request=%v, detail=%v after the release", request, detail)
	}
}

func TestResultBytesAreZeroAndSeparateAtEverySize(t *testing.T) {
	var arena Arena
	for _, sizeBytes := range []int{0, 1, 64 << 10, 64<<10 + 1, 128 << 10, 100 << 10, MaxValueBytes, MaxValueBytes + 64<<10, MaxValueBytes + 64<<10 + 1} {
		for range 2 {
			memory := arena.AllocateResultBytes(sizeBytes)
			if cap(memory) != sizeBytes || !bytes.Equal(memory, make([]byte, sizeBytes)) {
				t.Fatalf("size_bytes=%d: got length=%d and capacity=%d, or a byte that is not 0", sizeBytes, len(memory), cap(memory))
			}
			copy(memory, bytes.Repeat([]byte{1}, sizeBytes))
		}
		arena.Release()
	}
}
