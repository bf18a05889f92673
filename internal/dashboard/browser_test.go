package dashboard

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// TestPageInChromium records three minutes of the 600-gateway fixture in virtual time, and replays them
// to the page. DASHBOARD_SCREENSHOTS names a directory for screenshots.
func TestPageInChromium(t *testing.T) {
	if testing.Short() {
		t.Skip("the browser test is not short")
	}
	chromiumPath, err := exec.LookPath("chromium")
	if _, moduleErr := os.Stat("node_modules/playwright-core"); err != nil || moduleErr != nil {
		t.Skip("needs chromium on PATH, and `make lint-dashboard` for playwright-core")
	}
	var events, eventsWithoutStatus [][]byte
	synctest.Test(t, func(t *testing.T) {
		v := startFleetFixture(t, 600).connectViewer(t, true)
		advanceSeconds(180)
		events = v.listEvents()
	})
	synctest.Test(t, func(t *testing.T) {
		f := startFleetFixture(t, 2)
		f.isStatusFailing.Store(true)
		v := f.connectViewer(t, true)
		advanceSeconds(1)
		eventsWithoutStatus = v.listEvents()
	})
	var replay sync.Once
	var isSilent atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("POST /silence", func(http.ResponseWriter, *http.Request) { isSilent.Store(true) })
	mux.Handle("/prefix/", http.StripPrefix("/prefix", New(Config{})))
	mux.HandleFunc("/prefix/events", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		// A page that reconnects keeps its history.
		replay.Do(func() { _, _ = writer.Write(slices.Concat(events...)) })
		// Repeating the last event keeps the page live and unchanged.
		for http.NewResponseController(writer).Flush() == nil && request.Context().Err() == nil {
			if time.Sleep(200 * time.Millisecond); !isSilent.Load() {
				_, _ = writer.Write(events[len(events)-1])
			}
		}
	})
	mux.Handle("/down/", http.StripPrefix("/down", New(Config{})))
	mux.HandleFunc("/down/events", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		_, _ = writer.Write(slices.Concat(eventsWithoutStatus...))
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	command := exec.CommandContext(t.Context(), "node", "page.test.js")
	command.Env = append(os.Environ(), "DASHBOARD_URL="+server.URL+"/prefix/", "CHROMIUM="+chromiumPath)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
