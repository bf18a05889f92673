package resp

import (
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kiwave/kvgate/internal/rediscmd"
	"github.com/kiwave/kvgate/internal/redisscript"
)

const maxScriptCacheBytes = 32 << 20

// A scriptCache has the most recently used scripts by SHA-1. It is safe for concurrent use.
type scriptCache struct {
	// compilerMutex bounds the memory of compilation.
	compilerMutex sync.Mutex
	mutex         sync.Mutex
	scripts       *simplelru.LRU[string, *redisscript.Script]
	sizeBytes     int
}

func newScriptCache() *scriptCache {
	cache := &scriptCache{}
	// NewLRU fails only for a size below 1.
	cache.scripts, _ = simplelru.NewLRU(math.MaxInt, func(_ string, evicted *redisscript.Script) { cache.sizeBytes -= evicted.SizeBytes })
	return cache
}

func (c *scriptCache) findScript(sha1 string) *redisscript.Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	script, _ := c.scripts.Get(sha1)
	return script
}

// loadScript returns the compiled source, or an error reply.
func (c *scriptCache) loadScript(source []byte) (_ *redisscript.Script, message string) {
	if script := c.findScript(redisscript.ComputeSHA1(source)); script != nil {
		return script, ""
	}
	c.compilerMutex.Lock()
	defer c.compilerMutex.Unlock()
	script, err := redisscript.Compile(source)
	if err != nil {
		return nil, "ERR Error compiling script (new function): " + strings.TrimSpace(err.Error())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scripts.Remove(script.SHA1)
	c.scripts.Add(script.SHA1, script)
	for c.sizeBytes += script.SizeBytes; c.sizeBytes > maxScriptCacheBytes; {
		c.scripts.RemoveOldest()
	}
	return script, ""
}

func (c *scriptCache) removeScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scripts.Purge()
}

func (s *session) runScript(arguments [][]byte) {
	switch cache := s.server.scripts; {
	case hasSubcommand(arguments, "load") && len(arguments) == 3:
		if script, message := cache.loadScript(arguments[2]); message != "" {
			s.reject(message)
		} else {
			s.reply(rediscmd.AppendBulk(nil, script.SHA1))
		}
	case hasSubcommand(arguments, "exists") && len(arguments) > 2:
		var elements []any
		for _, sha1 := range arguments[2:] {
			if elements = append(elements, 0); cache.findScript(strings.ToLower(string(sha1))) != nil {
				elements[len(elements)-1] = 1
			}
		}
		s.reply(encodeAggregate(rediscmd.TypeArray, elements...))
	case hasSubcommand(arguments, "flush") && (len(arguments) == 2 ||
		len(arguments) == 3 && (rediscmd.IsKeyword(arguments[2], "sync") || rediscmd.IsKeyword(arguments[2], "async"))):
		cache.removeScripts()
		s.reply(okReply)
	default:
		s.replyUnknownSubcommand(arguments)
	}
}
