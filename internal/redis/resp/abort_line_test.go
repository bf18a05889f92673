package resp

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestGoRedisDoesNotResendAfterAbortLine(t *testing.T) {
	for lastLine, expectsResend := range map[string]bool{"": true, abortLine: false} {
		dialCount := 0
		dialServer := func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			local, remote := net.Pipe()
			go func() {
				defer remote.Close()
				for input := (reader{source: remote, limits: authenticatedLimits}); input.fill() == nil; {
					var replies strings.Builder
					for arguments, _ := input.parseCommand(); arguments != nil; arguments, _ = input.parseCommand() {
						if string(arguments[0]) == "incr" {
							_, _ = io.WriteString(remote, ":1\r\n"+lastLine) // A failure shows as a resend.
							return
						}
						replies.WriteString("-ERR unknown command\r\n")
					}
					_, _ = io.WriteString(remote, replies.String())
				}
			}()
			return local, nil
		}
		client := redis.NewClient(&redis.Options{Dialer: dialServer})
		pipeline := client.Pipeline()
		pipeline.Incr(t.Context(), "a")
		pipeline.Incr(t.Context(), "b")
		if _, err := pipeline.Exec(t.Context()); err == nil || (dialCount > 1) != expectsResend {
			t.Errorf("last_line=%q: dial_count=%d and error=%v, expected an error and has_resent=%t", lastLine, dialCount, err, expectsResend)
		}
		requireNoError(t, client.Close())
	}
}
