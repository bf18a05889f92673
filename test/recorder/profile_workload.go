package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A profile is a partition whose rows one write always sets together, to the next generation. Profiles with an even
// index are one hash. The others have a hash tag, and also a list of the latest generations, a string, and a key that
// is a hash in odd generations and a string in even ones.
const (
	profileCount, profileWriterCount, profileFieldCount, profileListLength = 600, 6, 40, 50
	// fieldOffset times a field's index is added to its value, so that the value of another field is a wrong generation.
	fieldOffset = 1_000_000
	// The busy profiles follow the others. Their frequent writes and long reads make a commit during a read likely.
	busyProfileCount, busyCommandCount = 2, 300
)

func (r *recorder) getProfile(index int) string {
	if index%2 == 1 {
		return "{" + r.getPartition("profile", index) + "}"
	}
	return r.getPartition("profile", index)
}

func hasHashTag(partition string) bool { return strings.HasPrefix(partition, "{") }

// pickProfileIndex returns an index below count. Most are small, and the large ones are rare enough to leave the caches.
func pickProfileIndex(count int) int {
	return rand.N(1 + rand.N(pickRandom([]int{1 + count/100, count / 10, count})))
}

type profileProtocol struct{ redisProtocol }

func (profileProtocol) getName() string { return "profile" }

func (p profileProtocol) sendWrite(ctx context.Context, w write) reply {
	generation, setFields := parseOrder(w.value), []any{"HSET", w.partition}
	for index := range int64(profileFieldCount) {
		setFields = append(setFields, index, generation+index*fieldOffset)
	}
	if !hasHashTag(w.partition) {
		return convertRedisReply(p.sendPipeline(ctx, append([]any{"KVGATE.ONCE", w.requestID}, setFields...))[0])
	}
	setVariant := []any{"SET", w.partition + "variant", generation}
	if generation%2 == 1 {
		setVariant = []any{"HSET", w.partition + "variant", 0, generation}
	}
	replies := p.sendPipeline(ctx, []any{"MULTI"}, setFields, []any{"RPUSH", w.partition + "list", generation},
		[]any{"LTRIM", w.partition + "list", -profileListLength, -1}, []any{"SET", w.partition + "string", generation},
		[]any{"DEL", w.partition + "variant"}, setVariant, []any{"KVGATE.ONCE", w.requestID, "EXEC"})
	return convertRedisReply(replies[len(replies)-1])
}

// writeProfiles must be the only writer of the profiles that pickIndex returns.
func (r *recorder) writeProfiles(ctx context.Context, interval time.Duration, pickIndex func() int) {
	generations := map[string]int64{}
	for ; ctx.Err() == nil; time.Sleep(rand.N(2 * interval)) {
		partition := r.getProfile(pickIndex())
		generation := generations[partition] + 1
		result, _ := r.executeWrite(profileProtocol{r.redis}, write{operation: "put", partition: partition, sortKeys: []string{"profile"}, value: strconv.FormatInt(generation, 10)})
		result.Order = generation
		if r.addEvent(result); result.Outcome == unknown {
			return
		} else if result.Outcome == applied {
			generations[partition] = generation
		}
	}
}

func pickProfileRead(partition string) []any {
	switch draw := rand.N(10); {
	case draw == 0:
		command := []any{"HMGET", partition}
		for range 2 + rand.N(profileFieldCount) {
			command = append(command, rand.N(profileFieldCount))
		}
		return command
	case draw == 1 && hasHashTag(partition):
		return []any{"LRANGE", partition + "list", -2 - rand.N(profileListLength-1), -1}
	case draw == 2 && hasHashTag(partition):
		return []any{"GET", partition + "string"}
	}
	return []any{"HGET", partition, rand.N(profileFieldCount)}
}

