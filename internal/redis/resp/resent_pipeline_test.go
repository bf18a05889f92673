package resp

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) dialAsGoRedis() *testClient {
	if runtime.GOOS != "linux" {
		f.t.Skip("the test needs a hangupMonitor")
	}
	c := f.dial()
	// No deadline passes during a test, so only the closed connection can reveal a resend.
	c.exchange(goRedisHandshake+"9.24.0;KVGATE.CLIENTTIMEOUT 600000", "+OK", "+OK", "+OK")
	return c
}

// blockNextOperation makes the next operation close started and wait for release.
func (f *fixture) blockNextOperation() (started, release chan struct{}) {
	started, release = make(chan struct{}), make(chan struct{})
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		f.executor.intercept = nil
		close(started)
		<-release
		return nil
	})
	return started, release
}

func TestResendOfRunningPipelineIsRefused(t *testing.T) {
	for pipeline, expected := range map[string][]string{
		"incr a":                                   {"-OUTCOMEUNKNOWN"},
		"ping;incr a;incr b":                       {"+PONG", "-OUTCOMEUNKNOWN", "-OUTCOMEUNKNOWN"},
		"multi;incr a;exec":                        {"+OK", "+QUEUED", "-OUTCOMEUNKNOWN"},
		"kvgate.action id;incr a":                  {"+OK", "-OUTCOMEUNKNOWN"},
		"kvgate.once id incr a":                    {":1"},
		"multi;incr a;kvgate.once id exec":         {"+OK", "+QUEUED", "*1", ":1"},
		`eval "return redis.call('incr','a')" 1 a`: {"-OUTCOMEUNKNOWN"},
	} {
		t.Run(pipeline, func(t *testing.T) {
			f := newFixture(t, Options{Timeout: time.Minute})
			first, second := f.dialAsGoRedis(), f.dialAsGoRedis()
			started, release := f.blockNextOperation()
			first.exchange(pipeline)
			<-started
			requireNoError(t, first.Close())
			second.exchange(pipeline)
			close(release)
			second.expectLines(expected...)
			second.exchange("get a;incr a", "$1", "1", ":2")
		})
	}
}

func TestResendAfterUnreadRepliesIsRefusedOnce(t *testing.T) {
	f := newFixture(t, Options{})
	first, second := f.dialAsGoRedis(), f.dialAsGoRedis()
	first.exchange("incr a;incr b")
	waitUntil(t, "the reply has arrived", func() bool { return hasSocketData(findSocket(first.Conn)) })
	requireNoError(t, first.Close())
	second.exchange("incr c", ":1")
	second.exchange("incr a;incr c", ":2", ":2")
	// The first part of the resend arrives alone.
	second.exchange("incr a", "-OUTCOMEUNKNOWN")
	second.exchange("incr a", ":3")
}

func TestRepeatedWriteRunsIfItsRepliesWereRead(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range 200 {
		c := f.dialAsGoRedis()
		if index%2 == 0 {
			c.exchange("incr a", ":")
		} else {
			c.exchange("kvgate.action id;incr a", "+OK", ":")
		}
		requireNoError(t, c.Close())
	}
	// With a declared timeout, a script may close its sending side first.
	for range 20 {
		c := f.dial()
		c.exchange("kvgate.clienttimeout 600000;incr a")
		requireNoError(t, c.Conn.(*net.TCPConn).CloseWrite())
		c.expectLines("+OK", ":")
	}
}

func TestNoPartOfLongResendRuns(t *testing.T) {
	f := newFixture(t, Options{})
	part := strings.Repeat("incr a\r\n", minSplitBytes)
	first, second := f.dialAsGoRedis(), f.dialAsGoRedis()
	// The sidecar answers each part before the next arrives, so it cannot tell which of them starts the pipeline.
	first.send(part)
	first.expectLines(make([]string, minSplitBytes)...)
	first.send(strings.ReplaceAll(part, "a", "b"))
	waitUntil(t, "a reply has arrived", func() bool { return hasSocketData(findSocket(first.Conn)) })
	requireNoError(t, first.Close())
	second.send(part)
	for line := "-"; line[0] == '-'; {
		if line = second.expectLines("")[0]; !strings.HasPrefix(strings.TrimPrefix(line, "-"), "OUTCOMEUNKNOWN") {
			t.Fatalf("reply=%q, expected OUTCOMEUNKNOWN", line)
		}
	}
	second.send("incr c\r\n")
	requireNoError(t, second.Close())
	waitUntil(t, "the sessions have ended", func() bool { return f.server.countConnections() == 0 })
	f.dial().exchange("get a;exists c", "$4", "4096", ":0")
}

