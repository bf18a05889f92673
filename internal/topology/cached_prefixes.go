package topology

import (
	"strconv"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

// Limits of the cached prefixes. Every operation is compared with those of its namespace, and every shard stores them all.
const (
	MaxCachedPrefixCount = 64
	MaxCachedPrefixBytes = 32 << 10
)

// validateCachedPrefixes returns a *ConfigError or nil. The empty prefix is valid, and stands for the whole namespace.
func validateCachedPrefixes(namespaces []*wire.Namespace) error {
	totalBytes := 0
	for index, namespace := range namespaces {
		path := []string{"namespaces", strconv.Itoa(index), "cached_prefixes"}
		if count := len(namespace.CachedPrefixes); count > MaxCachedPrefixCount {
			return newConfigError(path, "namespace %q has %d cached_prefixes, and the limit is %d",
				namespace.Name, count, MaxCachedPrefixCount)
		}
		for position, prefix := range namespace.CachedPrefixes {
			if len(prefix) > wire.MaxKeyBytes || !utf8.ValidString(prefix) {
				return newConfigError(append(path, strconv.Itoa(position)),
					"cached prefix=%.64q of namespace %q must be UTF-8 of at most %d bytes", prefix, namespace.Name, wire.MaxKeyBytes)
			}
			totalBytes += len(prefix) + 1
		}
		if totalBytes > MaxCachedPrefixBytes {
			return newConfigError(path, "the cached_prefixes of all namespaces together exceed the limit of %d bytes", MaxCachedPrefixBytes)
		}
	}
	return nil
}
