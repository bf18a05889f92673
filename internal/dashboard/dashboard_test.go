package dashboard

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// advanceSeconds returns after the round of the last second has ended.
func advanceSeconds(count int) {
	time.Sleep(time.Duration(count)*time.Second + 900*time.Millisecond)
	synctest.Wait()
}

func (v *viewer) decodeLastSnapshot(t *testing.T) (decoded snapshot) {
	t.Helper()
	events := v.listEvents()
	if err := json.Unmarshal(bytes.TrimPrefix(events[len(events)-1], []byte("data: ")), &decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func requireNear(t *testing.T, name string, value, expected float64) {
	t.Helper()
	if math.Abs(value-expected) > expected/1000 {
		t.Errorf("%s=%v, expected %v", name, value, expected)
	}
}

func TestViewersShareOneCollectionThatEndsWithTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleetFixture(t, 4)
		requireRequestCounts := func(situation string, reportCount, statusCount int64) {
			t.Helper()
			if reports, statuses := f.reportCount.Swap(0), f.statusCount.Swap(0); reports != reportCount || statuses != statusCount {
				t.Errorf("%s: %d reports and %d statuses were requested, expected %d and %d", situation, reports, statuses, reportCount, statusCount)
			}
		}
		advanceSeconds(5)
		requireRequestCounts("without a viewer", 0, 0)

		first, second, blocked := f.connectViewer(t, true), f.connectViewer(t, true), f.connectViewer(t, false)
		advanceSeconds(10)
		requireRequestCounts("with three viewers", 4*11, 6)
		close(blocked.unblocked)
		synctest.Wait()
		if len(first.listEvents()) != 10 || len(second.listEvents()) != 10 || len(blocked.listEvents()) != 1 ||
			blocked.decodeLastSnapshot(t).TimeMs != first.decodeLastSnapshot(t).TimeMs {
			t.Errorf("the viewers got %d, %d and %d snapshots, expected 10, 10 and only the newest",
				len(first.listEvents()), len(second.listEvents()), len(blocked.listEvents()))
		}
		for _, v := range []*viewer{first, second, blocked} {
			v.disconnect()
		}
		advanceSeconds(5)
		requireRequestCounts("after the last viewer", 0, 0)

		f.connectViewer(t, true)
		advanceSeconds(1)
		requireRequestCounts("with a new viewer", 4*2, 1)
	})
}

func TestViewerPastTheLimitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleetFixture(t, 1)
		for range maxViewerCount {
			f.connectViewer(t, true)
		}
		synctest.Wait()
		recorder := httptest.NewRecorder()
		f.dashboard.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/events", nil))
		if recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("status=%d, expected 503", recorder.Code)
		}
	})
}

func TestSnapshotOfTheTargetFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleetFixture(t, 600)
		time.Sleep(pauseStart * time.Second)
		v := f.connectViewer(t, true)
		advanceSeconds(3)
		s := v.decodeLastSnapshot(t)
		t.Logf("a snapshot has %d bytes", len(v.listEvents()[0]))
		if size := len(v.listEvents()[0]); size > 100<<10 {
			t.Errorf("a snapshot has %d bytes, expected at most 100 KiB", size)
		}
		if index := slices.Index(s.Gateways.Concurrency, noAnswer); index != pausedGateway {
			t.Errorf("the gateway without an answer has index=%d, expected %d", index, pausedGateway)
		}
		requireNear(t, "calls_per_second", s.CallsPerSecond, 599*3000)
		requireNear(t, "refused_per_second", s.RefusedPerSecond, 599*65)
		requireNear(t, "timed_out_per_second", s.TimedOutPerSecond, 599*90)
		requireNear(t, "p50_ms", s.P50Ms, 2.05)

		listedPerSecond := 0.0
		for _, row := range s.Refusals {
			listedPerSecond += row.PerSecond
		}
		requireNear(t, "the sum of the refusal table", listedPerSecond, s.RefusedPerSecond)
		requireNear(t, "tenant_limit refusals of the first tenant", s.Refusals[0].Causes["tenant_limit"], 599*20)
		if len(s.Refusals) != maxListedTenants+1 || !s.Refusals[maxListedTenants].IsRemainder {
			t.Errorf("refusals=%v, expected %d tenants and the remainder", s.Refusals, maxListedTenants)
		}

		hottest := s.Partitions[0]
		requireNear(t, "calls_per_second of the hottest partition", hottest.CallsPerSecond, 599*3000/7.0)
		if !strings.HasSuffix(hottest.Key, `</script>\u202e\xff"`) || hottest.ShardID != wire.HashKey([]byte(markupKey))>>52+1 {
			t.Errorf("the hottest partition is %+v", hottest)
		}
		// The status is from 42 s after the failure.
		for state, expected := range map[rune]int{shardUnavailable: 1, shardRepairing: 8, shardUnderReplicated: 52, shardSharedZone: 1, shardHealthy: 4035} {
			if count := strings.Count(s.Cluster.ShardStates, string(state)); count != expected {
				t.Errorf("%d shards have state=%c, expected %d", count, state, expected)
			}
		}
		if problems := s.Cluster.Problems; len(problems) != maxListedProblems || !problems[0].Unavailable {
			t.Errorf("problems=%v, expected %d with the unavailable shard first", problems, maxListedProblems)
		}
	})
}

func TestGatewaysStayVisibleWhileTheStatusIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleetFixture(t, 4)
		f.isStatusFailing.Store(true)
		v := f.connectViewer(t, true)
		for _, phase := range []struct {
			isFailing      bool
			callsPerSecond float64
		}{{true, 0}, {false, 12_000}, {true, 12_000}} {
			f.isStatusFailing.Store(phase.isFailing)
			advanceSeconds(4)
			if s := v.decodeLastSnapshot(t); (s.StatusError != "") != phase.isFailing || s.CallsPerSecond != phase.callsPerSecond {
				t.Errorf("phase=%+v: status_error=%q and calls_per_second=%v", phase, s.StatusError, s.CallsPerSecond)
			}
		}
	})
}

func TestTruncatedTextKeyStaysText(t *testing.T) {
	for _, testCase := range []struct {
		prefix      string
		isTruncated bool
		expected    string
	}{
		{"user:語", true, "user:語"},
		{"user:語\xe8", true, "user:語"},
		{"user:語\xe8\xaa", true, "user:語"},
		{"user:\xf0\x9f\x98", true, "user:"},
		{"user:\xe8", false, `"user:\xe8"`},
		{"\xff:\xe8", true, `"\xff:\xe8"`},
	} {
		var recent recentTraffic
		sample := &wire.PartitionSample{KeyPrefix: []byte(testCase.prefix), IsTruncated: testCase.isTruncated}
		recent.addRound([]*wire.Telemetry{{
			DurationUs: 1e6, SampledCallCount: 100, PartitionSamples: slices.Repeat([]*wire.PartitionSample{sample}, minHotPartitionCount),
		}})
		if key := recent.listHotPartitions(nil, false)[0].Key; key != testCase.expected {
			t.Errorf("prefix=%q is shown as %q, expected %q", testCase.prefix, key, testCase.expected)
		}
	}
}

func TestSummaryKeepsTheWarningOfAnOutdatedStatus(t *testing.T) {
	if !summarizeCluster(&wire.ClusterStatus{MayBeOutdated: true}).MayBeOutdated {
		t.Error("may_be_outdated=false, expected true")
	}
}
