package integration

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

const redisKeyPrefix = "redis-"

var (
	// alternatingKeys are in different partitions. Step N sets key N%2 to N, and then deletes the other.
	alternatingKeys       = []string{redisKeyPrefix + "even", redisKeyPrefix + "odd"}
	unknownOutcomePattern = regexp.MustCompile(`request_id=(\S+) index=(\d+)`)
)

type redisWorkload struct {
	*promiseRecord
	clients       []*redis.Client
	commandCount  atomic.Int64
	completedStep atomic.Int64
}

func newRedisWorkload(record *promiseRecord) *redisWorkload {
	logging.Disable() // It would log every dial of a killed sidecar.
	w := &redisWorkload{promiseRecord: record}
	for _, sidecar := range record.sidecars {
		// Without retries, a refusal covers every attempt that a sidecar has received.
		connection := redis.NewClient(&redis.Options{
			Addr: sidecar.RedisAddress, Password: record.security.token, TLSConfig: record.security.tlsConfig,
			Protocol: 2, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Minute,
		})
		record.t.Cleanup(func() { _ = connection.Close() })
		w.clients = append(w.clients, connection)
	}
	return w
}

// getErrorCode returns the first word of an error reply, "" for any other reply, and "LOST" without a reply.
func getErrorCode(err error) string {
	if err == nil || errors.Is(err, redis.Nil) {
		return ""
	}
	for _, code := range []string{"OVERLOADED", "UNAVAILABLE", "OUTCOMEUNKNOWN", "TIMEOUT", "TRYAGAIN", "FENCED"} {
		if strings.HasPrefix(err.Error(), code) {
			return code
		}
	}
	if _, isReply := errors.AsType[redis.Error](err); isReply {
		return err.Error()
	}
	return "LOST"
}

func isRefusalCode(code string) bool {
	return code == "OVERLOADED" || code == "UNAVAILABLE"
}

func isIndefiniteCode(code string) bool {
	return isRefusalCode(code) || slices.Contains([]string{"OUTCOMEUNKNOWN", "TIMEOUT", "TRYAGAIN", "LOST"}, code)
}

// selectClient uses the sidecars in turn.
func (w *redisWorkload) selectClient() *redis.Client {
	return w.clients[w.commandCount.Add(1)%int64(len(w.clients))]
}

func (w *redisWorkload) sendCommand(arguments ...any) (reply any, code string) {
	reply, err := w.selectClient().Do(w.ctx, arguments...).Result()
	if code = getErrorCode(err); isIndefiniteCode(code) {
		time.Sleep(5 * time.Millisecond)
	} else if code != "" && code != "FENCED" {
		w.t.Errorf("%v: %v", arguments, err)
	}
	return reply, code
}

// repeatUntilDefinite calls the idempotent send until its reply is definite or the test has ended.
func (w *redisWorkload) repeatUntilDefinite(send func() (reply any, code string)) (reply any, code string) {
	for {
		if reply, code = send(); !isIndefiniteCode(code) || !w.isRunning() {
			return reply, code
		}
	}
}

func (w *redisWorkload) repeatCommand(arguments ...any) (reply any, code string) {
	return w.repeatUntilDefinite(func() (any, string) { return w.sendCommand(arguments...) })
}

// applyWrite returns once the write has applied or the test has ended. After an unknown outcome, the next command of any
// client on that pooled connection makes the sidecar fence the ID, so the write then needs a new one.
func (w *redisWorkload) applyWrite(arguments ...any) {
	for code := "FENCED"; code == "FENCED" && w.isRunning(); {
		command, attemptCount := append([]any{"KVGATE.ONCE", uuid.Must(uuid.NewV7()).String()}, arguments...), 0
		_, code = w.repeatUntilDefinite(func() (any, string) {
			attemptCount++
			return w.sendCommand(command...)
		})
		if code == "FENCED" && attemptCount == 1 {
			w.t.Errorf("%v: FENCED at the first attempt", command)
		}
	}
}

// decideCommand resolves OUTCOMEUNKNOWN by the automatic ID and the index in its message. The code is FENCED
// if that command was not applied.
func (w *redisWorkload) decideCommand(command *redis.Cmd, key string) (reply any, code string) {
	match := unknownOutcomePattern.FindStringSubmatch(fmt.Sprint(command.Err()))
	if code = getErrorCode(command.Err()); code != "OUTCOMEUNKNOWN" || match == nil {
		return command.Val(), code
	}
	w.addCount("Redis unknown outcomes", 1)
	index, _ := strconv.Atoi(match[2])
	if replies := w.resolveRequest(match[1], key); index < len(replies) {
		return replies[index], ""
	}
	return nil, "FENCED"
}

// resolveRequest returns the replies of an applied request, and nil otherwise.
func (w *redisWorkload) resolveRequest(requestID, key string) []any {
	reply, _ := w.repeatCommand("KVGATE.RESOLVE", requestID, key)
	fields, _ := reply.([]any)
	if len(fields) != 6 || fields[3] != int64(1) {
		if w.isRunning() {
			w.t.Errorf("KVGATE.RESOLVE %s returned %v, expected a final outcome", requestID, reply)
		}
		return nil
	}
	replies, _ := fields[5].([]any)
	return replies
}

