package redis

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// commandTemplates has one line per command shape. A word in capitals is generated, and one that ends
// in ? or + is optional or repeated.
var commandTemplates = strings.Split(strings.TrimSpace(`
get KEY
get KEY
strlen KEY
getrange KEY INDEX INDEX
substr KEY INDEX INDEX
set KEY VALUE
set KEY VALUE SETOPTION+
set KEY VALUE SETOPTION+
setnx KEY VALUE
setex KEY SECONDS VALUE
psetex KEY MILLISECONDS VALUE
getset KEY VALUE
getdel KEY
getex KEY GETEXOPTION? GETEXOPTION?
delifeq KEY VALUE
append KEY VALUE
setrange KEY INDEX VALUE
incr KEY
decr KEY
incrby KEY INTEGER
decrby KEY INTEGER
incrbyfloat KEY FLOAT
mget KEY+
exists KEY+
touch KEY+
mset PAIR+
msetnx TAGGEDPAIR+
del KEY+
unlink KEY+
type KEY
expire KEY SECONDS CONDITION? CONDITION?
pexpire KEY MILLISECONDS CONDITION?
expireat KEY TIME CONDITION?
pexpireat KEY TIMEMS CONDITION?
ttl KEY
pttl KEY
expiretime KEY
pexpiretime KEY
persist KEY
hset KEY FIELDPAIR+
hset KEY FIELDPAIR+
hset KEY FIELDPAIR+ FIELD?
hmset KEY FIELDPAIR+
hsetnx KEY FIELD VALUE
hget KEY FIELD
hmget KEY FIELD+
hdel KEY FIELD+
hexists KEY FIELD
hstrlen KEY FIELD
hlen KEY
hgetall KEY
hkeys KEY
hvals KEY
hincrby KEY FIELD INTEGER
hincrbyfloat KEY FIELD FLOAT
hscan KEY 0 match PATTERN
ping VALUE?
echo VALUE`), "\n")

// listTemplates is like commandTemplates. LSET has only small indexes, because Valkey accepts -2^63 as 0.
var listTemplates = strings.Split(strings.TrimSpace(`
lpush KEY ELEMENT+ ELEMENT+
rpush KEY ELEMENT+ ELEMENT+
rpush KEY VALUE+
lpushx KEY ELEMENT+
rpushx KEY ELEMENT+
lpop KEY INDEX?
rpop KEY INDEX? INTEGER?
llen KEY
lindex KEY OFFSET
lset KEY INDEX ELEMENT
lrange KEY OFFSET OFFSET
lrange KEY 0 -1
lrange KEY 0 -1
ltrim KEY OFFSET OFFSET
lrem KEY INDEX ELEMENT
linsert KEY SIDE ELEMENT ELEMENT
lpos KEY ELEMENT LPOSOPTION? LPOSOPTION? LPOSOPTION?
lmove TAGGEDKEY TAGGEDKEY END END
rpoplpush TAGGEDKEY TAGGEDKEY
del KEY`), "\n")

var (
	integerTexts = []string{"0", "1", "-1", "7", "-300", "9223372036854775807", "-9223372036854775808", "9223372036854775808", "01", "+1", " 1", ""}
	floatTexts   = []string{"0.1", "-2.5", "3", "1e3", "5.0e-3", ".5", "1e-20", "123456789.123456789", "1e30", "1e5000", "inf", "-inf", "nan", "1 ", "", "x"}
	otherTexts   = []string{"a", "text", "\x00\xff\r\n", "$-1\r\n", strings.Repeat("long", 300)}
	fieldNames   = []string{"f", "f1", "f2", "g", "\x00", "\xff", "a/b", "*"}
	globPatterns = []string{"*", "f*", "f?", "?", "[fg]*", "[^f]", "[a-f]*", `\*`, "*/*", "*1", "[", "f[", "**2", "[g-f]"}
)

// A generator produces commands on few keys, so that they meet every type, value and expiry state.
type generator struct {
	random *rand.Rand
	// taggedKeys share a partition. Some are prefixes of others.
	taggedKeys, allKeys []string
	usedDurations       map[int]bool
	// listPercent is the share of list commands in the current pipeline. Lists grow only while it is high.
	listPercent int
}

func newGenerator(seed uint64, prefix string) *generator {
	tag := "{" + prefix + "}"
	taggedKeys := []string{tag, tag + "f", tag + "f1", "x" + tag}
	return &generator{
		random: rand.New(rand.NewPCG(seed, 0)), usedDurations: map[int]bool{},
		taggedKeys: taggedKeys, allKeys: append([]string{prefix, prefix + ":a", prefix + "{}\x00"}, taggedKeys...),
	}
}

