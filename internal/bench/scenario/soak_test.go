package scenario

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// The indexes of newSoakReport's processes. Only restartedStorageIndex changes its PID.
const (
	storageIndex = iota
	restartedStorageIndex
	gatewayIndex
)

const soakTestCycleCount = 100

// newSoakReport returns two noisy hours in which the caches and the logs fill, and then calls edit for each cycle.
func newSoakReport(edit func(index float64, cycle *soakCycle)) *soakReport {
	random, result := rand.New(rand.NewPCG(1, 1)), &soakReport{}
	addNoise := func(value float64) float64 { return value * (0.95 + 0.1*random.Float64()) }
	newStorage := func(name string, pid, age, index int) processSample {
		return processSample{
			Name: name, Role: localcluster.RoleStorage, PID: pid, RSSMiB: addNoise(min(100+20*float64(age), 400)),
			Goroutines: addNoise(100), Connections: addNoise(30), RaftLogMiB: min(20*float64(index), 1152),
		}
	}
	for index := range soakTestCycleCount {
		// This node is restarted in every early cycle and in no late one.
		lastRestart := min(index, soakTestCycleCount/2)
		cycle := soakCycle{Quiet: report.Interval{ActionP99Ms: report.Figure(addNoise(20))}, Processes: []processSample{
			newStorage("storage-0", 1, index, index), newStorage("storage-1", 100+lastRestart, index-lastRestart, index),
			{Name: "gateway-0", Role: localcluster.RoleGateway, PID: 2, RSSMiB: addNoise(60), Goroutines: addNoise(80), Connections: addNoise(25)},
		}}
		edit(float64(index), &cycle)
		result.Cycles = append(result.Cycles, cycle)
	}
	return result
}

func TestSoakVerdictNamesExactlyThePlantedGrowth(t *testing.T) {
	limits := &loadValidSpec(t, "soak").Soak.Limits
	for name, test := range map[string]struct {
		edit     func(index float64, cycle *soakCycle)
		expected string
	}{
		"plateaus and restarts": {func(float64, *soakCycle) {}, ""},
		"isolated spikes": {func(index float64, cycle *soakCycle) {
			if int(index)%10 == 9 {
				cycle.Quiet.ActionP99Ms, cycle.Processes[gatewayIndex].Goroutines = report.Figure(math.Inf(1)), 5000
			}
		}, ""},
		"memory":    {func(index float64, cycle *soakCycle) { cycle.Processes[gatewayIndex].RSSMiB += 2 * index }, "rss_mib of gateway-0"},
		"goroutine": {func(index float64, cycle *soakCycle) { cycle.Processes[storageIndex].Goroutines += index }, "goroutines of storage-0"},
		"socket":    {func(index float64, cycle *soakCycle) { cycle.Processes[gatewayIndex].Connections += index }, "connections of gateway-0"},
		"log of a restarted node": {func(index float64, cycle *soakCycle) {
			cycle.Processes[restartedStorageIndex].RaftLogMiB = 20 * index
		}, "raft_log_mib of storage-1"},
		"latency": {func(index float64, cycle *soakCycle) { cycle.Quiet.ActionP99Ms += report.Figure(index / 2) }, "action_p99_ms of quiet periods"},
		"no recovery at all": {func(_ float64, cycle *soakCycle) {
			cycle.Quiet.ActionP99Ms = report.Figure(math.Inf(1))
		}, "action_p99_ms of quiet periods"},
		"no action": {func(_ float64, cycle *soakCycle) { cycle.Quiet.ActionP99Ms = report.Figure(math.NaN()) }, "action_p99_ms of quiet periods"},
	} {
		t.Run(name, func(t *testing.T) {
			result := newSoakReport(test.edit)
			err := result.judgeTrends(limits)
			failed := slices.DeleteFunc(slices.Clone(result.Trends), func(current trend) bool { return current.HasPassed })
			if test.expected == "" && err != nil || test.expected != "" && (len(failed) != 1 || err == nil || !strings.HasPrefix(err.Error(), test.expected)) {
				t.Errorf("err=%v, expected %q alone", err, test.expected)
			}
			if err := report.WriteSummary(io.Discard, result); err != nil || len(encodeReport(t, result)["trends"].([]any)) != 12 {
				t.Errorf("err=%v, trends=%v, expected 12", err, result.Trends)
			}
		})
	}
}

func TestSoakVerdictNeedsEnoughCycles(t *testing.T) {
	result := newSoakReport(func(float64, *soakCycle) {})
	result.Cycles = result.Cycles[:minSoakCycleCount-1]
	if err := result.judgeTrends(&loadValidSpec(t, "soak").Soak.Limits); err == nil || !strings.Contains(err.Error(), "cycle_count=7") {
		t.Errorf("err=%v, expected too few cycles", err)
	}
}

func TestSampleSeesSocketsAndFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	before, after := processSample{PID: os.Getpid()}, processSample{PID: os.Getpid()}
	beforeErr := before.readProcFiles()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := after.readProcFiles(); err != nil || beforeErr != nil || after.Connections != before.Connections+1 || after.RSSMiB <= 0 {
		t.Errorf("before=%+v (%v), after=%+v (%v), expected one more socket", before, beforeErr, after, err)
	}
	directory := t.TempDir()
	writeFile(t, directory, "segment", strings.Repeat("x", bytesPerMiB/2))
	if sizeMiB, err := measureDirectoryMiB(directory); err != nil || sizeMiB != 0.5 {
		t.Errorf("size_mib=%v, err=%v, expected 0.5", sizeMiB, err)
	}
	if _, err := measureDirectoryMiB(filepath.Join(directory, "missing")); err == nil {
		t.Error("a missing directory has a size")
	}
}

func TestSoakRefusesFaultsThatRestartEveryNode(t *testing.T) {
	spec := loadValidSpec(t, "soak")
	spec.Faults.Kinds = []string{"kill", "all-nodes"}
	if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), "faults.kinds=[kill all-nodes]") {
		t.Errorf("err=%v, expected it to name faults.kinds", err)
	}
}
