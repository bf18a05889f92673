package balancer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// newZonedFixture returns an idle client of 600 gateways, of which 30 are in its zone.
func newZonedFixture(seed uint64) *fixture {
	f := &fixture{Balancer: New(Options{Random: rand.New(rand.NewPCG(seed, 2))}), now: time.Unix(1_000_000, 0)}
	f.SetLocalAddresses(listAddresses(30))
	f.SetAddresses(f.now, listAddresses(600))
	return f
}

func (f *fixture) measureLocalShare() (share float64) {
	for range 1000 {
		if picked, _ := f.Pick(f.now, nil); picked.isLocal {
			share += 0.001
		}
	}
	return share
}

func TestSubsetHasLocalAndRemoteMembers(t *testing.T) {
	for seed := range uint64(50) {
		f := newZonedFixture(seed)
		for range 20 {
			f.advanceClock(rotationInterval)
			f.Pick(f.now, nil)
			if !slices.ContainsFunc(f.subset, func(backend *Backend) bool { return backend.isLocal }) ||
				!slices.ContainsFunc(f.subset, func(backend *Backend) bool { return !backend.isLocal }) {
				t.Fatalf("seed=%d: the subset has only local or only remote members", seed)
			}
		}
	}
}

func TestLocalBackendsArePreferredOnlyWhileHealthyAndWithinShare(t *testing.T) {
	for name, test := range map[string]struct {
		change             func(*fixture, *Backend)
		minShare, maxShare float64
	}{
		"healthy":     {func(f *fixture, backend *Backend) { f.RecordReport(f.now, backend, Load{OutstandingCalls: 100}) }, 0.99, 1.01},
		"above share": {func(f *fixture, backend *Backend) { f.RecordReport(f.now, backend, Load{ConcurrencyExcess: 0.25}) }, 0, 0.2},
		"slow": {func(f *fixture, backend *Backend) {
			f.RecordReport(f.now, backend, Load{QueueDelay: 20 * time.Millisecond})
		}, 0, 0.2},
		"down": {func(f *fixture, backend *Backend) { f.RecordFailure(f.now, backend) }, 0, 0},
	} {
		f := newZonedFixture(1)
		for range 3 {
			for _, backend := range slices.Clone(f.subset) {
				if f.RecordReport(f.now, backend, Load{}); backend.isLocal {
					test.change(f, backend)
				}
			}
			f.Pick(f.now, nil)
		}
		if share := f.measureLocalShare(); share < test.minShare || share > test.maxShare {
			t.Errorf("%s: local_share=%.2f, expected %v to %v", name, share, test.minShare, test.maxShare)
		}
	}
}
