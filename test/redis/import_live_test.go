package redis

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

const liveKeyCount, liveWriterCount = 20_000, 8

// A liveType has the commands of an application for one type of key. Each takes the key and then a new value.
type liveType struct {
	writes [][]string
	read   []string
}

var (
	liveString  = liveType{[][]string{{"set", "KEY", "VALUE"}, {"setex", "KEY", "5000", "VALUE"}, {"del", "KEY"}}, []string{"get", "KEY"}}
	liveCounter = liveType{[][]string{{"set", "KEY", "VALUE"}, {"incr", "KEY"}, {"del", "KEY"}}, []string{"get", "KEY"}}
	liveHash    = liveType{
		[][]string{{"hset", "KEY", "a", "VALUE", "b", "1"}, {"hincrby", "KEY", "b", "1"}, {"hdel", "KEY", "a"}, {"del", "KEY"}},
		[]string{"hmget", "KEY", "a", "b"},
	}
	liveList = liveType{
		[][]string{{"rpush", "KEY", "VALUE", "VALUE"}, {"lpush", "KEY", "VALUE"}, {"lpop", "KEY"}, {"del", "KEY"}},
		[]string{"lrange", "KEY", "0", "-1"},
	}
)

func fillCommand(template []string, keyIndex, value int) []string {
	command := slices.Clone(template)
	for index, argument := range command {
		switch argument {
		case "KEY":
			command[index] = "live:" + strconv.Itoa(keyIndex)
		case "VALUE":
			command[index] = strconv.Itoa(value)
		}
	}
	return command
}

func (f importFixture) requireComparison(t *testing.T, expectedCode int, expectedText string, arguments ...string) string {
	t.Helper()
	arguments = slices.Concat([]string{"compare-redis", "--address", f.gatewayAddress, f.sourceAddress}, arguments)
	command := exec.CommandContext(newTestContext(t), binaryPath, arguments...)
	output, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Fatalf("exit code=%d, output=%.3000q; expected code=%d and text=%q", code, output, expectedCode, expectedText)
	}
	return string(output)
}

// runLiveMigration runs migrate beside writers that send each command to the source and then to the sidecar, and then
// reads every key from both. Each key has one writer, and a tenth of the writes go to that writer's 20 busiest keys.
func runLiveMigration(t *testing.T, types []liveType, migrate func(importFixture)) {
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected})
	f := newImportFixture(t, cluster)
	getType := func(keyIndex int) liveType { return types[keyIndex/liveWriterCount%len(types)] }
	var initial, reads [][]string
	for index := range liveKeyCount {
		initial = append(initial, fillCommand(getType(index).writes[0], index, index))
		reads = append(reads, fillCommand(getType(index).read, index, 0))
	}
	f.writeSource(t, initial...)
	var isStopped atomic.Bool
	var writeCount atomic.Int64
	var writers sync.WaitGroup
	stopWriters := func() {
		isStopped.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	for writer := range liveWriterCount {
		stores := []*connection{dialRedis(t, f.sourceAddress), dialRedis(t, findSidecar(cluster).RedisAddress)}
		random := rand.New(rand.NewPCG(1, uint64(writer)))
		writers.Go(func() {
			for !isStopped.Load() {
				ownCount := liveKeyCount / liveWriterCount
				if random.IntN(10) == 0 {
					ownCount = 20
				}
				index := random.IntN(ownCount)*liveWriterCount + writer
				writes := getType(index).writes
				command := fillCommand(writes[random.IntN(len(writes))], index, random.Int()>>8)
				for _, store := range stores {
					if replies, err := store.runPipeline(command); err != nil || replies[0].Type == '-' {
						t.Errorf("command=%q: replies=%v, error=%v", command, replies, err)
						return
					}
				}
				writeCount.Add(1)
			}
		})
	}
	migrate(f)
	stopWriters()
	t.Logf("write_count=%d", writeCount.Load())
	if writeCount.Load() < liveWriterCount {
		t.Fatal("the writers have not overlapped the migration")
	}
	f.requireEqualReplies(t, reads...)
	f.requireComparison(t, 0, "0 differ")
}

func TestImportRedisBesideDualWritesOfStrings(t *testing.T) {
	t.Parallel()
	runLiveMigration(t, []liveType{liveString}, func(f importFixture) {
		t.Log(f.requireImport(t, 0, "Copied", f.sourceAddress, "--if-absent"))
		f.requireComparison(t, 0, "0 differ")
	})
}

