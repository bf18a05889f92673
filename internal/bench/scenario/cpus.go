package scenario

import (
	"cmp"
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
	// GatewaysPerCPU, if not empty, replaces Gateways: it has an element for each gateway CPU, the
	// number of consecutive gateways that share it.
	GatewaysPerCPU []int `yaml:"gateways_per_cpu,omitempty"`
	// SidecarCount, if above 0, is the number of CPUs that the sidecars take from the generator. Otherwise
	// they share those of the gateways.
	SidecarCount int `yaml:"sidecar_count,omitempty" range:"0,4096"`
	// Sidecars is SidecarCount as a fraction of this process's CPUs.
	Sidecars float64 `yaml:"sidecars,omitempty" range:"0,0.9"`
	// GeneratorCount, if above 0, limits the CPUs of the generator.
	GeneratorCount int `yaml:"generator_count,omitempty" range:"0,4096"`
}

func (s *ClusterSpec) validateCPUs() error {
	counts, gatewayCount := s.CPUs.GatewaysPerCPU, 0
	for _, count := range counts {
		if count < 1 || count > s.Gateways {
			return fmt.Errorf("cluster.cpus.gateways_per_cpu=%v must have elements between 1 and cluster.gateways=%d", counts, s.Gateways)
		}
		gatewayCount += count
	}
	if len(counts) > 0 && gatewayCount != s.Gateways {
		return fmt.Errorf("cluster.cpus.gateways_per_cpu=%v must sum to cluster.gateways=%d", counts, s.Gateways)
	}
	return nil
}

// findGatewayCPUIndex returns an index below cpuCount. Consecutive gateways share one CPU, as the
// workers of one machine do.
func (s *ClusterSpec) findGatewayCPUIndex(gatewayIndex, cpuCount int) int {
	remainingCount := gatewayIndex
	for cpuIndex, count := range s.CPUs.GatewaysPerCPU {
		if remainingCount -= count; remainingCount < 0 {
			return cpuIndex % cpuCount
		}
	}
	return gatewayIndex * cpuCount / s.Gateways
}

// cpuPlan divides the allowed CPUs. The zero value pins nothing.
type cpuPlan struct {
	allowed, storage, gateways, generator []int
	// source has the CPUs of burst.source.own_process.
	source []int
	byNode map[string][]int
}

func planCPUs(spec ClusterSpec) (cpuPlan, error) {
	if spec.CPUs.Storage == 0 && spec.CPUs.Gateways == 0 && len(spec.CPUs.GatewaysPerCPU) == 0 {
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
		gatewayCPUCount := cmp.Or(len(spec.CPUs.GatewaysPerCPU), int(math.Round(spec.CPUs.Gateways*float64(count))), 1)
		gatewayEnd := min(storageEnd+gatewayCPUCount, count-1)
		plan.storage, plan.gateways, plan.generator = allowed[:storageEnd], allowed[storageEnd:gatewayEnd], allowed[gatewayEnd:]
	}
	for index := range spec.Storage {
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleStorage, index)] = selectNodeCPUs(plan.storage, index, spec.Storage)
	}
	for index := range spec.Gateways {
		cpu := plan.gateways[spec.findGatewayCPUIndex(index, len(plan.gateways))]
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleGateway, index)] = []int{cpu}
	}
	sidecarCPUs := plan.gateways
	sidecarCount := cmp.Or(spec.CPUs.SidecarCount, int(math.Round(spec.CPUs.Sidecars*float64(count))))
	if sidecarCount = min(sidecarCount, len(plan.generator)-1); sidecarCount > 0 {
		sidecarCPUs, plan.generator = plan.generator[:sidecarCount], plan.generator[sidecarCount:]
	}
	plan.generator = plan.generator[:min(cmp.Or(spec.CPUs.GeneratorCount, count), len(plan.generator))]
	for index := range spec.Sidecars {
		plan.byNode[fmt.Sprintf("%s-%d", localcluster.RoleSidecar, index)] = selectNodeCPUs(sidecarCPUs, index, spec.Sidecars)
	}
	return plan
}

// selectNodeCPUs gives each of nodeCount nodes an equal part of cpus, or all of them if they cannot be divided.
// Separate CPUs stand for separate machines: a node's death frees none for the others.
func selectNodeCPUs(cpus []int, index, nodeCount int) []int {
	if len(cpus)%nodeCount != 0 {
		return cpus
	}
	share := len(cpus) / nodeCount
	return cpus[index*share : (index+1)*share]
}

// separateSource moves half of the generator's CPUs to source. A single CPU is shared.
func (p *cpuPlan) separateSource() {
	if keptCount := (len(p.generator) + 1) / 2; keptCount < len(p.generator) {
		p.generator, p.source = p.generator[:keptCount], p.generator[keptCount:]
	}
}

// buildAffinityEnvironment lets a pinned storage node or sidecar size itself by its affinity, as on a machine of its own.
func (p *cpuPlan) buildAffinityEnvironment() []string {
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
