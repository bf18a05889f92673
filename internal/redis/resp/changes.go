package resp

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// waitingConnectionDivisor gives the part of MaxConnections that may wait for a change.
	waitingConnectionDivisor = 2
	// maxChangesReplyBytes ends a page early. A reply repeats the key for each mutation, so it can be far larger than its changes.
	maxChangesReplyBytes = 1 << 20
)

var changeWaitRefusal = wire.NewRefusal(wire.CodeOverloaded, time.Second, "half of the sidecar's connections wait for changes")

// A ChangeReader serves the change feed. The end of interrupted ends a read's wait early.
type ChangeReader interface {
	ReadChanges(ctx context.Context, request *wire.ReadChangesRequest, interrupted <-chan struct{}) *wire.ReadChangesResponse
}

// runChanges handles KVGATE.CHANGES key [cursor [wait_ms]], which reads the feed of the key's whole partition.
func (s *clientState) runChanges(arguments [][]byte) {
	request, message := parseChangesCommand(arguments)
	if message != "" {
		s.reject(message)
		return
	}
	if !s.checkStates(keyCommandStates) {
		return
	}
	s.flushPending()
	if request.WaitMs > 0 {
		s.sendOutput()
	}
	response := s.pipeline.readChanges(request)
	if response.Failure != nil {
		s.reply(encodeFailure(response.Failure))
		return
	}
	reply, err := encodeChangePage(response)
	switch {
	case err != nil:
		reply = encodeFailure(wire.NewFailure(wire.CodeUnavailable, "%v", err))
	case len(reply) > unchargedResultBytes && !s.pipeline.heldCharge.TryAdd(len(reply)):
		reply = encodeFailure(replyMemoryRefusal)
	}
	s.reply(reply)
}

// parseChangesCommand returns the request or an error reply.
func parseChangesCommand(arguments [][]byte) (_ *wire.ReadChangesRequest, message string) {
	if len(arguments) > 4 {
		return nil, rediscmd.DescribeWrongArity("kvgate.changes")
	}
	request := &wire.ReadChangesRequest{Header: &wire.Request{}, PartitionKey: bytes.Clone(rediscmd.GetPartitionKey(arguments[1]))}
	if len(arguments) > 2 {
		if request.Cursor = string(arguments[2]); request.Cursor == "" {
			return nil, "ERR cursor is empty; omit it to get the current position"
		}
	}
	if len(arguments) > 3 {
		waitMs, isInteger := rediscmd.ParseInteger(arguments[3])
		if !isInteger || waitMs < 0 {
			return nil, fmt.Sprintf("ERR wait_ms=%.64q, expected a number of milliseconds from 0 on", arguments[3])
		}
		request.WaitMs = uint32(min(waitMs, wire.MaxChangeWait.Milliseconds()))
	}
	return request, rediscmd.ValidateKey(arguments[1])
}

// readChanges bypasses shedder.measureRound, because its wait says nothing about the load. It does not wait if too many
// connections do. It then refuses an empty page, so that the client does not poll without a pause.
func (p *pipeline) readChanges(request *wire.ReadChangesRequest) *wire.ReadChangesResponse {
	server := p.server
	if !p.admit(request.PartitionKey, 1) {
		return &wire.ReadChangesResponse{Failure: shedRefusal}
	}
	if refusal := p.prepareToWait(); refusal != nil {
		return &wire.ReadChangesResponse{Failure: refusal}
	}
	// The reply must precede the deadline of the client or of its action.
	timeout := server.options.Timeout
	if deadline := cmp.Or(p.shedder.scope.deadline, p.shedder.deadline); !deadline.IsZero() {
		remaining := time.Until(deadline)
		request.SetWait(min(request.GetWait(), remaining*startPercent/endPercent))
		timeout = min(timeout, remaining-request.GetWait())
	}
	if timeout <= 0 {
		return &wire.ReadChangesResponse{Failure: clientDeadlineRefusal}
	}
	request.Header.SetTimeout(timeout)
	isWaitRefused := false
	if request.WaitMs > 0 {
		defer server.changeWaiterCount.Add(-1)
		if isWaitRefused = server.changeWaiterCount.Add(1) > int64(server.options.MaxConnections/waitingConnectionDivisor); isWaitRefused {
			request.WaitMs = 0
		}
	}
	response := server.options.Changes.ReadChanges(context.Background(), request, server.stopping.Done())
	switch {
	case p.shedder.isPasswordRemoved():
		return &wire.ReadChangesResponse{Failure: closingRefusal}
	case isWaitRefused && len(response.Changes) == 0 && response.IsCaughtUp:
		return &wire.ReadChangesResponse{Failure: changeWaitRefusal}
	}
	return response
}

