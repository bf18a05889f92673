package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// The faults in this file do not end by themselves in production, so service has to resume while they are
// in force. Among other faults that cannot be told. A schedule with one of them therefore repeats it alone
// at its end, in checkResumption.
const (
	droppedFlowsKind     = "dropped_flows"
	groupedPartitionKind = "grouped_partition"

	// resumptionTimeout is the time from a fault until every new write succeeds.
	resumptionTimeout = 5 * time.Second
	// groupedPartitionDuration exceeds the time for which a storage node lists a silent gateway.
	groupedPartitionDuration = 20 * time.Second
)

// DropFlows loses all further bytes on the present connections between the hosts of left and right.
func (c *Cluster) DropFlows(left, right []string) {
	c.logger.Info("drop flows", "left", left, "right", right)
	for _, first := range left {
		for _, second := range right {
			c.Network.DropFlows(first, second)
		}
	}
}

func (f *activeFault) dropFlows() {
	callers, callees := f.clientHosts, f.GatewayNames()
	switch f.random.IntN(3) {
	case 0:
		callers, callees = f.GatewayNames(), f.StorageNames()
	case 1:
		callers, callees = f.drawSubset(f.StorageNames()), f.StorageNames()
	}
	f.recordStart(callers, callees)
	f.DropFlows(callers, callees)
}

// partitionGatewaysWithStorage cuts off a storage node or its zone together with some gateways. Clients
// still reach every gateway.
func (f *activeFault) partitionGatewaysWithStorage() {
	isolated := []string{f.drawStorage()}
	if f.random.IntN(2) == 0 {
		isolated = f.drawZone()
	}
	spared := drawElement(f.random, f.GatewayNames())
	isolated = append(isolated, f.drawSubset(excludeNames(f.GatewayNames(), spared))...)
	others := excludeNames(f.NodeNames(), isolated...)
	f.recordStart(isolated)
	defer f.blockLinks(isolated, others)()
	defer f.blockLinks(others, isolated)()
	time.Sleep(f.duration)
}

// checkResumption runs the faults of this file and the linkFaultKinds that drawn contains, each alone on a healthy cluster.
func (i *injector) checkResumption(drawn *schedule) {
	for _, fault := range []scheduledFault{
		{kind: &faultKind{name: droppedFlowsKind, inject: (*activeFault).dropFlows}},
		{kind: &faultKind{name: groupedPartitionKind, inject: (*activeFault).partitionGatewaysWithStorage}, duration: groupedPartitionDuration},
		{kind: &linkFaultKinds[0], duration: linkFaultDuration},
		{kind: &linkFaultKinds[1], duration: linkFaultDuration},
	} {
		if !drawn.hasFault(fault.kind.name) {
			continue
		}
		i.WaitHealthy(recoveryTimeout)
		if fault.duration > 0 && i.hasSharedZone() {
			continue
		}
		var group sync.WaitGroup
		injectedAt := time.Now().Add(time.Second)
		for _, host := range i.clientHosts {
			kv := i.NewClient(host)
			group.Go(func() {
				if err := requireWrites(i.t.Context(), kv, injectedAt.Add(resumptionTimeout), injectedAt.Add(max(fault.duration, resumptionTimeout+time.Second))); err != nil {
					i.t.Errorf("host=%s has no service %s after kind=%s: %v", host, time.Since(injectedAt), fault.kind.name, err)
				}
			})
		}
		time.Sleep(time.Until(injectedAt))
		fault.kind.inject(&activeFault{i, fault, len(drawn.faults), rand.New(rand.NewPCG(drawn.options.Seed, 3))})
		group.Wait()
		i.WaitHealthy(recoveryTimeout)
	}
}

// hasSharedZone reports whether a zone's loss could take a shard's quorum, as it can after a replacement.
func (c *Cluster) hasSharedZone() bool {
	status, err := c.GetStatus()
	return err != nil || slices.ContainsFunc(status.Shards, func(shard *wire.ShardSummary) bool { return shard.SharedZone != "" })
}

// requireWrites writes until endAt, and returns the first error of a write that started after requiredFrom.
func requireWrites(ctx context.Context, kv *client.Client, requiredFrom, endAt time.Time) error {
	for index := 0; time.Now().Before(endAt); index++ {
		isRequired := !time.Now().Before(requiredFrom)
		writeContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := kv.Put(writeContext, client.Key{Partition: fmt.Sprint("resumption-", index)}, nil)
		if cancel(); err != nil && isRequired {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}
