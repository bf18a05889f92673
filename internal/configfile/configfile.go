// Package configfile converts between the cluster configuration and its YAML file.
//
// A file is the whole configuration, and is accepted or rejected whole. Every error about an entry
// names its line. Parse(Format(config)) has the content of config.
package configfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

// The pointers distinguish an absent key from 0, which is rejected: as a limit it could mean either
// no traffic or no limit.
type document struct {
	Revision    *uint64           `yaml:"revision,omitempty"`
	Namespaces  []namespace       `yaml:"namespaces"`
	Tenants     map[string]tenant `yaml:"tenants,omitempty"`
	Connections connections       `yaml:"connections,omitempty"`
	Shards      shards            `yaml:"shards,omitempty"`
}

type tenant struct {
	Weight                 *uint32 `yaml:"weight,omitempty"`
	MaxCallsPerSecond      *uint32 `yaml:"max_calls_per_second,omitempty"`
	MaxOutstandingCalls    *uint32 `yaml:"max_outstanding_calls,omitempty"`
	MaxFleetCallsPerSecond *uint32 `yaml:"max_fleet_calls_per_second,omitempty"`
}

type connections struct {
	MaxAge          *time.Duration `yaml:"max_age,omitempty"`
	HTTPMaxAge      *time.Duration `yaml:"http_max_age,omitempty"`
	HTTPMaxRequests *uint32        `yaml:"http_max_requests,omitempty"`
}

type shards struct {
	MaxSizeMiB        *uint32        `yaml:"max_size_mib,omitempty"`
	MaxCallsPerSecond *uint32        `yaml:"max_calls_per_second,omitempty"`
	LoadWindow        *time.Duration `yaml:"load_window,omitempty"`
	MaxCount          *uint32        `yaml:"max_count,omitempty"`
}

// File is a valid configuration file.
type File struct {
	// Config has its entries sorted by name, so that their order in the file is no change. Its
	// Revision is the one that the file expects to replace, or 0 for any.
	Config *wire.ClusterConfig
	source yamlfile.Document
}

// Parse decodes and validates content.
func Parse(content []byte) (*File, error) {
	var decoded document
	source, err := yamlfile.Decode(content, &decoded)
	if err != nil {
		return nil, err
	}
	if len(decoded.Namespaces) == 0 {
		return nil, errors.New(`namespaces is missing or empty; it must list every namespace, such as "namespaces: [default]"`)
	}
	file := &File{source: source}
	if file.Config, err = decoded.buildConfig(); err == nil {
		err = topology.ValidateConfig(file.Config)
	}
	if err != nil {
		return nil, file.addLine(err)
	}
	slices.SortFunc(file.Config.Namespaces, func(a, b *wire.Namespace) int { return cmp.Compare(a.Name, b.Name) })
	return file, nil
}

// Revise returns the revision that the file would make of current; see topology.ReviseConfig.
func (f *File) Revise(current *wire.ClusterConfig) (*wire.ClusterConfig, error) {
	revised, err := topology.ReviseConfig(current, f.Config)
	return revised, f.addLine(err)
}

func (f *File) addLine(err error) error {
	if invalid, ok := errors.AsType[*topology.ConfigError](err); ok {
		return fmt.Errorf("line %d: %w", f.source.FindLine(invalid.Path...), err)
	}
	return err
}

