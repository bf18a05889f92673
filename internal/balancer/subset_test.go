package balancer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func (f *fixture) sendFrames(frameCount int, interval time.Duration) {
	for range frameCount {
		backend, _ := f.Pick(f.now, nil)
		f.Complete(f.now, f.begin(backend, 25), Load{}, 0)
		f.advanceClock(interval)
	}
}

func TestSubsetFollowsFrameRate(t *testing.T) {
	joinCount := 0
	f := newFixture(600, Options{OnJoin: func(*Backend) { joinCount++ }})
	f.suspendRotation()
	sendRareActions := func() {
		for range 30 {
			f.sendFrames(13, 10*time.Millisecond)
			f.advanceClock(20 * time.Second)
		}
	}
	sendRareActions()
	expectBetween(t, "joins with an action every 20 s", float64(joinCount), minSubsetSize, minSubsetSize)
	f.sendFrames(1000, 10*time.Millisecond)
	expectBetween(t, "size after 10 s at 100 frames/s", float64(len(f.subset)), 20, 20)
	f.sendFrames(7500, 40*time.Millisecond)
	expectBetween(t, "size at 25 frames/s", float64(len(f.subset)), 7, 8+shrinkMargin)
	expectBetween(t, "joins after 5 minutes at 25 frames/s", float64(joinCount), 20, 20)
	sendRareActions()
	expectBetween(t, "size when idle again", float64(len(f.subset)), minSubsetSize, minSubsetSize+shrinkMargin)
}

func TestProbesFollowFrameRate(t *testing.T) {
	countProbes := func(f *fixture) (probeCount float64) {
		f.advanceClock(reportLifetime)
		for range 24 {
			f.Pick(f.now, nil)
			if f.NextProbe(f.now) != nil {
				probeCount++
			}
		}
		return probeCount
	}
	idle := newFixture(600, Options{})
	idle.suspendRotation()
	expectBetween(t, "probes of an idle client", countProbes(idle), choiceCount, choiceCount)
	busy := newBusyFixture(600, Options{})
	busy.suspendRotation()
	expectBetween(t, "probes of a busy client", countProbes(busy), 20, 20)
}

// A zone's gateways leave the list and return in batches, while no client sends a frame.
func TestReturningGatewaysRegainTheirShareOfIdleClients(t *testing.T) {
	const clientCount, gatewayCount, batchSize = 2000, 60, 5
	random, now, addresses := rand.New(rand.NewPCG(1, 2)), time.Unix(1_000_000, 0), listAddresses(gatewayCount)
	clientCounts, joinCount := map[string]float64{}, 0
	for range clientCount {
		b := New(Options{
			Random:    random,
			OnJoin:    func(backend *Backend) { clientCounts[backend.address]++; joinCount++ },
			OnRelease: func(backend *Backend) { clientCounts[backend.address]-- },
		})
		b.SetAddresses(now, addresses)
		for listedCount := gatewayCount * 2 / 3; listedCount <= gatewayCount; listedCount += batchSize {
			b.SetAddresses(now, addresses[:listedCount])
		}
	}
	const mean = float64(clientCount * minSubsetSize / gatewayCount)
	for _, address := range addresses {
		expectBetween(t, "clients of "+address, clientCounts[address], 0.75*mean, 1.25*mean)
	}
	expectBetween(t, "joins per client", float64(joinCount)/clientCount, minSubsetSize, 2*minSubsetSize)
}
