package fault

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// The faults in this file fail a fraction of the calls, which the gaps between the probes' acknowledgements
// do not show. Each therefore requires that no write fails once half of the service timeout has passed.
const (
	// groupedPartitionDuration exceeds the time for which a storage node lists a silent gateway.
	groupedPartitionDuration = 22 * time.Second
	// faultlessDuration is how long every write must have succeeded for a fault to end.
	faultlessDuration = 3 * time.Second
	writeTimeout      = 2 * time.Second
)

// isolateGatewayWithVictim cuts one gateway and the victim off from the other servers. Clients still reach
// every gateway.
func (i *injection) isolateGatewayWithVictim(ctx context.Context) error {
	gateway := chooseElement(i.random, i.ListNames(localcluster.RoleGateway))
	i.describeChoice("with %s", gateway)
	return i.isolateNodes(ctx, []string{i.victim, gateway}, i.listAllNames())
}

func (i *injection) confirmGroupedPartition(ctx context.Context) error {
	return errors.Join(i.requireAllWrites(ctx, groupedPartitionDuration), i.confirmPartition(ctx))
}

// dropFlows loses all further data on the connections that the processes of one role have dialed so far.
func (i *injection) dropFlows(ctx context.Context) error {
	role := chooseElement(i.random, []string{roleClient, localcluster.RoleGateway, localcluster.RoleStorage})
	i.describeChoice("%s", role)
	rules := *i.options.ClientNetwork.getRules()
	if rules.FlowsDroppedAt = time.Now(); role == roleClient {
		i.options.ClientNetwork.setRules(rules)
		return nil
	}
	return i.updateRules(ctx, func(changed *Rules) { changed.FlowsDroppedAt = rules.FlowsDroppedAt }, i.ListNames(role)...)
}

func (i *injection) confirmDroppedFlows(ctx context.Context) error {
	return errors.Join(i.requireAllWrites(ctx, 0), i.waitForEffect(ctx, i.detail, droppedFrames))
}

// requireAllWrites writes to ever new partitions for at least minDuration, and until none has failed for
// faultlessDuration.
func (i *injection) requireAllWrites(ctx context.Context, minDuration time.Duration) error {
	kv, startedAt := cmp.Or(i.options.FaultedClient, i.options.ProbeClient), time.Now()
	var writes sync.WaitGroup
	var mutex sync.Mutex
	var failures []time.Duration
	var lastErr error
	getLastFailure := func() (time.Duration, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Max(append(failures, 0)), lastErr
	}
	for index := 0; Sleep(ctx, serviceProbeInterval) == nil; index++ {
		age := time.Since(startedAt)
		if failedAt, _ := getLastFailure(); failedAt > i.options.ServiceTimeout/2 || age > max(minDuration, failedAt+writeTimeout+faultlessDuration) {
			break
		}
		writes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, writeTimeout)
			defer cancel()
			if _, err := kv.Put(ctx, client.Key{Partition: "resumption-" + strconv.Itoa(index), Sort: "probe"}, nil); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures, lastErr = append(failures, age), err
			}
		})
	}
	writes.Wait()
	failedAt, err := getLastFailure()
	return errors.Join(ctx.Err(), expectTrue(failedAt <= i.options.ServiceTimeout/2,
		"service did not resume: a write failed %s after the fault, above half of service_timeout=%s: %v", failedAt, i.options.ServiceTimeout, err))
}
