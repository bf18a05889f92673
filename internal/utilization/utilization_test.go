package utilization

import (
	"math"
	"os"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestBusyRatioCountsWhatTheProcessCouldHaveGot(t *testing.T) {
	for name, test := range map[string]struct {
		use      cpuUse
		expected float64
	}{
		"alone":                        {cpuUse{used: 1, waiting: 0.01, idle: 3, limit: 4}, 0.25},
		"without procfs":               {cpuUse{used: 1, limit: 4}, 0.25},
		"at its quota":                 {cpuUse{used: 0.5, waiting: 2, idle: 30, limit: 0.5}, 1},
		"on a full machine":            {cpuUse{used: 0.33, waiting: 2.7, limit: 2}, 1},
		"on a shared machine":          {cpuUse{used: 0.6, waiting: 1, idle: 0.2, limit: 2}, 0.75},
		"nearly idle beside a CPU hog": {cpuUse{used: 0.03, waiting: 0.02, limit: 2}, 0.05},
		"idle":                         {cpuUse{limit: 2}, 0},
	} {
		if actual := test.use.computeBusyRatio(); !(math.Abs(actual-test.expected) < 1e-9) {
			t.Errorf("%s: busy_ratio=%v, expected %v", name, actual, test.expected)
		}
	}
}

func TestMachineReadingCoversTheAllowedCPUsAndTheQuota(t *testing.T) {
	for content, expectedQuota := range map[string]float64{"50000 100000\n": 0.5, "max 100000\n": math.Inf(1)} {
		root := t.TempDir()
		err := os.CopyFS(root, fstest.MapFS{
			"proc/stat":                     {Data: []byte("cpu0 0 0 0 900 0\ncpu1 5 0 5 100 100\ncpu2 5 0 5 300 0\n")},
			"proc/7/status":                 {Data: []byte("Cpus_allowed_list:\t1-2\n")},
			"proc/7/cgroup":                 {Data: []byte("1:cpu:/\n0::/service\n")},
			"proc/7/task/7/schedstat":       {Data: []byte("9 1000000000 1\n")},
			"proc/7/task/8/schedstat":       {Data: []byte("9 500000000 1\n")},
			"sys/fs/cgroup/service/cpu.max": {Data: []byte(content)},
		})
		if err != nil {
			t.Fatal(err)
		}
		expected := machineReading{waitingSeconds: 1.5, idleSeconds: 5, quota: expectedQuota}
		if reading, err := readMachine(root, 7); err != nil || *reading != expected {
			t.Errorf("reading=%+v and error=%v, expected %+v", reading, err, expected)
		}
	}
}

func TestMeterFollowsTheLargerPartAndForgetsABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, startedAt := &Meter{}, time.Now()
		go meter.Run(t.Context(), Sources{
			ReadCPUTime: func() time.Duration { return 0 },
			GetAdmissionUtilization: func(now time.Time) float64 {
				if now.Sub(startedAt) <= 10*time.Second {
					return 3
				}
				return 0
			},
		})
		for _, expected := range []float64{3, 0} {
			time.Sleep(10*time.Second + time.Millisecond)
			if parts, total := meter.computeMeans(); math.Abs(total-expected) > 1e-9 || parts.cpu != 0 {
				t.Errorf("utilization=%v with parts=%+v, expected %v", total, parts, expected)
			}
		}
	})
}
