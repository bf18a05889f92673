package resp

import (
	"strings"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"

	"github.com/kiwave/kvgate/internal/redis/resp3"
)

// runScript handles the subcommands of SCRIPT.
func (s *clientState) runScript(arguments [][]byte) {
	switch cache := s.server.scripts; {
	case hasSubcommand(arguments, "load") && len(arguments) == 3:
		if script, message := cache.LoadScript(arguments[2]); message != "" {
			s.reject(message)
		} else {
			s.reply(rediscmd.AppendBulk(nil, script.SHA1))
		}
	case hasSubcommand(arguments, "exists") && len(arguments) > 2:
		var elements []any
		for _, sha1 := range arguments[2:] {
			if elements = append(elements, 0); cache.FindScript(strings.ToLower(string(sha1))) != nil {
				elements[len(elements)-1] = 1
			}
		}
		s.reply(resp3.EncodeAggregate(rediscmd.TypeArray, elements...))
	case hasSubcommand(arguments, "flush") && (len(arguments) == 2 ||
		len(arguments) == 3 && (rediscmd.IsKeyword(arguments[2], "sync") || rediscmd.IsKeyword(arguments[2], "async"))):
		cache.RemoveScripts()
		s.reply(okReply)
	default:
		s.replyUnknownSubcommand(arguments)
	}
}
