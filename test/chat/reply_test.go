package chat

import (
	"bufio"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// followReply returns a function that waits for the next event of the user's stream.
func (b *httpBackend) followReply(t *testing.T, user string) (readReply func() string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+b.addresses[0]+"/users/"+user+"/reply", nil)
	requireNoError(t, err)
	response, err := b.client.Do(request)
	requireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	return func() (reply string) {
		for lines.Scan() {
			if data, isEvent := strings.CutPrefix(lines.Text(), "data: "); isEvent {
				requireNoError(t, json.Unmarshal([]byte(data), &reply))
				return reply
			}
		}
		t.Fatalf("the stream with status=%d ended with error=%v", response.StatusCode, lines.Err())
		return ""
	}
}

// Each backend writes a reply while all three show it.
func TestSecondDeviceFollowsAReplyOfAnyBackend(t *testing.T) {
	if testing.Short() {
		t.Skip("the backends run in other processes, so the race detector does not cover them")
	}
	t.Parallel()
	unprotected := []string{"--unsafe-disable-overload-protection"}
	sidecarArguments := []string{"--timeout", "30s"}
	f := startFixture(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected, SidecarArgs: sidecarArguments})
	languages, backends := []string{"go", "python", "node"}, map[string]*httpBackend{}
	for _, language := range languages {
		backends[language] = f.startBackend(t, language, 1, nil, 30*time.Second)
		err := backends[language].sendRequest(t.Context(), http.MethodGet, "42/reply", nil, nil)
		if !hasStatus(err, http.StatusBadGateway) {
			t.Errorf("language=%s: error=%v without a feed, expected status=502", language, err)
		}
	}
	f.enableFeed(t)
	var response struct{ Answer string }
	for _, writer := range languages {
		previous, viewers := response.Answer, map[string]func() string{}
		for _, language := range languages {
			viewers[language] = backends[language].followReply(t, "42")
			if reply := viewers[language](); reply != previous {
				t.Fatalf("language=%s starts with reply=%q, expected %q", language, reply, previous)
			}
		}
		requireNoError(t, backends[writer].sendRequest(t.Context(), http.MethodPost, "42/reply", map[string]string{"text": writer},
			&response))
		if len(response.Answer) != 64 {
			t.Fatalf("writer=%s returned answer=%q, expected a digest", writer, response.Answer)
		}
		for language, readReply := range viewers {
			for shown := ""; shown != response.Answer; {
				switch reply := readReply(); {
				case shown == "" && reply == previous:
				case !strings.HasPrefix(response.Answer, reply) || len(reply) < len(shown):
					t.Fatalf("language=%s shows reply=%q after %q, expected more of %q", language, reply, shown, response.Answer)
				default:
					shown = reply
				}
			}
		}
	}
}
