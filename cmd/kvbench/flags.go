package main

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/kiwave/kvgate/internal/bench/scenario"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

// specFlags are the flags that override parameters of a scenario.
type specFlags struct {
	workload                          string
	rate, sharedUpdates               float64
	duration, warmup                  time.Duration
	users, storage, gateways, clients int
	isSecure                          bool
	connectionAge                     time.Duration
	peers                             []string
	seed                              uint64
}

// registerLoadFlags registers the flags that also apply to a generator of a distributed run.
func (f *specFlags) registerLoadFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.workload, "workload", "", "workload: "+strings.Join(workload.Catalog.ListNames(), ", ")+" or a YAML file")
	flags.Float64Var(&f.rate, "rate", 0, "actions per second, not scaled to the machine; a search starts here; for a burst, the capacity")
	flags.IntVar(&f.users, "users", 0, "number of users, not scaled to the machine")
	flags.Float64Var(&f.sharedUpdates, "shared-updates", 0, "puts of shared keys per second, outside the actions")
	flags.BoolVar(&f.isSecure, "secure", false, "start the cluster with TLS and authentication")
	flags.DurationVar(&f.connectionAge, "connection-age", 0, "age cap of the SDK's connections (default: that of the SDK)")
	flags.IntVar(&f.clients, "clients", 0, "number of SDK client instances")
}

func (f *specFlags) registerFlags(flags *pflag.FlagSet) {
	f.registerLoadFlags(flags)
	flags.Uint64Var(&f.seed, "seed", 0, "seed of the traffic, and of the parameters of overload-random (default random)")
	flags.DurationVar(&f.duration, "duration", 0, "length of the measured period")
	flags.DurationVar(&f.warmup, "warmup", 0, "length of the warm-up")
	flags.IntVar(&f.storage, "storage", 0, "number of storage nodes")
	flags.IntVar(&f.gateways, "gateways", 0, "number of gateways")
	flags.StringSliceVar(&f.peers, "peers", nil, "stores that a peers scenario compares with kvgate: etcd, valkey, valkey_best (default all)")
}

// loadSpec returns the validated scenario at source, with the flags that were given applied.
func (f *specFlags) loadSpec(flags *pflag.FlagSet, source string) (*scenario.Spec, error) {
	if !flags.Changed("seed") {
		// 32 bits survive JSON readers that parse numbers as doubles.
		f.seed = uint64(rand.Uint32())
	}
	spec, err := scenario.LoadSpec(source)
	if err == nil {
		err = spec.DrawRandom(f.seed)
	}
	if err == nil && flags.Changed("workload") {
		err = spec.Workload.LoadSource(f.workload)
	}
	if err != nil {
		return nil, usageError{err}
	}
	flags.Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "rate":
			spec.Rate, spec.Scale.RateCPUs, spec.Failover.LoadRatio = f.rate, 0, 0
			if spec.Burst != nil {
				spec.Burst.Capacity = f.rate
			}
		case "users":
			spec.Workload.Users, spec.Scale.UsersCPUs = f.users, 0
		case "shared-updates":
			spec.Workload.Shared.UpdatesPerSecond = f.sharedUpdates
		case "duration":
			spec.Duration = f.duration
		case "warmup":
			spec.Warmup = f.warmup
		case "storage":
			spec.Cluster.Storage = f.storage
		case "gateways":
			spec.Cluster.Gateways = f.gateways
		case "peers":
			spec.Peers = cmp.Or(spec.Peers, &scenario.PeersSpec{})
			spec.Peers.Names = f.peers
		case "secure":
			spec.Cluster.Secure = f.isSecure
		case "connection-age":
			spec.MaxConnectionAge = f.connectionAge
		case "clients":
			spec.Clients = f.clients
		}
	})
	if err := spec.Validate(); err != nil {
		return nil, usageError{err}
	}
	return spec, nil
}