// accessCounter records the value of a counter as its version too, since nothing deletes it.
func (w *redisWorkload) accessCounter(random *rand.Rand) {
	key, fields, start := redisKeyPrefix+"counters-"+strconv.Itoa(random.IntN(4)), []any{"a", "b", "c"}, w.readClock()
	if random.IntN(2) == 0 {
		reply, _ := w.sendCommand(append([]any{"HMGET", key}, fields...)...)
		values, _ := reply.([]any)
		for index, value := range values {
			text, _ := value.(string)
			count, _ := strconv.ParseUint(text, 10, 64)
			w.addRead(key, fields[index].(string), start, text, count)
		}
		return
	}
	requestID, field := uuid.Must(uuid.NewV7()).String(), fields[random.IntN(len(fields))]
	command := []any{"KVGATE.ONCE", requestID, "HINCRBY", key, field, 1}
	reply, code := w.sendCommand(command...)
	if isRefusalCode(code) {
		return
	}
	if code != "" && random.IntN(2) == 0 {
		reply, code = nil, "FENCED"
		if replies := w.resolveRequest(requestID, key); len(replies) > 0 {
			reply, code = replies[0], ""
		}
	} else if code != "" {
		reply, code = w.repeatCommand(command...)
	}
	if count, isApplied := reply.(int64); isApplied {
		w.addEvent(key, field.(string), newCountEvent(http.MethodPost, start, w.readClock(), uint64(count)))
	}
	w.addRecheck("Redis increments", func() {
		if repeatedReply, repeatedCode := w.repeatCommand(command...); (repeatedReply != reply || repeatedCode != code) && w.isRunning() {
			w.t.Errorf("at most once: %v returned %v %s, then %v %s", command, reply, code, repeatedReply, repeatedCode)
		}
	})
}

// checkPipelines interleaves APPEND and GET of two new keys in one pipeline. Each key must then hold
// exactly its applied tokens, in command order.
func (w *redisWorkload) checkPipelines(random *rand.Rand) {
	prefix := redisKeyPrefix + strconv.FormatUint(random.Uint64(), 36)
	keys, pipeline := []string{prefix + "-0", prefix + "-1"}, w.clients[random.IntN(len(w.clients))].Pipeline()
	var commands []*redis.Cmd
	for index := range 2 + random.IntN(20) {
		arguments := []any{"APPEND", keys[random.IntN(len(keys))], fmt.Sprintf("%d,", index)}
		switch random.IntN(6) {
		case 0:
			arguments = []any{"GET", arguments[1]}
		case 1:
			// An explicit ID makes a request of its own, so the pipeline takes several round trips.
			arguments = append([]any{"KVGATE.ONCE", uuid.Must(uuid.NewV7()).String()}, arguments...)
		}
		commands = append(commands, pipeline.Do(w.ctx, arguments...))
	}
	_, _ = pipeline.Exec(w.ctx) // Each command has its error.
	if slices.ContainsFunc(commands, func(command *redis.Cmd) bool { return getErrorCode(command.Err()) == "LOST" }) {
		// The automatic IDs were lost with the connection, so nothing can decide these writes.
		time.Sleep(5 * time.Millisecond)
		return
	}
	expectedValues := w.replayPipeline(commands)
	checkValues := func() {
		for _, key := range keys {
			reply, _ := w.repeatCommand("GET", key)
			if value, _ := reply.(string); value != expectedValues[key] && w.isRunning() {
				w.t.Errorf("pipeline: key=%s has value=%q, expected %q after %v", key, value, expectedValues[key], commands)
			}
		}
	}
	checkValues()
	w.addRecheck("Redis pipelines", checkValues)
}

// replayPipeline checks each reply against the commands before it, and returns the final values.
func (w *redisWorkload) replayPipeline(commands []*redis.Cmd) map[string]string {
	values := map[string]string{}
	for _, command := range commands {
		arguments := command.Args()
		if arguments[0] == "KVGATE.ONCE" {
			arguments = arguments[2:]
		}
		key := arguments[1].(string)
		reply, code := w.decideCommand(command, key)
		if code == "FENCED" && getErrorCode(command.Err()) == "OUTCOMEUNKNOWN" {
			continue
		}
		if isRefusalCode(code) || arguments[0] == "GET" && isIndefiniteCode(code) {
			time.Sleep(time.Millisecond)
			continue
		}
		var expected any
		if arguments[0] == "APPEND" {
			values[key] += arguments[2].(string)
			expected = int64(len(values[key]))
		} else if values[key] != "" {
			expected = values[key]
		}
		if (code != "" || reply != expected) && w.isRunning() {
			w.t.Errorf("pipeline: %v has reply=%v, expected %v in %v", command, reply, expected, commands)
		}
	}
	return values
}

func (w *redisWorkload) advanceAlternatingKeys(*rand.Rand) {
	step := w.completedStep.Load() + 1
	w.applyWrite("SET", alternatingKeys[step%2], step)
	w.applyWrite("DEL", alternatingKeys[(step+1)%2])
	w.completedStep.Store(step)
}

// checkAlternatingKeys requires an MGET across partitions to return a state that existed during it: one
// key, or both with consecutive steps.
func (w *redisWorkload) checkAlternatingKeys(random *rand.Rand) {
	completedStep, first := w.completedStep.Load(), random.IntN(2)
	reply, code := w.sendCommand("MGET", alternatingKeys[first], alternatingKeys[1-first])
	if code != "" || completedStep == 0 {
		return
	}
	var steps []int64
	for _, value := range reply.([]any) {
		if text, isPresent := value.(string); isPresent {
			step, _ := strconv.ParseInt(text, 10, 64)
			steps = append(steps, step)
		}
	}
	if (len(steps) == 0 || slices.Min(steps) < completedStep || slices.Max(steps)-slices.Min(steps) > 1) && w.isRunning() {
		w.t.Errorf("atomic MGET: reply=%v after completed_step=%d", reply, completedStep)
	}
	w.addCount("Redis atomic reads", 1)
}
