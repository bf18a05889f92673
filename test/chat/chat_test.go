package chat

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestPackages(t *testing.T) {
	if testing.Short() {
		t.Skip("the packages run in other processes, so the race detector does not cover them")
	}
	t.Parallel()
	// These tests compare replies, which a refusal on a busy machine would change.
	unprotected := []string{"--unsafe-disable-overload-protection"}
	f := startFixture(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected, SidecarCount: 2, SidecarArgs: []string{"--timeout", "60s"}})
	f.enableFeed(t)
	sidecarVariable := "KVGATE_URL=" + f.sidecarURLs[0]
	t.Run("python", func(t *testing.T) {
		t.Parallel()
		runProgram(t, append(installPythonPackage(t), sidecarVariable), findPython(t), "-B", "-m", "unittest", "discover", "clients/python/tests")
	})
	t.Run("node", func(t *testing.T) {
		t.Parallel()
		findPath(t, "clients/node/node_modules")
		runProgram(t, []string{sidecarVariable}, "node", "--test", "clients/node/test/client.test.js", "clients/node/test/changes.test.js")
		runProgram(t, []string{"KVGATE_URL=" + f.sidecarURLs[1]}, "node", "--test", "clients/node/test/burst.test.js")
	})
}

// A storage node is killed during the first burst, and is still down during the second.
func TestBackendsServeThroughABurstAndAKilledNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the backends run in other processes, so the race detector does not cover them")
	}
	t.Parallel()
	const userCount, burstRate, burstDuration = 100, 2000, 300 * time.Millisecond
	f := startFixture(t, localcluster.Options{SidecarArgs: []string{"--timeout", "30s"}})
	for _, scenario := range []struct{ language, killedNode string }{{"go", "storage-0"}, {"python", "storage-1"}, {"node", "storage-2"}} {
		t.Run(scenario.language, func(t *testing.T) {
			requireNoError(t, f.cluster.WaitHealthy(t.Context()))
			w := newWorkload(t, f.startBackend(t, scenario.language, 1, nil, 30*time.Second), scenario.language, userCount)
			killError := make(chan error, 1)
			time.AfterFunc(burstDuration/2, func() { killError <- f.cluster.Kill(scenario.killedNode) })
			during := w.runPhase(burstRate, burstDuration)
			requireNoError(t, <-killError)
			defer func() { requireNoError(t, f.cluster.Restart(scenario.killedNode)) }()
			after := w.runPhase(burstRate, burstDuration)
			t.Logf("during the kill: %s\nafter it: %s", during, after)
			if len(during.latencies) == 0 || during.brokenCount+after.brokenCount > 0 {
				t.Error("expected successful actions and no broken one")
			}
			w.verifyUsers()
		})
	}
}
