package resp

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/wire"
)

// stats are the counters of INFO and of the metrics.
type stats struct {
	connectionCount, refusedConnectionCount, stalledConnectionCount atomic.Int64
	batchCount, abandonedBatchCount                                 atomic.Int64
	commandCount, failedAuthenticationCount, scriptConflictCount    atomic.Int64
	// failureCounts is parallel to countedCodes.
	failureCounts [len(countedCodes)]atomic.Int64
}

var countedCodes = [...]wire.Code{wire.CodeOverloaded, wire.CodeUnavailable, wire.CodeDeadlineExceeded, wire.CodeOutcomeUnknown}

func (s *stats) countFailure(code wire.Code, commandCount int) {
	for index, counted := range countedCodes {
		if counted == code {
			s.failureCounts[index].Add(int64(commandCount))
		}
	}
}

// Collectors returns the server's metrics.
func (s *Server) Collectors() []prometheus.Collector {
	const prefix = "kvgate_sidecar_redis_"
	newCounter := func(name, help string, labels prometheus.Labels, source *atomic.Int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(source.Load()) })
	}
	collectors := []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "connections", Help: "Open Redis connections."},
			func() float64 { return float64(s.countConnections()) }),
		newCounter("commands_total", "Redis commands received.", nil, &s.stats.commandCount),
		newCounter("prepared_batches_total", "Batches of commands on several partitions that took effect together.", nil, &s.stats.batchCount),
		newCounter("abandoned_batches_total", "Batches that could not be prepared, and ran again in smaller parts.", nil, &s.stats.abandonedBatchCount),
		newCounter("script_conflicts_total", "Attempts to commit scripts whose rows had changed.", nil, &s.stats.scriptConflictCount),
		newCounter("refused_connections_total", "Connections refused at the connection limit.", nil, &s.stats.refusedConnectionCount),
		newCounter("stalled_connections_total", "Connections closed by the stall timeout.", nil, &s.stats.stalledConnectionCount),
		newCounter("failed_authentications_total", "AUTH and HELLO commands with a wrong password.", nil, &s.stats.failedAuthenticationCount),
	}
	for index, code := range countedCodes {
		collectors = append(collectors, newCounter("failed_commands_total", "Commands that the cluster refused or did not answer.",
			prometheus.Labels{"code": code.Name()}, &s.stats.failureCounts[index]))
	}
	return collectors
}