// A proxy, or the rest of a long pipeline, can hide that the client has closed the connection.
func TestWriteIsNotRepeatedWhileItsFirstAttemptIsOverdue(t *testing.T) {
	const clientTimeout = time.Second
	f := newFixture(t, Options{ClientTimeout: clientTimeout})
	started, release := f.blockNextOperation()
	defer close(release)
	f.dial().exchange("incr a")
	<-started
	time.Sleep(clientTimeout)
	f.dial().exchange("incr a", "-OUTCOMEUNKNOWN")
}

// A full receive buffer keeps the replies unacknowledged, as a network that loses packets does.
func TestWriteIsNotRepeatedWhileItsRepliesAreUnacknowledged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs getSocketState")
	}
	const clientTimeout = time.Second
	f := newFixture(t, Options{ClientTimeout: clientTimeout})
	first, second := f.dial(), f.dial()
	requireNoError(t, first.Conn.(*net.TCPConn).SetReadBuffer(4<<10))
	first.send(encodeCommand("echo", strings.Repeat("x", 256<<10)) + "incr a\r\n")
	waitUntil(t, "the write has been answered", func() bool { return f.server.stats.commandCount.Load() == 2 })
	time.Sleep(clientTimeout)
	second.exchange("incr a", "-OUTCOMEUNKNOWN")
}

// The network has delayed a long pipeline past its client's timeout, so it arrives together with the end of the stream.
func TestDelayedPipelineOfClosedConnectionDoesNotRun(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs a hangupMonitor")
	}
	const clientTimeout = time.Second
	f := newFixture(t, Options{ClientTimeout: clientTimeout})
	c := f.dial()
	c.exchange("incr b", ":1")
	time.Sleep(clientTimeout)
	// The executor holds the first command until the client has closed the connection.
	started, release := f.blockNextOperation()
	c.send("hscan b 0\r\n" + strings.Repeat("incr a\r\n", 1000))
	<-started
	requireNoError(t, c.Close())
	close(release)
	waitUntil(t, "the session has ended", func() bool { return f.server.countConnections() == 0 })
	f.dial().exchange("get a", "$-1")
}

func TestRefusalsOfLongPipelineAreShort(t *testing.T) {
	const commandCount, maxReplyBytes = 500, 80
	f := newFixture(t, Options{})
	f.executor.setIntercept(func(*wire.Operation) *wire.Result { return closingRefusal })
	lines := f.dial().exchange(strings.Repeat("incr a;", commandCount), make([]string, commandCount)...)
	if last := lines[commandCount-1]; !strings.HasPrefix(last, "-UNAVAILABLE retry_after_ms=") || len(last) > maxReplyBytes {
		t.Errorf("reply=%q, expected UNAVAILABLE in at most %d bytes", last, maxReplyBytes)
	}
}

// Nothing in a resend identifies it, and only the sidecar that ran the first attempt has seen that one lost.
func TestExpectedFailureResendToAnotherSidecarRunsAgain(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.dialAsGoRedis()
	first.exchange("incr a")
	waitUntil(t, "the reply has arrived", func() bool { return hasSocketData(findSocket(first.Conn)) })
	requireNoError(t, first.Close())
	restarted := NewServer(f.executor, Options{})
	defer restarted.Close()
	reply := connectThroughPipe(t, restarted).exchange(goRedisHandshake+"9.24.0;incr a", "+OK", "+OK", "")[2]
	if reply != ":2" {
		t.Fatalf("reply=%q, expected the known issue to repeat the write; if it is fixed, remove it from the README", reply)
	}
	t.Skip("known issue: the resent INCR has applied twice")
}
