package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

// All shards of a node share one log writer, and one ordered stream to each peer. So a command above
// Config.MaxEntryBytes is replicated as consecutive entries, a few at a time, and the entries of other
// shards pass between them (journal/width.md).
//
// Only the last fragment is applied, with the others read back from the log. The applied index never
// points into a command, so snapshots, truncation and replay need no further state. Fragments that a
// leader did not complete have no effect.
const (
	// A fragment is fragmentMarker, a flags byte, its index in the command in 32 bits, and its payload.
	// No protobuf message starts with the marker, so a release without fragments stops instead of diverging.
	fragmentMarker      = 0
	fragmentFlagLast    = 1 << 0
	fragmentHeaderBytes = 6

	maxUncommittedFragments = 2
)

// fragmenter cuts an encoded command into entries.
type fragmenter struct {
	remaining []byte
	nextIndex uint32
}

func (f *fragmenter) hasFragment() bool {
	return len(f.remaining) > 0
}

func (f *fragmenter) takeFragment(maxPayloadBytes int) []byte {
	payload := f.remaining[:min(len(f.remaining), maxPayloadBytes)]
	header := binary.BigEndian.AppendUint32([]byte{fragmentMarker, 0}, f.nextIndex)
	f.remaining, f.nextIndex = f.remaining[len(payload):], f.nextIndex+1
	if !f.hasFragment() {
		header[1], *f = fragmentFlagLast, fragmenter{}
	}
	return append(header, payload...)
}

func isFragment(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) >= fragmentHeaderBytes && entry.Data[0] == fragmentMarker
}

// isLeadingFragment reports whether entry is a fragment other than the last of its command.
func isLeadingFragment(entry *raftpb.Entry) bool {
	return isFragment(entry) && entry.Data[1]&fragmentFlagLast == 0
}

func getFragmentIndex(fragment *raftpb.Entry) uint64 {
	return uint64(binary.BigEndian.Uint32(fragment.Data[2:]))
}

// readCommand returns the command that ends with entry, or nil if none does.
func readCommand(log *raftlog.Log, entry *raftpb.Entry) (command *wire.Command, err error) {
	encoded := entry.Data
	if len(encoded) == 0 || isLeadingFragment(entry) {
		return nil, nil
	}
	if isFragment(entry) {
		if encoded, err = joinFragments(log, entry); err != nil {
			return nil, err
		}
	}
	command = &wire.Command{}
	return command, command.UnmarshalVTUnsafe(encoded)
}

func joinFragments(log *raftlog.Log, last *raftpb.Entry) ([]byte, error) {
	fragments, err := log.Entries(last.GetIndex()-getFragmentIndex(last), last.GetIndex()+1, math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("read the fragments before index=%d: %w", last.GetIndex(), err)
	}
	payloads := make([][]byte, len(fragments))
	for index, fragment := range fragments {
		if !isFragment(fragment) || getFragmentIndex(fragment) != uint64(index) || fragment.GetTerm() != last.GetTerm() {
			return nil, fmt.Errorf("index=%d is not fragment %d of the command that ends at index=%d", fragment.GetIndex(), index, last.GetIndex())
		}
		payloads[index] = fragment.Data[fragmentHeaderBytes:]
	}
	return bytes.Join(payloads, nil), nil
}

// proposeCommand appends encoded, or its first fragment. Raft returns an error only for an entry that
// it did not append.
func (r *replica) proposeCommand(encoded []byte) error {
	r.proposeAllFragments()
	if len(encoded) <= r.node.config.MaxEntryBytes {
		return r.rawNode.Propose(encoded)
	}
	r.proposals.fragments = fragmenter{remaining: encoded}
	return r.proposeFragment()
}

// proposeFragment fails only if the leadership has ended, which abandons the command.
func (r *replica) proposeFragment() error {
	err := r.rawNode.Propose(r.proposals.fragments.takeFragment(r.node.config.MaxEntryBytes))
	if err != nil {
		r.proposals.fragments = fragmenter{}
	}
	return err
}

// proposeDueFragment reports whether it has proposed a fragment. It requires that Raft has no pending
// Ready, so that the log has every entry.
func (r *replica) proposeDueFragment() bool {
	return r.proposals.fragments.hasFragment() && r.getLastIndex() < r.status.GetCommit()+maxUncommittedFragments &&
		r.proposeFragment() == nil
}

// proposeAllFragments must precede any other entry and a leadership transfer, to keep fragments consecutive.
func (r *replica) proposeAllFragments() {
	for r.proposals.fragments.hasFragment() {
		_ = r.proposeFragment()
	}
}
