package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sessionPair is a Session and the keys of its peer.
type sessionPair struct {
	t                     testing.TB
	server                Session
	message               bytes.Buffer
	peerOutput, peerInput trafficKeys
}

func newSessionPair(t testing.TB) *sessionPair {
	p, suite := &sessionPair{t: t}, cipherSuites[tls.TLS_AES_128_GCM_SHA256]
	clientSecret, serverSecret := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	requireNoError(t, errors.Join(p.server.inbound.setSecret(suite, clientSecret), p.peerOutput.setSecret(suite, clientSecret),
		p.server.outbound.setSecret(suite, serverSecret), p.peerInput.setSecret(suite, serverSecret)))
	return p
}

func (p *sessionPair) encryptRecord(contentType byte, content string) []byte {
	return p.peerOutput.appendRecord(nil, contentType, []byte(content))
}

// openRecords returns the data before the first error or incomplete record.
func (p *sessionPair) openRecords(records []byte) (received string, err error) {
	for {
		size, data, err := p.server.OpenRecord(records, &p.message)
		if size == 0 {
			return received + string(data), err
		}
		received, records = received+string(data), records[size:]
	}
}

// requireRecord returns the records that follow.
func (p *sessionPair) requireRecord(records []byte, expectedType byte, expectedContent string) []byte {
	p.t.Helper()
	size := MeasureRecord(records)
	if contentType, content, err := p.peerInput.openRecord(records[:size]); err != nil || contentType != expectedType || string(content) != expectedContent {
		p.t.Fatalf("content_type=%d, content=%q and error=%v, expected %d and %q", contentType, content, err, expectedType, expectedContent)
	}
	return records[size:]
}

func TestInvalidRecordEndsTheSessionWithItsAlert(t *testing.T) {
	encrypt := func(contentType byte, content string) func(*sessionPair) []byte {
		return func(p *sessionPair) []byte { return p.encryptRecord(contentType, content) }
	}
	for name, test := range map[string]struct {
		build    func(*sessionPair) []byte
		expected tls.AlertError
	}{
		"replayed record": {func(p *sessionPair) []byte {
			p.peerOutput.sequenceNumber--
			return p.encryptRecord(typeApplicationData, "valid")
		}, errBadRecordMAC},
		"dropped record": {func(p *sessionPair) []byte {
			p.peerOutput.sequenceNumber++
			return p.encryptRecord(typeApplicationData, "x")
		}, errBadRecordMAC},
		"data with the keys before an update": {encrypt(typeHandshake, keyUpdatePrefix+"\x00"), errBadRecordMAC},
		"body without a tag":                  {func(*sessionPair) []byte { return []byte("\x17\x03\x03\x00\x00") }, errBadRecordMAC},
		"unencrypted alert":                   {func(*sessionPair) []byte { return []byte("\x15\x03\x03\x00\x02\x01\x00") }, errUnexpectedMessage},
		"oversized header":                    {func(*sessionPair) []byte { return []byte("\x17\x03\x03\x41\x01") }, errRecordOverflow},
		"oversized plaintext":                 {encrypt(typeApplicationData, strings.Repeat("x", MaxPlaintextBytes+1)), errRecordOverflow},
		"only padding":                        {encrypt(0, "\x00\x00"), errUnexpectedMessage},
		"unknown content type":                {encrypt(20, "\x01"), errUnexpectedMessage},
		"short alert":                         {encrypt(typeAlert, "\x01"), errUnexpectedMessage},
		"empty handshake":                     {encrypt(typeHandshake, ""), errUnexpectedMessage},
		"other handshake":                     {encrypt(typeHandshake, "\x04\x00\x00\x01\x00"), errUnexpectedMessage},
		"bytes after an update":               {encrypt(typeHandshake, keyUpdatePrefix+"\x00\x18"), errUnexpectedMessage},
		"interrupted update":                  {encrypt(typeHandshake, keyUpdatePrefix), errUnexpectedMessage},
		"unknown request":                     {encrypt(typeHandshake, keyUpdatePrefix+"\x02"), errIllegalParameter},
		"too many empty records": {func(p *sessionPair) (records []byte) {
			for range maxEmptyRecordCount + 1 {
				records = append(records, p.encryptRecord(typeApplicationData, "")...)
			}
			return records
		}, errUnexpectedMessage},
	} {
		t.Run(name, func(t *testing.T) {
			p := newSessionPair(t)
			records := slices.Concat(p.encryptRecord(typeApplicationData, "valid"), test.build(p), p.encryptRecord(typeApplicationData, "later"))
			if received, err := p.openRecords(records); received != "valid" || !errors.Is(err, test.expected) {
				t.Fatalf("received=%.20q and error=%v, expected only the first record and %v", received, err, test.expected)
			}
			p.peerOutput.sequenceNumber = p.server.inbound.sequenceNumber
			received, readErr := p.openRecords(p.encryptRecord(typeApplicationData, "x"))
			if sent, writeErr := p.server.AppendData(nil, []byte("x")); received != "" || len(sent) > 0 || readErr == nil || writeErr == nil {
				t.Errorf("received=%q and sent=%q after the failure, with the errors %v and %v", received, sent, readErr, writeErr)
			}
			p.requireRecord(p.server.AppendAlert(nil), typeAlert, string([]byte{levelFatal, byte(test.expected)}))
		})
	}
}

