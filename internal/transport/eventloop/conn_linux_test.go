package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const testTimeout = 30 * time.Second

// connectPair returns an attached connection of group, and its peer.
func connectPair(t *testing.T, group *Group) (*Conn, net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	accepted, err := listener.Accept()
	requireNoError(t, err)
	conn := group.Wrap(accepted).(*Conn)
	t.Cleanup(func() { _, _ = conn.Close(), peer.Close() })
	requireNoError(t, errors.Join(conn.Attach(), peer.SetDeadline(time.Now().Add(testTimeout))))
	return conn, peer
}

// startServing passes each read of up to 1 KiB to consume, and returns the result of Serve.
func startServing(conn *Conn, consume func(data []byte)) <-chan error {
	result, buffer := make(chan error, 1), make([]byte, 1<<10)
	go func() {
		result <- conn.Serve(func() (isFull bool, err error) {
			var size int
			if closeErr := conn.Control(func(descriptor uintptr) { size, err = unix.Read(int(descriptor), buffer) }); closeErr != nil {
				return false, closeErr
			}
			switch {
			case errors.Is(err, unix.EAGAIN):
				return false, nil
			case err != nil:
				return false, err
			case size == 0:
				return false, io.EOF
			}
			consume(buffer[:size])
			return size == len(buffer), nil
		})
	}()
	return result
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within timeout=%s", testTimeout)
	}
	return value
}

func sendByte(t *testing.T, peer net.Conn, value byte) {
	t.Helper()
	_, err := peer.Write([]byte{value})
	requireNoError(t, err)
}

func TestStreamsArriveWholeAndEndWithEOF(t *testing.T) {
	group := &Group{maxLoopCount: 3}
	var streams sync.WaitGroup
	for seed := range uint64(40) {
		conn, peer := connectPair(t, group)
		random := rand.New(rand.NewPCG(seed, 0))
		expected := make([]byte, random.IntN(200<<10))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		var received []byte
		result := startServing(conn, func(data []byte) {
			if received = append(received, data...); data[0] < 16 {
				conn.LeaveLoop()
				runtime.Gosched()
			}
		})
		streams.Go(func() {
			for remaining := expected; len(remaining) > 0; {
				size, err := peer.Write(remaining[:min(len(remaining), 1+random.IntN(3000))])
				if remaining = remaining[size:]; err != nil {
					break
				}
			}
			_ = peer.Close()
			if err := <-result; !errors.Is(err, io.EOF) || !bytes.Equal(received, expected) {
				t.Errorf("seed=%d: received %d bytes and error=%v, expected the %d sent and EOF", seed, len(received), err, len(expected))
			}
		})
	}
	streams.Wait()
}

func TestEndOfStreamThatArrivedWithTheDataIsSeen(t *testing.T) {
	conn, peer := connectPair(t, NewGroup())
	sendByte(t, peer, 1)
	requireNoError(t, peer.Close())
	if err := receiveValue(t, startServing(conn, func([]byte) {})); !errors.Is(err, io.EOF) {
		t.Fatalf("Serve returned %v, expected EOF", err)
	}
}

func TestHandlerThatLeftItsLoopBlocksOnlyItsConnection(t *testing.T) {
	group := &Group{maxLoopCount: 1}
	blocked, blockedPeer := connectPair(t, group)
	other, otherPeer := connectPair(t, group)
	received, unblock := make(chan byte, 3), make(chan struct{})
	startServing(blocked, func(data []byte) {
		blocked.LeaveLoop()
		received <- data[0]
		<-unblock
	})
	startServing(other, func(data []byte) { received <- data[0] })
	sendByte(t, blockedPeer, 1)
	first := receiveValue(t, received)
	sendByte(t, blockedPeer, 3)
	sendByte(t, otherPeer, 2)
	second := receiveValue(t, received)
	close(unblock)
	if order := []byte{first, second, receiveValue(t, received)}; !bytes.Equal(order, []byte{1, 2, 3}) {
		t.Fatalf("order=%v, expected [1 2 3]", order)
	}
}

// The rounds pass the waiter's role to new loops, to the standby and to idle loops.
func TestBusyLoopsDoNotDelayAnotherConnection(t *testing.T) {
	const loopCount = 4
	group := &Group{maxLoopCount: loopCount}
	isBusy, unblock := make(chan bool), make(chan bool)
	var peers []net.Conn
	for range loopCount {
		conn, peer := connectPair(t, group)
		startServing(conn, func([]byte) { isBusy <- true; <-unblock })
		peers = append(peers, peer)
	}
	for range 20 {
		for _, peer := range peers {
			sendByte(t, peer, 1)
			receiveValue(t, isBusy)
		}
		for range peers {
			unblock <- true
		}
		for group.batchCount.Load() > 0 {
			runtime.Gosched()
		}
	}
}

