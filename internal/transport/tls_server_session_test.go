package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// shortReadConn returns at most maxBytes from each Read, and only once the peer has sent all that it can.
type shortReadConn struct {
	net.Conn
	maxBytes int
}

func (c shortReadConn) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), c.maxBytes)])
}

// connectSessions returns both ends of a new connection, before their handshake.
func (f *fixture) connectSessions(t *testing.T, serverConfig, clientConfig *tls.Config, maxReadBytes int) (*serverSession, *tls.Conn) {
	listener, err := f.network.Host("server").Listen(serverAddress)
	requireError(t, err, nil)
	defer listener.Close()
	dialed := f.sendUnauthenticated(nil)
	accepted, err := listener.Accept()
	requireError(t, err, nil)
	return newServerSession(shortReadConn{accepted, maxReadBytes}, serverConfig), tls.Client(dialed, clientConfig)
}

func echoUntilEOF(server *serverSession) {
	defer server.Close()
	if data, err := io.ReadAll(server); err == nil {
		_, _ = server.Write(data) // The client checks what arrives.
	}
}

// Package tls sends no session ticket, sends it with its Finished, or sends it after the client's, which sets the first sequence number.
func TestSessionContinuesAfterEveryKindOfHandshake(t *testing.T) {
	for name, configure := range map[string]func(server *tls.Config){
		"ticket in the first flight": func(server *tls.Config) { server.ClientAuth = tls.NoClientCert },
		"ticket after the handshake": func(server *tls.Config) { server.ClientAuth = tls.RequestClientCert },
		"no ticket":                  func(server *tls.Config) { server.SessionTicketsDisabled = true },
		"hello retry":                func(server *tls.Config) { server.CurvePreferences = []tls.CurveID{tls.CurveP384} },
		"config for each client": func(server *tls.Config) {
			selected := server.Clone()
			server.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return selected, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				secured := newTLSFixture(t)
				secured.client.ClientSessionCache = NewSessionCache()
				configure(secured.server)
				for index, maxReadBytes := range []int{1 << 20, 1 << 20, 1, 3, 7, 100} {
					server, client := f.connectSessions(t, secured.server, secured.client, maxReadBytes)
					go echoUntilEOF(server)
					plaintext := newPayload(index, min(1000*maxReadBytes, 100_000))
					_, err := client.Write(plaintext)
					requireError(t, errors.Join(err, client.CloseWrite()), nil)
					echoed, err := io.ReadAll(client)
					requireError(t, err, nil)
					requireEqual(t, "is_plaintext_intact", bytes.Equal(echoed, plaintext), true)
					requireEqual(t, "did_resume", server.ConnectionState().DidResume, index > 0 && !secured.server.SessionTicketsDisabled)
				}
			})
		})
	}
}

func TestSessionRefusesTLS12(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		secured.server.MinVersion, secured.client.MinVersion, secured.client.MaxVersion = tls.VersionTLS12, tls.VersionTLS12, tls.VersionTLS12
		server, client := f.connectSessions(t, secured.server, secured.client, 1<<20)
		go echoUntilEOF(server)
		if err := client.Handshake(); err == nil || !strings.Contains(err.Error(), "protocol version") {
			t.Errorf("error=%v, expected an alert about the version", err)
		}
	})
}

func runWithEstablishedSessions(t *testing.T, test func(t *testing.T, server *serverSession, client *tls.Conn)) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, result := newTLSFixture(t), make(chan error)
		server, client := f.connectSessions(t, secured.server, secured.client, 1<<20)
		defer server.Close()
		go func() { result <- server.Handshake() }()
		requireError(t, errors.Join(client.Handshake(), <-result), nil)
		test(t, server, client)
	})
}

func TestSessionReadsAgainAfterATimeoutAndDetectsATruncatedRecord(t *testing.T) {
	runWithEstablishedSessions(t, func(t *testing.T, server *serverSession, client *tls.Conn) {
		buffer := make([]byte, 10)
		requireError(t, server.SetReadDeadline(time.Now().Add(time.Second)), nil)
		_, err := server.Read(buffer)
		requireError(t, err, os.ErrDeadlineExceeded)
		_, err = client.Write([]byte("data"))
		_, rawErr := client.NetConn().Write([]byte("\x17\x03\x03\x00\x20partial"))
		requireError(t, errors.Join(err, rawErr, server.SetReadDeadline(time.Time{})), nil)
		size, err := server.Read(buffer)
		requireError(t, err, nil)
		requireEqual(t, "data", string(buffer[:size]), "data")
		requireError(t, client.NetConn().Close(), nil)
		_, err = server.Read(buffer)
		requireError(t, err, io.ErrUnexpectedEOF)
	})
}

