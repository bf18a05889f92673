package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// A command of wire.EntryVersion1 is a bare protobuf message. A later one starts with versionMarker and its
// version in one byte. No protobuf message starts with the marker, so a release without entry versions stops
// at such an entry instead of applying it by the wrong rules. See journal/entry-versions.md.
const (
	versionMarker      = 1
	versionHeaderBytes = 2
)

// encodeCommand overwrites buffer, or allocates a larger one.
func encodeCommand(buffer []byte, command *wire.Command) []byte {
	buffer = buffer[:0]
	if wire.RuleVersionHeader.IsActive(command.EntryVersion) {
		buffer = append(buffer, versionMarker, byte(command.EntryVersion))
	}
	return mustAppendMessage(buffer, command)
}

// decodeCommand returns a command that aliases encoded.
func decodeCommand(encoded []byte) (*wire.Command, error) {
	version, message := cutVersionHeader(encoded)
	if err := wire.CheckEntryVersion(version, wire.MaxEntryVersion); err != nil {
		return nil, err
	}
	command := &wire.Command{}
	if err := command.UnmarshalVTUnsafe(message); err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	if command.EntryVersion != version {
		return nil, fmt.Errorf("command has entry_version=%d, and its header has %d", command.EntryVersion, version)
	}
	return command, nil
}

// cutVersionHeader returns version 0 for a command without a header.
func cutVersionHeader(encoded []byte) (version uint32, message []byte) {
	if len(encoded) >= versionHeaderBytes && encoded[0] == versionMarker {
		return uint32(encoded[1]), encoded[versionHeaderBytes:]
	}
	return 0, encoded
}

// getEntryVersion returns the version of the command that starts in entry, or 0 if none does.
func getEntryVersion(entry *raftpb.Entry) uint32 {
	data := entry.Data
	if isFragment(entry) && binary.BigEndian.Uint32(data[2:]) == 0 {
		data = data[fragmentHeaderBytes:]
	}
	if entry.GetType() != raftpb.EntryNormal {
		return 0
	}
	version, _ := cutVersionHeader(data)
	return version
}

// selectEntryVersion returns the version of the leader's next command. It rises to the cluster's once no live
// replica, voter or learner, is too old for that. The controller has already waited for the nodes that are down.
func (r *Replica) selectEntryVersion() uint32 {
	version := max(r.proposals.entryVersion, r.GetState().EntryVersion)
	clusterVersion := r.host.ClusterState().GetEntryVersion()
	isTooOld := func(member *wire.Replica) bool {
		if member.Id == r.ID {
			return r.config.MaxEntryVersion < clusterVersion
		}
		state := r.config.Peers.Get(member.NodeId).GetState()
		return state.IsLive && state.MaxEntryVersion < clusterVersion
	}
	if clusterVersion > version && !slices.ContainsFunc(r.GetDescriptor().Replicas, isTooOld) {
		version = clusterVersion
	}
	r.proposals.entryVersion = version
	return version
}

// canApply reports whether the peer knows the version of every entry. A node that returns with an earlier
// release gets no others: it would acknowledge them, and then stop with all its shards.
func canApply(remote *peer.Peer, entries []*raftpb.Entry) bool {
	maxVersion := remote.GetState().MaxEntryVersion
	return maxVersion >= wire.MaxEntryVersion ||
		!slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return getEntryVersion(entry) > maxVersion })
}
