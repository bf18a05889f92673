package resp

import (
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

// A splitTransaction is a transaction with keys in several partitions, as one atomic transaction per partition.
type splitTransaction struct {
	// whole has those transactions as its parts.
	whole              splitCommand
	indexesByPartition map[string]int
	// commands has the client's commands. Their parts are pieces of the transactions, and partIndexes is parallel to those.
	commands    []*splitCommand
	partIndexes [][]int
}

// isSplittable reports whether a command with keys in several partitions has a meaning partition by partition.
func isSplittable(command *rediscmd.Command, arguments [][]byte) bool {
	return command.KeyStep != rediscmd.TwoKeys && command.Name != "msetnx" && (len(arguments)-1)%command.KeyStep == 0
}

// splitTransactionByPartition gives the commands without a key to the transaction's first partition.
func splitTransactionByPartition(ended *transaction) *splitTransaction {
	split := &splitTransaction{indexesByPartition: map[string]int{}}
	scripts := ended.scripts
	for arguments := range rediscmd.IterateCommands(ended.commands) {
		command, piece := rediscmd.FindCommand(arguments[0]), call{commands: rediscmd.AppendCommand(nil, arguments)}
		isSinglePartition := true
		if command == nil {
			piece.partitionKey, _ = findScriptPartition(arguments)
			piece.job = &scriptJob{Request: scriptrun.Request{Scripts: scripts[:1]}}
			scripts = scripts[1:]
		} else {
			piece.partitionKey, isSinglePartition = findPartition(command, arguments)
			piece.flags = command.GetFlags(arguments)
		}
		if piece.partitionKey == nil {
			piece.partitionKey = ended.partitionKey
		}
		if isSinglePartition {
			split.addCommand(&splitCommand{parts: []call{piece}})
		} else {
			split.addCommand(splitByPartition(command, arguments, 0))
		}
	}
	for index := range split.whole.parts {
		if part := &split.whole.parts[index]; part.job != nil {
			part.job.Commands = part.commands
			part.flags |= wire.RedisWrites
		}
		split.whole.isWrite = split.whole.isWrite || split.whole.parts[index].isWrite()
	}
	return split
}

func (t *splitTransaction) addCommand(command *splitCommand) {
	var partIndexes []int
	for _, piece := range command.parts {
		partIndex, found := t.indexesByPartition[string(piece.partitionKey)]
		if !found {
			partIndex = len(t.whole.parts)
			t.indexesByPartition[string(piece.partitionKey)] = partIndex
			t.whole.parts = append(t.whole.parts, call{partitionKey: piece.partitionKey, flags: wire.RedisTransaction})
		}
		part := &t.whole.parts[partIndex]
		part.commands = append(part.commands, piece.commands...)
		part.flags |= piece.flags
		if piece.job != nil {
			if part.job == nil {
				part.job = &scriptJob{Request: scriptrun.Request{IsTransaction: true}}
			}
			part.job.Scripts = append(part.job.Scripts, piece.job.Scripts...)
		}
		partIndexes = append(partIndexes, partIndex)
	}
	t.commands = append(t.commands, command)
	t.partIndexes = append(t.partIndexes, partIndexes)
}

// mergeReplies returns the reply of EXEC. The error of a partition is the reply of each of its commands.
func (t *splitTransaction) mergeReplies(results []partResult) []byte {
	remainders := make([][]byte, len(results))
	for index, result := range results {
		remainders[index] = result.reply[resp3.ParseToken(result.reply).Size:]
	}
	merged := rediscmd.AppendHeader(nil, rediscmd.TypeArray, len(t.commands))
	for commandIndex, command := range t.commands {
		pieces := make([]partResult, len(command.parts))
		for pieceIndex, partIndex := range t.partIndexes[commandIndex] {
			pieces[pieceIndex] = results[partIndex]
			if results[partIndex].reply[0] != rediscmd.TypeError {
				pieces[pieceIndex].reply, remainders[partIndex] = resp3.CutReply(remainders[partIndex])
			}
		}
		if len(pieces) == 1 {
			merged = append(merged, pieces[0].reply...)
		} else {
			merged = append(merged, command.mergeRepliesOrErrors(pieces)...)
		}
	}
	return merged
}

func (s *clientState) runSplitTransaction(ended *transaction) {
	var split *splitTransaction
	buildParts := func() *splitCommand {
		split = splitTransactionByPartition(ended)
		return &split.whole
	}
	s.runSplit(ended.argumentCount, buildParts, func(whole *splitCommand) []byte {
		results, failure := s.collectParts(whole)
		if failure != nil {
			return failure
		}
		return split.mergeReplies(results)
	})
}
