package scenario

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// measureControlGoodput repeats one burst without the reads of the flags, if a target needs it.
func (r *burstRun) measureControlGoodput(ctx context.Context) (float64, error) {
	if _, isNeeded := r.burst.Targets[controlFigure]; !isNeeded {
		return math.NaN(), nil
	}
	control := *r.testbed
	control.workload = r.workload.OmitFlagReads()
	series, err := control.offerLoad(ctx, offering{
		schedule: load.Schedule{{Rate: r.burst.Load * r.capacity, Duration: r.burst.Duration}}, shouldContinue: r.newProgressPrinter("control"),
	})
	if err != nil {
		return 0, err
	}
	return computeGoodput(series[r.burst.TargetDelay/r.spec.Interval:]), nil
}

// observeBursts sets the fields of measured that come from the SDK's counters and from the cluster status.
func (r *burstRun) observeBursts(ctx context.Context, monitor *fleetMonitor, startedAt time.Time, measured *burstMeasurement) error {
	if len(r.burst.Targets) == 0 {
		return nil
	}
	for _, burst := range r.burst.listBursts() {
		sleepUntilTime(ctx, startedAt.Add(burst.start))
		callsBefore, hedgesBefore := r.countSDKCalls()
		if _, isNeeded := r.burst.Targets[statusFigure]; isNeeded && sleepUntilTime(ctx, startedAt.Add((burst.start+burst.end)/2)) {
			measured.isNodeInStatus = r.isDisturbedNodeInStatus(ctx, monitor)
		}
		sleepUntilTime(ctx, startedAt.Add(burst.end))
		callsAfter, hedgesAfter := r.countSDKCalls()
		measured.callCount += callsAfter - callsBefore
		measured.hedgeCount += hedgesAfter - hedgesBefore
	}
	return nil
}

func (r *burstRun) countSDKCalls() (callCount, hedgeCount uint64) {
	for _, fleet := range r.fleets {
		if clients, isSDK := fleet.(*sdktarget.Target); isSDK {
			calls, hedges := clients.CountCalls()
			callCount, hedgeCount = callCount+calls, hedgeCount+hedges
		}
	}
	return callCount, hedgeCount
}

// isDisturbedNodeInStatus asks an undisturbed storage node for the cluster status.
func (r *burstRun) isDisturbedNodeInStatus(ctx context.Context, monitor *fleetMonitor) bool {
	disturbed := r.listDisturbedNodes(r.manifest, r.burst.Disturbance.StorageNodes)
	for _, node := range monitor.storage {
		if len(disturbed) > 0 && !containsNode(disturbed, node.Name) {
			status, err := monitor.fetchAdminPath(ctx, node.AdminAddress, "/v1/status")
			return err == nil && distinguishesNode(status, disturbed[0].Name, node.Name)
		}
	}
	return false
}

func containsNode(nodes []localcluster.NodeInfo, name string) bool {
	return slices.ContainsFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Name == name })
}

// distinguishesNode reports whether the JSON status mentions the node with name outside the list of nodes, or
// gives it another state than the node with healthyName. It does not depend on the fields of one release.
func distinguishesNode(status []byte, name, healthyName string) bool {
	var parsed struct{ Nodes []map[string]any }
	if json.Unmarshal(status, &parsed) != nil {
		return false
	}
	statesByName := map[any]map[string]any{}
	for _, node := range parsed.Nodes {
		statesByName[node["name"]] = node
		maps.DeleteFunc(node, func(key string, value any) bool {
			_, isNumber := value.(float64)
			return isNumber || slices.Contains([]string{"id", "name", "zone", "address"}, key)
		})
	}
	mentions := regexp.MustCompile(regexp.QuoteMeta(name)+`\b`).FindAll(status, -1)
	return len(mentions) > 1 || !reflect.DeepEqual(statesByName[name], statesByName[healthyName])
}
