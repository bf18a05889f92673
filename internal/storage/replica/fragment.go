package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// All shards of a node share one log writer, and one ordered stream to each peer. So a request above
// Config.MaxEntryBytes is replicated in fragments, a few at a time, and the other entries of every
// shard pass between them (journal/width.md).
//
// The state machine stages the fragments, and the command takes effect at the last one. A leader
// has one such command in progress, and the first entry of a term discards an incomplete one.
const (
	// A fragment is fragmentMarker, a flags byte, its index in the command in 32 bits, and its payload.
	// No protobuf message starts with the marker, so a release without fragments stops instead of diverging.
	fragmentMarker      = 0
	fragmentFlagLast    = 1 << 0
	fragmentHeaderBytes = 6

	// fragmentsPerMaxEntry is the ratio of Config.MaxEntryBytes to the payload of a fragment.
	fragmentsPerMaxEntry = 4
	maxInFlightFragments = 2
)

// fragmenter cuts a proposal into entries. The zero value has none.
type fragmenter struct {
	proposal  *proposal
	remaining []byte
	nextIndex uint32
}

func newFragmenter(large *proposal) fragmenter {
	return fragmenter{proposal: large, remaining: encodeCommand(nil, large.command)}
}

func (f *fragmenter) takeFragment(maxPayloadBytes int) (fragment []byte, isLast bool) {
	payload := f.remaining[:min(len(f.remaining), maxPayloadBytes)]
	header := binary.BigEndian.AppendUint32([]byte{fragmentMarker, 0}, f.nextIndex)
	f.remaining, f.nextIndex = f.remaining[len(payload):], f.nextIndex+1
	if isLast = len(f.remaining) == 0; isLast {
		header[1], *f = fragmentFlagLast, fragmenter{}
	}
	return append(header, payload...), isLast
}

func isFragment(entry *raftpb.Entry) bool {
	return len(entry.Data) >= fragmentHeaderBytes && entry.Data[0] == fragmentMarker
}

// isLeadingFragment reports whether entry is a fragment other than the last of its command.
func isLeadingFragment(entry *raftpb.Entry) bool {
	return isFragment(entry) && entry.Data[1]&fragmentFlagLast == 0
}

// assembleCommand returns the command that takes effect at the normal entry, or nil if none does. known
// is nil or that command, which saves decoding it.
func assembleCommand(batch *kv.Batch, entry *raftpb.Entry, known *wire.Command) (*wire.Command, error) {
	encoded := entry.Data
	switch {
	case len(encoded) == 0:
		_, err := batch.TakeFragments(func([]byte) {})
		return nil, err
	case isFragment(entry):
		index, payload := binary.BigEndian.Uint32(encoded[2:]), encoded[fragmentHeaderBytes:]
		if isLeadingFragment(entry) {
			batch.StageFragment(index, payload)
			return nil, nil
		}
		encoded = nil
		appendPayload := func(part []byte) {
			if known == nil && encoded == nil {
				encoded = make([]byte, 0, int(index)*len(part)+len(payload))
			}
			if known == nil {
				encoded = append(encoded, part...)
			}
		}
		// A restore that discards the shard's rows in the meantime also discards the command.
		if count, err := batch.TakeFragments(appendPayload); err != nil || count != index {
			return nil, err
		}
		appendPayload(payload)
	}
	if known != nil {
		return known, nil
	}
	return decodeCommand(encoded)
}

// proposeFragments continues with the large requests. Each joins inFlight with its last fragment, and
// until then can still be refused.
func (r *Replica) proposeFragments(current *Leadership) {
	state := &r.proposals
	for state.inFlightFragmentCount < maxInFlightFragments && (state.fragments.proposal != nil || len(state.queuedLarge) > 0) && r.canPropose() {
		if state.fragments.proposal == nil {
			if next := r.dequeueProposal(current, &state.queuedLarge); len(next.writes) > 0 && r.completeCommand(current, next) {
				state.fragments = newFragmenter(next)
			}
			continue
		}
		large := state.fragments.proposal
		fragment, isLast := state.fragments.takeFragment(r.config.MaxEntryBytes / fragmentsPerMaxEntry)
		if !r.proposeEntry(large, fragment) {
			state.fragments = fragmenter{}
			continue
		}
		state.inFlightFragmentCount++
		if isLast {
			state.inFlight = append(state.inFlight, large)
		}
	}
}
