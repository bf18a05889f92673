package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
)

type dialFunc func() error

func (f dialFunc) Dial(context.Context, string) (net.Conn, error) { return nil, f() }

func TestClientWithOwnNetworkSharesTheLoadUnlessTheClockIsFake(t *testing.T) {
	requireSharing := func(t *testing.T, expected bool) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, _ = Dial(ctx, Config{Seeds: []string{"gateway:1"}, Network: dialFunc(func() error {
			defer cancel()
			processLoad.mutex.Lock()
			defer processLoad.mutex.Unlock()
			if isShared := processLoad.clientCount > 0; ctx.Err() == nil && isShared != expected {
				t.Errorf("isShared=%t, expected %t", isShared, expected)
			}
			return errors.New("no route")
		})})
		if ctx.Err() == nil {
			t.Error("the client did not use Config.Network")
		}
	}
	requireSharing(t, true)
	synctest.Test(t, func(t *testing.T) { requireSharing(t, false) })
}

func TestClientsOfOneProcessShareOneControllerUntilTheLastCloses(t *testing.T) {
	if selectSharedLoad() != &processLoad {
		t.Fatal("a client does not use the load of the process")
	}
	var shared sharedLoad
	first, releaseFirst := shared.acquireLoad()
	second, releaseSecond := shared.acquireLoad()
	// Close may be called twice.
	releaseFirst()
	releaseFirst()
	third, releaseThird := shared.acquireLoad()
	if first != second || second != third {
		t.Error("concurrent clients have different loads, expected one")
	}
	releaseSecond()
	releaseThird()
	later, releaseLater := shared.acquireLoad()
	defer releaseLater()
	if later.scheduler == first.scheduler {
		t.Error("a client has the monitor that stopped with the last earlier client")
	}
}