func TestSessionReadsAfterCloseWrite(t *testing.T) {
	runWithEstablishedSessions(t, func(t *testing.T, server *serverSession, client *tls.Conn) {
		requireError(t, errors.Join(server.CloseWrite(), server.CloseWrite()), nil)
		_, err := server.Write([]byte("late"))
		requireError(t, err, errWriteClosed)
		_, err = client.Read(make([]byte, 1))
		requireError(t, err, io.EOF)
		_, err = client.Write([]byte("data"))
		requireError(t, errors.Join(err, client.CloseWrite()), nil)
		received, err := io.ReadAll(server)
		requireError(t, err, nil)
		requireEqual(t, "data", string(received), "data")
	})
}

func TestSessionSendsTheAlertOfAnInvalidRecord(t *testing.T) {
	runWithEstablishedSessions(t, func(t *testing.T, server *serverSession, client *tls.Conn) {
		go echoUntilEOF(server)
		_, err := client.NetConn().Write(append([]byte("\x17\x03\x03\x00\x20"), make([]byte, 32)...))
		requireError(t, err, nil)
		if _, err := client.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls: bad record MAC") {
			t.Errorf("error=%v, expected the server's alert", err)
		}
	})
}

func TestIncompleteWriteEndsTheSessionsOutput(t *testing.T) {
	for name, interrupt := range map[string]func(*serverSession) error{
		"close":    (*serverSession).Close,
		"deadline": func(server *serverSession) error { return server.SetWriteDeadline(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEstablishedSessions(t, func(t *testing.T, server *serverSession, client *tls.Conn) {
				result := make(chan error, 1)
				go func() {
					_, err := server.Write(make([]byte, 32<<20))
					result <- err
				}()
				time.Sleep(time.Second)
				requireEqual(t, "result_count before the interruption", len(result), 0)
				requireError(t, interrupt(server), nil)
				synctest.Wait()
				requireEqual(t, "result_count", len(result), 1)
				firstErr := <-result
				requireEqual(t, "has_failed", firstErr != nil, true)
				_ = server.SetWriteDeadline(time.Time{}) // It fails after Close.
				go func() { _, _ = io.Copy(io.Discard, client) }()
				_, err := server.Write([]byte("x"))
				requireError(t, err, firstErr)
			})
		})
	}
}

// The client of package tls can neither select a cipher suite nor start a key update.
func TestOpenSSLUsesEveryCipherSuiteAcrossKeyUpdates(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	for _, suite := range tls.CipherSuites() {
		if !slices.Contains(suite.SupportedVersions, tls.VersionTLS13) {
			continue
		}
		t.Run(suite.Name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireError(t, err, nil)
			defer listener.Close()
			requireError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute)), nil)
			command := exec.CommandContext(t.Context(), "openssl", "s_client", "-brief", "-connect", listener.Addr().String(), "-ciphersuites", suite.Name)
			stdin, stdinErr := command.StdinPipe()
			output, outputWriter, outputErr := os.Pipe()
			command.Stdout, command.Stderr = outputWriter, outputWriter
			requireError(t, errors.Join(stdinErr, outputErr, command.Start(), outputWriter.Close(), output.SetReadDeadline(time.Now().Add(time.Minute))), nil)
			t.Cleanup(func() { _, _ = command.Wait(), output.Close() }) // The end of the context has killed it.
			conn, err := listener.Accept()
			requireError(t, err, nil)
			server, lines := newServerSession(conn, newTLSFixture(t).server), bufio.NewScanner(output)
			defer server.Close()
			go func() { _, _ = io.Copy(server, server) }()
			exchangeLines := func(sent, expected string) {
				_, err := fmt.Fprintln(stdin, sent)
				requireError(t, err, nil)
				for lines.Scan() {
					if lines.Text() == expected {
						return
					}
				}
				t.Fatalf("openssl did not print line=%q: %v", expected, lines.Err())
			}
			// K updates the keys of both directions, and k those of the client.
			for index, keyCommand := range []string{"K", "k", "K"} {
				exchangeLines(fmt.Sprint("before ", index), fmt.Sprint("before ", index))
				exchangeLines(keyCommand, "KEYUPDATE")
			}
			exchangeLines("after", "after")
			requireEqual(t, "cipher_suite", server.ConnectionState().CipherSuite, suite.ID)
		})
	}
}
