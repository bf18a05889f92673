package balancer

import (
	"math"
	"slices"
	"time"
)

const (
	// minSubsetSize is the subset of an idle client. Its members are enough to choose from, also after a
	// zone has failed, and a larger subset would only cost handshakes and probes.
	minSubsetSize = 5
	// framesPerBackend is the number of recent frames that justifies a member, up to Options.SubsetSize.
	// Frames fade with frameLifetime, so the subset has a member for every 3 frames per second, and
	// responses renew most reports before they expire.
	framesPerBackend = 30
	frameLifetime    = 10 * time.Second
	// shrinkMargin keeps a frame rate near a threshold from opening and closing a connection repeatedly.
	shrinkMargin = 2
	// callsPerExtraBackend is the client concurrency that adds one backend to the subset. It is
	// about one user action, so a bursting client cannot overload a fixed set of gateways.
	callsPerExtraBackend = 256
	// peakLifetime is how long the subset keeps its size after a peak of concurrency or failures.
	peakLifetime = 5 * time.Second
	// rotationInterval is the mean time between replacements of the subset's oldest member.
	rotationInterval = 5 * time.Second
	// maintenanceInterval is the least time between two checks for unhealthy or surplus members.
	maintenanceInterval = 100 * time.Millisecond
)

// SetAddresses replaces the list of gateways. Backends that remain keep their state. The subset stays
// a uniform sample of the list, so gateways that join or return get their share of clients at once.
func (b *Balancer) SetAddresses(now time.Time, addresses []string) {
	added := slices.Compact(slices.Sorted(slices.Values(addresses)))
	previous := b.addresses
	b.addresses = slices.Clone(added)
	for address, backend := range b.backends {
		wasListed := backend.isListed
		if _, backend.isListed = slices.BinarySearch(added, address); wasListed && !backend.isListed {
			backend.inSubset = false
			b.releaseIfUnused(backend)
		}
	}
	b.subset = slices.DeleteFunc(b.subset, func(backend *Backend) bool { return !backend.inSubset })
	b.spares = slices.DeleteFunc(b.spares, func(address string) bool { return !containsSorted(added, address) })
	added = slices.DeleteFunc(added, func(address string) bool { return containsSorted(previous, address) })
	b.sampleAddedAddresses(added, b.computeTargetSize(now))
}

func containsSorted(sorted []string, address string) bool {
	_, found := slices.BinarySearch(sorted, address)
	return found
}

// sampleAddedAddresses draws how many of size members a new sample would take from added. It changes
// only those members, since every change costs a connection.
func (b *Balancer) sampleAddedAddresses(added []string, size int) {
	size = min(max(size, len(b.subset)), len(b.addresses))
	joinCount := 0
	for drawnCount := range size {
		if b.options.Random.IntN(len(b.addresses)-drawnCount) < len(added)-joinCount {
			joinCount++
		}
	}
	for len(b.subset) > size-joinCount {
		b.removeMember(b.options.Random.IntN(len(b.subset)))
	}
	for len(b.subset) < size-joinCount {
		b.spares = b.joinRandomAddress(b.spares)
	}
	for range joinCount {
		added = b.joinRandomAddress(added)
	}
	b.spares = append(b.spares, added...)
}

func (b *Balancer) ensureBackend(address string) *Backend {
	backend := b.backends[address]
	if backend == nil {
		backend = &Backend{address: address, isLocal: containsSorted(b.localAddresses, address)}
		b.backends[address] = backend
	}
	return backend
}

func (b *Balancer) releaseIfUnused(backend *Backend) {
	if backend.inSubset || backend.oldest != nil || (backend.isFallback && !backend.isListed) {
		return
	}
	if !backend.isListed {
		delete(b.backends, backend.address)
	}
	if b.options.OnRelease != nil {
		b.options.OnRelease(backend)
	}
}

// peak is the largest sample of about the last peakLifetime.
type peak struct {
	value     int
	reachedAt time.Time
}

func (p *peak) addSample(now time.Time, sample int) {
	if sample >= p.value || !isWithin(now, p.reachedAt, peakLifetime) {
		p.value, p.reachedAt = sample, now
	}
}

// computeTargetSize adds a member for each unhealthy one rather than evicting it. Eviction would
// leave a gateway in few subsets, and the others overloaded, for minutes after it has recovered.
func (b *Balancer) computeTargetSize(now time.Time) int {
	b.peakCalls.addSample(now, b.outstandingCalls)
	return b.baseSize + b.peakUnhealthy.value + b.peakCalls.value/callsPerExtraBackend
}

// updateBaseSize sets the part of the subset's size that follows the frame rate.
func (b *Balancer) updateBaseSize(now time.Time) {
	b.recentFrames *= math.Exp(-float64(max(now.Sub(b.recentFramesAt), 0)) / float64(frameLifetime))
	b.recentFramesAt = now
	size := int(b.recentFrames / framesPerBackend)
	if size > b.baseSize || size+shrinkMargin < b.baseSize {
		b.baseSize = min(max(size, minSubsetSize), b.options.SubsetSize)
	}
}

func (b *Balancer) growSubset(now time.Time) {
	for target := b.computeTargetSize(now); len(b.subset) < target && len(b.spares) > 0; {
		b.spares = b.joinRandomAddress(b.spares)
	}
}

// maintainSubset adds a member one maintenance before it removes the one replaced, so that the new
// connection is open by then.
func (b *Balancer) maintainSubset(now time.Time) {
	b.growSubset(now)
	if now.Before(b.nextMaintenance) {
		return
	}
	b.nextMaintenance = now.Add(maintenanceInterval)
	b.updateBaseSize(now)
	b.peakUnhealthy.addSample(now, b.countUnhealthyMembers(now))
	for target := b.computeTargetSize(now); len(b.subset) > target; {
		b.removeMember(0)
	}
	b.growSubset(now)
	if now.Before(b.nextRotation) {
		return
	}
	if !b.nextRotation.IsZero() && len(b.spares) > 0 {
		b.spares = b.joinRandomAddress(b.spares)
	}
	b.nextRotation = now.Add(rotationInterval/2 + time.Duration(b.options.Random.Int64N(int64(rotationInterval))))
}

// countUnhealthyMembers is capped, which bounds the dials when the whole fleet is down.
func (b *Balancer) countUnhealthyMembers(now time.Time) (count int) {
	for _, backend := range b.subset {
		if !b.isHealthy(now, backend) {
			count++
		}
	}
	return min(count, b.options.SubsetSize)
}

// joinRandomAddress moves an element of addresses to the subset, and returns the others.
func (b *Balancer) joinRandomAddress(addresses []string) []string {
	index, last := b.drawJoiningIndex(addresses), len(addresses)-1
	backend := b.ensureBackend(addresses[index])
	addresses[index] = addresses[last]
	backend.isListed, backend.inSubset = true, true
	b.subset = append(b.subset, backend)
	if b.options.OnJoin != nil {
		b.options.OnJoin(backend)
	}
	return addresses[:last]
}

func (b *Balancer) removeMember(index int) {
	backend := b.subset[index]
	b.subset = slices.Delete(b.subset, index, index+1)
	backend.inSubset = false
	b.spares = append(b.spares, backend.address)
	b.releaseIfUnused(backend)
}
