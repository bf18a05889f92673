package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
)

const (
	// HeaderBytes is the size of a record's header.
	HeaderBytes = 5
	// MaxPlaintextBytes is the most data that a record holds.
	MaxPlaintextBytes = 16 << 10
	// MaxRecordBytes is the largest record with its header. It also bounds what one call of a Session appends.
	MaxRecordBytes = HeaderBytes + MaxPlaintextBytes + 256
	// maxEmptyRecordCount bounds the consecutive records without data, which would otherwise cost CPU time that no request pays for.
	maxEmptyRecordCount = 16
)

// The alerts of section 6.
const (
	levelWarning, levelFatal = 1, 2
	alertCloseNotify         = 0
	alertUserCanceled        = 90

	errUnexpectedMessage tls.AlertError = 10
	errBadRecordMAC      tls.AlertError = 20
	errRecordOverflow    tls.AlertError = 22
	errIllegalParameter  tls.AlertError = 47
	errInternal          tls.AlertError = 80
)

// keyUpdatePrefix is a KeyUpdate message without its last byte, which is 1 if the sender requests one in return.
const keyUpdatePrefix = "\x18\x00\x00\x01"

// A Session is the server's end of an established connection. One goroutine may call OpenRecord while another calls
// AppendData or AppendAlert.
type Session struct {
	inbound, outbound trafficKeys
	emptyRecordCount  int
	// isUpdateRequested makes the writer update its keys before the next data.
	isUpdateRequested atomic.Bool
	// readErr is nil until the input has ended or failed.
	readErr atomic.Pointer[error]
}

// MeasureRecord returns the size of the record with which pending starts, or that of a header if pending has none yet.
func MeasureRecord(pending []byte) int {
	if len(pending) < HeaderBytes {
		return HeaderBytes
	}
	return HeaderBytes + int(binary.BigEndian.Uint16(pending[3:]))
}

// OpenRecord decrypts the first record of pending in place, and returns its size and its data, which may be empty. The size is 0
// if the record is incomplete. message keeps the start of a handshake message between calls. An error is permanent, and is io.EOF
// if the peer has closed the session.
func (s *Session) OpenRecord(pending []byte, message *bytes.Buffer) (recordBytes int, data []byte, err error) {
	if previous := s.readErr.Load(); previous != nil {
		return 0, nil, *previous
	}
	recordBytes = MeasureRecord(pending)
	switch {
	case len(pending) >= HeaderBytes && pending[0] != typeApplicationData:
		err = errUnexpectedMessage
	case recordBytes > MaxRecordBytes:
		err = errRecordOverflow
	case len(pending) < recordBytes:
		return 0, nil, nil
	default:
		data, err = s.handleRecord(pending[:recordBytes], message)
	}
	if err != nil {
		s.readErr.Store(new(err))
		return 0, nil, err
	}
	return recordBytes, data, nil
}

func (s *Session) handleRecord(record []byte, message *bytes.Buffer) (data []byte, err error) {
	contentType, content, err := s.inbound.openRecord(record)
	switch {
	case err != nil:
	case contentType == typeHandshake && len(content) > 0:
		err = s.handleHandshake(content, message)
	case message.Len() > 0:
		// No other record may interrupt a handshake message.
		err = errUnexpectedMessage
	case contentType == typeAlert && len(content) == 2:
		err = convertAlert(content[1])
	case contentType != typeApplicationData:
		err = errUnexpectedMessage
	case len(content) > 0:
		s.emptyRecordCount = 0
		return content, nil
	}
	s.emptyRecordCount++
	if err == nil && s.emptyRecordCount > maxEmptyRecordCount {
		err = errUnexpectedMessage
	}
	return nil, err
}

// handleHandshake accepts only a KeyUpdate, which must end its record (sections 4.6.3 and 5.1).
func (s *Session) handleHandshake(fragment []byte, message *bytes.Buffer) error {
	const messageBytes = len(keyUpdatePrefix) + 1
	if message.Len()+len(fragment) > messageBytes {
		return errUnexpectedMessage
	}
	message.Write(fragment)
	if message.Len() < messageBytes {
		return nil
	}
	request, isKeyUpdate := bytes.CutPrefix(message.Next(messageBytes), []byte(keyUpdatePrefix))
	switch {
	case !isKeyUpdate:
		return errUnexpectedMessage
	case request[0] > 1:
		return errIllegalParameter
	case s.inbound.updateSecret() != nil:
		return errInternal
	case request[0] == 1:
		s.isUpdateRequested.Store(true)
	}
	return nil
}

// convertAlert returns nil for the only alert that does not end the input.
func convertAlert(description byte) error {
	switch description {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled:
		return nil
	default:
		// The error must not match tls.AlertError, which stands for an alert to send.
		return &net.OpError{Op: "remote error", Err: errors.New(tls.AlertError(description).Error())}
	}
}

// AppendData appends the record of data, which has at most MaxPlaintextBytes. It fails once the input has failed.
func (s *Session) AppendData(buffer, data []byte) ([]byte, error) {
	if len(data) > MaxPlaintextBytes {
		panic(fmt.Sprintf("tlsrecord: data has %d bytes, the limit is %d", len(data), MaxPlaintextBytes))
	}
	if err := s.readErr.Load(); err != nil && !errors.Is(*err, io.EOF) {
		return buffer, *err
	}
	if s.isUpdateRequested.Swap(false) {
		buffer = s.outbound.appendRecord(buffer, typeHandshake, []byte(keyUpdatePrefix+"\x00"))
		if err := s.outbound.updateSecret(); err != nil {
			return buffer, err
		}
	}
	return s.outbound.appendRecord(buffer, typeApplicationData, data), nil
}

// AppendAlert appends the session's last record: the alert with which the input has failed, or else close_notify.
func (s *Session) AppendAlert(buffer []byte) []byte {
	content := []byte{levelWarning, alertCloseNotify}
	if err := s.readErr.Load(); err != nil {
		if alert, isLocal := errors.AsType[tls.AlertError](*err); isLocal {
			content = []byte{levelFatal, byte(alert)}
		}
	}
	return s.outbound.appendRecord(buffer, typeAlert, content)
}
