package connlimit_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
)

type fakeConn struct {
	net.Conn
	isClosed bool
}

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

func TestOldestUnprotectedConnectionIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, conns := connlimit.New(3), []*fakeConn{{}, {}, {}, {}, {}}
		for _, conn := range conns[:3] {
			limiter.Admit(conn)
		}
		limiter.Protect(conns[0], 0)
		if !limiter.Admit(conns[3]) || conns[0].isClosed || !conns[1].isClosed || conns[2].isClosed {
			t.Fatalf("connections=%+v %+v %+v, expected only the second to be closed", conns[0], conns[1], conns[2])
		}
		if limiter.Protect(conns[1], 0) || !limiter.Protect(conns[2], 1) || limiter.Protect(conns[3], 1) || !limiter.Protect(conns[3], 0) {
			t.Fatal("expected no protection for an evicted connection, or within the reserve")
		}
		if limiter.Admit(conns[4]) {
			t.Fatal("a port full of protected connections admitted another")
		}
		if limiter.Release(conns[0]); !limiter.Admit(conns[4]) {
			t.Fatal("a released slot was not reused")
		}
	})
}

func TestBurstDoesNotEvictItsOwnConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, first := connlimit.New(1), &fakeConn{}
		limiter.Admit(first)
		time.AfterFunc(time.Microsecond, func() { limiter.Protect(first, 0) })
		if limiter.Admit(&fakeConn{}) || first.isClosed {
			t.Error("a connection was evicted within its grace period")
		}
	})
}
