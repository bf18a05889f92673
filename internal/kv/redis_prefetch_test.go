package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A single command in a program with writes uses neither a prefetch nor an earlier type check, so it gives the expected reply.
func TestPrefetchedRedisReadsMatchSingleCommands(t *testing.T) {
	writes := []string{
		"hset KEY FIELD VALUE FIELD VALUE FIELD VALUE", "hset KEY FIELD VALUE", "hdel KEY FIELD", "del KEY", "set KEY VALUE px 9", "pexpire KEY 5",
		"rpush KEY VALUE VALUE VALUE", "lpush KEY" + strings.Repeat(" VALUE", 40), "lpop KEY", "lset KEY 1 VALUE", "ltrim KEY 0 3",
	}
	reads := []string{
		"hget KEY FIELD", "hget KEY FIELD", "hget KEY FIELD", "hexists KEY FIELD", "hstrlen KEY FIELD", "get KEY", "strlen KEY", "hlen KEY",
		"hmget KEY FIELD", "hmget KEY FIELD FIELD", "hmget KEY" + strings.Repeat(" FIELD", 40), "lrange KEY 0 -1", "lrange KEY -3 -1", "lrange KEY 0 0",
		"hget KEY " + strings.Repeat("f", wire.MaxKeyBytes+1),
	}
	for _, keys := range [][]string{{"k"}, {"{t}a", "{t}b", "{t}c"}} {
		f, random := newListFixture(t), rand.New(rand.NewPCG(1, 0))
		drawCommand := func(formats []string) string {
			words := strings.Fields(formats[random.IntN(len(formats))])
			for index, word := range words {
				switch {
				case word == "KEY":
					words[index] = keys[random.IntN(len(keys))]
				case word == "FIELD":
					words[index] = fmt.Sprint(random.IntN(8))
				case word == "VALUE" && random.IntN(200) == 0:
					words[index] = strings.Repeat("v", cache.MaxValueBytes+1)
				case word == "VALUE":
					words[index] = fmt.Sprint(random.Uint32())
				}
			}
			return strings.Join(words, " ")
		}
		for range 600 {
			f.apply(newProgram(0, drawCommand(writes)))
			f.advanceTime(time.Millisecond)
			if random.IntN(10) == 0 {
				f.deleteExpired()
			}
			commands := make([]string, 1+random.IntN(12))
			for index := range commands {
				commands[index] = drawCommand(reads)
			}
			flags := []wire.RedisFlags{0, wire.RedisTransaction}[random.IntN(2)]
			missReplies, hitReplies := bytes.Clone(f.read(newProgram(flags, commands...)).Value), f.read(newProgram(flags, commands...)).Value
			var expected []byte
			if flags != 0 {
				expected = rediscmd.AppendHeader(nil, rediscmd.TypeArray, len(commands))
			}
			for _, command := range commands {
				arrayHeader := len("*1\r\n")
				expected = append(expected, f.apply(newProgram(wire.RedisTransaction|wire.RedisWrites, command))[0].Value[arrayHeader:]...)
			}
			if !bytes.Equal(missReplies, expected) || !bytes.Equal(hitReplies, expected) {
				t.Fatalf("commands=%.60q have replies=%.300q and then %.300q, expected %.300q", commands, missReplies, hitReplies, expected)
			}
		}
	}
}

func TestRedisReadOfSeveralRowsCachesTheirPartition(t *testing.T) {
	f := newListFixture(t)
	f.apply(newProgram(0, "hset hash a 1 b 2"), newProgram(0, "rpush list a b c"))
	requireReplies(t, f.read(newProgram(0, "hget hash a", "hget hash b", "hget hash c")), "$1 1 $1 2 _")
	requireReplies(t, f.read(newProgram(0, "lrange list 0 -1")), "*3 $1 a $1 b $1 c")
	f.apply(newProgram(0, "rpush list d"))
	for command, expected := range map[string]string{"hmget hash b absent": "*2 $1 2 _", "lrange list -2 -1": "*2 $1 c $1 d"} {
		if !f.isReadCached(newProgram(0, command)) {
			t.Errorf("command=%q is not cached", command)
		}
		requireReplies(t, f.read(newProgram(0, command)), expected)
	}
}

// Two rows do not load their partition, so the lookup copies them from the cache of single rows.
func TestPrefetchedValueSurvivesTheLookupOfAnotherRow(t *testing.T) {
	f := newListFixture(t)
	f.apply(newProgram(0, "rpush {t}list a", "hset {t}hash f yyyyyyyy"))
	for range 3 {
		requireReplies(t, f.read(newProgram(0, "get {t}list", "hget {t}hash f")), "-"+rediscmd.MessageWrongType+" $8 yyyyyyyy")
	}
}
