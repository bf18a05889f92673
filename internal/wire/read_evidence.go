package wire

// IsQuorumReplica reports whether the evidence is from a replica that may take part in a quorum read.
func (x *ReadEvidence) IsQuorumReplica() bool { return x.GetReplicaId() != 0 }

// ConfirmsTerm takes evidence that ProvesCurrent accepts, and reports whether data is from a leader that had no successor when the
// read arrived.
func ConfirmsTerm(data, second *ReadEvidence) bool {
	return data.LeaderTerm != 0 && second.Term <= data.LeaderTerm
}

// ProvesCurrent reports whether the results that data describes are linearizable. first and second are the
// evidence of two replicas of data's shard, sampled after the read arrived. One of them is data itself, unless
// the results are a gateway's copy from an earlier read. See journal/quorum-reads.md.
func ProvesCurrent(data, first, second *ReadEvidence) bool {
	switch {
	case !first.IsQuorumReplica() || !second.IsQuorumReplica() || first.ReplicaId == second.ReplicaId:
		return false
	case first.ConfigIndex != data.ConfigIndex || second.ConfigIndex != data.ConfigIndex:
		return false
	case first.Term/ForcedTermMargin != data.Term/ForcedTermMargin || second.Term/ForcedTermMargin != data.Term/ForcedTermMargin:
		// Another generation may have other entries at the same indexes.
		return false
	case data.ExpiresAtMs != 0 && data.ExpiresAtMs <= max(first.TimeMs, second.TimeMs):
		return false
	case data == first && ConfirmsTerm(data, second):
		// No later leader existed when the read arrived, so writes that are still in flight do not matter.
		return true
	}
	// Every committed entry is in the log of one of the two.
	return data.DataIndex != 0 && data.DataIndex >= max(first.TouchIndex, second.TouchIndex)
}
