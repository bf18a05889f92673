// Package utilization combines a server's CPU use and the state of its admission control into one figure, which
// reaches 1 near the load at which the server starts to shed. See journal/utilization.md.
//
// Invariants:
//   - A scrape does no I/O, and its result does not depend on earlier scrapes.
//   - An idle process reads no file.
package utilization

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/contexttime"
)

const (
	sampleInterval = time.Second
	// sampleCount is the number of samples in the mean.
	sampleCount = 5
)

var (
	totalMetric = prometheus.NewDesc("kvgate_utilization_ratio",
		"Load over the load at which this server starts to shed, in the last 5 s. Above 1, demand over capacity.", nil, nil)
	resourceMetric = prometheus.NewDesc("kvgate_resource_utilization_ratio",
		"The parts of kvgate_utilization_ratio, which follows the larger one.", []string{"resource"}, nil)
)

type sample struct{ cpu, admission float64 }

// A Meter is a prometheus.Collector. Its zero value reports 0 until Run is called.
type Meter struct {
	mutex   sync.Mutex
	samples [sampleCount]sample
	// addedCount counts all samples so far.
	addedCount int
}

// Sources are what a Meter samples.
type Sources struct {
	// ReadCPUTime returns the CPU time of the process so far.
	ReadCPUTime func() time.Duration
	// CPUCount is the most CPUs that the process can use. 0 follows GOMAXPROCS.
	CPUCount int
	// GetAdmissionUtilization is GetUtilization of the server's admission.Controller.
	GetAdmissionUtilization func(now time.Time) float64
}

// Run takes samples until ctx ends.
func (m *Meter) Run(ctx context.Context, sources Sources) {
	cpu := &cpuMeter{readAt: time.Now(), processTime: sources.ReadCPUTime()}
	for contexttime.Sleep(ctx, sampleInterval) {
		now := time.Now()
		busyRatio := cpu.measureBusyRatio(now, sources.ReadCPUTime(), cmp.Or(sources.CPUCount, runtime.GOMAXPROCS(0)))
		m.addSample(sample{estimateLoad(busyRatio), sources.GetAdmissionUtilization(now)})
	}
}

// estimateLoad converts the share of the available CPU time that is in use. A busier server handles more calls per wake-up
// and per system call, so the first half of its capacity takes about 70% of the time.
func estimateLoad(busyRatio float64) float64 {
	return busyRatio * busyRatio
}

func (m *Meter) addSample(added sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[m.addedCount%sampleCount] = added
	m.addedCount++
}

func (m *Meter) computeMeans() (parts sample, total float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, current := range m.samples {
		parts.cpu += current.cpu / sampleCount
		parts.admission += current.admission / sampleCount
		total += max(current.cpu, current.admission) / sampleCount
	}
	return parts, total
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- totalMetric
	descriptions <- resourceMetric
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	parts, total := m.computeMeans()
	metrics <- prometheus.MustNewConstMetric(totalMetric, prometheus.GaugeValue, total)
	metrics <- prometheus.MustNewConstMetric(resourceMetric, prometheus.GaugeValue, parts.cpu, "cpu")
	metrics <- prometheus.MustNewConstMetric(resourceMetric, prometheus.GaugeValue, parts.admission, "admission")
}
