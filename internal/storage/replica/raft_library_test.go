package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
)

// proposalBufferPool relies on this undocumented behavior.
func TestRaftCopiesProposedData(t *testing.T) {
	storage := raft.NewMemoryStorage()
	node, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, MaxSizePerMsg: 1 << 20})
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requireSuccess(err)
	processReady := func() {
		for node.HasReady() {
			ready := node.Ready()
			requireSuccess(storage.Append(ready.Entries))
			node.Advance(ready)
		}
	}
	requireSuccess(node.Bootstrap([]raft.Peer{{ID: 1}}))
	processReady()
	requireSuccess(node.Campaign())
	processReady()
	data := []byte("command")
	requireSuccess(node.Propose(data))
	clear(data)
	if entry := node.Ready().Entries[0]; string(entry.Data) != "command" {
		t.Errorf("data=%q, expected a copy of the proposal", entry.Data)
	}
}
