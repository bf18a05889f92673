package resp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	messageCrossPartition = "CROSSSLOT Keys in request are in different partitions, so the command cannot be atomic; " +
		"give them one hash tag, as in {user:1}:name"
	// minSnapshotReads tolerate one changing partition. Options.Timeout bounds the further ones.
	minSnapshotReads = 3
	// maxCollectedBytes bounds the reply of a command across partitions.
	maxCollectedBytes = 16 << 20
	// maxSplitBytes bounds the splitCommands of all connections, at splitArgumentBytes for each argument. That covers a
	// part, its copy during a read, and three results. Commands of up to unchargedArgumentCount fit a connection's buffers.
	maxSplitBytes          = 64 << 20
	splitArgumentBytes     = 512
	unchargedArgumentCount = 256
)

var (
	errStopCollecting = errors.New("the command has its reply")
	// snapshotRefusal is not Redis Cluster's TRYAGAIN, after which go-redis sends the whole pipeline again.
	snapshotRefusal = wire.NewRefusal(wire.CodeUnavailable, admission.RetryAfter,
		"keys in several partitions kept changing during repeated reads, so there is no atomic reply; give them one hash tag, or read them with separate commands")
	droppedPartReply = resp3.EncodeError("RESULTEXPIRED the command has run, but the replies of its transaction exceed %d bytes or the free memory",
		maxCollectedBytes)
	splitMemoryRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the sidecar's memory for commands across partitions is in use")
)

// A splitCommand is a command with keys in several partitions, as one command per partition.
type splitCommand struct {
	isWrite bool
	parts   []call
	// partIndexes has the index in parts of each key.
	partIndexes []int
	// charge covers the replies of the parts.
	charge quota.Charge
}

// A partResult is the outcome of one part.
type partResult struct {
	reply                         []byte
	fingerprint, valueFingerprint uint64
	// unchangedCount is the number of consecutive earlier reads since which reply has provably held.
	unchangedCount int
}

// isUnchangedSince reports whether the reply held at every moment since the earlier read.
func (r *partResult) isUnchangedSince(earlier *partResult) bool {
	return r.fingerprint != 0 && r.fingerprint == earlier.fingerprint ||
		r.valueFingerprint != 0 && r.valueFingerprint == earlier.valueFingerprint && bytes.Equal(r.reply, earlier.reply)
}

// A CrossPartitionMode says which commands may run partition by partition, and so not atomically.
type CrossPartitionMode int

const (
	// CrossPartitionAtomic splits nothing.
	CrossPartitionAtomic CrossPartitionMode = iota
	// CrossPartitionSplit splits MGET, MSET, DEL and EXISTS, as proxies for Redis do.
	CrossPartitionSplit
	// CrossPartitionSplitTransactions also splits EXEC, unless it has a WATCH or a request ID.
	CrossPartitionSplitTransactions
)

// CrossPartitionModeNames is indexed by CrossPartitionMode.
var CrossPartitionModeNames = []string{"atomic", "split", "split-transactions"}

func (s *clientState) runCrossPartition(arguments [][]byte) {
	mode := slices.IndexFunc(CrossPartitionModeNames, func(name string) bool { return bytes.EqualFold(arguments[1], []byte(name)) })
	if mode < 0 {
		s.replyError("ERR mode=%.64q is unknown, expected ATOMIC, SPLIT or SPLIT-TRANSACTIONS", arguments[1])
		return
	}
	s.settings.crossPartitionMode = CrossPartitionMode(mode)
	s.confirmState(stateCrossPartition)
}

func (s *clientState) runAcrossPartitions(command *rediscmd.Command, arguments [][]byte) {
	switch {
	case command.KeyStep != rediscmd.TwoKeys && (len(arguments)-1)%command.KeyStep != 0:
		s.reply(rediscmd.AppendError(nil, rediscmd.DescribeWrongArity(command.Name)))
	case !isSplittable(command, arguments):
		s.replyError(messageCrossPartition)
	case s.settings.crossPartitionMode != CrossPartitionAtomic:
		s.runSplit(len(arguments), func() *splitCommand { return splitByPartition(command, arguments, 0) }, s.runParts)
	case command.IsWrite():
		s.replyError("%s, or accept a non-atomic write with kvgate sidecar --cross-partition=split", messageCrossPartition)
	default:
		s.runSplit(len(arguments), func() *splitCommand { return splitByPartition(command, arguments, wire.RedisFingerprint) }, s.readSnapshot)
	}
}

