package client

import "testing"

func TestClientsOfOneProcessShareOneControllerUntilTheLastCloses(t *testing.T) {
	if selectSharedLoad(nil) != &processLoad {
		t.Fatal("a client with the default network does not use the load of the process")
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
