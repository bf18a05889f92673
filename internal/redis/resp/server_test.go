package resp

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestHandshake(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	c.exchange("auth secret;auth default any;hello 4;select 1;client setname 'a b';client setname a;client getname;dbsize",
		"-ERR AUTH <password> called without", "+OK", "-NOPROTO", "-ERR DB index", "-ERR Client names", "+OK", "$1", "a", "-ERR unknown command 'dbsize': kvgate")
	helloReply := append([]string{"%7"}, make([]string, 25)...)
	c.exchange("select 0;get a;hello 3;get a;reset;get a;quit;ping", slices.Concat([]string{"+OK", "$-1"}, helloReply, []string{"_", "+RESET", "$-1", "+OK"})...)
	c.expectClosed()
}

func TestAuthentication(t *testing.T) {
	f := newFixture(t, Options{CheckPassword: func(password []byte) bool { return string(password) == "secret" }})
	f.dial().exchange("get a;info;hello 3;hello 3 auth default wrong;auth other secret;kvgate.once id incr a;auth secret;get a;reset;get a",
		"-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-NOAUTH", "+OK", "$-1", "+RESET", "-NOAUTH")
	f.dial().exchange("*2;$4;auth;$100000", "-ERR Protocol error: invalid bulk length 100000, the limit is 4096")
	f.dial().exchange("auth secret;set a "+strings.Repeat("x", 20_000), "+OK", "+OK")
}

func TestRemovedPasswordClosesItsConnections(t *testing.T) {
	var isRemoved atomic.Bool
	f := newFixture(t, Options{CheckPassword: func(password []byte) bool {
		return string(password) == "new" || string(password) == "old" && !isRemoved.Load()
	}})
	removed, kept := f.dial(), f.dial()
	removed.exchange("auth old;set a 1", "+OK", "+OK")
	kept.exchange("auth old;auth new", "+OK", "+OK")
	isRemoved.Store(true)
	removed.exchange("set a 2")
	removed.expectClosed()
	kept.exchange("get a", "$1", "1")
}

func TestInvalidInputClosesTheConnectionAfterEarlierReplies(t *testing.T) {
	f := newFixture(t, Options{})
	for input, expected := range map[string]string{
		"*x":                                  "invalid multibulk length",
		"*1;$9223372036854775807":             "invalid bulk length",
		"*1;$-1":                              "invalid bulk length",
		"*1;*1":                               "expected '$', got '*'",
		"*1;$1;abc":                           "expected CRLF",
		`get "a`:                              "unbalanced quotes",
		strings.Repeat("x", maxInlineBytes+1): "too big inline request",
	} {
		c := f.dial()
		c.exchange("incr a;"+input, ":", "-ERR Protocol error: "+expected)
		c.expectClosed()
	}
	f.dial().exchange(`set "" v;hset h "" v;get `+strings.Repeat("k", 1025), "-ERR key is 0 bytes", "-ERR hash field is 0 bytes", "-ERR key is 1025 bytes")
}

func TestHTTPRequestRunsNoCommand(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.dial()
	c.exchange("POST / HTTP/1.1;Host: localhost;;set a 1")
	c.expectClosed()
	f.dial().exchange("get a", "$-1")
}

func TestConnectionLimit(t *testing.T) {
	f := newFixture(t, Options{MaxConnections: 1})
	f.dial().exchange("ping", "+PONG")
	f.dial().exchange("ping", "-ERR max number of clients reached")
}

func TestStalledClientsAreClosedAndReleaseTheirMemory(t *testing.T) {
	input, output := quota.NewPool(1<<20), quota.NewPool(1<<20)
	f := newFixture(t, Options{StallTimeout: 300 * time.Millisecond, RequestPool: input, ResponsePool: output})
	idle := f.dial()
	idle.exchange("setrange a 1000000 x", ":1000001")
	f.dial().exchange("multi;set b 1;*2;$3;get;$500000;"+strings.Repeat("x", 400_000), "+OK", "+QUEUED")
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		if used := output.Used(); used > 16<<20 {
			t.Errorf("output_bytes=%d, expected at most 16 MiB", used)
		}
		return nil
	})
	f.dial().exchange(strings.Repeat("get a;", 500))
	waitUntil(t, "both stalled connections are closed", func() bool {
		return f.server.stats.stalledConnectionCount.Load() == 2 && f.server.countConnections() == 1
	})
	if input.Used() != 0 || output.Used() != 0 {
		t.Errorf("input_bytes=%d and output_bytes=%d, expected 0", input.Used(), output.Used())
	}
	idle.exchange("get b", "$-1")
}

func TestShutdownAnswersCommandsInProgress(t *testing.T) {
	f := newFixture(t, Options{})
	started := make(chan struct{})
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		close(started)
		for !f.server.isStopping.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	idle, busy := f.dial(), f.dial()
	busy.exchange("incr a")
	<-started
	requireNoError(t, f.server.Shutdown(t.Context()))
	busy.expectLines(":1")
	busy.expectClosed()
	idle.expectClosed()
}

func parseAll(source io.Reader) (commands []string, err error) {
	r := reader{source: source, limits: authenticatedLimits}
	for err == nil {
		var arguments [][]byte
		if arguments, err = r.parseCommand(); arguments != nil {
			commands = append(commands, fmt.Sprintf("%q", arguments))
		} else if err == nil {
			err = r.fill()
		}
	}
	return commands, err
}

func TestInlineQuoting(t *testing.T) {
	commands, _ := parseAll(strings.NewReader(`  set "a b\x41\n\"" 'c\'\n' ""` + "\n\r\n*0\r\nping\r\n"))
	if expected := []string{`["set" "a bA\n\"" "c'\\n" ""]`, `["ping"]`}; !slices.Equal(commands, expected) {
		t.Errorf("commands=%q, expected %q", commands, expected)
	}
}

// FuzzReader requires the same commands however the input is divided.
func FuzzReader(f *testing.F) {
	for _, seed := range []string{"*2\r\n$3\r\nget\r\n$0\r\n\r\nping 'a'\n*-1\r\n", "*1\r\n$9223372036854775807\r\n", "\"\\x4", "*1\r\n$2\r\nab\r\r"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		whole, wholeErr := parseAll(bytes.NewReader(input))
		divided, dividedErr := parseAll(iotest.OneByteReader(bytes.NewReader(input)))
		if !slices.Equal(whole, divided) || wholeErr.Error() != dividedErr.Error() {
			t.Errorf("one read gave %q and %v, single bytes gave %q and %v", whole, wholeErr, divided, dividedErr)
		}
		if reply, _ := resp3.CutReply(input); reply != nil {
			appendAsRESP2(nil, reply)
		}
	})
}