func TestNoChangedBitYieldsData(t *testing.T) {
	for bitIndex := range 8 * len(newSessionPair(t).encryptRecord(typeApplicationData, "data")) {
		p := newSessionPair(t)
		record := p.encryptRecord(typeApplicationData, "data")
		record[bitIndex/8] ^= 1 << (bitIndex % 8)
		// The added bytes complete a record whose length has grown.
		if received, err := p.openRecords(append(record, make([]byte, MaxRecordBytes)...)); received != "" || err == nil {
			t.Errorf("received=%q and error=%v with bit_index=%d changed, expected only an error", received, err, bitIndex)
		}
	}
}

func TestRecordsWithoutDataAreSkippedUntilTheInputEnds(t *testing.T) {
	p := newSessionPair(t)
	var records []byte
	for range 2 {
		for range maxEmptyRecordCount - 1 {
			records = append(records, p.encryptRecord(typeApplicationData, "")...)
		}
		// The content type 0 is padding.
		records = slices.Concat(records, p.encryptRecord(typeAlert, "\x01\x5a"), p.encryptRecord(0, "a\x00\x17\x00\x00"))
	}
	records = slices.Concat(records, p.encryptRecord(typeAlert, "\x01\x00"), p.encryptRecord(typeApplicationData, "later"))
	if received, err := p.openRecords(records); received != "a\x00a\x00" || !errors.Is(err, io.EOF) {
		t.Fatalf("received=%q and error=%v, expected two records and io.EOF", received, err)
	}
	sent, err := p.server.AppendData(nil, []byte("reply"))
	requireNoError(t, err)
	p.requireRecord(p.requireRecord(p.server.AppendAlert(sent), typeApplicationData, "reply"), typeAlert, "\x01\x00")
}

func TestReceivedAlertIsARemoteErrorAndIsNotRepeated(t *testing.T) {
	p := newSessionPair(t)
	_, err := p.openRecords(p.encryptRecord(typeAlert, "\x02\x50"))
	if remote, ok := errors.AsType[*net.OpError](err); !ok || remote.Error() != "remote error: tls: internal error" {
		t.Fatalf("error=%v, expected the peer's alert", err)
	}
	p.requireRecord(p.server.AppendAlert(nil), typeAlert, "\x01\x00")
}

func TestRequestedKeyUpdatesGetOneAnswerBeforeTheNextData(t *testing.T) {
	p := newSessionPair(t)
	for _, requests := range []string{"\x00", "\x01", "\x01\x01\x00", ""} {
		var records []byte
		for _, request := range requests {
			records = append(records, p.encryptRecord(typeHandshake, keyUpdatePrefix+string(request))...)
			requireNoError(t, p.peerOutput.updateSecret())
		}
		if received, err := p.openRecords(append(records, p.encryptRecord(typeApplicationData, "in")...)); received != "in" || err != nil {
			t.Fatalf("received=%q and error=%v after requests=%q", received, err, requests)
		}
		sent, err := p.server.AppendData(nil, []byte("out"))
		requireNoError(t, err)
		if strings.Contains(requests, "\x01") {
			sent = p.requireRecord(sent, typeHandshake, keyUpdatePrefix+"\x00")
			requireNoError(t, p.peerInput.updateSecret())
		}
		p.requireRecord(sent, typeApplicationData, "out")
	}
}

// The peer has the keys, so it chooses the content of every record.
func FuzzOpenRecord(f *testing.F) {
	f.Add([]byte("data\x17|\x18\x00\x16|\x00\x01\x01\x16\x00|\x01\x00\x15"))
	f.Fuzz(func(t *testing.T, input []byte) {
		p := newSessionPair(t)
		for content := range bytes.SplitSeq(input[:min(len(input), MaxPlaintextBytes)], []byte("|")) {
			p.peerOutput = p.server.inbound
			received, _ := p.openRecords(p.encryptRecord(0, string(content)))
			if received != "" && received+"\x17" != string(bytes.TrimRight(content, "\x00")) || p.message.Len() > len(keyUpdatePrefix) {
				t.Fatalf("received=%q and message=%q from content=%q", received, p.message.Bytes(), content)
			}
		}
	})
}
