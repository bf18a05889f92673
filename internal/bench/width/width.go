// Package width times every operation of a kvgate cluster through the SDK and HTTP, over the whole
// range of batch and value sizes, and in the situations that a steady workload does not reach.
//
// Every answer is compared with the only one that the store may give. A wrong answer or a failed
// request ends its case, and the other cases still run.
package width

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

// keyOverheadBytes is an upper bound of the keys and the request ID of one operation.
const keyOverheadBytes = 192

// Tenant is the tenant of every request.
const Tenant = "kvbench-width"

// Spec is the width key of a scenario file.
type Spec struct {
	// Cases is a regular expression that selects cases by name.
	Cases           string `yaml:"cases"`
	Sizes           []Size `yaml:"sizes"`
	ConcurrentCalls int    `yaml:"concurrent_calls" range:"2,10000"`
	DeadKeys        int    `yaml:"dead_keys" range:"1,10000000"`
	SmallCallRate   int    `yaml:"small_call_rate" range:"1,100000"`
	LargeCallRate   int    `yaml:"large_call_rate" range:"1,1000"`
}

// Size is the number of calls in a request and the size of each value.
type Size struct {
	Calls      int `yaml:"calls" json:"calls"`
	ValueBytes int `yaml:"value_bytes" json:"value_bytes"`
}

// Validate rejects a malformed pattern, and sizes that are not legal requests. A nil Spec is valid.
func (s *Spec) Validate() error {
	if s == nil {
		return nil
	}
	if _, err := regexp.Compile(s.Cases); err != nil {
		return fmt.Errorf("width.cases=%q: %w", s.Cases, err)
	}
	for index, size := range s.Sizes {
		if size.Calls < 1 || size.Calls > wire.MaxBatchOperations || size.ValueBytes < stampBytes || size.ValueBytes > wire.MaxValueBytes ||
			size.Calls*(size.ValueBytes+keyOverheadBytes) > wire.MaxBatchBytes {
			return fmt.Errorf("width.sizes[%d] has calls=%d and value_bytes=%d, expected 1 to %d calls of %d to %d bytes, and at most %d bytes with their keys",
				index, size.Calls, size.ValueBytes, wire.MaxBatchOperations, stampBytes, wire.MaxValueBytes, wire.MaxBatchBytes)
		}
	}
	return nil
}

// Config is the input of Run.
type Config struct {
	Spec
	Client *client.Client
	// HTTPAddress is the host:port of one gateway's HTTP API.
	HTTPAddress string
	// Access has the token of Tenant.
	Access security.TenantAccess
	Seed   uint64
	// Duration is the least time for which each case repeats.
	Duration time.Duration
	// ReadServerCPU returns the CPU seconds that the servers have used so far.
	ReadServerCPU func() float64
	// OnCase is called before each case.
	OnCase func(name string)
}

// benchmarkCase adds its measurements to the run's table.
type benchmarkCase struct {
	name    string
	measure func(context.Context, *caseRun) error
}

// run is the state that all cases share.
type run struct {
	Config
	sdk, http protocol
	values    *valueSource
	// keyPrefix is independent of the seed, so that runs with one seed can share a cluster.
	keyPrefix string
}

// Run measures the selected cases. The report accompanies an error if a case failed.
func Run(ctx context.Context, config Config) (*Report, error) {
	httpAPI := newHTTPProtocol(config.HTTPAddress, config.Access)
	defer httpAPI.client.CloseIdleConnections()
	r := &run{Config: config, sdk: sdkProtocol{config.Client}, http: httpAPI, values: newValueSource(config.Seed), keyPrefix: rand.Text()[:8]}
	return r.measureCases(ctx)
}

func (r *run) measureCases(ctx context.Context) (*Report, error) {
	selection, err := regexp.Compile(r.Cases)
	if err != nil {
		return nil, err
	}
	result, startedAt, cpuBefore := &Report{}, time.Now(), r.ReadServerCPU()
	var errs []error
	for index, current := range r.listCases() {
		if !selection.MatchString(current.name) {
			continue
		}
		r.OnCase(current.name)
		state := &caseRun{run: r, name: current.name, partition: fmt.Sprintf("%s-%d", r.keyPrefix, index)}
		err := current.measure(ctx, state)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		result.addCase(state, err)
		if err != nil {
			errs = append(errs, fmt.Errorf("case %s: %w", current.name, err))
		}
	}
	if len(result.Rows) == 0 && len(errs) == 0 {
		return nil, fmt.Errorf("width.cases=%q selects no case", r.Cases)
	}
	result.setTotals(time.Since(startedAt), r.ReadServerCPU()-cpuBefore)
	return result, errors.Join(errs...)
}

// listCases puts the cases that are sensitive to background compaction first.
func (r *run) listCases() []benchmarkCase {
	cases := []benchmarkCase{
		{"concurrent", measureConcurrentCalls},
		{"hot-key", measureHotKey},
		{"interference", measureInterference},
		{"dead-keys", measureDeadKeys},
	}
	for _, size := range r.Sizes {
		for _, api := range []protocol{r.sdk, r.http} {
			cases = append(cases, benchmarkCase{
				fmt.Sprintf("%s/%dx%d", api.getName(), size.Calls, size.ValueBytes),
				func(ctx context.Context, c *caseRun) error { return measureOperations(ctx, c, api, size) },
			})
		}
	}
	return cases
}
