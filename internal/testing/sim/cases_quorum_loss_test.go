package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

func (s *scenario) trustSurvivors(lostNames ...string) (int, error) {
	result, err := adminclient.TrustSurvivors(s.t.Context(), s.Pool, s.StorageAddresses(), lostNames)
	return result.ReplicaCount, err
}

func (s *scenario) requireTrust(expectedReplicaCount int, lostNames ...string) {
	s.t.Helper()
	if replicaCount, err := s.trustSurvivors(lostNames...); err != nil || replicaCount != expectedReplicaCount {
		s.t.Fatalf("lost_names=%v returned replica_count=%d, error=%v, expected %d", lostNames, replicaCount, err, expectedReplicaCount)
	}
}

func (s *scenario) requireTrustError(text string, lostNames ...string) {
	s.t.Helper()
	if replicaCount, err := s.trustSurvivors(lostNames...); replicaCount != 0 || err == nil || !strings.Contains(err.Error(), text) {
		s.t.Fatalf("lost_names=%v returned replica_count=%d, error=%v, expected an error with %q", lostNames, replicaCount, err, text)
	}
}

func (s *scenario) requireNextIncrement(value int64) {
	s.t.Helper()
	if next := s.incrementOn(s.StorageNames()...); next != value+1 {
		s.t.Errorf("an increment returned value=%d, expected %d", next, value+1)
	}
}

// s0 has the last increment in its log, but no message has told it that the increment is committed.
func TestTrustSurvivorsLosesNoWriteOfTwoVoters(t *testing.T) {
	for name, loseNode := range map[string]func(*scenario){
		"survivor keeps running": func(s *scenario) { s.CutPower("s1") },
		"survivor restarts":      func(s *scenario) { s.CutPower("s0", "s1"); s.Restart("s0") },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.Crash("s2")
				s.requireCause(12*time.Second, "only 2 voters")
				time.Sleep(time.Second)
				s.TransferLeadership(1, "s1")
				s.putValues(10, 100, 0)
				// The message that commits the increment on s0 is still on its way when s1 fails, and is lost.
				s.Network.SetLinkLatency("s1", "s0", 5*time.Millisecond, 0)
				value := s.incrementOn("s1")
				s.Network.Block("s1", "s0")
				loseNode(s)
				s.Network.ResetConnections("s1", "s0")
				s.Network.Unblock("s1", "s0")
				s.RestartWithEmptyDisk("s1")
				time.Sleep(3 * time.Second)
				s.requireReport("s0") // The first call fails on the connection to the previous process.
				if report := s.GetReplicas(1)["s0"]; report.GetCommitIndex() >= report.GetLastLogIndex() {
					t.Fatalf("the scenario needs an uncommitted entry in report=%v", report)
				}
				s.requireTrustError(`node "s2" is down too`, "s1")
				s.Restart("s2")
				time.Sleep(3 * time.Second)
				s.requireTrustError("is live", "s1", "s2")
				s.requireTrust(2, "s1")
				s.WaitHealthy(recoveryTimeout)
				s.requireNextIncrement(value)
				s.verifyValues()
				s.CompareChecksums()
			})
		})
	}
}

// No node can join without the metadata shard, so the command admits the empty one.
func TestTrustSurvivorsRebuildsClusterFromOneNode(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		time.Sleep(time.Second)
		s.CutPower("s1", "s2")
		time.Sleep(5 * time.Second)
		s.requireTrustError("no healthy node can hold a second voter", "s1", "s2")
		s.RestartWithEmptyDisk("s1")
		time.Sleep(time.Second)
		s.requireTrust(3, "s1", "s2")
		s.requireTrust(0, "s2")
		s.CutPower("s0", "s1")
		s.Restart("s0", "s1")
		s.WaitUntil(10*time.Second, func() error { return s.putValue(s.getUnusedKey(), 100) })
		s.RestartWithEmptyDisk("s2")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
		s.CompareChecksums()
	})
}

// s1 and s2 are a quorum of the replaced configuration, and have a write that s0 lacks.
func TestTwoLostVotersReturnWithoutFormingSecondGroup(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		lostNames, survivorNames := []string{"s1", "s2"}, []string{"s0", "s3"}
		s.addReadyStorage()
		s.TransferLeadership(1, "s1")
		s.incrementOn("s1")
		time.Sleep(time.Second)
		s.Partition(lostNames, []string{"s0"})
		key := client.Key{Partition: "versioned"}
		lostVersion, err := s.kv.Put(t.Context(), key, nil)
		if err != nil {
			t.Fatal(err)
		}
		s.CutPower(lostNames...)
		s.Network.Heal()
		time.Sleep(5 * time.Second)
		s.requireTrust(2, lostNames...)
		s.requireTrust(0, lostNames...)
		value := s.incrementOn(survivorNames...)

		s.Partition(lostNames, survivorNames)
		s.Restart(lostNames...)
		for range 30 {
			for _, name := range lostNames {
				if _, err := s.tryIncrement(name); err == nil || s.checkRead(name, value) {
					t.Fatalf("node=%s served a request under the replaced configuration", name)
				}
			}
			time.Sleep(500 * time.Millisecond)
		}
		if version, err := s.kv.Put(t.Context(), key, nil); err != nil || version <= lostVersion+1 {
			t.Errorf("a put returned version=%d, error=%v, expected a jump past lost_version=%d", version, err, lostVersion)
		}
		s.Network.Heal()
		s.WaitUntil(recoveryTimeout, func() error {
			for _, name := range lostNames {
				if report := s.GetReplicas(1)[name]; report != nil {
					return fmt.Errorf("node=%s still has replica=%v", name, report)
				}
			}
			return nil
		})
		s.requireNextIncrement(value)
	}, disableController)
}

// s2 answers heartbeats and is far fewer than 1,024 entries behind.
func TestStatusReportsFollowerThatReceivesNoEntries(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.WaitHealthy(recoveryTimeout)
		s.DiskFaults("s2").SetSyncLatency(100 * time.Millisecond)
		stopWrites := s.startLoop(0, func() { _, _ = s.tryIncrement("s0") }) // They only advance the commit index.
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			if err := s.CheckHealthy(); err != nil {
				t.Fatalf("the status flapped under load: %v", err)
			}
		}
		stopWrites()
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s2" && len(sent.listPeerMessages()) > 0 {
				return dropFrame
			}
			return deliverFrame
		})
		s.putValues(3, 100, 0)
		s.requireCause(3*time.Second, "voter on s2 is catching up")
		s.setFilter(nil)
		s.WaitHealthy(time.Second)
	}, disableController)
}
