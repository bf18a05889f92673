package workload

import (
	"embed"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/yamlfile"
)

//go:embed builtin
var builtinFiles embed.FS

// Catalog holds the built-in workloads.
var Catalog = yamlfile.Catalog{Noun: "workload", Files: builtinFiles, DefaultBase: "chat"}

const (
	// maxKeyCount bounds the checker's memory, at under 100 bytes per key.
	maxKeyCount = 200_000_000
	// maxValueBytes is the largest value that kvgate accepts.
	maxValueBytes = 4 << 20
)

// Spec is the content of a workload file.
type Spec struct {
	yamlfile.Base             `yaml:",inline"`
	Users                     int          `yaml:"users" range:"1,10000000"`
	ActionsPerSession         float64      `yaml:"actions_per_session" range:"1,1000000"`
	ActiveSessions            int          `yaml:"active_sessions" range:"1,1000000"`
	Tenants                   TenantsSpec  `yaml:"tenants"`
	Action                    ActionSpec   `yaml:"action"`
	GetMix                    GetMix       `yaml:"get_mix"`
	WriteMix                  WriteMix     `yaml:"write_mix"`
	OutdatedConditionFraction float64      `yaml:"outdated_condition_fraction" range:"0,1"`
	Settings                  TableSpec    `yaml:"settings"`
	Sessions                  SessionsSpec `yaml:"sessions"`
	Messages                  TableSpec    `yaml:"messages"`
	Counters                  KeyCountSpec `yaml:"counters"`
	Absent                    KeyCountSpec `yaml:"absent"`
	Shared                    SharedSpec   `yaml:"shared"`
	Flags                     FlagsSpec    `yaml:"flags"`
	MinDataToMemoryRatio      float64      `yaml:"min_data_to_memory_ratio" range:"0,1000"`
	// IsDeclared selects the namespace of GetNamespace, and changes no call or key.
	IsDeclared bool `yaml:"declared"`
}

// TenantsSpec selects the tenants of an action. With Count 0, the user selects the client.
type TenantsSpec struct {
	Count        int     `yaml:"count" range:"0,10000"`
	ZipfExponent float64 `yaml:"zipf_exponent" range:"0,10"`
	// MultiTenantFraction of the actions pass through TenantsPerAction distinct tenants.
	MultiTenantFraction float64 `yaml:"multi_tenant_fraction" range:"0,1"`
	TenantsPerAction    int     `yaml:"tenants_per_action" range:"1,100"`
}

// ActionSpec is the shape of an action. Gets, Scans and Writes are means.
type ActionSpec struct {
	Stages       int     `yaml:"stages" range:"1,1000"`
	WriteStages  int     `yaml:"write_stages" range:"1,1000"`
	Gets         float64 `yaml:"gets" range:"0,10000"`
	Scans        float64 `yaml:"scans" range:"0,1000"`
	Writes       float64 `yaml:"writes" range:"0,10000"`
	TailFraction float64 `yaml:"tail_fraction" range:"0,1"`
	ScanLimit    int     `yaml:"scan_limit" range:"1,10000"`
	// Goroutines, if above 0, replaces the stages: their calls are distributed in rotation over this
	// many goroutines, each of which makes one call at a time.
	Goroutines int `yaml:"goroutines" range:"0,10000"`
	// StartsWithWrite adds an increment of a counter, for which all other calls wait.
	StartsWithWrite bool `yaml:"starts_with_write"`
}

// GetMix holds the relative weights of the tables that gets read.
type GetMix struct {
	Settings float64 `yaml:"settings" range:"0,1000000"`
	Sessions float64 `yaml:"sessions" range:"0,1000000"`
	Counters float64 `yaml:"counters" range:"0,1000000"`
	Absent   float64 `yaml:"absent" range:"0,1000000"`
	Shared   float64 `yaml:"shared" range:"0,1000000"`
	Flags    float64 `yaml:"flags" range:"0,1000000"`
}

// WriteMix holds the relative weights of the kinds of write.
type WriteMix struct {
	Append       float64 `yaml:"append" range:"0,1000000"`
	TTLOverwrite float64 `yaml:"ttl_overwrite" range:"0,1000000"`
	Conditional  float64 `yaml:"conditional" range:"0,1000000"`
	Increment    float64 `yaml:"increment" range:"0,1000000"`
	Delete       float64 `yaml:"delete" range:"0,1000000"`
	SharedPut    float64 `yaml:"shared_put" range:"0,1000000"`
}

// KeyCountSpec is a table without generated values.
type KeyCountSpec struct {
	Keys int `yaml:"keys" range:"0,100000"`
}

// TableSpec is a table with Keys keys per user.
type TableSpec struct {
	Keys int      `yaml:"keys" range:"0,100000"`
	Size SizeSpec `yaml:"size"`
}

// SessionsSpec is a table whose keys expire.
type SessionsSpec struct {
	Keys            int           `yaml:"keys" range:"0,100000"`
	Size            SizeSpec      `yaml:"size"`
	TTL             time.Duration `yaml:"ttl" range:"1ms,8760h"`
	ExpiryTolerance time.Duration `yaml:"expiry_tolerance" range:"0s,24h"`
}

// SharedSpec is the table that all users access.
type SharedSpec struct {
	Keys         int      `yaml:"keys" range:"0,100000000"`
	Size         SizeSpec `yaml:"size"`
	ZipfExponent float64  `yaml:"zipf_exponent" range:"0,10"`
	// UpdatesPerSecond is the rate of puts that belong to no action.
	UpdatesPerSecond float64 `yaml:"updates_per_second" range:"0,100000"`
}

