package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/transport"
)

// registerFrameMetrics does nothing if registerer is nil.
func registerFrameMetrics(registerer prometheus.Registerer, server *transport.Server) {
	if registerer == nil {
		return
	}
	for class := range transport.FrameClassCount {
		options := prometheus.CounterOpts{
			Name: "kvgate_frames_total", Help: "Messages that the node's port has received, and the responses to them.",
			ConstLabels: prometheus.Labels{"class": class.String()},
		}
		registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(server.CountFrames(class)) }))
	}
}
