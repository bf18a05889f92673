package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/utilization"
)

// startUtilizationMeter does nothing without an admin server, or for a server that shares its process and so has no ReadCPUTime.
func (l *lifecycle) startUtilizationMeter(registerer prometheus.Registerer, sources utilization.Sources) {
	if l.adminServer == nil || sources.ReadCPUTime == nil {
		return
	}
	meter := &utilization.Meter{}
	registerer.MustRegister(meter)
	l.goroutines.Go(func() {
		defer registerer.Unregister(meter)
		meter.Run(l.lifetime, sources)
	})
}
