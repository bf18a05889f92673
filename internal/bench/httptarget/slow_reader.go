package httptarget

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	slowReaderPath = "/v1/kv/default/kvbench-slow-reader/value"
	// slowReaderRequestCount values exceed the kernel's socket buffers, so the gateway holds the rest.
	slowReaderRequestCount = 4
	slowReadBytes          = 4 << 10
	slowReadInterval       = time.Second
)

// startSlowReaders starts connections that ask for a value of the largest size and read a few
// kilobytes of it per second. Their requests are not part of any action.
func (t *Target) startSlowReaders(ctx context.Context) error {
	if t.config.SlowReaders == 0 {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, baseURL+slowReaderPath+"?ttl=24h", bytes.NewReader(make([]byte, wire.MaxValueBytes)))
	if err != nil {
		return err
	}
	t.setTenant(request.Header, t.clients[0].tenant)
	response, err := t.clients[0].transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("store the slow readers' value: %w", err)
	}
	if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("store the slow readers' value: status=%d", response.StatusCode)
	}
	for range t.config.SlowReaders {
		t.goroutines.Go(func() {
			for isActive := true; isActive; isActive = contexttime.Sleep(ctx, slowReadInterval) {
				t.readSlowly(ctx)
			}
		})
	}
	return nil
}

// readSlowly returns when the connection fails or ctx ends.
func (t *Target) readSlowly(ctx context.Context) {
	conn, err := t.dialGateway(ctx)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+slowReaderPath, nil)
	if err != nil {
		return
	}
	t.setTenant(request.Header, t.clients[0].tenant)
	for index := 0; index < slowReaderRequestCount && err == nil; index++ {
		err = request.Write(conn)
	}
	for buffer := make([]byte, slowReadBytes); err == nil && contexttime.Sleep(ctx, slowReadInterval); {
		_, err = conn.Read(buffer)
	}
}
