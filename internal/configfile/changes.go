package configfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// ListChanges returns one line for each entry that next adds (+), removes (-) or changes (~).
func ListChanges(current, next *wire.ClusterConfig) []string {
	before, after := describeEntries(current), describeEntries(next)
	all := maps.Clone(before)
	maps.Copy(all, after)
	changes := []string{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		oldText, existed := before[name]
		newText, exists := after[name]
		switch {
		case !existed:
			changes = append(changes, "+ "+name+newText)
		case !exists:
			changes = append(changes, "- "+name+oldText)
		case oldText != newText:
			changes = append(changes, "~ "+name+cmp.Or(oldText, " {}")+" ->"+cmp.Or(newText, " {}"))
		}
	}
	return changes
}

// describeEntries returns the text of each entry's settings, by the entry's kind and name.
func describeEntries(config *wire.ClusterConfig) map[string]string {
	caps := config.GetConnections()
	entries := map[string]string{"connections": describeSettings(
		describeSetting("max_age", caps.MaxAge()),
		describeSetting("http_max_age", caps.HTTPMaxAge()),
		describeSetting("http_max_requests", caps.GetHttpMaxRequests()),
	)}
	limits := config.GetShards()
	entries["shards"] = describeSettings(
		describeSetting("max_size_mib", limits.GetMaxSizeMib()),
		describeSetting("max_calls_per_second", limits.GetMaxCallsPerSecond()),
		describeSetting("load_window", time.Duration(limits.GetLoadWindowMs())*time.Millisecond),
		describeSetting("max_count", limits.GetMaxCount()),
	)
	for _, namespace := range config.Namespaces {
		var shardKey string
		if namespace.ShardKey != nil {
			shardKey = namespace.ShardKey.Format()
		}
		var cachedPrefixes string
		if len(namespace.CachedPrefixes) > 0 {
			cachedPrefixes = fmt.Sprintf("%q", namespace.CachedPrefixes)
		}
		entries["namespace "+namespace.Name] = strings.TrimSuffix(describeSettings(
			describeSetting("shard_key", shardKey),
			describeSetting("cached_prefixes", cachedPrefixes),
			describeSetting("opaque_request_ids", namespace.FormatOpaqueIDPolicy()),
			describeSetting("default_ttl", namespace.FormatDefaultTTL()),
		), " {}")
	}
	for _, tenant := range config.Tenants {
		entries["tenant "+tenant.Name] = describeSettings(
			describeSetting("weight", tenant.Weight),
			describeSetting("max_calls_per_second", tenant.MaxCallsPerSecond),
			describeSetting("max_outstanding_calls", tenant.MaxOutstandingCalls),
			describeSetting("max_fleet_calls_per_second", tenant.MaxFleetCallsPerSecond),
		)
	}
	return entries
}

func describeSettings(settings ...string) string {
	return " {" + strings.Join(slices.DeleteFunc(settings, func(setting string) bool { return setting == "" }), ", ") + "}"
}

func describeSetting[T comparable](key string, value T) string {
	if omitZero(value) == nil {
		return ""
	}
	return fmt.Sprintf("%s: %v", key, value)
}
