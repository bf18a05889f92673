// Package admin serves a node's operational HTTP endpoints: liveness, readiness, metrics, cluster
// status, the dashboard and, on loopback or with authentication, profiles.
//
// /v1/status never guesses: it answers 503 unless it has current counts for the whole cluster.
package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	statusTimeout = 3 * time.Second
	readTimeout   = 10 * time.Second
	// writeTimeout is extended by the pprof handlers for the duration of a profile.
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
)

// Config holds the sources of the endpoints. Fields are required unless they say otherwise.
type Config struct {
	// CheckReady returns nil, or the reason why the node should get no traffic.
	CheckReady func() error
	// IsAuthenticated means that the caller restricts access to the server's handler.
	IsAuthenticated bool
	// Dashboard may be nil.
	Dashboard   http.Handler
	FetchStatus func(context.Context) (*wire.ClusterStatus, error)
	Gatherer    prometheus.Gatherer
	Logger      *slog.Logger
}

// NewServer returns a server for a listener that is bound to address.
func NewServer(config Config, address net.Addr) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", config.serveReadiness)
	mux.HandleFunc("GET /v1/status", config.serveStatus)
	// A gzip writer costs more memory than the rest of an idle gateway's heap.
	mux.Handle("GET /metrics", promhttp.HandlerFor(config.buildGatherer(), promhttp.HandlerOpts{DisableCompression: true}))
	if config.Dashboard != nil {
		mux.Handle("GET /dashboard/", http.StripPrefix("/dashboard", config.Dashboard))
		mux.Handle("GET /{$}", http.RedirectHandler("/dashboard/", http.StatusFound))
	}
	// Profiles expose the command line and cost CPU.
	if tcpAddress, ok := address.(*net.TCPAddr); config.IsAuthenticated || ok && tcpAddress.IP.IsLoopback() {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/cmdline", pprof.Cmdline)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return &http.Server{
		Handler:      mux,
		ReadTimeout:  readTimeout,
		WriteTimeout: writeTimeout,
		IdleTimeout:  idleTimeout,
		ErrorLog:     slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
}

func (c Config) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := c.CheckReady(); err != nil {
		writeUnavailable(writer, err)
		return
	}
	fmt.Fprintln(writer, "ok")
}

func (c Config) serveStatus(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), statusTimeout)
	defer cancel()
	status, err := c.FetchStatus(ctx)
	if err == nil && status.Error != "" {
		err = fmt.Errorf("cluster status is unknown: %s", status.Error)
	}
	if err != nil {
		writeUnavailable(writer, err)
		return
	}
	writeJSON(writer, http.StatusOK, "application/json", NewStatus(status))
}

func writeUnavailable(writer http.ResponseWriter, cause error) {
	writer.Header().Set("Retry-After", "1")
	writer.Header().Set("Retry-After-Ms", "250")
	writeJSON(writer, http.StatusServiceUnavailable, "application/problem+json", map[string]any{
		"title":  http.StatusText(http.StatusServiceUnavailable),
		"status": http.StatusServiceUnavailable,
		"code":   wire.CodeUnavailable.Name(),
		"detail": cause.Error(),
	})
}

func writeJSON(writer http.ResponseWriter, status int, contentType string, body any) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // An error means that the client is gone.
}
