package topology

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Limits of a cluster configuration.
const (
	MaxNamespaceCount = 4096
	MaxTenantCount    = 4096
	MaxTenantWeight   = 1_000_000
	// Lower caps than these would make a fleet spend its time on reconnections.
	MinConnectionAge      = time.Second
	MaxConnectionAge      = 24 * time.Hour
	MinConnectionRequests = 10
	// A replica measures its load once per second.
	MinLoadWindow = time.Second
	MaxLoadWindow = 24 * time.Hour
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

// ConfigError is an invalid entry of a configuration. Path has the keys and list indexes that lead
// to it in the configuration file.
type ConfigError struct {
	Path    []string
	Message string
}

func (e *ConfigError) Error() string { return e.Message }

func newConfigError(path []string, format string, arguments ...any) error {
	return &ConfigError{Path: path, Message: fmt.Sprintf(format, arguments...)}
}

// ValidateConfig checks the rules that do not depend on the current revision. Its error is a *ConfigError.
func ValidateConfig(config *wire.ClusterConfig) error {
	if err := validateNames("namespace", config.GetNamespaces(), MaxNamespaceCount, func(index int, _ string) string { return strconv.Itoa(index) }); err != nil {
		return err
	}
	for index, namespace := range config.GetNamespaces() {
		if parameter, err := namespace.ShardKey.Validate(); err != nil {
			path := []string{"namespaces", strconv.Itoa(index), "shard_key", parameter}
			return newConfigError(path, "shard_key of namespace %q: %v", namespace.Name, err)
		}
		if err := wire.CheckDefaultTTL(namespace.DefaultTtlMs); err != nil {
			return newConfigError([]string{"namespaces", strconv.Itoa(index), "default_ttl"}, "%v", err)
		}
		if policy := namespace.FormatOpaqueIDPolicy(); policy != "" {
			if err := new(wire.Namespace).SetOpaqueIDPolicy(policy); err != nil {
				return newConfigError([]string{"namespaces", strconv.Itoa(index), "opaque_request_ids"}, "%v", err)
			}
		}
	}
	if err := validateCachedPrefixes(config.GetNamespaces()); err != nil {
		return err
	}
	if err := validateNames("tenant", config.GetTenants(), MaxTenantCount, func(_ int, name string) string { return name }); err != nil {
		return err
	}
	for _, tenant := range config.GetTenants() {
		if tenant.Weight > MaxTenantWeight {
			return newConfigError([]string{"tenants", tenant.Name, "weight"}, "weight=%d of tenant %q exceeds the limit of %d", tenant.Weight, tenant.Name, MaxTenantWeight)
		}
	}
	if count := config.GetShards().GetMaxCount(); count > MaxShardCount {
		return newConfigError([]string{"shards", "max_count"}, "max_count=%d exceeds the limit of %d", count, MaxShardCount)
	}
	if err := ValidateLoadWindow(config.GetShards().LoadWindow()); err != nil {
		return err
	}
	caps := config.GetConnections()
	if count := caps.GetHttpMaxRequests(); count != 0 && count < MinConnectionRequests {
		return newConfigError([]string{"connections", "http_max_requests"}, "http_max_requests=%d must be at least %d", count, MinConnectionRequests)
	}
	if age := caps.MaxAge(); age != 0 {
		if err := ValidateConnectionAge("max_age", age); err != nil {
			return err
		}
	}
	if age := caps.HTTPMaxAge(); age != 0 {
		return ValidateConnectionAge("http_max_age", age)
	}
	return nil
}

// ValidateConnectionAge checks the value of the connection cap key. Its error is a *ConfigError.
func ValidateConnectionAge(key string, age time.Duration) error {
	if age < MinConnectionAge || age > MaxConnectionAge {
		return newConfigError([]string{"connections", key}, "%s=%s must be from %s to %s", key, age, MinConnectionAge, MaxConnectionAge)
	}
	return nil
}

// ValidateLoadWindow checks shards.load_window. Its error is a *ConfigError.
func ValidateLoadWindow(window time.Duration) error {
	if window < MinLoadWindow || window > MaxLoadWindow {
		return newConfigError([]string{"shards", "load_window"}, "load_window=%s must be from %s to %s", window, MinLoadWindow, MaxLoadWindow)
	}
	return nil
}

// ReviseConfig returns the revision that follows current and has the content of requested. It
// ignores the IDs, the revision, the access policy, the drops, the restores and the feeds in requested. If nothing differs it
// returns current itself, so that a retry adds no revision. Its error is a *ConfigError.
func ReviseConfig(current, requested *wire.ClusterConfig) (*wire.ClusterConfig, error) {
	if err := ValidateConfig(requested); err != nil {
		return nil, err
	}
	revised := requested.CloneVT()
	if revised == nil {
		revised = &wire.ClusterConfig{}
	}
	byName := make(map[string]*wire.Namespace, len(revised.Namespaces))
	for _, namespace := range revised.Namespaces {
		byName[namespace.Name], namespace.Id = namespace, 0
	}
	for _, namespace := range current.Namespaces {
		if byName[namespace.Name] == nil {
			return nil, newConfigError([]string{"namespaces"},
				"namespace %q is missing; list it, or delete it with 'kvgate namespace drop'", namespace.Name)
		}
		if requestedKey := byName[namespace.Name].ShardKey; !requestedKey.EqualVT(namespace.ShardKey) {
			return nil, newConfigError([]string{"namespaces"},
				"the shard_key of namespace %q cannot change from %s to %s; create a new namespace, and copy the data with "+
					"'kvgate export' and 'kvgate import'", namespace.Name, namespace.ShardKey.Format(), requestedKey.Format())
		}
		byName[namespace.Name].Id = namespace.Id
	}
	revised.Revision, revised.NextNamespaceId, revised.Access = current.Revision, current.NextNamespaceId, current.Access
	for _, namespace := range revised.Namespaces {
		if namespace.Id == 0 {
			assignNamespaceID(revised, namespace)
		}
	}
	revised.DroppedNamespaces = current.DroppedNamespaces
	revised.Restores = current.Restores
	revised.Feeds = current.Feeds
	if err := checkReservedNames(revised); err != nil {
		return nil, newConfigError([]string{"namespaces"}, "%v", err)
	}
	if revised.EqualVT(current) {
		return current, nil
	}
	revised.Revision++
	return revised, nil
}

// validateNames requires valid and distinct names. getKey returns an entry's key in the file.
func validateNames[Entry interface{ GetName() string }](kind string, entries []Entry, maxCount int, getKey func(index int, name string) string) error {
	if len(entries) > maxCount {
		return newConfigError([]string{kind + "s"}, "%s_count=%d exceeds the limit of %d", kind, len(entries), maxCount)
	}
	names := make(map[string]bool, len(entries))
	for index, entry := range entries {
		name := entry.GetName()
		path := []string{kind + "s", getKey(index, name)}
		if err := validateText(kind+" name", name, wire.MaxNameBytes); err != nil {
			return newConfigError(path, "%v", err)
		}
		if !namePattern.MatchString(name) {
			return newConfigError(path, "%s name=%q must match %s", kind, name, namePattern)
		}
		if names[name] {
			return newConfigError(path, "%s name=%q is listed twice", kind, name)
		}
		names[name] = true
	}
	return nil
}
