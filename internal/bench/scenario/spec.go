package scenario

import (
	"embed"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/width"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

//go:embed builtin
var builtinFiles embed.FS

// Catalog holds the built-in scenarios.
var Catalog = yamlfile.Catalog{Noun: "scenario", Files: builtinFiles, DefaultBase: "steady"}

const (
	// maxRate equals the upper bound of Spec.Rate.
	maxRate = 1_000_000
	// maxIntervalCount bounds the series, whose histograms take about 50 KB per interval.
	maxIntervalCount = 20_000
)

// Spec is the content of a scenario file.
type Spec struct {
	yamlfile.Base `yaml:",inline"`
	Kind          string        `yaml:"kind"`
	Workload      WorkloadSpec  `yaml:"workload"`
	Rate          float64       `yaml:"rate" range:"0.01,1000000"`
	Warmup        time.Duration `yaml:"warmup" range:"0s,24h"`
	Duration      time.Duration `yaml:"duration" range:"100ms,168h"`
	Scale         ScaleSpec     `yaml:"scale"`
	Cluster       ClusterSpec   `yaml:"cluster"`

	Clients               int                  `yaml:"clients" range:"1,10000"`
	Tenants               int                  `yaml:"tenants" range:"1,10000"`
	Submission            sdktarget.Submission `yaml:"submission"`
	MaxAttempts           int                  `yaml:"max_attempts" range:"0,100"`
	MaxConnectionAge      time.Duration        `yaml:"max_connection_age" range:"0s,24h"`
	ActionTimeout         time.Duration        `yaml:"action_timeout" range:"1ms,60s"`
	MaxOutstandingActions int                  `yaml:"max_outstanding_actions" range:"1,1000000"`
	MaxGeneratorLag       time.Duration        `yaml:"max_generator_lag" range:"1ms,60s"`
	Interval              time.Duration        `yaml:"interval" range:"10ms,1h"`
	ReadBack              bool                 `yaml:"read_back"`

	Search SearchSpec `yaml:"search"`
	// Redis is nil unless the kind is redis.
	Redis *RedisSpec `yaml:"redis,omitempty"`
	// Peers is nil unless the kind is peers.
	Peers *PeersSpec `yaml:"peers,omitempty"`
	// Width is nil unless the kind is width.
	Width *width.Spec `yaml:"width,omitempty"`
	// Distributed is nil unless the kind is distributed.
	Distributed *DistributedSpec `yaml:"distributed,omitempty"`
	// LargeData is nil unless the kind is large-data.
	LargeData *LargeDataSpec `yaml:"large_data,omitempty"`
	// Soak is nil unless the kind is soak.
	Soak *SoakSpec `yaml:"soak,omitempty"`
	// Burst is nil unless the kind is burst.
	Burst      *BurstSpec     `yaml:"burst,omitempty"`
	Faults     FaultsSpec     `yaml:"faults"`
	Failover   FailoverSpec   `yaml:"failover"`
	ConfigPush ConfigPushSpec `yaml:"config_push"`
	Feed       FeedSpec       `yaml:"feed"`
}

// ScaleSpec holds the CPU counts for which the rate and the users are stated. 0 disables scaling.
type ScaleSpec struct {
	RateCPUs  int `yaml:"rate_cpus" range:"0,4096"`
	UsersCPUs int `yaml:"users_cpus" range:"0,4096"`
}

// ClusterSpec is the cluster that a run starts.
type ClusterSpec struct {
	// Sidecars share the CPUs of the gateways.
	Sidecars         int           `yaml:"sidecars,omitempty" range:"0,1000"`
	Storage          int           `yaml:"storage" range:"3,1000"`
	Gateways         int           `yaml:"gateways" range:"1,1000"`
	Shards           int           `yaml:"shards" range:"0,65536"`
	Secure           bool          `yaml:"secure"`
	StorageArgs      []string      `yaml:"storage_args"`
	GatewayArgs      []string      `yaml:"gateway_args"`
	SidecarArgs      []string      `yaml:"sidecar_args,omitempty"`
	StorageEnv       []string      `yaml:"storage_env"`
	GatewayEnv       []string      `yaml:"gateway_env"`
	CPUs             CPUSpec       `yaml:"cpus"`
	StorageMemoryMiB int64         `yaml:"storage_memory_mib" range:"0,1000000000"`
	EvictTablesEvery time.Duration `yaml:"evict_tables_every" range:"0s,1h"`
}

// WorkloadSpec is the workload key of a scenario: a name, a path or an inline workload.
type WorkloadSpec struct {
	// Source is the name or path; it is empty for an inline workload.
	Source        string `yaml:"-"`
	workload.Spec `yaml:",inline"`
}

// UnmarshalYAML uses the callback form, the only one that inherits strict decoding.
func (w *WorkloadSpec) UnmarshalYAML(decode func(any) error) error {
	*w = WorkloadSpec{}
	if decode(&w.Source) == nil {
		return nil
	}
	var inline struct {
		Extends string         `yaml:"extends"`
		Others  map[string]any `yaml:",inline"`
	}
	if err := decode(&inline); err != nil {
		return err
	}
	if err := workload.Catalog.LoadBase(yamlfile.Base{Extends: inline.Extends}, &w.Spec); err != nil {
		return err
	}
	return decode(&w.Spec)
}

// LoadSource replaces the workload with a built-in or a file.
func (w *WorkloadSpec) LoadSource(source string) (err error) {
	w.Source = source
	w.Spec, err = workload.LoadSpec(source)
	return err
}

// LoadSpec reads a built-in scenario or a file, with its workload. A workload path is relative to
// the scenario file. Call Validate after any overrides.
func LoadSpec(source string) (*Spec, error) {
	spec := &Spec{}
	if err := Catalog.Load(source, spec); err != nil {
		return nil, err
	}
	workloadSource := spec.Workload.Source
	if workloadSource == "" {
		return spec, nil
	}
	if !workload.Catalog.HasBuiltin(workloadSource) && !filepath.IsAbs(workloadSource) {
		workloadSource = filepath.Join(filepath.Dir(source), workloadSource)
	}
	return spec, spec.Workload.LoadSource(workloadSource)
}

// Validate checks the range of every parameter and the relations between them.
func (s *Spec) Validate() error {
	if err := yamlfile.CheckRanges(s); err != nil {
		return err
	}
	errs := []error{
		s.Workload.Validate(), s.Cluster.validateCPUs(), s.validateBurst(), s.validateSoak(), s.validatePeers(), s.validateRedis(),
		s.validateDistributed(), s.Width.Validate(), s.Faults.validateKinds(), s.validateNamespace(),
	}
	if _, exists := kinds[s.Kind]; !exists {
		errs = append(errs, fmt.Errorf("kind=%q must be one of %s", s.Kind, strings.Join(slices.Sorted(maps.Keys(kinds)), ", ")))
	}
	if s.Cluster.EvictTablesEvery > 0 && !canEvictFiles {
		errs = append(errs, fmt.Errorf("cluster.evict_tables_every=%s needs Linux", s.Cluster.EvictTablesEvery))
	}
	errs = append(errs, validateSubmission(s.Submission))
	if longest := max(s.Duration, s.Warmup, s.Search.StepDuration); longest/s.Interval > maxIntervalCount {
		errs = append(errs, fmt.Errorf("interval=%s divides a period of %s into more than %d intervals", s.Interval, longest, maxIntervalCount))
	}
	return errors.Join(errs...)
}

func validateSubmission(submission sdktarget.Submission) error {
	if submission != sdktarget.SubmitBatch && submission != sdktarget.SubmitUnordered && submission != sdktarget.SubmitCalls {
		return fmt.Errorf("submission=%q must be batch, unordered or calls", submission)
	}
	return nil
}

// scaleToMachine returns a copy in which scaling is applied and then disabled.
func (s Spec) scaleToMachine(cpuCount int) *Spec {
	if s.Scale.RateCPUs > 0 {
		s.Rate = min(s.Rate*float64(cpuCount)/float64(s.Scale.RateCPUs), maxRate)
		if s.Burst != nil {
			s.Burst = new(*s.Burst)
			s.Burst.Source.SearchRate = min(s.Burst.Source.SearchRate*float64(cpuCount)/float64(s.Scale.RateCPUs), maxRate)
		}
	}
	if s.Scale.UsersCPUs > 0 {
		s.Workload.Users = max(s.Workload.Users*cpuCount/s.Scale.UsersCPUs, 1)
	}
	s.Scale = ScaleSpec{}
	return &s
}
