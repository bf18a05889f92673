package admission

// partitionBucketCount buckets share the partitions by their hash.
const partitionBucketCount = 32

// partitionBucket finds the partition on which most of its actions start, by Boyer-Moore majority vote.
type partitionBucket struct {
	partition uint64
	votes     float64
	// all measures every partition of the bucket, and candidate only partition.
	all, candidate flowMeter
	// startCount is a decaying count of the partition's admitted actions. One long action does not make it hot.
	startCount   float64
	lastActionID uint64
	// isCulprit means that the partition is hot and used not to be. Its actions are then a flow
	// of their own, so that shedding them spares the rest of their tenants.
	isHot, isCulprit bool
}

// record reports whether sample belongs to the flow of a culprit. total is the meter of all flows.
func (b *partitionBucket) record(info *RequestInfo, sample, total *flowMeter, starts float64) (isCulprit bool) {
	b.all.add(sample)
	if b.partition != info.Partition {
		if b.votes -= sample.demand; b.votes > 0 || b.isHot {
			return false
		}
		*b = partitionBucket{all: b.all, partition: info.Partition}
	}
	b.candidate.add(sample)
	if b.votes += sample.demand; b.lastActionID != info.ActionID {
		b.startCount, b.lastActionID = b.startCount+starts, info.ActionID
	}
	// A whole burst can arrive within one window, and would then count as the growth of its tenants.
	b.classifyPartition(total)
	return b.isCulprit
}

func (b *partitionBucket) applyDecay(factors flowDecay, total *flowMeter) {
	b.all.applyDecay(factors)
	b.candidate.applyDecay(flowDecay{offered: factors.offered, admitted: factors.admitted, usual: 1})
	b.votes, b.startCount = b.votes*factors.offered, b.startCount*factors.offered
	b.classifyPartition(total)
}

func (b *partitionBucket) classifyPartition(total *flowMeter) {
	if !b.isHot && b.startCount <= minSampleCount {
		return
	}
	demandShare, arrivalShare := b.candidate.demand/max(total.demand, 1), b.candidate.arrivalRate/max(total.arrivalRate, 1)
	share := max(demandShare, arrivalShare)
	b.isHot = share > 2*minShare || b.isHot && share > minShare
	// A partition that the actions always read has kept its share, so it is not the cause of an overload.
	b.isCulprit = b.isHot && (demandShare > max(2*b.all.usualDemand/max(total.usualDemand, 1), minShare) ||
		arrivalShare > max(2*b.all.usualArrivalRate/max(total.usualArrivalRate, 1), minShare))
}
