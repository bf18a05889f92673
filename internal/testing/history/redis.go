package history

import (
	"context"
	"strconv"
	"strings"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// redisSuffix marks a partition that is used as one Redis hash. Its replies show no versions, so no
// other kind of request reads or writes it.
const redisSuffix = "/redis"

func (r *Request) isRedis() bool { return strings.HasSuffix(r.Partition, redisSuffix) }

// buildRedisRequest returns an HGET, HSET, HINCRBY, HDEL or DEL of the hash that accompanies target.
func (g generator) buildRedisRequest(target *partition) *Request {
	request := &Request{Partition: target.name + redisSuffix, Key: sortKeys[g.drawKeyIndex()]}
	switch draw := g.random.IntN(100); {
	case draw < 35:
		request.Kind = KindGet
		return request
	case draw < 55:
		request.Kind, request.Value = KindPut, g.buildValue()
	case draw < 88:
		request.Kind, request.Delta = KindIncrement, 1+g.random.Int64N(9)
	case draw < 96:
		request.Kind = KindDelete
	default:
		request.Kind, request.Key = KindDeleteRange, ""
	}
	request.RequestID = g.buildRequestID(request.Partition)
	return request
}

func (r *Request) listRedisArguments() []string {
	switch r.Kind {
	case KindGet:
		return []string{"hget", r.Partition, r.Key}
	case KindPut:
		return []string{"hset", r.Partition, r.Key, r.Value}
	case KindIncrement:
		return []string{"hincrby", r.Partition, r.Key, strconv.FormatInt(r.Delta, 10)}
	case KindDelete:
		return []string{"hdel", r.Partition, r.Key}
	case KindDeleteRange:
		return []string{"del", r.Partition}
	default:
		panic("history: kind=" + string(r.Kind) + " has no Redis command")
	}
}

// callRedis sends the program that a sidecar would. The result's value is the encoded reply, as in the
// write's request record.
func (c caller) callRedis(ctx context.Context, request *Request) Result {
	var arguments [][]byte
	for _, argument := range request.listRedisArguments() {
		arguments = append(arguments, []byte(argument))
	}
	operation := &wire.Operation{Type: wire.OpRedisRead, PartitionKey: []byte(request.Partition)}
	if request.Kind.isWrite() {
		operation.Type, operation.RequestId = wire.OpRedisWrite, []byte(request.RequestID)
	}
	header := rediscmd.AppendProgramHeader(nil, rediscmd.FindCommand(arguments[0]).GetFlags(arguments))
	operation.Value = rediscmd.AppendCommand(header, arguments)
	result := c.kv.Execute(ctx, &wire.Request{Operations: []*wire.Operation{operation}}).ResultAt(0)
	return Result{Code: Code(result.Code.Name()), Value: string(result.Value), Message: result.GetDetail().GetMessage()}
}

// applyRedisCommand executes request on state and returns the expected reply.
func applyRedisCommand(state *table, request *Request) string {
	previous, previousCount := state.getRow(request.Key), len(state.rows)
	updated := row{Item: Item{Key: request.Key, Value: request.Value, Version: 1}}
	var reply int
	switch request.Kind {
	case KindGet:
		if previous.Version == 0 {
			return "_\r\n"
		}
		return "$" + strconv.Itoa(len(previous.Value)) + "\r\n" + previous.Value + "\r\n"
	case KindPut:
		state.setRow(updated)
		reply = len(state.rows) - previousCount
	case KindIncrement:
		integer, _ := strconv.Atoi(previous.Value) // An absent field counts as 0, and every value is an integer.
		reply = integer + int(request.Delta)
		updated.Value = strconv.Itoa(reply)
		state.setRow(updated)
	default:
		state.deleteRows(request.coversKey)
		reply = min(previousCount-len(state.rows), 1)
	}
	return ":" + strconv.Itoa(reply) + "\r\n"
}