// FlagsSpec is one partition that all users read. Its updates belong to no action.
type FlagsSpec struct {
	Keys             int      `yaml:"keys" range:"0,100000"`
	Size             SizeSpec `yaml:"size"`
	UpdatesPerSecond float64  `yaml:"updates_per_second" range:"0,10000"`
}

// SizeSpec is a distribution of value sizes: uniform within Bytes × (1 ± Spread), except for
// TailFraction of the values, which are log-uniform between Bytes and TailBytes.
type SizeSpec struct {
	Bytes        int     `yaml:"bytes" range:"20,4194304"`
	Spread       float64 `yaml:"spread" range:"0,1"`
	TailFraction float64 `yaml:"tail_fraction" range:"0,1"`
	TailBytes    int     `yaml:"tail_bytes" range:"0,4194304"`
}

// LoadSpec reads a built-in workload or a file. Call Validate after any overrides.
func LoadSpec(source string) (Spec, error) {
	var spec Spec
	err := Catalog.Load(source, &spec)
	return spec, err
}

// Validate checks the range of every parameter and the relations between them.
func (s *Spec) Validate() error {
	if err := yamlfile.CheckRanges(s); err != nil {
		return err
	}
	var errs []error
	if s.Action.WriteStages > s.Action.Stages {
		errs = append(errs, fmt.Errorf("action.write_stages=%d must not exceed action.stages=%d", s.Action.WriteStages, s.Action.Stages))
	}
	if callCount := s.Action.Gets + s.Action.Scans + s.Action.Writes; callCount < 1 {
		errs = append(errs, fmt.Errorf("action.gets + action.scans + action.writes = %v must be at least 1", callCount))
	}
	if keyCount := s.CountKeys(); keyCount > maxKeyCount {
		errs = append(errs, fmt.Errorf("users=%d and shared.keys=%d give %d keys, more than %d", s.Users, s.Shared.Keys, keyCount, maxKeyCount))
	}
	if s.Action.StartsWithWrite && s.Counters.Keys == 0 {
		errs = append(errs, errors.New("action.starts_with_write=true requires counters.keys above 0"))
	}
	if s.Flags.UpdatesPerSecond > 0 && s.Flags.Keys == 0 {
		errs = append(errs, fmt.Errorf("flags.updates_per_second=%v requires flags.keys above 0", s.Flags.UpdatesPerSecond))
	}
	if s.Shared.UpdatesPerSecond > 0 && s.Shared.Keys == 0 {
		errs = append(errs, fmt.Errorf("shared.updates_per_second=%v requires shared.keys above 0", s.Shared.UpdatesPerSecond))
	}
	if tenants := s.Tenants; tenants.MultiTenantFraction > 0 && tenants.TenantsPerAction > tenants.Count {
		errs = append(errs, fmt.Errorf("tenants.tenants_per_action=%d must not exceed tenants.count=%d", tenants.TenantsPerAction, tenants.Count))
	}
	tables := s.describeTables()
	for _, table := range tables {
		if table.size.TailFraction > 0 && table.size.TailBytes < table.size.Bytes {
			errs = append(errs, fmt.Errorf("%s.size.tail_bytes=%d must be at least bytes=%d", table.name, table.size.TailBytes, table.size.Bytes))
		}
	}
	errs = append(errs,
		validateMix("get_mix", s.listGets(), s.Action.Gets, &tables),
		validateMix("write_mix", s.listWrites(), s.Action.Writes, &tables))
	return errors.Join(errs...)
}

func validateMix(name string, operations []operation, callCount float64, tables *[tableCount]table) error {
	totalWeight := 0.0
	for _, operation := range operations {
		totalWeight += operation.weight
		if table := &tables[operation.table]; operation.weight > 0 && table.keyCount == 0 && table.id != messagesTable {
			return fmt.Errorf("%s.%s=%v requires %s.keys above 0", name, operation.name, operation.weight, table.name)
		}
	}
	if callCount > 0 && totalWeight == 0 {
		return fmt.Errorf("%s needs a weight above 0 for %v calls per action", name, callCount)
	}
	return nil
}

// ListClientTenants returns the tenant of each of clientCount clients that all get the same load. If the workload selects the
// tenants, a busy one has more clients. Otherwise tenantCount tenants take turns.
func (s *Spec) ListClientTenants(clientCount, tenantCount int) []int {
	tenants := make([]int, clientCount)
	var cumulativeWeights []float64
	totalWeight := 0.0
	for rank := range s.Tenants.Count {
		totalWeight += math.Pow(float64(rank+1), -s.Tenants.ZipfExponent)
		cumulativeWeights = append(cumulativeWeights, totalWeight)
	}
	for index := range tenants {
		if tenants[index] = index % tenantCount; s.Tenants.Count > 0 {
			tenants[index], _ = slices.BinarySearch(cumulativeWeights, totalWeight*(float64(index)+0.5)/float64(clientCount))
		}
	}
	return tenants
}

// CountKeys returns the number of keys that Preload writes.
func (s *Spec) CountKeys() int {
	return s.Users*(s.Settings.Keys+s.Sessions.Keys+s.Messages.Keys+s.Counters.Keys) + s.Shared.Keys + s.Flags.Keys
}

// EstimateDataBytes returns the size of the preloaded values of one replica, without the tail.
func (s *Spec) EstimateDataBytes() int64 {
	userBytes := s.Settings.Keys*s.Settings.Size.Bytes + s.Sessions.Keys*s.Sessions.Size.Bytes + s.Messages.Keys*s.Messages.Size.Bytes
	return int64(s.Users)*int64(userBytes) + int64(s.Shared.Keys)*int64(s.Shared.Size.Bytes) + int64(s.Flags.Keys)*int64(s.Flags.Size.Bytes)
}
