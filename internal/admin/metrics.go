package admin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// buildGatherer adds the readiness to the metrics of c.Gatherer.
func (c Config) buildGatherer() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "kvgate_ready", Help: "1 if /readyz answers 200."},
		func() float64 {
			if c.CheckReady() != nil {
				return 0
			}
			return 1
		}))
	return prometheus.Gatherers{c.Gatherer, registry}
}