// decodeGenerations returns the generation that each value of the reply to a pickProfileRead command implies.
func decodeGenerations(command []any, rows []row) (generations []int64) {
	for index, item := range rows {
		generation := parseOrder(item.value)
		if command[0] == "LRANGE" {
			generation += int64(len(rows) - 1 - index)
		} else if command[0] != "GET" && item.exists {
			generation -= int64(command[2+index].(int)) * fieldOffset
		}
		generations = append(generations, generation)
	}
	if command[0] == "LRANGE" && len(rows) < -command[2].(int) {
		// A shorter list has never been trimmed.
		generations = append(generations, int64(len(rows)))
	}
	return generations
}

// addProfileRead records generations that were read at one moment.
func (r *recorder) addProfileRead(promise, partition string, start, end time.Duration, generations []int64) {
	r.addEvent(event{Kind: kindRead, Key: partition + "/profile", Protocol: "profile", Start: start, End: end, Order: generations[0]})
	if len(generations) > 1 {
		r.addComparison(kindEqual, promise, partition, append([]int64{generations[0]}, slices.Compact(generations[1:])...)...)
	}
}

// readProfilesInPipeline requires each command to return one generation, and no command an older one than its predecessor.
func (r *recorder) readProfilesInPipeline() {
	var partitions []string
	var commands [][]any
	for range 1 + rand.N(5)/3 {
		partition := r.getProfile(pickProfileIndex(profileCount))
		for range 2 + rand.N(1+rand.N(50)) {
			partitions, commands = append(partitions, partition), append(commands, pickProfileRead(partition))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	start := r.getOffset()
	replies := r.redis.sendPipeline(ctx, commands...)
	end, sequences := r.getOffset(), map[string][]int64{}
	for index, command := range replies {
		answer, partition := convertRedisReply(command), partitions[index]
		if strings.HasPrefix(answer.detail, "WRONGTYPE") || strings.HasPrefix(answer.detail, "ERR") {
			r.addEvent(event{Kind: kindRead, Key: partition + "/profile", Outcome: unexpected, Detail: answer.detail, Start: start, End: end})
		} else if answer.outcome == applied {
			generations := decodeGenerations(commands[index], answer.rows)
			if sequence := sequences[partition]; len(generations) > 1 || len(sequence) == 0 || sequence[len(sequence)-1] != generations[0] {
				r.addProfileRead("atomic-"+strings.ToLower(fmt.Sprint(commands[index][0])), partition, start, end, generations)
			}
			sequences[partition] = append(sequences[partition], generations[0])
		}
	}
	for partition, sequence := range sequences {
		r.addComparison(kindAscending, "read-pipeline", partition, sequence...)
	}
}

// readProfileInTransaction requires all commands to return one generation, and the key "variant" to have that generation's type.
func (r *recorder) readProfileInTransaction(partition string, commandCount int) bool {
	var commands [][]any
	for range commandCount {
		commands = append(commands, pickProfileRead(partition))
	}
	variantIndex := -1
	if hasHashTag(partition) {
		variantIndex = rand.N(len(commands) + 1)
		commands = slices.Insert(commands, variantIndex, []any{"HGET", partition + "variant", 0})
	}
	ctx, cancel := newCallContext()
	defer cancel()
	start := r.getOffset()
	replies, err := r.redis.sendPipeline(ctx, slices.Concat([][]any{{"MULTI"}}, commands, [][]any{{"EXEC"}})...)[len(commands)+1].Slice()
	if err != nil {
		return false
	}
	var generations []int64
	for index, command := range commands {
		if index != variantIndex {
			generations = append(generations, decodeGenerations(command, flattenReply(replies[index]))...)
		}
	}
	r.addProfileRead("read-transaction", partition, start, r.getOffset(), generations)
	if variantIndex >= 0 {
		const wrongType = -2
		expected, value := generations[0], flattenReply(replies[variantIndex])[0].value
		if expected > 0 && expected%2 == 0 {
			expected = wrongType
		}
		actual := parseOrder(value)
		if strings.HasPrefix(value, "WRONGTYPE") {
			actual = wrongType
		}
		r.addComparison(kindEqual, "key-type", partition, expected, actual)
	}
	return true
}
