package security

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	fullHandshakes, resumedHandshakes, rejections atomic.Uint64
}

func (c *counters) countHandshake(didResume bool) {
	if didResume {
		c.resumedHandshakes.Add(1)
	} else {
		c.fullHandshakes.Add(1)
	}
}

// RegisterMetrics adds the metrics to registerer, which must not have them yet.
func (c *Credentials) RegisterMetrics(registerer prometheus.Registerer) {
	if c == nil {
		return
	}
	newCounter := func(name, help string, labels prometheus.Labels, value *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(value.Load()) })
	}
	const handshakeName, handshakeHelp = "kvgate_tls_handshakes_total", "Completed TLS handshakes of the binary protocol."
	registerer.MustRegister(
		newCounter(handshakeName, handshakeHelp, prometheus.Labels{"resumed": "false"}, &c.counters.fullHandshakes),
		newCounter(handshakeName, handshakeHelp, prometheus.Labels{"resumed": "true"}, &c.counters.resumedHandshakes),
		newCounter("kvgate_authentication_rejections_total", "Connections and HTTP requests rejected for their credential.", nil, &c.counters.rejections),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kvgate_certificate_expiry_timestamp_seconds", Help: "When the certificate in use expires."},
			func() float64 { return float64(c.material.Load().leaf.NotAfter.Unix()) }),
	)
}