// runSplit calls buildParts once there is memory for argumentCount arguments, and replies with the result of run.
func (s *clientState) runSplit(argumentCount int, buildParts func() *splitCommand, run func(*splitCommand) []byte) {
	s.flushPending()
	if argumentCount > unchargedArgumentCount {
		if refusal := s.pipeline.prepareToWait(); refusal != nil {
			s.refuseCommand(refusal)
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), s.pipeline.shedder.limitTimeout(s.server.options.Timeout))
		defer cancel()
		sizeBytes := int64(argumentCount * splitArgumentBytes)
		if s.server.splitMemory.Acquire(ctx, sizeBytes) != nil {
			s.refuseCommand(splitMemoryRefusal)
			return
		}
		defer s.server.splitMemory.Release(sizeBytes)
	}
	split := buildParts()
	if !s.pipeline.admit(split.parts[0].partitionKey, 0) {
		s.server.stats.countFailure(wire.CodeOverloaded, 1)
		s.reply(shedReply)
		return
	}
	split.charge = s.newResponseCharge()
	defer split.charge.Release()
	s.reply(run(split))
	s.spreadRefusal(split.parts)
}

// spreadRefusal makes the failure of one of a command's parts cover the partitions of all.
func (s *clientState) spreadRefusal(parts []call) {
	var cause *wire.Result
	for index := range parts {
		cause = cmp.Or(cause, s.pipeline.refusals.findCause(parts[index].partitionKey))
	}
	for index := 0; cause != nil && index < len(parts); index++ {
		s.pipeline.refusals.refusePartition(parts[index].partitionKey, cause)
	}
}

func splitByPartition(command *rediscmd.Command, arguments [][]byte, flags wire.RedisFlags) *splitCommand {
	split := &splitCommand{isWrite: command.IsWrite()}
	indexesByPartition := make(map[string]int, len(arguments))
	var partArguments [][][]byte
	for argumentIndex, key := range command.IterateKeys(arguments) {
		partitionKey := rediscmd.GetPartitionKey(key)
		partIndex, found := indexesByPartition[string(partitionKey)]
		if !found {
			partIndex = len(split.parts)
			indexesByPartition[string(partitionKey)] = partIndex
			split.parts = append(split.parts, call{partitionKey: partitionKey, flags: flags | command.GetFlags(arguments)})
			partArguments = append(partArguments, arguments[:1:1])
		}
		partArguments[partIndex] = append(partArguments[partIndex], arguments[argumentIndex:argumentIndex+command.KeyStep]...)
		split.partIndexes = append(split.partIndexes, partIndex)
	}
	for index := range split.parts {
		split.parts[index].commands = rediscmd.AppendCommand(nil, partArguments[index])
	}
	return split
}

// collectParts runs every part once. It returns their results, or else the command's error reply.
func (s *clientState) collectParts(split *splitCommand) (results []partResult, failure []byte) {
	if s.err != nil {
		return nil, resp3.EncodeError("ERR the connection is closing: %v", s.err)
	}
	results = make([]partResult, 0, len(split.parts))
	collectedBytes := 0
	err := s.pipeline.execute(slices.Clone(split.parts), false, func(finished *call) error {
		results = append(results, partResult{reply: bytes.Clone(finished.reply), fingerprint: finished.fingerprint, valueFingerprint: finished.valueFingerprint})
		isError := finished.reply[0] == rediscmd.TypeError
		switch collectedBytes += len(finished.reply); {
		case split.isWrite:
			// Every part runs. Only a transaction's can return much.
			if !isError && len(finished.reply) > splitArgumentBytes && (collectedBytes > maxCollectedBytes || !split.charge.TryAdd(len(finished.reply))) {
				results[len(results)-1].reply = droppedPartReply
			}
			return nil
		case isError:
			failure = finished.reply
		case collectedBytes > maxCollectedBytes:
			failure = resp3.EncodeError("ERR the reply exceeds the limit of %d bytes; ask for fewer keys", maxCollectedBytes)
		case collectedBytes > unchargedResultBytes && !split.charge.TryAdd(len(finished.reply)):
			s.pipeline.refusals.refusePartition(finished.partitionKey, replyMemoryRefusal)
			failure = encodeFailure(replyMemoryRefusal)
		default:
			return nil
		}
		return errStopCollecting
	})
	if err != nil && failure == nil {
		s.fail(err)
		failure = resp3.EncodeError("PARTIAL the connection is closing: %v", err)
	}
	return results, failure
}

