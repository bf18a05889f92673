package redis

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// commandRunnerScript runs the commands in ARGV, each preceded by its argument count, and returns their replies.
const commandRunnerScript = `
local replies, index = {}, 1
while index <= #ARGV do
  replies[#replies + 1] = redis.pcall(unpack(ARGV, index + 1, index + ARGV[index]))
  index = index + ARGV[index] + 1
end
return replies`

// TestScriptedCommandsEqualValkeys runs random commands in scripts, and more between them to compare what was committed.
func TestScriptedCommandsEqualValkeys(t *testing.T) {
	t.Parallel()
	valkeyAddress, sidecar := startValkey(t), getSharedSidecar(t)
	for seed := range uint64(*differentialSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			valkey, kvgate := dialRedis(t, valkeyAddress), dialRedis(t, sidecar.RedisAddress)
			valkey.runCommand(t, "hello", fmt.Sprint(2+seed%2))
			kvgate.runCommand(t, "hello", fmt.Sprint(2+seed%2))
			source := newGenerator(seed, fmt.Sprint("scripted-", seed))
			keys := source.taggedKeys
			if seed%4 == 3 {
				keys, source.taggedKeys = source.allKeys[:1], source.allKeys[:1]
			}
			for range pipelinesPerSeed {
				var commands [][]string
				for range 1 + source.random.IntN(20) {
					if command := source.generateCommand(keys); command[0] != "hscan" {
						commands = append(commands, command)
					}
				}
				compareScriptedCommands(t, valkey, kvgate, keys[0], commands)
				comparePipeline(t, valkey, kvgate, [][]string{source.generateCommand(keys), source.generateCommand(keys)})
			}
		})
	}
}

func compareScriptedCommands(t *testing.T, valkey, kvgate *connection, key string, commands [][]string) {
	eval := []string{"eval", commandRunnerScript, "1", key}
	for _, command := range commands {
		eval = append(append(eval, strconv.Itoa(len(command))), command...)
	}
	expected, actual := valkey.runCommand(t, eval...), kvgate.runCommand(t, eval...)
	if len(expected.Elements) != len(commands) || len(actual.Elements) != len(commands) {
		t.Fatalf("%.60q returned %.600s, expected %.600s", commands, actual, expected)
	}
	for index, command := range commands {
		if !areRepliesEqual(command[0], expected.Elements[index], actual.Elements[index]) {
			t.Fatalf("%.60q returned %.600s, expected %.600s; earlier commands: %.60q", command, actual.Elements[index], expected.Elements[index], commands[:index])
		}
	}
}

// TestLuaEqualsValkeys compares only the first word of an error that a script raises, since the rest depends on the interpreter.
func TestLuaEqualsValkeys(t *testing.T) {
	t.Parallel()
	valkey, kvgate := dialRedis(t, startValkey(t)), dialRedis(t, getSharedSidecar(t).RedisAddress)
	compareScript := func(script string, arguments ...string) {
		command := append([]string{"eval", script, "1", "lua"}, arguments...)
		expected, actual := valkey.runCommand(t, command...), kvgate.runCommand(t, command...)
		if expected.Type == '-' && strings.Contains(expected.Text, "script") {
			expected.Text, _, _ = strings.Cut(expected.Text, " ")
			if strings.HasPrefix(actual.Text, expected.Text+" ") && !strings.Contains(actual.Text, "runtime error") {
				actual.Text = expected.Text
			}
		}
		if !reflect.DeepEqual(expected, actual) {
			t.Errorf("%s with ARGV=%q returned %s, expected %s", script, arguments, actual, expected)
		}
	}
	scripts, err := os.ReadFile("testdata/scripts.txt")
	requireNoError(t, err)
	for script := range strings.Lines(string(scripts)) {
		compareScript(script, "010", "\xff\x00é")
	}
	source := newGenerator(1, "")
	for range 1000 {
		var subject, pattern string
		for range source.random.IntN(6) {
			subject += source.pickText("a", "ab", "B", "1", " ", "(", ")", "]", "-", "^")
			pattern += source.pickText("a", "b", ".", "%a", "%D", "%s", "[a-b]", "[^%d]", "[]-]", "*", "+", "-", "?", "^", "$", "(.)", "(%w*)", "()", "(a(b?))", ")", "%1", "%b()", "%f[%w]", "%", "[")
		}
		compareScript(source.pickText("return {string.find(ARGV[1], ARGV[2])}", "return {ARGV[1]:match(ARGV[2], -3)}", "return {ARGV[1]:gsub(ARGV[2], '<%1%0>')}",
			"local all = {} for match in ARGV[1]:gmatch(ARGV[2]) do table.insert(all, match) end return all"), subject, pattern)
	}
}

// TestWatchEqualsValkeys runs each pair of commands between WATCH and EXEC, on a key of each type.
func TestWatchEqualsValkeys(t *testing.T) {
	t.Parallel()
	valkeyAddress := startValkey(t)
	creations := []string{"get KEY", "set KEY 1", "hset KEY f 1 g 2", "rpush KEY a b"}
	changes := slices.Concat(creations, []string{"del KEY", "hdel KEY f", "lpop KEY", "set KEY 2 nx", "set KEY:other 1", "unwatch", "watch KEY"})
	for index, creation := range creations {
		t.Run(creation, func(t *testing.T) {
			t.Parallel()
			valkey, kvgate := dialRedis(t, valkeyAddress), dialRedis(t, getSharedSidecar(t).RedisAddress)
			valkey.runCommand(t, "hello", strconv.Itoa(2+index%2))
			kvgate.runCommand(t, "hello", strconv.Itoa(2+index%2))
			for pair := range len(changes) * len(changes) {
				body := []string{"incr KEY:count", "type KEY", "eval return(redis.call('incr',KEYS[1])) 1 KEY:count"}[pair%3]
				var commands [][]string
				for _, command := range []string{"del KEY", creation, "watch KEY", changes[pair/len(changes)], changes[pair%len(changes)], "multi", body, "exec"} {
					commands = append(commands, strings.Fields(strings.ReplaceAll(command, " KEY", fmt.Sprintf(" {watch-%d}", index))))
				}
				comparePipeline(t, valkey, kvgate, commands)
			}
		})
	}
}
