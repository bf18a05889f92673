package main

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// incrementScript reads and then sets each field, so that a missed conflict loses an update.
const incrementScript = `local values = {}
for index, field in ipairs(ARGV) do
	values[index] = tonumber(redis.call('HGET', KEYS[1], field) or 0) + 1
	redis.call('HSET', KEYS[1], field, values[index])
end
return values`

const readScript = `local values = {}
for index, field in ipairs(ARGV) do values[index] = redis.call('HGET', KEYS[1], field) end
return values`

func buildScriptCommand(name, script, key string, arguments ...string) []any {
	command := []any{name, script, 1, key}
	for _, argument := range arguments {
		command = append(command, argument)
	}
	return command
}

// convertScriptReply counts a failed read of a script as a refusal, which must never apply.
func convertScriptReply(command *redis.Cmd) reply {
	answer := convertRedisReply(command)
	if strings.HasPrefix(answer.detail, "TIMEOUT") || strings.HasPrefix(answer.detail, "TRYAGAIN") {
		answer.outcome = refused
	}
	return answer
}

// scriptProtocol reads, increments and pushes with Lua scripts.
type scriptProtocol struct{ redisProtocol }

func (scriptProtocol) getName() string { return "script" }

func (p scriptProtocol) getRows(ctx context.Context, partition string, sortKeys []string) ([]row, error) {
	value, err := p.sendPipeline(ctx, buildScriptCommand(pickRandom([]string{"EVAL", "EVAL_RO"}), readScript, partition, sortKeys...))[0].Result()
	return flattenReply(value), err
}

func (p scriptProtocol) sendWrite(ctx context.Context, w write) reply {
	command := buildScriptCommand("EVAL", incrementScript, w.partition, w.sortKeys...)
	switch w.operation {
	case "push":
		command = buildScriptCommand("EVAL", "return redis.call('RPUSH', KEYS[1], ARGV[1])", w.partition, w.value)
	case "pop":
		command = buildScriptCommand("EVAL", "return redis.call('LPOP', KEYS[1])", w.partition)
	}
	return convertScriptReply(p.sendPipeline(ctx, append([]any{"KVGATE.ONCE", w.requestID}, command...))[0])
}

// watchProtocol increments in a transaction that depends on a WATCH.
type watchProtocol struct {
	redisProtocol
	// setsReadValue resets the fields to the value that was read, so that a missed conflict loses an update.
	setsReadValue bool
}

func (watchProtocol) getName() string { return "watch" }

func (p watchProtocol) sendWrite(ctx context.Context, w write) reply {
	answer := reply{outcome: refused, detail: "WATCH or its read failed"}
	_ = pickRandom(p.sidecars).Watch(ctx, func(connection *redis.Tx) error {
		current := convertRedisReply(executePipeline(ctx, connection.Pipeline(), []any{"HGET", w.partition, w.sortKeys[0]})[0])
		if current.outcome != applied {
			return nil
		}
		commands := [][]any{{"MULTI"}}
		for _, sortKey := range w.sortKeys {
			if p.setsReadValue {
				commands = append(commands, []any{"HSET", w.partition, sortKey, parseOrder(current.rows[0].value)})
			}
		}
		for _, sortKey := range w.sortKeys {
			commands = append(commands, []any{"HINCRBY", w.partition, sortKey, 1})
		}
		replies := executePipeline(ctx, connection.Pipeline(), append(commands, []any{"KVGATE.ONCE", w.requestID, "EXEC"})...)
		answer = selectIncrementReplies(w, convertRedisReply(replies[len(commands)]))
		return nil
	}, w.partition)
	return answer
}

func (p watchProtocol) resolveWrite(ctx context.Context, w write) reply {
	return selectIncrementReplies(w, p.redisProtocol.resolveWrite(ctx, w))
}

func selectIncrementReplies(w write, answer reply) reply {
	if answer.outcome != applied {
		return answer
	}
	if !answer.rows[0].exists {
		return reply{outcome: refused, detail: "a watched key changed"}
	}
	return reply{outcome: applied, rows: answer.rows[len(answer.rows)-len(w.sortKeys):]}
}

// incrementOptimistically lets scripts, WATCH transactions and plain increments contend for one group.
func (r *recorder) incrementOptimistically(partition string) {
	p := pickRandom([]protocol{scriptProtocol{r.redis}, scriptProtocol{r.redis}, watchProtocol{r.redis, false}, watchProtocol{r.redis, true}, r.pickProtocol()})
	if watch, isWatch := p.(watchProtocol); !isWatch || !watch.setsReadValue {
		r.incrementKeysWith(p, partition, groupSortKeys...)
		return
	}
	ctx, cancel := newCallContext()
	defer cancel()
	w, start := write{operation: "increment", partition: partition, sortKeys: groupSortKeys, requestID: r.newRequestID(partition)}, r.getOffset()
	answer := p.sendWrite(ctx, w)
	if answer.outcome == unknown {
		answer = r.decideWrite(p, w, false)
	}
	r.addEvent(r.newWriteEvent(p, w, start, answer))
}

// incrementWithSharedCommit sends a script without a request ID, which the sidecar can commit together with others.
// A lost connection leaves it undecided, which weakens its key's check, so the key changes every 5 s.
func (r *recorder) incrementWithSharedCommit() {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	p, start := scriptProtocol{r.redis}, r.getOffset()
	w := write{operation: "increment", partition: r.getPartition("shared", int(start/(5*time.Second))), sortKeys: []string{"n"}}
	answer := convertScriptReply(p.sendPipeline(ctx, buildScriptCommand("EVAL", incrementScript, w.partition, "n"))[0])
	if match := redisUnknownPattern.FindStringSubmatch(answer.detail); match != nil {
		w.requestID = match[1]
		answer = r.decideWrite(p, w, false)
		if index := int(parseOrder(match[2])); index < len(answer.rows) {
			answer.rows = answer.rows[index:]
		} else if answer.outcome == applied {
			answer = reply{outcome: notApplied}
		}
	}
	r.addEvent(r.newWriteEvent(p, w, start, answer))
	if rand.N(4) == 0 {
		r.readKeys(p, w.partition, "n")
	}
}

func (r *recorder) readGroupWithScript(partition string) {
	ctx, cancel := newCallContext()
	defer cancel()
	p, start := scriptProtocol{r.redis}, r.getOffset()
	if rows, err := p.getRows(ctx, partition, groupSortKeys); err == nil {
		r.addRead(p, partition+"/a", start, r.getOffset(), rows[0])
		r.compareGroup(partition, rows)
	}
}
