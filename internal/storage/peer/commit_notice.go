package peer

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxCommitNotices keeps a heartbeat within one packet, so that it passes a path that drops large ones.
	maxCommitNotices = 24
	// commitNoticeContext marks the Raft heartbeat that stands for a notice. Raft copies it into the response.
	commitNoticeContext = "commit notice"
)

// noticeQueue holds the commit notices for a peer's next heartbeat.
type noticeQueue struct {
	mutex   sync.Mutex
	notices []*wire.CommitNotice
}

// EnqueueCommitNotice adds notice to the next heartbeat, where it costs no frame. It can arrive after later messages, and is
// lost if that heartbeat is. The result is false if the heartbeat is full, or if the peer runs an earlier release.
func (p *Peer) EnqueueCommitNotice(notice *wire.CommitNotice) bool {
	p.notices.mutex.Lock()
	defer p.notices.mutex.Unlock()
	if !p.GetState().acceptsCommitNotices || len(p.notices.notices) == maxCommitNotices {
		return false
	}
	p.notices.notices = append(p.notices.notices, notice)
	return true
}

func (q *noticeQueue) takeAll() []*wire.CommitNotice {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	notices := q.notices
	q.notices = nil
	return notices
}

// HasCommitNoticeContext reports whether raftContext is that of a commit notice, or of Raft's response to one.
func HasCommitNoticeContext(raftContext []byte) bool {
	return string(raftContext) == commitNoticeContext
}

// DecodeCommitNotice returns the Raft heartbeat that stands for notice.
func DecodeCommitNotice(notice *wire.CommitNotice) *wire.PeerMessage {
	return &wire.PeerMessage{
		ShardId: notice.ShardId, FromReplicaId: notice.FromReplicaId, ToReplicaId: notice.ToReplicaId,
		Raft: &wire.RaftMessage{
			Type: int32(raftpb.MsgHeartbeat), Term: notice.Term, Commit: notice.CommitIndex, LeaderAppliedIndex: notice.LeaderAppliedIndex,
			Context: []byte(commitNoticeContext),
		},
	}
}
