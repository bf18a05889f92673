// Package dashboard serves a live view of the whole cluster: an embedded page, and a stream of one
// snapshot per second.
//
// Invariants:
//   - It sends requests and holds connections only while a viewer is connected, and all viewers share
//     one collection. A slow viewer skips snapshots and delays nobody.
//   - A snapshot grows with the gateways, nodes and shards, never with the tenants or partitions.
//   - The page loads nothing from another origin and treats every string of a snapshot as text.
//   - It does not authenticate. The server that mounts it does.
package dashboard

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxViewerCount = 64
	writeTimeout   = 10 * time.Second
	// maxStreamAge makes the browser reconnect, so that its credential is checked again.
	maxStreamAge = 10 * time.Minute
	// contentSecurityPolicy also makes an assignment to innerHTML throw.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

// Config holds the sources of a Dashboard.
type Config struct {
	FetchStatus func(context.Context) (*wire.ClusterStatus, error)
	// Network reaches the gateways that the status lists.
	Network transport.Network
}

// Dashboard is an http.Handler for the path "/". The page uses relative URLs, so any prefix works.
type Dashboard struct {
	config Config
	files  http.Handler

	mutex sync.Mutex
	// viewers has each stream's mailbox, which holds the newest snapshot that it has not sent.
	viewers        map[chan []byte]struct{}
	stopCollection context.CancelFunc
	isClosed       bool
	collections    sync.WaitGroup
}

// New returns an idle Dashboard.
func New(config Config) *Dashboard {
	root, _ := fs.Sub(assets, "assets") // The name is valid.
	return &Dashboard{config: config, files: http.FileServerFS(root), viewers: map[chan []byte]struct{}{}}
}

// Close stops the collection and waits for it. The streams end with their connections.
func (d *Dashboard) Close() {
	d.mutex.Lock()
	if d.isClosed = true; d.stopCollection != nil {
		d.stopCollection()
	}
	d.mutex.Unlock()
	d.collections.Wait()
}

// ServeHTTP implements http.Handler.
func (d *Dashboard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	if request.URL.Path == "/events" {
		d.serveEvents(writer, request)
	} else {
		d.files.ServeHTTP(writer, request)
	}
}

// serveEvents sends each snapshot as a server-sent event.
func (d *Dashboard) serveEvents(writer http.ResponseWriter, request *http.Request) {
	mailbox := make(chan []byte, 1)
	if err := d.addViewer(mailbox); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer d.removeViewer(mailbox)
	writer.Header().Set("Content-Type", "text/event-stream")
	controller, expired := http.NewResponseController(writer), time.After(maxStreamAge)
	for event := []byte("retry: 500\n\n"); ; {
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the write.
		if _, err := writer.Write(event); err != nil || controller.Flush() != nil {
			return
		}
		select {
		case event = <-mailbox:
		case <-expired:
			return
		case <-request.Context().Done():
			return
		}
	}
}

func (d *Dashboard) addViewer(mailbox chan []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.isClosed:
		return http.ErrServerClosed
	case len(d.viewers) >= maxViewerCount:
		return fmt.Errorf("the dashboard on this address already has %d viewers", maxViewerCount)
	case len(d.viewers) == 0:
		ctx, cancel := context.WithCancel(context.Background())
		d.stopCollection = cancel
		d.collections.Go(func() { runCollection(ctx, d.config, d.publishSnapshot) })
	}
	d.viewers[mailbox] = struct{}{}
	return nil
}

func (d *Dashboard) removeViewer(mailbox chan []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delete(d.viewers, mailbox); len(d.viewers) == 0 {
		d.stopCollection()
	}
}

func (d *Dashboard) publishSnapshot(encoded []byte) {
	event := fmt.Appendf(nil, "data: %s\n\n", encoded)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for mailbox := range d.viewers {
		select {
		case <-mailbox:
		default:
		}
		mailbox <- event
	}
}
