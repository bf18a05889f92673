package telemetry

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
)

// RemainderLabel names the sum of the tenants that have no meter of their own.
const RemainderLabel = "(other)"

// Prometheus gets one bucket per doubling from 0.512 ms to 4.2 s, because each is a series for every tenant and gateway.
const (
	firstExportedBucket = 4 * bucketsPerDoubling
	lastExportedBucket  = 17 * bucketsPerDoubling
)

func describeTenantMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("kvgate_gateway_tenant_"+name, help, []string{"tenant"}, nil)
}

var (
	callsMetric        = describeTenantMetric("calls_total", "Calls received, refused ones included.")
	refusedCallsMetric = describeTenantMetric("refused_calls_total", "Calls refused.")
	readBytesMetric    = describeTenantMetric("read_bytes_total", "Values, scanned items and Redis replies returned.")
	writtenBytesMetric = describeTenantMetric("written_bytes_total", "Keys and values of successful writes.")
	durationMetric     = describeTenantMetric("request_duration_seconds", "Time from the arrival of an admitted request to its response.")
)

// Describe implements prometheus.Collector.
func (m *TenantMeters) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{callsMetric, refusedCallsMetric, readBytesMetric, writtenBytesMetric, durationMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *TenantMeters) Collect(metrics chan<- prometheus.Metric) {
	// An idle gateway has every metric too.
	m.getMeter("")
	for _, meter := range m.loadTable().meters {
		label, usage := meter.getLabel(), meter.readUsage()
		for description, count := range map[*prometheus.Desc]uint64{
			callsMetric: usage.CallCount, refusedCallsMetric: usage.RefusedCallCount,
			readBytesMetric: usage.ReadBytes, writtenBytesMetric: usage.WrittenBytes,
		} {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), label)
		}
		buckets, requestCount := map[float64]uint64{}, uint64(0)
		for index := range meter.latencyCounts {
			requestCount += meter.latencyCounts[index].Load()
			if firstExportedBucket <= index && index <= lastExportedBucket && index%bucketsPerDoubling == 0 {
				buckets[getBucketBound(index).Seconds()] = requestCount
			}
		}
		sumSeconds := float64(meter.latencyNanos.Load()) / float64(time.Second)
		metrics <- prometheus.MustNewConstHistogram(durationMetric, requestCount, sumSeconds, buckets, label)
	}
}

// getLabel returns valid UTF-8, and a different text for each meter.
func (t *TenantMeter) getLabel() string {
	switch {
	case t.isRemainder:
		return RemainderLabel
	case t.name == RemainderLabel || strings.HasPrefix(t.name, `"`) || !utf8.ValidString(t.name):
		return strconv.Quote(t.name)
	}
	return t.name
}
