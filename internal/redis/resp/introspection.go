package resp

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
)

// configParameters are the Redis parameters that have a true equivalent.
var configParameters = [][2]string{
	{"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", "1"},
	{"maxmemory", "0"}, {"maxmemory-policy", "noeviction"}, {"save", ""}, {"timeout", "0"},
}

func (s *clientState) runConfig(arguments [][]byte) {
	if !rediscmd.IsKeyword(arguments[1], "get") || len(arguments) < 3 {
		s.replyUnknownSubcommand(arguments)
		return
	}
	var pairs []any
	for _, parameter := range configParameters {
		if slices.ContainsFunc(arguments[2:], func(pattern []byte) bool {
			return len(pattern) <= rediscmd.MaxPatternBytes && rediscmd.MatchGlob(resp3.FoldName(pattern), []byte(parameter[0]))
		}) {
			pairs = append(pairs, parameter[0], parameter[1])
		}
	}
	s.reply(resp3.EncodeAggregate(rediscmd.TypeMap, pairs...))
}

func (s *clientState) runTime([][]byte) {
	now := time.Now()
	s.reply(resp3.EncodeAggregate(rediscmd.TypeArray, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000)))
}

func (s *clientState) runInfo(arguments [][]byte) {
	isRequested := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			return slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return rediscmd.IsKeyword(argument, name) })
		})
	}
	var sections []string
	for _, section := range s.server.listInfoSections() {
		if len(arguments) == 1 || isRequested(section[0], "all", "default", "everything") {
			sections = append(sections, "# "+strings.Join(section, "\r\n")+"\r\n")
		}
	}
	s.reply(encodeVerbatim(strings.Join(sections, "\r\n")))
}

// listInfoSections returns the title and the lines of each section.
func (s *Server) listInfoSections() [][]string {
	format := func(name string, value any) string { return fmt.Sprintf("%s:%v", name, value) }
	return [][]string{
		{
			"Server", format("redis_version", redisVersion), "redis_mode:standalone", "server_name:kvgate", format("kvgate_version", s.options.Version),
			format("process_id", os.Getpid()), format("uptime_in_seconds", int(time.Since(s.startedAt).Seconds())),
		},
		{"Clients", format("connected_clients", s.countConnections()), format("maxclients", s.options.MaxConnections)},
		{"Persistence", "loading:0"},
		{
			"Stats", format("total_connections_received", s.stats.connectionCount.Load()),
			format("total_commands_processed", s.stats.commandCount.Load()), format("rejected_connections", s.stats.refusedConnectionCount.Load()),
		},
		{"Replication", "role:master"},
		{"Cluster", "cluster_enabled:0"},
	}
}

func (s *clientState) runCommand(arguments [][]byte) {
	descriptions := describeCommands()
	names := slices.Sorted(maps.Keys(descriptions))
	var elements []any
	switch {
	case len(arguments) == 1 || len(arguments) == 2 && rediscmd.IsKeyword(arguments[1], "info"):
		for _, name := range names {
			elements = append(elements, descriptions[name])
		}
	case rediscmd.IsKeyword(arguments[1], "info"):
		for _, name := range arguments[2:] {
			elements = append(elements, descriptions[string(resp3.FoldName(name))])
		}
	case len(arguments) == 2 && rediscmd.IsKeyword(arguments[1], "list"):
		for _, name := range names {
			elements = append(elements, name)
		}
	case len(arguments) == 2 && rediscmd.IsKeyword(arguments[1], "count"):
		s.reply(rediscmd.AppendInteger(nil, int64(len(names))))
		return
	default:
		// After this error for COMMAND DOCS, redis-cli uses its built-in help.
		s.replyUnknownSubcommand(arguments)
		return
	}
	s.reply(resp3.EncodeAggregate(rediscmd.TypeArray, elements...))
}

// describeCommands returns the encoded entry of COMMAND for each name.
func describeCommands() map[string]any {
	descriptions := map[string]any{}
	describe := func(name string, arity int, flag string, firstKey, lastKey, keyStep int) {
		emptySet := resp3.EncodeAggregate(rediscmd.TypeSet)
		descriptions[name] = resp3.EncodeAggregate(rediscmd.TypeArray, name, arity, resp3.EncodeAggregate(rediscmd.TypeSet, rediscmd.AppendStatus(nil, flag)),
			firstKey, lastKey, keyStep, emptySet, emptySet, emptySet, emptySet)
	}
	for _, command := range rediscmd.ListCommands() {
		flag := "readonly"
		if command.IsWrite() {
			flag = "write"
		}
		switch command.KeyStep {
		case rediscmd.NoKeys:
			describe(command.Name, command.Arity, "fast", 0, 0, 0)
		case rediscmd.TwoKeys:
			describe(command.Name, command.Arity, flag, 1, 2, 1)
		case 0:
			describe(command.Name, command.Arity, flag, 1, 1, 1)
		default:
			describe(command.Name, command.Arity, flag, 1, -1, command.KeyStep)
		}
	}
	for name, command := range sessionCommands {
		describe(name, command.arity, "noscript", 0, 0, 0)
	}
	describe("hscan", sessionCommands["hscan"].arity, "readonly", 1, 1, 1)
	return descriptions
}
