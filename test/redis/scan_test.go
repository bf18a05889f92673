package redis

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// scanKeys returns the sorted keys of a complete SCAN, without repetitions.
func (c *connection) scanKeys(t *testing.T, options ...string) (keys []string) {
	for cursor := "0"; ; {
		page := c.runCommand(t, append([]string{"scan", cursor}, options...)...)
		if len(page.Elements) != 2 {
			t.Fatalf("SCAN with options=%q returned %s", options, page)
		}
		for _, key := range page.Elements[1].Elements {
			keys = append(keys, key.Text)
		}
		if cursor = page.Elements[0].Text; cursor == "0" {
			slices.Sort(keys)
			return slices.Compact(keys)
		}
	}
}

func TestScanAndKeysEqualValkeys(t *testing.T) {
	t.Parallel()
	valkey := dialRedis(t, startValkey(t))
	kvgate := dialRedis(t, findSidecar(startCluster(t, localcluster.Options{})).RedisAddress)
	kvgate.runCommand(t, "kvgate.crosspartition", "split")
	for seed := range uint64(40) {
		comparePipeline(t, valkey, kvgate, newGenerator(seed, fmt.Sprint("key", seed)).generatePipeline())
	}
	for _, options := range [][]string{
		nil, {"count", "1"}, {"COUNT", "100000"}, {"match", "{key1*"}, {"type", "LIST"}, {"type", "hash"}, {"match", "*[1-3]*", "type", "string", "count", "3"},
	} {
		if expected, actual := valkey.scanKeys(t, options...), kvgate.scanKeys(t, options...); len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("SCAN with options=%q returned %q, expected %q", options, actual, expected)
		}
	}
	for _, command := range [][]string{
		{"keys", "*"}, {"keys", "x{*}"}, {"keys", "absent"}, {"keys"}, {"scan", "0", "count", "0"}, {"scan", "0", "count", "x"}, {"scan", "0", "match"},
	} {
		if expected, actual := sortElements(valkey.runCommand(t, command...), 1), sortElements(kvgate.runCommand(t, command...), 1); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q returned %s, expected %s", command, actual, expected)
		}
	}
}
