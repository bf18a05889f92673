package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestClientsThatDoNotReadStayWithinThePoolAndYieldToOthers(t *testing.T) {
	const poolBytes, clientCount = 16 << 20, 20
	pool := quota.NewPool(poolBytes)
	f := newFixture(t, Options{ResponsePool: pool, Timeout: time.Minute, StallTimeout: time.Hour})
	healthy := f.dial()
	healthy.exchange("setrange large 4194303 x;set small v", ":4194304", "+OK")
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		// A reply is charged twice while it is copied to its connection's backlog.
		if used := pool.Used(); used > 2*poolBytes {
			t.Errorf("used_bytes=%d, expected at most %d", used, 2*poolBytes)
		}
		return nil
	})
	for range clientCount {
		f.dial().exchange("get large;get large;get large;get large")
	}
	waitUntil(t, "the pool is contended", func() bool { return pool.Used() > poolBytes/2 })
	healthy.exchange("get small", "$1", "v")
	waitUntil(t, "a client is evicted", func() bool { return f.server.stats.stalledConnectionCount.Load() > 0 })
	if f.server.Close(); pool.Used() != 0 {
		t.Errorf("used_bytes=%d after all connections have closed, expected 0", pool.Used())
	}
}

func TestLargeReplyWaitsForItsReservation(t *testing.T) {
	pool := quota.NewPool(2 << 20)
	f := newFixture(t, Options{ResponsePool: pool, Timeout: time.Minute})
	c, other := f.dial(), quota.Charge{Pool: pool}
	value := strings.Repeat("\x00", 999_999) + "x"
	c.exchange("setrange a 999999 x;setrange b 999999 x", ":1000000", ":1000000")
	for _, test := range []struct {
		commands string
		expected []string
	}{
		{"get a;get b", []string{"$1000000", value, "$1000000", value}},
		{"getdel a;get a", []string{"$1000000", value, "$-1"}},
	} {
		other.Add(2 << 20)
		f.executor.takeRoundSizes()
		c.exchange(test.commands)
		waitUntil(t, "the first attempt has ended", func() bool { return len(f.executor.takeRoundSizes()) > 0 })
		time.Sleep(5 * memoryPollInterval)
		if sizes := f.executor.takeRoundSizes(); len(sizes) > 0 {
			t.Errorf("commands=%q ran round_sizes=%v without a reservation", test.commands, sizes)
		}
		other.Release()
		c.expectLines(test.expected...)
	}
}

func TestLargeReplyWithoutMemoryGetsAnError(t *testing.T) {
	pool := quota.NewPool(2 << 20)
	c, other := newFixture(t, Options{ResponsePool: pool, Timeout: 30 * time.Millisecond}).dial(), quota.Charge{Pool: pool}
	c.exchange("setrange a 999999 x;set small v", ":1000000", "+OK")
	other.Add(2 << 20)
	c.exchange("get a;get small;mget a small", "-OVERLOADED", "$1", "v", "-OVERLOADED")
	c.exchange("kvgate.once id getdel a", "-OUTCOMEUNKNOWN request_id=id")
	other.Release()
	c.exchange("kvgate.once id getdel a", "$1000000", "")
}
