package resp

import (
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// A workspace is the memory that a connection needs from the arrival of commands until their replies. Connections
// share workspaces, so an idle connection holds none for the garbage collector to scan.
type workspace struct {
	sessionBuffers
	roundBuffers
}

type sessionBuffers struct {
	// pending has the parsed commands that are not answered yet, and arena their bytes.
	pending []call
	arena   []byte
	output  []byte
	// pendingScripts has the scripts of pending.
	pendingScripts scriptSet
}

type roundBuffers struct {
	groups       []group
	plannedReads []plannedRead
	groupIndexes map[uint64]int
	operations   []*wire.Operation
	programs     []byte
	results      []*wire.Result
}

var workspacePool = sync.Pool{New: func() any { return &workspace{roundBuffers: roundBuffers{groupIndexes: map[uint64]int{}}} }}

func (b *sessionBuffers) resetPending() {
	clear(b.pending)
	b.pendingScripts = scriptSet{}
	if b.pending, b.arena = b.pending[:0], b.arena[:0]; cap(b.arena) > maxRetainedBytes {
		b.arena = nil
	}
}

func (s *sequencer) acquireWorkspace() {
	s.workspace = workspacePool.Get().(*workspace)
	s.sessionBuffers, s.pipeline.roundBuffers = &s.workspace.sessionBuffers, &s.workspace.roundBuffers
}

// releaseWorkspace requires that no call is pending and all output is sent.
func (s *sequencer) releaseWorkspace() {
	workspacePool.Put(s.workspace)
	s.workspace, s.sessionBuffers, s.pipeline.roundBuffers = nil, nil, nil
}
