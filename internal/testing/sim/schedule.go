package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/placement"
)

const (
	// faultPhaseDuration is the virtual time in which faults start.
	faultPhaseDuration = 20 * time.Second
	minDemoteDelay     = 300 * time.Millisecond
)

// schedule is everything that a seed determines.
type schedule struct {
	options                         Options
	logSegmentBytes, logRetainBytes int64
	controller                      controller.Config
	clientCount                     int
	faults                          []scheduledFault
	// reads has one element for each gateway.
	reads       []gatewayReads
	readCounter ReadCounter
	// lastingFault follows the other faults. Its kind is nil in most seeds.
	lastingFault scheduledFault
	hasFeed      bool
	hasStandby   bool
}

// scheduledFault draws its targets from its own seed when it starts, because they depend on the
// leaders and the nodes at that time.
type scheduledFault struct {
	kind              *faultKind
	startAt, duration time.Duration
	seed              uint64
}

func drawSchedule(seed uint64) *schedule {
	random := rand.New(rand.NewPCG(seed, 1))
	demoteDelay := drawDuration(random, minDemoteDelay, 3*time.Second)
	s := &schedule{
		options: Options{
			Seed:              seed,
			DelaysPebbleSyncs: true,
			StorageCount:      3 + random.IntN(3),
			GatewayCount:      2 + random.IntN(2),
			ShardCount:        1 + random.IntN(4),
			NetworkLatency:    drawDuration(random, 50*time.Microsecond, 5*time.Millisecond),
			NetworkJitter:     drawDuration(random, 10*time.Microsecond, 10*time.Millisecond),
			SyncLatency:       drawDuration(random, 100*time.Microsecond, 20*time.Millisecond),
		},
		logSegmentBytes: 2 << 10 << random.IntN(4),
		controller: controller.Config{
			PollInterval: drawDuration(random, 200*time.Millisecond, time.Second),
			Policy: placement.Policy{
				DemoteRefusedDelay:  demoteDelay,
				DemoteSilentDelay:   demoteDelay * 3 / 2,
				ReplaceRefusedDelay: demoteDelay * 3 / 2,
				ReplaceSilentDelay:  demoteDelay * 2,
				StableDelay:         drawDuration(random, 300*time.Millisecond, 3*time.Second),
				ChecksumInterval:    5 * time.Second,
			},
		},
		clientCount: 3 + random.IntN(3),
	}
	s.logRetainBytes = s.logSegmentBytes * int64(2+random.IntN(3))
	s.options.ConfigureStorage = func(_ string, config *node.StorageConfig) {
		config.LogSegmentBytes, config.LogRetainBytes, config.Controller = s.logSegmentBytes, s.logRetainBytes, s.controller
	}
	s.drawFaults(random)
	s.drawSplits(rand.New(rand.NewPCG(seed, 2)))
	s.drawSlowNodes(rand.New(rand.NewPCG(seed, 60)))
	s.drawReads(rand.New(rand.NewPCG(seed, 50)))
	s.drawDiskFill(rand.New(rand.NewPCG(seed, 70)))
	s.drawUnmountedVolumes(rand.New(rand.NewPCG(seed, 80)))
	s.drawFailingNodes(rand.New(rand.NewPCG(seed, 91)))
	s.drawLastingFault(rand.New(rand.NewPCG(seed, 108)))
	return s
}

// drawFaults uses a random subset of the kinds, so that some seeds repeat a few kinds often enough to
// reach their rare interactions.
func (s *schedule) drawFaults(random *rand.Rand) {
	var kinds []*faultKind
	kindCount := 3 + random.IntN(len(faultKinds)-2)
	for _, index := range random.Perm(len(faultKinds))[:kindCount] {
		for range faultKinds[index].weight {
			kinds = append(kinds, &faultKinds[index])
		}
	}
	for startAt := time.Second; startAt < faultPhaseDuration; startAt += drawDuration(random, 20*time.Millisecond, 4*time.Second) {
		s.faults = append(s.faults, scheduledFault{
			kind:     kinds[random.IntN(len(kinds))],
			startAt:  startAt,
			duration: drawDuration(random, 50*time.Millisecond, 6*time.Second),
			seed:     random.Uint64(),
		})
	}
}

// drawDuration favors short durations: the median is an eighth of the way from low to high.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	fraction := random.Float64()
	return (low + time.Duration(fraction*fraction*fraction*float64(high-low))).Round(time.Microsecond)
}

func (s *schedule) hasFault(kindName string) bool {
	return slices.ContainsFunc(s.faults, func(fault scheduledFault) bool { return fault.kind.name == kindName })
}

func (s *schedule) String() string {
	var text strings.Builder
	o := s.options
	fmt.Fprintf(&text, "seed=%d storage_count=%d gateway_count=%d shard_count=%d client_count=%d\n",
		o.Seed, o.StorageCount, o.GatewayCount, o.ShardCount, s.clientCount)
	fmt.Fprintf(&text, "network_latency=%v network_jitter=%v sync_latency=%v log_segment_bytes=%d log_retain_bytes=%d\n",
		o.NetworkLatency, o.NetworkJitter, o.SyncLatency, s.logSegmentBytes, s.logRetainBytes)
	fmt.Fprintf(&text, "controller=%+v\nreads=%+v\n", s.controller, s.reads)
	for index, fault := range s.faults {
		fmt.Fprintf(&text, "fault=%d kind=%s start_at=%v duration=%v\n", index, fault.kind.name, fault.startAt, fault.duration)
	}
	if s.lastingFault.kind != nil {
		fmt.Fprintf(&text, "lasting_fault kind=%s duration=%v\n", s.lastingFault.kind.name, s.lastingFault.duration)
	}
	return text.String()
}
