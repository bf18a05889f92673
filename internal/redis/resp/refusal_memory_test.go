package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/admission"
)

func TestIdleConnectionKeepsNoKeysOfRefusedCommands(t *testing.T) {
	runWithQueue(t, admission.Shedding{}, func(t *testing.T, _ *queueExecutor, server *Server) {
		const actionCount, keyCount = 8, 2000
		connection, initialBytes := connectThroughPipe(t, server), measureLiveHeapBytes()
		for actionIndex := range actionCount {
			go func() {
				_, _ = fmt.Fprintf(connection, "KVGATE.ACTION %d TIMEOUT 0 ORDERING PARTITION\r\n", actionIndex)
				for keyIndex := range keyCount {
					_, _ = fmt.Fprintf(connection, "GET %0500d\r\n", keyIndex)
				}
			}()
			for index := range keyCount + 1 {
				if reply, err := connection.reader.ReadString('\n'); err != nil || index > 0 && !strings.HasPrefix(reply, "-") {
					t.Fatalf("reply %d is %q with error=%v, expected a failure", index, reply, err)
				}
			}
		}
		if heldBytes := measureLiveHeapBytes() - initialBytes; heldBytes > 2<<20 {
			t.Errorf("the idle connection holds %d bytes, expected at most 2 MiB of the 8 MB of its keys", heldBytes)
		}
	})
}
