package chat

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/examples/chat/go/store"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestPollingDeviceReceivesEveryMessageInTurnOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("the backends run in other processes, so the race detector does not cover them")
	}
	t.Parallel()
	const writerCount, turnCount = 8, 160
	unprotected := []string{"--unsafe-disable-overload-protection"}
	f := startFixture(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected, SidecarArgs: []string{"--timeout", "30s"}})
	for _, language := range []string{"go", "python", "node"} {
		t.Run(language, func(t *testing.T) {
			backend, expected := f.startBackend(t, language, 2, nil, 30*time.Second), make([]string, 2*turnCount)
			pollMessages := func(cursor string) (poll store.Poll, err error) {
				err = backend.sendRequest(t.Context(), http.MethodGet, language+"/messages?cursor="+url.QueryEscape(cursor), nil, &poll)
				return poll, err
			}
			if _, err := pollMessages("-1"); !hasStatus(err, http.StatusBadRequest) {
				t.Errorf("cursor=-1 returned error=%v, expected status=400", err)
			}
			var writers errgroup.Group
			for writerIndex := range writerCount {
				writers.Go(func() error {
					for index := range turnCount / writerCount {
						text := fmt.Sprintf("message %d of writer %d", index, writerIndex)
						turn, err := backend.sendMessage(t.Context(), language, "phone", text)
						if err != nil {
							return err
						}
						copy(expected[2*(turn.Number-1):], []string{text, turn.Answer})
					}
					return nil
				})
			}
			writeError := make(chan error, 1)
			go func() { writeError <- writers.Wait() }()
			var received []string
			for cursor, isComplete := "", false; !isComplete; {
				hadFinished := len(writeError) > 0
				poll, err := pollMessages(cursor)
				requireNoError(t, err)
				received = append(received, poll.Messages...)
				cursor = poll.Cursor
				isComplete = hadFinished && len(poll.Messages) == 0
			}
			requireNoError(t, <-writeError)
			if !slices.Equal(received, expected) {
				t.Errorf("the device received %d messages, expected all %d in the order of their turn numbers", len(received), len(expected))
			}
		})
	}
}