// runParts runs the parts independently.
func (s *clientState) runParts(split *splitCommand) []byte {
	results, failure := s.collectParts(split)
	if failure != nil {
		return failure
	}
	return split.mergeRepliesOrErrors(results)
}

// mergeRepliesOrErrors is mergeReplies, except that after a failed part, the error says that others may have applied.
func (c *splitCommand) mergeRepliesOrErrors(results []partResult) []byte {
	var failure []byte
	failedCount := 0
	for _, result := range results {
		if result.reply[0] == rediscmd.TypeError {
			failedCount, failure = failedCount+1, result.reply
		}
	}
	if failedCount > 0 {
		return resp3.EncodeError("PARTIAL the command failed in %d of %d partitions and applied in the others; last error: %s",
			failedCount, len(results), resp3.ParseToken(failure).Content)
	}
	return c.mergeReplies(results)
}

// readSnapshot repeats a read until its results provably held at one moment. That is so if no part
// changed between two reads, or if at most one did from the read before to the read after.
func (s *clientState) readSnapshot(split *splitCommand) []byte {
	var previous []partResult
	deadline := time.Now().Add(s.server.options.Timeout)
	// A client whose own timeout passes sends its whole pipeline again.
	for readCount := 0; readCount < minSnapshotReads || time.Now().Before(deadline); readCount++ {
		current, failure := s.collectParts(split)
		if failure != nil {
			return failure
		}
		for index := range previous {
			if current[index].isUnchangedSince(&previous[index]) {
				current[index].unchangedCount = previous[index].unchangedCount + 1
			}
		}
		switch {
		case countChangedParts(current, 1) == 0:
			return split.mergeReplies(current)
		case readCount >= 2 && countChangedParts(current, 2) <= 1:
			return split.mergeReplies(previous)
		}
		keptBytes := 0
		for index := range current {
			keptBytes += len(current[index].reply)
		}
		split.charge.Add(min(keptBytes-split.charge.Size(), 0))
		previous = current
	}
	s.pipeline.refusals.refusePartition(split.parts[0].partitionKey, snapshotRefusal)
	return encodeFailure(snapshotRefusal)
}

// countChangedParts counts the parts that may have changed since readCount reads before results.
func countChangedParts(results []partResult, readCount int) (count int) {
	for index := range results {
		if results[index].unchangedCount < readCount {
			count++
		}
	}
	return count
}

// mergeReplies combines arrays in key order, adds integers, and passes on a status.
func (c *splitCommand) mergeReplies(results []partResult) []byte {
	switch results[0].reply[0] {
	case rediscmd.TypeArray:
		remainders := make([][]byte, len(results))
		for index, result := range results {
			remainders[index] = result.reply[resp3.ParseToken(result.reply).Size:]
		}
		merged := rediscmd.AppendHeader(nil, rediscmd.TypeArray, len(c.partIndexes))
		for _, partIndex := range c.partIndexes {
			var element []byte
			element, remainders[partIndex] = resp3.CutReply(remainders[partIndex])
			merged = append(merged, element...)
		}
		return merged
	case rediscmd.TypeInteger:
		var sum int64
		for _, result := range results {
			count, _ := rediscmd.ParseInteger(resp3.ParseToken(result.reply).Content)
			sum += count
		}
		return rediscmd.AppendInteger(nil, sum)
	default:
		return bytes.Clone(results[0].reply)
	}
}