func (d *document) buildConfig() (config *wire.ClusterConfig, err error) {
	config = &wire.ClusterConfig{Revision: readPositive(&err, d.Revision, "revision")}
	for index, entry := range d.Namespaces {
		built := entry.buildNamespace()
		if policyErr := built.SetOpaqueIDPolicy(cmp.Or(entry.OpaqueRequestIDs, wire.OpaqueIDsPermanent)); policyErr != nil && err == nil {
			err = &topology.ConfigError{Path: []string{"namespaces", strconv.Itoa(index), "opaque_request_ids"}, Message: policyErr.Error()}
		}
		if entry.DefaultTTL != nil && err == nil {
			if ttlErr := built.SetDefaultTTL(*entry.DefaultTTL); ttlErr != nil {
				err = &topology.ConfigError{Path: []string{"namespaces", strconv.Itoa(index), "default_ttl"}, Message: ttlErr.Error()}
			}
		}
		config.Namespaces = append(config.Namespaces, built)
	}
	for _, name := range slices.Sorted(maps.Keys(d.Tenants)) {
		entry := d.Tenants[name]
		config.Tenants = append(config.Tenants, &wire.Tenant{
			Name:                   name,
			Weight:                 readPositive(&err, entry.Weight, "tenants", name, "weight"),
			MaxCallsPerSecond:      readPositive(&err, entry.MaxCallsPerSecond, "tenants", name, "max_calls_per_second"),
			MaxOutstandingCalls:    readPositive(&err, entry.MaxOutstandingCalls, "tenants", name, "max_outstanding_calls"),
			MaxFleetCallsPerSecond: readPositive(&err, entry.MaxFleetCallsPerSecond, "tenants", name, "max_fleet_calls_per_second"),
		})
	}
	if d.Connections != (connections{}) {
		config.Connections = &wire.ConnectionCaps{
			MaxAgeMs:        readAge(&err, d.Connections.MaxAge, "max_age"),
			HttpMaxAgeMs:    readAge(&err, d.Connections.HTTPMaxAge, "http_max_age"),
			HttpMaxRequests: readPositive(&err, d.Connections.HTTPMaxRequests, "connections", "http_max_requests"),
		}
	}
	if d.Shards != (shards{}) {
		config.Shards = d.Shards.buildLimits(&err)
	}
	return config, err
}

func (s *shards) buildLimits(firstErr *error) *wire.ShardLimits {
	limits := &wire.ShardLimits{
		MaxSizeMib:        readPositive(firstErr, s.MaxSizeMiB, "shards", "max_size_mib"),
		MaxCallsPerSecond: readPositive(firstErr, s.MaxCallsPerSecond, "shards", "max_calls_per_second"),
		MaxCount:          readPositive(firstErr, s.MaxCount, "shards", "max_count"),
	}
	if s.LoadWindow != nil {
		*firstErr = cmp.Or(*firstErr, topology.ValidateLoadWindow(*s.LoadWindow))
		limits.LoadWindowMs = uint32(s.LoadWindow.Milliseconds())
	}
	return limits
}

func formatShards(limits *wire.ShardLimits) shards {
	return shards{
		MaxSizeMiB:        omitZero(limits.GetMaxSizeMib()),
		MaxCallsPerSecond: omitZero(limits.GetMaxCallsPerSecond()),
		LoadWindow:        omitZero(time.Duration(limits.GetLoadWindowMs()) * time.Millisecond),
		MaxCount:          omitZero(limits.GetMaxCount()),
	}
}

// readPositive returns 0 for an absent key. It stores its error in firstErr unless that is set.
func readPositive[T uint32 | uint64](firstErr *error, value *T, path ...string) T {
	if value == nil {
		return 0
	}
	if *value == 0 && *firstErr == nil {
		*firstErr = &topology.ConfigError{Path: path, Message: path[len(path)-1] + "=0 must be positive; omit the key for its default"}
	}
	return *value
}

// readAge is readPositive for a connection age, which it returns in milliseconds.
func readAge(firstErr *error, age *time.Duration, key string) uint32 {
	if age == nil {
		return 0
	}
	*firstErr = cmp.Or(*firstErr, topology.ValidateConnectionAge(key, *age))
	return uint32(age.Milliseconds())
}

// Format returns the file of config, with its revision.
func Format(config *wire.ClusterConfig) ([]byte, error) {
	caps := config.GetConnections()
	formatted := document{
		Revision: omitZero(config.Revision),
		Tenants:  map[string]tenant{},
		Shards:   formatShards(config.GetShards()),
		Connections: connections{
			MaxAge:          omitZero(caps.MaxAge()),
			HTTPMaxAge:      omitZero(caps.HTTPMaxAge()),
			HTTPMaxRequests: omitZero(caps.GetHttpMaxRequests()),
		},
	}
	for _, entry := range config.Namespaces {
		formatted.Namespaces = append(formatted.Namespaces, formatNamespace(entry))
	}
	for _, entry := range config.Tenants {
		formatted.Tenants[entry.Name] = tenant{
			omitZero(entry.Weight), omitZero(entry.MaxCallsPerSecond), omitZero(entry.MaxOutstandingCalls),
			omitZero(entry.MaxFleetCallsPerSecond),
		}
	}
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(formatted), encoder.Close())
	return buffer.Bytes(), err
}

// FormatAsMap returns the keys and values of the file of config, for encoding as JSON.
func FormatAsMap(config *wire.ClusterConfig) (values map[string]any, err error) {
	content, err := Format(config)
	if err == nil {
		err = yaml.Unmarshal(content, &values)
	}
	return values, err
}

func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}
