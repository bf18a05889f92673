package tracing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
)

const (
	exportTimeout    = 10 * time.Second
	maxResponseBytes = 64 << 10
)

// otlpClient sends OTLP over HTTP. The stock client links gRPC, which costs every process several MiB
// of resident memory whether it traces or not; see journal/observability.md.
type otlpClient struct {
	endpoint   *url.URL
	header     http.Header
	httpClient http.Client
	logger     *slog.Logger
	logLimiter rate.Sometimes
}

// newOTLPClient returns nil if no endpoint is set.
func newOTLPClient(logger *slog.Logger) (*otlpClient, error) {
	endpoint, err := readEndpoint()
	if endpoint == nil {
		return nil, err
	}
	if name, protocol := readSetting("PROTOCOL"); cmp.Or(protocol, "http/protobuf") != "http/protobuf" {
		return nil, fmt.Errorf("%s=%q is not supported, expected http/protobuf", name, protocol)
	}
	header, err := readHeaders()
	if err != nil {
		return nil, err
	}
	return &otlpClient{
		endpoint: endpoint, header: header, httpClient: http.Client{Timeout: exportTimeout},
		logger: logger, logLimiter: rate.Sometimes{Interval: time.Minute},
	}, nil
}

// readSetting prefers the variable for traces to the one for all signals.
func readSetting(suffix string) (name, value string) {
	if name = "OTEL_EXPORTER_OTLP_TRACES_" + suffix; os.Getenv(name) == "" {
		name = "OTEL_EXPORTER_OTLP_" + suffix
	}
	return name, os.Getenv(name)
}

func readEndpoint() (*url.URL, error) {
	name, value := readSetting("ENDPOINT")
	if value == "" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || os.Getenv("OTEL_TRACES_EXPORTER") == "none" {
		return nil, nil
	}
	endpoint, err := url.Parse(value)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		// What precedes an @ may be a password.
		return nil, fmt.Errorf("%s=%q is not an http or https URL, such as http://localhost:4318", name, value[strings.LastIndex(value, "@")+1:])
	}
	if !strings.Contains(name, "TRACES") {
		endpoint = endpoint.JoinPath("v1/traces")
	}
	return endpoint, nil
}

// readHeaders never quotes the variable, which usually holds a credential.
func readHeaders() (http.Header, error) {
	name, list := readSetting("HEADERS")
	header := http.Header{}
	for index, entry := range strings.FieldsFunc(list, func(character rune) bool { return character == ',' }) {
		key, escaped, _ := strings.Cut(entry, "=")
		value, err := url.PathUnescape(strings.TrimSpace(escaped))
		if key = strings.TrimSpace(key); err != nil || key == "" || value == "" {
			return nil, fmt.Errorf("entry %d of %s is not key=value with a percent-encoded value", index+1, name)
		}
		header.Set(key, value)
	}
	header.Set("Content-Type", "application/x-protobuf")
	return header, nil
}

// Start implements otlptrace.Client.
func (c *otlpClient) Start(context.Context) error { return nil }

// Stop implements otlptrace.Client.
func (c *otlpClient) Stop(context.Context) error {
	c.httpClient.CloseIdleConnections()
	return nil
}

// UploadTraces implements otlptrace.Client. It drops a batch that fails, and returns no error, because
// the OpenTelemetry SDK would log each one.
func (c *otlpClient) UploadTraces(ctx context.Context, spans []*tracepb.ResourceSpans) error {
	if err := c.postSpans(ctx, spans); err != nil {
		c.logLimiter.Do(func() { c.logger.Warn("exporting spans failed", "endpoint", c.endpoint.Redacted(), "error", err) })
	}
	return nil
}

func (c *otlpClient) postSpans(ctx context.Context, spans []*tracepb.ResourceSpans) error {
	// TracesData has the same encoding as ExportTraceServiceRequest, whose package imports gRPC.
	body, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: spans})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = c.header.Clone()
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // Only so that the connection is reused.
	if response.StatusCode/100 != 2 {
		return errors.New("the collector answered " + response.Status)
	}
	return nil
}