func TestLiveMigrationOfEveryType(t *testing.T) {
	t.Parallel()
	runLiveMigration(t, []liveType{liveString, liveCounter, liveHash, liveList}, func(f importFixture) {
		t.Log(f.requireImport(t, 0, "Copied", f.sourceAddress, "--if-absent"))
		output := f.requireComparison(t, 0, "0 differ", "--repair", "--delete-extra")
		t.Log(output[strings.LastIndex(output, "Compared"):])
	})
}

func testComparison(t *testing.T, f importFixture) {
	f.requireComparison(t, 2, "the source is empty", "--delete-extra")
	largeHash, largeList := []string{"hset", "diff:large-hash"}, []string{"rpush", "diff:large-list"}
	for index := range 3000 {
		value := fmt.Sprintf("%03000d", index)
		largeHash = append(largeHash, strconv.Itoa(index), value)
		largeList = append(largeList, value)
	}
	f.writeSource(t, largeHash, largeList,
		[]string{"mset", "diff:equal", "", "diff:missing", "1", "diff:\xff", "1", "diff:expiry", "1", "diff:type", "1"},
		[]string{"hset", "diff:{tag}", "b", "1", "a", "2"}, []string{"rpush", "diff:list", "a", "b"},
		[]string{"expire", "diff:equal", "5000"})
	options := []string{"--match", "diff:*", "--recheck-delay", "10ms"}
	f.requireImport(t, 0, "Copied 9 keys.", f.sourceAddress, "--match", "diff:*")
	f.requireComparison(t, 0, "Compared 9 keys: 0 differ", options...)

	var expectedLines []string
	for _, change := range [][]string{
		{"missing", "del", "diff:missing"}, {"value", "set", "diff:\xff", "2"}, {"expiry", "expire", "diff:expiry", "5000"},
		{"value", "hdel", "diff:{tag}", "a"}, {"value", "lset", "diff:list", "1", "c"}, {"extra", "rpush", "diff:extra", "a"},
		{"value", "hset", "diff:large-hash", "2999", ""}, {"value", "lset", "diff:large-list", "2999", ""},
		{"value", "rpush", "diff:type", "1"},
	} {
		if change[2] == "diff:type" {
			f.destination.runCommand(t, "del", change[2])
		}
		f.destination.runCommand(t, change[1:]...)
		expectedLines = append(expectedLines, fmt.Sprintf("%s namespace=\"default\" key=%q\n", change[0], change[2]))
	}
	f.destination.runCommand(t, "set", "unmatched", "1")
	output := f.requireComparison(t, 7, "9 differ, and 0 were repaired", options...)
	for _, expected := range expectedLines {
		if !strings.Contains(output, expected) {
			t.Errorf("output=%q lacks %q", output, expected)
		}
	}
	f.requireComparison(t, 7, "1 differ, and 8 were repaired", append(options, "--repair")...)
	f.requireComparison(t, 0, `{"is_repaired":true,"key":"diff:extra","kind":"extra"`, append(options, "--delete-extra", "-o", "json")...)
	f.requireEqualReplies(t, []string{"mget", "diff:missing", "diff:\xff", "diff:type"}, []string{"ttl", "diff:expiry"},
		[]string{"exists", "diff:extra"},
		[]string{"hget", "diff:{tag}", "a"}, []string{"lrange", "diff:list", "0", "-1"},
		[]string{"hget", "diff:large-hash", "2999"}, []string{"lindex", "diff:large-list", "2999"})
	requireEqual(t, f.destination.runCommand(t, "get", "unmatched").Text, "1")
	for _, change := range [][]string{{"hexpire", "diff:{tag}", "5000", "fields", "1", "b"}, {"hpersist", "diff:{tag}", "fields", "1", "b"}} {
		f.writeSource(t, change)
		f.requireComparison(t, 0, `expiry namespace="default" key="diff:{tag}" repaired`, "--match", "diff:{tag}", "--repair")
	}
	f.writeSource(t, []string{"sadd", "diff:set", "a"})
	f.requireComparison(t, 7, `unsupported namespace="default" key="diff:set"`, append(options, "--repair")...)
}
