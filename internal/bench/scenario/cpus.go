package scenario

import (
	"errors"
	"fmt"
	"math"

	"github.com/kiwave/kvgate/internal/cpuset"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// CPUSpec holds the fractions of this process's CPUs to which each role is pinned.
type CPUSpec struct {
	Storage  float64 `yaml:"storage" range:"0,0.9"`
	Gateways float64 `yaml:"gateways" range:"0,0.9"`
}

// cpuPlan divides the allowed CPUs. The zero value pins nothing.
type cpuPlan struct {
	allowed, storage, gateways, generator []int
	byNode                                map[string][]int
}

func planCPUs(spec ClusterSpec) (cpuPlan, error) {
	if spec.CPUs == (CPUSpec{}) {
		return cpuPlan{}, nil
	}
	allowed, err := cpuset.ListAllowed()
	if errors.Is(err, errors.ErrUnsupported) {
		return cpuPlan{}, nil
	}
	return divideCPUs(allowed, spec), err
}

// divideCPUs gives each role at least one CPU. With two CPUs the servers share one, and with one
// nothing is pinned.
func divideCPUs(allowed []int, spec ClusterSpec) cpuPlan {
	count := len(allowed)
	if count < 2 {
		return cpuPlan{}
	}
	plan := cpuPlan{allowed: allowed, storage: allowed[:1], gateways: allowed[:1], generator: allowed[1:], byNode: map[string][]int{}}
	if count > 2 {
		storageEnd := min(max(int(math.Round(spec.CPUs.Storage*float64(count))), 1), count-2)
		gatewayEnd := min(storageEnd+max(int(math.Round(spec.CPUs.Gateways*float64(count))), 1), count-1)
		plan.storage, plan.gateways, plan.generator = allowed[:storageEnd], allowed[storageEnd:gatewayEnd], allowed[gatewayEnd:]
	}
	for index := range spec.Storage {
		cpus := plan.storage
		// Separate CPUs stand for separate machines: a node's death frees none for the others.
		if share := len(cpus) / spec.Storage; len(cpus)%spec.Storage == 0 {
			cpus = cpus[index*share : (index+1)*share]
		}
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleStorage, index)] = cpus
	}
	for index := range spec.Gateways {
		// Consecutive gateways share one CPU, as the workers of one machine do.
		cpu := plan.gateways[index*len(plan.gateways)/spec.Gateways]
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleGateway, index)] = []int{cpu}
	}
	for index := range spec.Sidecars {
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleSidecar, index)] = plan.gateways
	}
	return plan
}

// buildStorageEnvironment lets a pinned storage node size itself by its affinity, as on a machine of its own.
func (p *cpuPlan) buildStorageEnvironment() []string {
	if p.byNode != nil {
		return []string{"GOMAXPROCS="}
	}
	return nil
}

func (p *cpuPlan) pinGenerator() error {
	if p.generator == nil {
		return nil
	}
	return cpuset.PinProcess(p.generator)
}

func (p *cpuPlan) unpinGenerator() error {
	if p.allowed == nil {
		return nil
	}
	return cpuset.PinProcess(p.allowed)
}
