package configfile

import "github.com/kiwave/kvgate/internal/wire"

// A namespace is an entry of namespaces: a name, or the mapping of namespaceSettings.
type namespace namespaceSettings

type namespaceSettings struct {
	Name           string    `yaml:"name"`
	ShardKey       *shardKey `yaml:"shard_key,omitempty,flow"`
	CachedPrefixes []string  `yaml:"cached_prefixes,omitempty,flow"`
	// OpaqueRequestIDs is empty for the default.
	OpaqueRequestIDs string `yaml:"opaque_request_ids,omitempty"`
	// DefaultTTL is nil for none.
	DefaultTTL *string `yaml:"default_ttl,omitempty"`
}

type shardKey struct {
	Separator string `yaml:"separator"`
	Field     uint32 `yaml:"field"`
}

// UnmarshalYAML uses the callback form, the only one that inherits strict decoding.
func (n *namespace) UnmarshalYAML(decode func(any) error) error {
	if decode(&n.Name) == nil {
		return nil
	}
	return decode((*namespaceSettings)(n))
}

// MarshalYAML returns only the name of a namespace without settings.
func (n namespace) MarshalYAML() (any, error) {
	if n.ShardKey == nil && len(n.CachedPrefixes) == 0 && n.OpaqueRequestIDs == "" && n.DefaultTTL == nil {
		return n.Name, nil
	}
	return namespaceSettings(n), nil
}

func (n namespace) buildNamespace() *wire.Namespace {
	built := &wire.Namespace{Name: n.Name, CachedPrefixes: n.CachedPrefixes}
	if n.ShardKey != nil {
		built.ShardKey = &wire.ShardKey{Separator: n.ShardKey.Separator, Field: n.ShardKey.Field}
	}
	return built
}

func formatNamespace(source *wire.Namespace) namespace {
	formatted := namespace{Name: source.Name, CachedPrefixes: source.CachedPrefixes, OpaqueRequestIDs: source.FormatOpaqueIDPolicy()}
	if source.ShardKey != nil {
		formatted.ShardKey = &shardKey{Separator: source.ShardKey.Separator, Field: source.ShardKey.Field}
	}
	if source.DefaultTtlMs != 0 {
		formatted.DefaultTTL = new(source.FormatDefaultTTL())
	}
	return formatted
}
