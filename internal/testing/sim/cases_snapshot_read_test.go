package sim_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// linkHookFS calls onLink before it links a table, which Pebble does only to ingest it.
type linkHookFS struct {
	vfs.FS
	onLink *atomic.Pointer[func()]
}

func (fs linkHookFS) Link(oldName, newName string) error {
	if onLink := fs.onLink.Load(); onLink != nil && strings.HasSuffix(newName, ".sst") {
		(*onLink)()
	}
	return fs.FS.Link(oldName, newName)
}

// From the ingestion until the replica has its new state, the rows and the applied index do not belong together.
func TestReadDuringSnapshotInstallationProvesNothing(t *testing.T) {
	const retainBytes = 64 << 10
	var onLink atomic.Pointer[func()]
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		reader := s.preparePairs()
		getDataIndex := func() uint64 {
			get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(reader.Key.Partition), SortKey: []byte(reader.Key.Sort)}
			hashes := wire.AppendReadHashes(nil, get)
			query := &wire.ReadQuery{ShardIds: []uint64{1}, TouchHashCounts: []uint32{uint32(len(hashes))}, TouchHashes: hashes}
			request, response := &wire.Request{NamespaceId: 1, Operations: []*wire.Operation{get}, ReadQuery: query}, &wire.Response{}
			s.requireNoError(s.Pool.Get(sim.GetAddress("s2")).Call(t.Context(), wire.Method_METHOD_EXECUTE, request, response))
			return response.ReadEvidence[0].DataIndex
		}
		s.withholdEntries("s2")
		s.overwrite(reader, 1)
		s.putValues(8*retainBytes/(4<<10), 4<<10, 40*time.Millisecond)
		if getDataIndex() == 0 {
			t.Fatal("data_index=0 before the snapshot, expected the follower to offer its data")
		}

		started, resumed := make(chan struct{}), make(chan struct{})
		onLink.Store(new(func() { onLink.Store(nil); close(started); <-resumed }))
		s.setFilter(nil)
		waitForClose(t, started, "the ingestion")
		dataIndex, proven := getDataIndex(), reader.ReadFromEveryPair()
		close(resumed)
		if dataIndex != 0 {
			t.Errorf("data_index=%d during the installation permits a stale read, expected 0", dataIndex)
		}
		for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
			proven = append(proven, reader.ReadFromEveryPair()...)
		}
		for _, result := range proven {
			if !bytes.Equal(result.Value, []byte{0}) {
				t.Fatalf("stale read: a pair of replicas proved result=%v current", result)
			}
		}
		if len(proven) == 0 || getDataIndex() == 0 {
			t.Error("the follower offers no data after the installation")
		}
	}, disableController, func(name string, config *node.StorageConfig) {
		if config.LogRetainBytes = retainBytes; name == "s2" {
			config.FS = linkHookFS{config.FS, &onLink}
		}
	})
}