func (g *generator) pickText(texts ...string) string {
	return texts[g.random.IntN(len(texts))]
}

// generateExpiry returns invalid, past or distant times. The distant ones differ by over expiryTolerance,
// so no reply depends on when a server runs the command.
func (g *generator) generateExpiry(baseSeconds, unitsPerSecond int) string {
	if g.random.IntN(5) == 0 {
		return g.pickText("0", "-1", "x", "9223372036854775808", "-9223372036854775808")
	}
	if baseSeconds > 0 && g.random.IntN(8) == 0 {
		return "5"
	}
	step := 1 + g.random.IntN(1_000_000)
	for g.usedDurations[step] {
		step++
	}
	g.usedDurations[step] = true
	return strconv.Itoa((baseSeconds + step*1000) * unitsPerSecond)
}

func (g *generator) expandWord(word string, keys []string) []string {
	const distantUnixSeconds = 8_000_000_000
	expand := func(templates ...string) []string { return g.expandTemplate(g.pickText(templates...), keys) }
	choices := map[string][]string{
		"KEY": keys, "TAGGEDKEY": g.taggedKeys, "FIELD": fieldNames, "INTEGER": integerTexts, "FLOAT": floatTexts, "PATTERN": globPatterns,
		"INDEX": {"0", "1", "3", "-1", "-2", "-100", "40", "x"}, "CONDITION": {"NX", "xx", "GT", "lt", "gt", "LT", "other"},
		"ELEMENT": {"a", "a", "b", "", "*-1\r\n"}, "SIDE": {"before", "AFTER", "after", "x"}, "END": {"left", "LEFT", "right", "RIGHT", "x"},
		"VALUE": [][]string{integerTexts[:5], integerTexts, floatTexts, otherTexts}[g.random.IntN(4)],
	}
	switch word {
	case "SECONDS":
		return []string{g.generateExpiry(0, 1)}
	case "MILLISECONDS":
		return []string{g.generateExpiry(0, 1000)}
	case "TIME":
		return []string{g.generateExpiry(distantUnixSeconds, 1)}
	case "TIMEMS":
		return []string{g.generateExpiry(distantUnixSeconds, 1000)}
	case "OFFSET":
		return expand("INDEX", "INDEX", "INDEX", "INTEGER")
	case "LPOSOPTION":
		return expand("rank INDEX", "RANK -1", "count INDEX", "count 0", "maxlen INDEX", "rank")
	case "PAIR":
		return expand("KEY VALUE")
	case "TAGGEDPAIR":
		return expand("TAGGEDKEY VALUE")
	case "FIELDPAIR":
		return expand("FIELD VALUE")
	case "SETOPTION":
		return expand("nx", "XX", "get", "get", "keepttl", "ifeq VALUE", "GETEXOPTION", "GETEXOPTION")
	case "GETEXOPTION":
		return expand("ex SECONDS", "Px MILLISECONDS", "exat TIME", "pxat TIMEMS", "persist", "ex")
	}
	if texts, found := choices[word]; found {
		return []string{g.pickText(texts...)}
	}
	return []string{word}
}

func (g *generator) expandTemplate(template string, keys []string) (command []string) {
	for word := range strings.FieldsSeq(template) {
		count := 1
		if strings.HasSuffix(word, "?") {
			count = g.random.IntN(2)
		} else if strings.HasSuffix(word, "+") {
			count += g.random.IntN(3)
		}
		for range count {
			command = append(command, g.expandWord(strings.TrimRight(word, "?+"), keys)...)
		}
	}
	return command
}

func (g *generator) generateCommand(keys []string) []string {
	templates := commandTemplates
	if g.random.IntN(100) < g.listPercent {
		templates = listTemplates
	}
	command := g.expandTemplate(g.pickText(templates...), keys)
	if g.random.IntN(60) == 0 && command[0] != "hscan" {
		command = command[:max(len(command)-1, 1)]
	}
	return command
}

// generatePipeline returns up to about 30 commands, in which every transaction is closed.
func (g *generator) generatePipeline() (commands [][]string) {
	g.listPercent = []int{10, 90}[g.random.IntN(2)]
	for range 1 + g.random.IntN(30) {
		if g.random.IntN(12) > 0 {
			commands = append(commands, g.generateCommand(g.allKeys))
			continue
		}
		commands = append(commands, []string{"multi"})
		for range g.random.IntN(6) {
			if command := g.generateCommand(g.taggedKeys); command[0] != "hscan" {
				commands = append(commands, command)
			}
		}
		commands = append(commands, []string{g.pickText("exec", "exec", "exec", "EXEC", "discard")})
	}
	return commands
}
