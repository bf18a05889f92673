package gateway

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxDirectoryWatchers = 16_384
)

// directory is the gateway list that clients watch.
type directory struct {
	ownAddress, ownZone string
	watchers            *quota.Pool
	sources             listSources

	mutex          sync.Mutex
	announced      map[string]string
	state          listState
	withdrawn      bool
	revokedSerials []string
	// list is immutable. changed is closed when it is replaced.
	list    *wire.GatewayList
	changed chan struct{}
}

// listState is what a list says about its gateway; see wire.GatewayList.
type listState struct {
	clusterID, generation    uint64
	isPartial, isUnavailable bool
}

func newDirectory(ownAddress, ownZone string) *directory {
	d := &directory{ownAddress: ownAddress, ownZone: ownZone, watchers: quota.NewPool(maxDirectoryWatchers), changed: make(chan struct{})}
	d.setAnnounced(nil, listState{isPartial: true, isUnavailable: true})
	return d
}

// setAnnounced stores the merged list of the storage nodes.
func (d *directory) setAnnounced(zoneByAddress map[string]string, state listState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state != d.state || !maps.Equal(zoneByAddress, d.announced) {
		d.announced, d.state = zoneByAddress, state
		d.publishLocked()
	}
}

// setRevocations stores the revoked certificates of access, which may be nil.
func (d *directory) setRevocations(access *wire.AccessPolicy) {
	var serials []string
	for _, revoked := range access.GetRevokedCertificates() {
		serials = append(serials, revoked.Serial)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Equal(serials, d.revokedSerials) {
		d.revokedSerials = serials
		d.publishLocked()
	}
}

func (d *directory) withdrawGateway() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.withdrawn = true
	d.publishLocked()
}

func (d *directory) publishLocked() {
	zoneByAddress := make(map[string]string, len(d.announced)+1)
	maps.Copy(zoneByAddress, d.announced)
	if delete(zoneByAddress, d.ownAddress); !d.withdrawn && d.ownAddress != "" {
		zoneByAddress[d.ownAddress] = d.ownZone
	}
	list := &wire.GatewayList{RevokedSerials: d.revokedSerials, ClusterId: d.state.clusterID, IsPartial: d.state.isPartial, IsUnavailable: d.state.isUnavailable}
	list.Generation = d.state.generation
	list.SetGateways(zoneByAddress)
	encoded, _ := list.MarshalVT() // It cannot fail.
	// Digest 0 is that of a client that knows no list.
	if list.Digest = max(xxhash.Sum64(encoded), 1); list.Digest != d.list.GetDigest() {
		d.list = list
		close(d.changed)
		d.changed = make(chan struct{})
	}
}

func (d *directory) getList() (*wire.GatewayList, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.list, d.changed
}

func (g *Gateway) handleWatchGateways(call *transport.Call) {
	request := &wire.WatchGatewaysRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.CloseConnection()
		return
	}
	if members := g.view.Load().membership; members.getGeneration() < request.MinGeneration {
		call.Fail(g.checkGeneration(members, request.MinGeneration))
		return
	}
	list, changed := g.directory.getList()
	if list.Digest != request.KnownDigest {
		g.replyWithList(call, list)
		return
	}
	charge := quota.Charge{Pool: g.directory.watchers, Tenant: &call.GetTenant().Watchers}
	if !charge.TryAdd(1) {
		call.Fail(fmt.Errorf("the tenant has its share of the gateway list's limit of %d watchers", maxDirectoryWatchers))
		return
	}
	isStarted := g.startGoroutine(func() {
		defer charge.Release()
		g.waitForListChange(call, changed, time.Duration(request.MaxWaitMs)*time.Millisecond)
		if list, _ = g.directory.getList(); list.Digest == request.KnownDigest {
			list = &wire.GatewayList{Digest: list.Digest, ClusterId: list.ClusterId}
		}
		g.replyWithList(call, list)
	})
	if !isStarted {
		charge.Release()
		call.Fail(errors.New("the gateway shut down"))
	}
}

// replyWithList adds the cluster's time to list, which is shared.
func (g *Gateway) replyWithList(call *transport.Call, list *wire.GatewayList) {
	response := list.CloneVT()
	response.TimeMs = g.clock.EstimateTimeMs(time.Now())
	call.Reply(response)
}

func (g *Gateway) waitForListChange(call *transport.Call, changed <-chan struct{}, maxWait time.Duration) {
	select {
	case <-changed:
	case <-g.ctx.Done():
	case <-call.Draining():
	case <-time.After(min(maxWait, wire.MaxTimeout)):
	}
}
