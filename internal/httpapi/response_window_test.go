package httpapi

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestConnectionsWithMediumResponsesTakeTurns(t *testing.T) {
	const connectionCount, valueBytes, turnCount = 30, responseWindowBytes / 3, 10
	for name, test := range map[string]struct {
		shedLevel                     float32
		query                         string
		executionTime, expectedLatest time.Duration
	}{
		"without contention": {0, "", time.Millisecond, time.Millisecond},
		"with contention":    {1, "", time.Millisecond, turnCount * time.Millisecond},
		"stalled requests":   {1, "", time.Second, (turnCount-1)*maxTurnDuration + time.Second},
		"short timeout":      {1, "?timeout=20ms", time.Millisecond, 20*time.Millisecond/turnTimeoutDivisor + time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
					if string(request.Operations[0].SortKey) == "timed" {
						time.Sleep(test.executionTime)
					}
					return &wire.Response{Results: []*wire.Result{{Value: make([]byte, valueBytes), Version: 1}}, Load: &wire.Load{ShedLevel: test.shedLevel}}
				})
				var connections [connectionCount]*rawConnection
				for index := range connections {
					connections[index] = f.dialServer()
					connections[index].sendRequest(testGetLine, "")
				}
				var clients sync.WaitGroup
				startedAt := time.Now()
				for _, connection := range connections {
					clients.Go(func() {
						if status := connection.sendRequest("GET /v1/kv/n/p/timed"+test.query, "").status; status != http.StatusOK {
							t.Errorf("status=%d, expected 200", status)
						}
					})
				}
				clients.Wait()
				if latest := time.Since(startedAt); latest != test.expectedLatest {
					t.Errorf("the last response took %s, expected %s", latest, test.expectedLatest)
				}
				synctest.Wait()
				if count := len(f.server.responseWindows.windows); count != 0 {
					t.Errorf("window_count=%d without requests, expected 0", count)
				}
			})
		})
	}
}