func TestDeferredTaskRunsOnceAfterTheHandler(t *testing.T) {
	group := NewGroup()
	conn, peer := connectPair(t, group)
	events := make(chan string, 4)
	task := &Task{Run: func() { events <- "task" }}
	if group.Defer(task) {
		t.Fatal("Defer returned true outside a batch")
	}
	result := startServing(conn, func([]byte) {
		group.Defer(task)
		group.Defer(task)
		events <- "handler"
	})
	sendByte(t, peer, 1)
	first, second := receiveValue(t, events), receiveValue(t, events)
	requireNoError(t, peer.Close())
	if _ = receiveValue(t, result); first != "handler" || second != "task" || len(events) > 0 {
		t.Fatalf("events are %s, %s and %d more, expected handler and task", first, second, len(events))
	}
}

func TestAnotherGoroutineRunsItsTaskDuringABatch(t *testing.T) {
	group := NewGroup()
	conn, peer := connectPair(t, group)
	started, finish := make(chan struct{}), make(chan struct{})
	result := startServing(conn, func([]byte) {
		close(started)
		<-finish
	})
	sendByte(t, peer, 1)
	receiveValue(t, started)
	runCount := 0
	isDeferred := group.Defer(&Task{Run: func() { runCount++ }})
	group.RunDeferredTasks()
	earlyRunCount := runCount
	close(finish)
	requireNoError(t, peer.Close())
	_ = receiveValue(t, result)
	if !isDeferred || earlyRunCount != 1 || runCount != 1 {
		t.Fatalf("is_deferred=%t, early_run_count=%d and run_count=%d, expected true, 1 and 1", isDeferred, earlyRunCount, runCount)
	}
}

func TestBlockedWriteContinuesWithTheReaderAndEndsAtClose(t *testing.T) {
	conn, peer := connectPair(t, NewGroup())
	data, writeErrors := bytes.Repeat([]byte("0123456"), 2<<20), make(chan error, 2)
	go func() {
		for range 2 {
			_, err := conn.Write(data)
			writeErrors <- err
		}
	}()
	received := make([]byte, len(data)+1)
	_, err := io.ReadFull(peer, received)
	if requireNoError(t, errors.Join(err, receiveValue(t, writeErrors), conn.Close())); !bytes.HasPrefix(received, data) {
		t.Fatal("the received bytes differ from the written ones")
	}
	if err := receiveValue(t, writeErrors); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Write returned %v, expected net.ErrClosed", err)
	}
}

func TestLoopsEndWithTheLastConnectionAndStartAgain(t *testing.T) {
	group := NewGroup()
	for range 2 {
		conn, peer := connectPair(t, group)
		received := make(chan byte, 1)
		result := startServing(conn, func(data []byte) { received <- data[0] })
		sendByte(t, peer, 1)
		receiveValue(t, received)
		requireNoError(t, conn.Close())
		if err := receiveValue(t, result); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("Serve returned %v, expected net.ErrClosed", err)
		}
		stacks := make([]byte, 1<<20)
		for startedAt := time.Now(); bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*loop).run")); time.Sleep(time.Millisecond) {
			if time.Since(startedAt) > testTimeout {
				t.Fatal("a loop outlasts the last connection")
			}
		}
	}
}

// The only loop is busy with the first connection while the second becomes readable.
func TestReadyTimeIncludesTheWaitForABusyLoop(t *testing.T) {
	const busyTime = 20 * time.Millisecond
	group := &Group{maxLoopCount: 1}
	busy, busyPeer := connectPair(t, group)
	waiting, waitingPeer := connectPair(t, group)
	lags, isBusy, unblock := make(chan time.Duration, 1), make(chan bool), make(chan bool)
	startServing(busy, func([]byte) { isBusy <- true; <-unblock })
	startServing(waiting, func([]byte) { lags <- time.Since(waiting.GetReadyTime()) })
	sendByte(t, waitingPeer, 1)
	receiveValue(t, lags)
	// A sample may not be due at the first attempt.
	for range 10 {
		time.Sleep(2 * lagSampleInterval)
		sendByte(t, busyPeer, 1)
		receiveValue(t, isBusy)
		sendByte(t, waitingPeer, 1)
		time.Sleep(busyTime)
		unblock <- true
		if receiveValue(t, lags) >= busyTime {
			return
		}
	}
	t.Fatalf("the ready time never preceded the read by busy_time=%s", busyTime)
}
