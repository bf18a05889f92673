package sim_test

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The layout of docs/protocol.md.
const (
	prefaceBytes     = 16
	frameHeaderBytes = 16
	kindOneWay       = 2
	kindResponse     = 3
	// duplicateDistance is the number of frames on a connection between a frame and its duplicate.
	duplicateDistance = 5
)

// frame is one frame that a storage node sends.
type frame struct {
	from, to string
	encoded  []byte
}

func (f frame) getKind() byte          { return f.encoded[4] }
func (f frame) isFragment() bool       { return f.encoded[5] != 0 }
func (f frame) getCallID() uint64      { return binary.BigEndian.Uint64(f.encoded[8:]) }
func (f frame) getMethod() wire.Method { return wire.Method(binary.BigEndian.Uint16(f.encoded[6:])) }

// decodeRequest reports whether the frame is a whole request or one-way message of method.
func (f frame) decodeRequest(method wire.Method, request transport.Unmarshaler) bool {
	return f.getKind() <= kindOneWay && !f.isFragment() && f.getMethod() == method &&
		request.UnmarshalVTUnsafe(f.encoded[frameHeaderBytes:]) == nil
}

func (f frame) listPeerMessages() []*wire.PeerMessage {
	batch := &wire.PeerBatch{}
	if !f.decodeRequest(wire.Method_METHOD_PEER_BATCH, batch) {
		return nil
	}
	return batch.Messages
}

type frameAction int

const (
	deliverFrame frameAction = iota
	dropFrame
	// duplicateFrame delivers the frame now and again duplicateDistance duplicated frames later.
	duplicateFrame
)

// frameFilter decides what happens to each frame that the storage nodes send.
type frameFilter struct {
	mutex  sync.Mutex
	decide func(frame) frameAction
}

// setFilter replaces the function, which runs under a mutex and must not block. Once setFilter has
// returned, the caller may read what the previous function wrote. Nil delivers every frame.
func (f *frameFilter) setFilter(decide func(frame) frameAction) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.decide = decide
}

func (f *frameFilter) getAction(sent frame) frameAction {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.decide == nil {
		return deliverFrame
	}
	return f.decide(sent)
}

type filteredNetwork struct {
	transport.Network
	filter *frameFilter
}

func (n filteredNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.filter.wrapConnection(n.Network.Dial(ctx, address))
}

func (n filteredNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return filteredListener{listener, n.filter}, err
}

type filteredListener struct {
	net.Listener
	filter *frameFilter
}

func (l filteredListener) Accept() (net.Conn, error) {
	return l.filter.wrapConnection(l.Listener.Accept())
}

func (f *frameFilter) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	from, _, _ := net.SplitHostPort(connection.LocalAddr().String())
	to, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	return &filteredConnection{Conn: connection, filter: f, from: from, to: to}, nil
}

// filteredConnection has one writer at a time, like every connection of the transport.
type filteredConnection struct {
	net.Conn
	filter       *frameFilter
	from, to     string
	hasPreface   bool
	partialFrame []byte
	duplicates   [][]byte
}

func (c *filteredConnection) Write(data []byte) (int, error) {
	input := slices.Concat(c.partialFrame, data)
	var output []byte
	if !c.hasPreface && len(input) >= prefaceBytes {
		c.hasPreface, output, input = true, slices.Clone(input[:prefaceBytes]), input[prefaceBytes:]
	}
	for len(input) >= frameHeaderBytes {
		size := frameHeaderBytes + int(binary.BigEndian.Uint32(input))
		if size > len(input) {
			break
		}
		output, input = c.appendFrame(output, input[:size]), input[size:]
	}
	c.partialFrame = input
	if _, err := c.Conn.Write(output); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *filteredConnection) appendFrame(output, encoded []byte) []byte {
	action := c.filter.getAction(frame{c.from, c.to, encoded})
	if action == duplicateFrame {
		if c.duplicates = append(c.duplicates, encoded); len(c.duplicates) > duplicateDistance {
			output, c.duplicates = append(output, c.duplicates[0]...), c.duplicates[1:]
		}
	}
	if action == dropFrame {
		return output
	}
	return append(output, encoded...)
}

// hasRaftMessage reports whether the frame has a Raft message of shard 1 that satisfies matches.
func hasRaftMessage(sent frame, matches func(*wire.RaftMessage) bool) bool {
	return slices.ContainsFunc(sent.listPeerMessages(), func(message *wire.PeerMessage) bool {
		return message.ShardId == 1 && message.Raft != nil && matches(message.Raft)
	})
}

func isTimeoutNow(message *wire.RaftMessage) bool {
	return raftpb.MessageType(message.Type) == raftpb.MsgTimeoutNow
}

func isLeaderMessage(message *wire.RaftMessage) bool {
	return slices.Contains([]raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow}, raftpb.MessageType(message.Type))
}
