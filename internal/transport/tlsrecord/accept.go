package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
)

// Accept runs the server's handshake on conn, with TLS 1.3 only. It leaves in excess what it has read past the handshake.
// config may not have a KeyLogWriter of its own.
func Accept(conn net.Conn, config *tls.Config, excess *bytes.Buffer) (*Session, tls.ConnectionState, error) {
	socket := &handshakeConn{Conn: conn, excess: excess}
	server := tls.Server(socket, addKeyLog(config, &socket.secrets))
	if err := server.Handshake(); err != nil {
		return nil, tls.ConnectionState{}, err
	}
	state := server.ConnectionState()
	suite := cipherSuites[state.CipherSuite]
	if suite == nil {
		return nil, state, fmt.Errorf("cipher_suite=%s is not supported", tls.CipherSuiteName(state.CipherSuite))
	}
	session := &Session{}
	if err := errors.Join(session.inbound.setSecret(suite, socket.secrets.client), session.outbound.setSecret(suite, socket.secrets.server)); err != nil {
		return nil, state, err
	}
	// Package tls has sent its session tickets with the traffic keys. Exactly those records open, and each advances the sequence number.
	for sent := socket.sent; len(sent) > 0; {
		recordBytes := MeasureRecord(sent)
		_, _, _ = session.outbound.openRecord(sent[:recordBytes])
		sent = sent[recordBytes:]
	}
	return session, state, nil
}

// addKeyLog returns a copy of config for one connection.
func addKeyLog(config *tls.Config, keyLog io.Writer) *tls.Config {
	copied := config.Clone()
	copied.KeyLogWriter, copied.MinVersion = keyLog, tls.VersionTLS13
	if config.WrapSession == nil && config.UnwrapSession == nil {
		// The copy would generate ticket keys that no other connection has.
		copied.WrapSession, copied.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	}
	if config.GetConfigForClient != nil {
		copied.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := config.GetConfigForClient(hello)
			if selected == nil || err != nil {
				return nil, err
			}
			return addKeyLog(selected, keyLog), nil
		}
	}
	return copied
}

// trafficSecrets takes the first application secrets from the key log of one connection (RFC 9850).
type trafficSecrets struct{ client, server []byte }

func (s *trafficSecrets) Write(line []byte) (size int, err error) {
	fields := bytes.Fields(line)
	if len(fields) != 3 {
		return 0, fmt.Errorf("a line of the TLS key log has %d fields, expected 3", len(fields))
	}
	switch string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// handshakeConn is the net.Conn of a tls.Conn. It ends each Read with the current record, and keeps a copy of what is written.
type handshakeConn struct {
	net.Conn
	secrets trafficSecrets
	sent    []byte
	// excess has been received, and not returned by Read.
	excess *bytes.Buffer
	// header is that of the current record, of which Read has returned offset bytes.
	header [HeaderBytes]byte
	offset int
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.excess.Len() > 0 {
		size := c.advanceInRecord(c.excess.Bytes()[:min(c.excess.Len(), len(buffer))])
		return c.excess.Read(buffer[:size])
	}
	receivedBytes, err := c.Conn.Read(buffer)
	size := c.advanceInRecord(buffer[:receivedBytes])
	if size < receivedBytes {
		c.excess.Write(buffer[size:receivedBytes])
		return size, nil // The connection repeats an error.
	}
	return size, err
}

// advanceInRecord returns how much of data belongs to the current record.
func (c *handshakeConn) advanceInRecord(data []byte) int {
	headerBytes := min(c.offset, HeaderBytes)
	headerBytes += copy(c.header[headerBytes:], data)
	recordBytes := MeasureRecord(c.header[:headerBytes])
	size := min(len(data), recordBytes-c.offset)
	c.offset = (c.offset + size) % recordBytes
	return size
}

func (c *handshakeConn) Write(records []byte) (int, error) {
	c.sent = append(c.sent, records...)
	return c.Conn.Write(records)
}
