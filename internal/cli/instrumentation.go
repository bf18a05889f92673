package cli

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/tracing"
)

// instrumentation holds where a server process reports its metrics and spans.
type instrumentation struct {
	registry *prometheus.Registry
	traces   *tracing.Provider
}

// startInstrumentation cannot fail. OTEL_* variables are often set for a whole platform, and one that
// kvgate does not support must not keep a node from starting.
func startInstrumentation(ctx context.Context, role, name string, logger *slog.Logger, logOutput *logWriter) instrumentation {
	registry := admin.NewRegistry()
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "kvgate_log_dropped_records_total", Help: "Log records dropped because stderr was blocked."},
		func() float64 { return float64(logOutput.totalDroppedCount.Load()) }))
	registry.MustRegister(newBuildInfoMetric())
	traces, err := tracing.NewProvider(ctx, "kvgate-"+role, name, logger)
	if err != nil {
		logger.Error("spans are not exported", "error", err)
	}
	return instrumentation{registry, traces}
}

// newBuildInfoMetric has the version that the linker has stamped, which go_build_info lacks.
func newBuildInfoMetric() prometheus.Collector {
	version := readVersion()
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvgate_build_info", Help: "Always 1. The labels identify the executable, as 'kvgate version' does.",
		ConstLabels: prometheus.Labels{"version": version.Version, "commit": version.Commit, "go_version": version.GoVersion},
	}, func() float64 { return 1 })
}

func (i instrumentation) close() {
	i.traces.Close()
}
