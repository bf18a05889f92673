package simnet

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A goroutine that still waits when its test ends fails the test's bubble.
func TestCloseEndsTheWaitOfAReadForTheCPU(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		processor := NewProcessor(p.Host("b"), Costs{}, 1)
		conn, err := processor.wrapConn(p.server, nil)
		requireError(t, err, nil)
		processor.Stall(time.Hour)
		requireError(t, writeText(p.client, "x"), nil)
		result := make(chan error, 1)
		go func() {
			_, err := conn.Read(make([]byte, 1))
			result <- err
		}()
		time.Sleep(time.Second)
		requireError(t, conn.Close(), nil)
		synctest.Wait()
		if len(result) == 0 {
			t.Fatal("Read still waits after Close")
		}
		requireError(t, <-result, net.ErrClosed)
	})
}
