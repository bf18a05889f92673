package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// resendDelay separates the attempts to send a message whose connection broke.
const resendDelay = 100 * time.Millisecond

// A sendWindow holds the unanswered messages of one transfer, and repeats them after a broken connection.
type sendWindow struct {
	channel *transport.Channel
	// checkFollower ends the repetitions with an error.
	checkFollower func() error
	// onAccepted receives the messages in order, once nothing refers to their data.
	onAccepted func(*wire.SnapshotChunk)

	messages      []*sentMessage
	inFlightBytes int
	// maxCount is the receiver's limit, and linkBytes what the link carries in about targetRoundTrip.
	maxCount, linkBytes int
}

type sentMessage struct {
	chunk *wire.SnapshotChunk
	// inFlightBytes includes the earlier messages that were unanswered at sentAt.
	inFlightBytes int
	sentAt        time.Time
	call          transport.Pending
	// reply has capacity 1.
	reply chan messageReply
}

type messageReply struct {
	payload    []byte
	err        error
	receivedAt time.Time
}

// waitForRoom returns how many of unsentBytes the next message may carry.
func (w *sendWindow) waitForRoom(ctx context.Context, unsentBytes int) (partBytes int, err error) {
	for {
		partBytes = min(unsentBytes, w.linkBytes)
		isFull := len(w.messages) >= w.maxCount || w.inFlightBytes+partBytes > w.linkBytes
		if len(w.messages) == 0 || !isFull && len(w.messages[0].reply) == 0 {
			return partBytes, nil
		}
		if err := w.waitForOldest(ctx); err != nil {
			return 0, err
		}
	}
}

// sendMessage keeps chunk until onAccepted.
func (w *sendWindow) sendMessage(chunk *wire.SnapshotChunk) {
	w.inFlightBytes += len(chunk.Data)
	message := &sentMessage{chunk: chunk, inFlightBytes: w.inFlightBytes, reply: make(chan messageReply, 1)}
	w.messages = append(w.messages, message)
	w.startCall(message)
}

func (w *sendWindow) startCall(message *sentMessage) {
	deliverReply := func(payload []byte, err error) { message.reply <- messageReply{payload, err, time.Now()} }
	var err error
	message.sentAt = time.Now()
	if message.call, err = w.channel.Start(wire.Method_METHOD_SNAPSHOT, message.chunk, deliverReply); err != nil {
		deliverReply(nil, err)
	}
}

func (w *sendWindow) waitForAll(ctx context.Context) (err error) {
	for err == nil && len(w.messages) > 0 {
		err = w.waitForOldest(ctx)
	}
	return err
}

func (w *sendWindow) waitForOldest(ctx context.Context) error {
	message := w.messages[0]
	reply, err := w.waitForReply(ctx, message)
	if err != nil {
		return err
	}
	response := &wire.AdminResponse{}
	if err := response.UnmarshalVT(reply.payload); err != nil {
		return err
	}
	if response.Code == wire.CodeOverloaded {
		return errNoFreeSlot
	}
	if err := response.Err(); err != nil {
		return err
	}
	w.maxCount = int(min(max(response.SnapshotWindow, 1), maxWindowCount))
	w.linkBytes = updateLinkChunkBytes(w.linkBytes, message.inFlightBytes, reply.receivedAt.Sub(message.sentAt))
	w.messages = w.messages[1:]
	w.inFlightBytes -= len(message.chunk.Data)
	w.onAccepted(message.chunk)
	return nil
}

// waitForReply repeats message for up to chunkTimeout, which is how long the receiver keeps the transfer.
func (w *sendWindow) waitForReply(ctx context.Context, message *sentMessage) (reply messageReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	for {
		select {
		case reply = <-message.reply:
		case <-ctx.Done():
			return reply, errors.Join(ctx.Err(), reply.err)
		}
		// A transfer without an accepted message has nothing to resume, and gives up its slot.
		if message.chunk.Sequence == 0 || !isResumable(reply.err) {
			return reply, reply.err
		}
		if err := w.checkFollower(); err != nil {
			return reply, err
		}
		select {
		case <-time.After(time.Until(reply.receivedAt.Add(resendDelay))):
			w.startCall(message)
		case <-ctx.Done():
			return reply, fmt.Errorf("%w: %w", ctx.Err(), reply.err)
		}
	}
}

// isResumable reports whether the receiver may still hold the transfer after a call failed with err.
func isResumable(err error) bool {
	isDisconnected := errors.Is(err, transport.ErrConnectionLost) || errors.Is(err, transport.ErrNotSent)
	return isDisconnected && !errors.Is(err, transport.ErrRefused) && !errors.Is(err, transport.ErrTooLarge)
}

func (w *sendWindow) cancelCalls() {
	for _, message := range w.messages {
		message.call.Cancel()
	}
}
