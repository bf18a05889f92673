package transport

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// message is an outgoing message. Its payload is in body until it is encoded.
type message struct {
	header
	size    int
	body    Marshaler
	encoded []byte
	// arena holds encoded if the message is a response, which is never sent twice.
	arena *wire.Arena
	// tenant is set on a response whose size the handler has reserved.
	tenant *quota.Account
	// reservedBytes is that of Call.SetReservedBytes.
	reservedBytes int
}

// newMessage encodes a message that needs several frames at once, so that no lock is held meanwhile.
func newMessage(h header, body Marshaler) (message, error) {
	if body == nil {
		return message{header: h}, nil
	}
	m := message{header: h, size: body.SizeVT(), body: body}
	if err := m.checkSize(MaxMessageBytes); err != nil {
		return m, err
	}
	if m.size > maxFramePayloadBytes {
		err := m.encode()
		return m, err
	}
	return m, nil
}

func (m *message) checkSize(limitBytes int) error {
	if m.size > limitBytes {
		return fmt.Errorf("%w: message is %d bytes, the limit is %d", ErrTooLarge, m.size, limitBytes)
	}
	return nil
}

// encode removes the message's reference to the caller's memory.
func (m *message) encode() error {
	if m.body == nil {
		return nil
	}
	if m.kind == kindResponse {
		m.arena = &wire.Arena{}
	}
	encoded := m.arena.AllocateResultBytes(m.size)
	if err := m.marshalTo(encoded); err != nil {
		return err
	}
	m.body, m.encoded = nil, encoded
	return nil
}

// marshalTo fills destination, whose length must be m.size.
func (m *message) marshalTo(destination []byte) error {
	if m.body == nil {
		copy(destination, m.encoded)
		return nil
	}
	size, err := m.body.MarshalToSizedBufferVT(destination)
	if err != nil {
		return fmt.Errorf("marshal %T: %w", m.body, err)
	}
	if size != m.size {
		return fmt.Errorf("marshal %T: wrote %d bytes, expected %d", m.body, size, m.size)
	}
	return nil
}
