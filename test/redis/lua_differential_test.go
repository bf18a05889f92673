package redis

import (
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

var (
	luaSeed         = flag.Uint64("lua.seed", 1, "seed of the generated Lua programs")
	luaProgramCount = flag.Int("lua.programs", 1000, "number of generated Lua programs of each kind")
)

const (
	maxExpansionDepth = 6
	programsPerBatch  = 20
)

// A grammarRule has alternatives, of which the first leafCount end the recursion.
type grammarRule struct {
	alternatives []string
	leafCount    int
}

type grammar map[string]*grammarRule

var rulePattern = regexp.MustCompile(`<\w+>`)

func loadGrammar(t *testing.T) grammar {
	text, err := os.ReadFile("testdata/lua_grammar.txt")
	requireNoError(t, err)
	rules := grammar{"nothing": {[]string{""}, 1}, "space": {[]string{" "}, 1}}
	var current *grammarRule
	for line := range strings.Lines(string(text)) {
		switch content := strings.TrimSpace(line); {
		case content == "" || line[0] == '#':
		case line[0] != ' ':
			current = &grammarRule{}
			rules[content] = current
		default:
			if current.alternatives = append(current.alternatives, strings.Split(content, " | ")...); current.leafCount == 0 {
				current.leafCount = len(current.alternatives)
			}
		}
	}
	return rules
}

// expandRule returns a random text of the rule name. isVariadic tells whether the enclosing Lua function can use `...`.
func (g grammar) expandRule(random *rand.Rand, name string, depth int, isVariadic bool) string {
	switch name {
	case "fixedBody", "variadicBody", "failingBody":
		isVariadic = name != "fixedBody"
	case "varargs":
		if !isVariadic {
			return "pass(a1, a2)"
		}
	}
	alternatives := g[name].alternatives
	if depth >= maxExpansionDepth {
		alternatives = alternatives[:g[name].leafCount]
	}
	return rulePattern.ReplaceAllStringFunc(alternatives[random.IntN(len(alternatives))], func(reference string) string {
		return g.expandRule(random, strings.Trim(reference, "<>"), depth+1, isVariadic)
	})
}

// TestGeneratedLuaEqualsValkeys compares the values that random programs emit. They cover the language, tables with holes and the libraries.
func TestGeneratedLuaEqualsValkeys(t *testing.T) {
	t.Parallel()
	valkeyAddress, rules := startValkey(t), loadGrammar(t)
	prelude, err := os.ReadFile("testdata/lua_prelude.lua")
	requireNoError(t, err)
	for _, kind := range []string{"program", "tableProgram", "libraryProgram"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			random, mismatchCount := rand.New(rand.NewPCG(*luaSeed, 0)), 0
			for remaining := *luaProgramCount; remaining > 0 && mismatchCount < 10; remaining -= programsPerBatch {
				commands := make([][]string, min(remaining, programsPerBatch))
				for index := range commands {
					// Each statement has its own line, so that the lines of errors differ.
					program := strings.ReplaceAll(rules.expandRule(random, kind, 0, true), "; ", ";\n")
					commands[index] = []string{"eval", string(prelude) + program + "\nreturn trace", "1", "lua-" + kind}
				}
				expected, actual := runBatch(t, valkeyAddress, commands), runBatch(t, getSharedSidecar(t).RedisAddress, commands)
				for index, command := range commands {
					if expected[index].Type != '*' || !reflect.DeepEqual(actual[index], expected[index]) {
						mismatchCount++
						actualPart, expectedPart := findFirstDifference(actual[index], expected[index])
						t.Errorf("emitted %.300s, expected %.300s, in the program\n%s", actualPart, expectedPart, command[1][len(prelude):])
					}
				}
			}
		})
	}
}

// runBatch uses a new connection, so that a long run does not reach the deadline of one.
func runBatch(t *testing.T, address string, commands [][]string) []reply {
	client := dialRedis(t, address)
	defer client.Close()
	replies, err := client.runPipeline(commands...)
	requireNoError(t, err)
	return replies
}

func findFirstDifference(actual, expected reply) (actualPart, expectedPart reply) {
	for index, element := range actual.Elements[:min(len(actual.Elements), len(expected.Elements))] {
		if !reflect.DeepEqual(element, expected.Elements[index]) {
			return element, expected.Elements[index]
		}
	}
	return actual, expected
}
