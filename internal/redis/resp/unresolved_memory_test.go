package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestUnresolvedWritesOfAllConnectionsShareOneLimit(t *testing.T) {
	const connectionCount, pipelineLength, freeBytes = 3, 16, 256 << 10
	for _, format := range []string{"select 0;set %01000d 1;", "kvgate.action %[1]d;set %01000[1]d 1;"} {
		f := newFixture(t, Options{OrdersByPartition: true})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result { return wire.NewUnanswered(operation, "no quorum") })
		f.server.unresolvedBytes.Add(maxUnresolvedBytes - freeBytes)
		var clients []*testClient
		unknownCount := 0
		for range connectionCount {
			c := f.dial()
			clients = append(clients, c)
			for isRefused := false; !isRefused; {
				var commands strings.Builder
				for index := range pipelineLength {
					fmt.Fprintf(&commands, format, unknownCount+index)
				}
				for _, line := range c.exchange(commands.String(), slices.Repeat([]string{"+OK", "-"}, pipelineLength)...) {
					if isRefused = isRefused || strings.HasPrefix(line, "-UNAVAILABLE"); strings.HasPrefix(line, "-OUTCOMEUNKNOWN") {
						unknownCount++
					}
				}
			}
		}
		if keyBytes := unknownCount * 1000; keyBytes > 2*freeBytes || keyBytes < freeBytes/2 {
			t.Errorf("the unresolved writes have key_bytes=%d, expected about %d", keyBytes, freeBytes)
		}
		// A connection with few unresolved writes goes on, and the others do once theirs can be resolved.
		light := f.dial()
		for index := range 2 {
			light.exchange(fmt.Sprintf(format, -1-index), "+OK", "-OUTCOMEUNKNOWN")
		}
		f.executor.setIntercept(nil)
		for _, c := range slices.Backward(append(clients, light)) {
			c.exchange(fmt.Sprintf(format, -3), "+OK", "+OK")
			requireNoError(t, c.Close())
		}
		waitUntil(t, "the memory is released", func() bool { return f.server.unresolvedBytes.Load() == maxUnresolvedBytes-freeBytes })
	}
}