// encodeChangePage returns [next_cursor, caught_up, changes].
func encodeChangePage(response *wire.ReadChangesResponse) ([]byte, error) {
	changes, err := response.DecodeChanges()
	if err != nil {
		return nil, err
	}
	cursor, isCaughtUp := response.NextCursor, response.IsCaughtUp
	var encoded []byte
	for index, change := range changes {
		if len(encoded) >= maxChangesReplyBytes {
			changes, isCaughtUp = changes[:index], false
			if cursor, err = wire.RewindPartitionCursor(cursor, changes[index-1].Version); err != nil {
				return nil, err
			}
			break
		}
		encoded = appendChange(encoded, change)
	}
	reply := rediscmd.AppendBulk(rediscmd.AppendHeader(nil, rediscmd.TypeArray, 3), cursor)
	reply = appendFlag(reply, isCaughtUp)
	return append(rediscmd.AppendHeader(reply, rediscmd.TypeArray, len(changes)), encoded...), nil
}

// appendChange appends [version, commit_time_ms, continued, mutations]. The version is a string, since it can exceed 2^53.
func appendChange(output []byte, change *wire.Change) []byte {
	output = rediscmd.AppendHeader(output, rediscmd.TypeArray, 4)
	output = rediscmd.AppendBulk(output, strconv.FormatUint(change.Version, 10))
	output = rediscmd.AppendInteger(output, int64(change.CommitTimeMs))
	output = appendFlag(output, change.IsContinued)
	output = rediscmd.AppendHeader(output, rediscmd.TypeArray, len(change.Mutations))
	for _, mutation := range change.Mutations {
		output = appendMutation(output, change.PartitionKey, mutation)
	}
	return output
}

// appendMutation appends [op, key, field, value, expires_at_ms, purge]. If the sort key names no Redis key, key is null and field has it.
func appendMutation(output, partitionKey []byte, mutation *wire.Mutation) []byte {
	key, prefixBytes := mutation.SortKey, len(mutation.SortKey)
	if mutation.Type != wire.MutationListChanged {
		key, prefixBytes = rediscmd.FindKeyOfRow(partitionKey, mutation.SortKey)
	}
	output = rediscmd.AppendBulk(rediscmd.AppendHeader(output, rediscmd.TypeArray, 6), mutation.Type.Name())
	output = appendBulkOrNull(output, key, key != nil)
	output = rediscmd.AppendBulk(output, mutation.SortKey[prefixBytes:])
	output = appendBulkOrNull(output, mutation.Value, mutation.Type == wire.MutationPut)
	return appendFlag(rediscmd.AppendInteger(output, int64(mutation.ExpiresAtMs)), mutation.IsPurge)
}

func appendBulkOrNull(output, content []byte, isPresent bool) []byte {
	if !isPresent {
		return rediscmd.AppendNull(output)
	}
	return rediscmd.AppendBulk(output, content)
}

func appendFlag(output []byte, isSet bool) []byte {
	if isSet {
		return rediscmd.AppendInteger(output, 1)
	}
	return rediscmd.AppendInteger(output, 0)
}
