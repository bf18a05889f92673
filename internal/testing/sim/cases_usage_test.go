package sim_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/usage"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) fetchUsage() *usage.Answers {
	s.t.Helper()
	status, err := s.GetStatus()
	s.requireNoError(err)
	return usage.FetchAnswers(s.t.Context(), s.Pool, status, time.Second)
}

func TestUsageIncludesStoppedGatewaysAndNamesCrashedOnes(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 3}, func(t *testing.T, s *scenario) {
		var state *wire.UsageState
		requireReport := func(expectedBytes uint64, expectedGap string) {
			t.Helper()
			var report usage.TenantReport
			report, state = s.fetchUsage().SumTenants(state)
			sum := &wire.TenantUsage{}
			for _, tenant := range report.Tenants {
				sum.Add(tenant)
			}
			if gaps := strings.Join(report.Gaps, "; "); sum.WrittenBytes != expectedBytes || (gaps == "") != (expectedGap == "") ||
				!strings.Contains(gaps, expectedGap) {
				t.Fatalf("written_bytes=%d and gaps=%q, expected %d and %q", sum.WrittenBytes, gaps, expectedBytes, expectedGap)
			}
		}
		writeTenBytes := func(name string) {
			t.Helper()
			s.WaitUntil(recoveryTimeout, func() error { return s.Gateway(name).Gateway().CheckReady() })
			if result, err := s.Execute(name, newPut("p", "s", "12345678")); err != nil || result.Code != wire.CodeOK {
				t.Fatalf("result=%v and error=%v", result, err)
			}
		}
		time.Sleep(time.Second)
		_, state = s.fetchUsage().SumTenants(nil)
		writeTenBytes("g0")
		writeTenBytes("g1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.requireNoError(s.Gateway("g1").Shutdown(ctx))
		s.Crash("g1")
		s.Restart("g1")
		time.Sleep(5 * time.Second)
		requireReport(20, "")

		writeTenBytes("g2")
		time.Sleep(2 * time.Minute)
		writeTenBytes("g2")
		s.Crash("g2")
		time.Sleep(5 * time.Second)
		s.Restart("g2")
		time.Sleep(5 * time.Second)
		requireReport(10, "has crashed")
		requireReport(0, "")

		writeTenBytes("g0")
		for _, name := range s.StorageNames() {
			s.Crash(name)
			s.Restart(name)
			s.WaitHealthy(recoveryTimeout)
		}
		requireReport(10, "no storage node remembers")
	})
}

func TestStoredBytesFollowWritesSplitsAndFailures(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 8}, func(t *testing.T, s *scenario) {
		requireStored := func(report usage.StoredReport, expectedBytes uint64) {
			t.Helper()
			if len(report.Gaps) > 0 || report.Namespaces[0] != (usage.NamespaceSize{Namespace: "default", StoredBytes: expectedBytes}) {
				t.Fatalf("report=%v, expected a complete one with %d bytes", report, expectedBytes)
			}
		}
		putRows := func(sortKey string) {
			for index := range 100 {
				_, err := s.Execute("g0", newPut(fmt.Sprintf("p%02d", index), sortKey, "value."))
				s.requireNoError(err)
			}
		}
		initialBytes := s.fetchUsage().SumStoredBytes().Namespaces[0].StoredBytes
		putRows("a")
		requireStored(s.fetchUsage().SumStoredBytes(), initialBytes+1000)
		putRows("b")
		s.requireNoError(s.SplitShard(1))
		time.Sleep(2 * time.Minute)
		status, err := s.GetStatus()
		s.requireNoError(err)
		requireStored(usage.FetchStoredBytes(t.Context(), s.Pool, status, time.Second), initialBytes+2000)

		s.Crash("s0", "s1")
		report := usage.FetchStoredBytes(t.Context(), s.Pool, status, time.Second)
		if isShort := report.Namespaces[0].StoredBytes < initialBytes+2000; isShort && len(report.Gaps) == 0 {
			t.Errorf("report=%v lacks bytes and names no gap", report)
		}
		s.Restart("s0", "s1")
		s.WaitHealthy(recoveryTimeout)
		requireStored(s.fetchUsage().SumStoredBytes(), initialBytes+2000)
	})
}
