package resp

import (
	"bytes"
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/redisscript"
)

const maxScriptCacheBytes = 32 << 20

// A loadedScript is what a pending command keeps of a script. Its code is many times larger than its source, so only the cache
// and the runs hold that.
type loadedScript struct {
	sha1      string
	source    []byte
	codeBytes int

	// scriptCache.mutex guards these fields. code is nil after the eviction.
	code *redisscript.Script
	// runCount is the number of runs that use the cache's code. evictedCharge covers that code from its eviction until they end.
	runCount      int
	evictedCharge quota.Charge
}

// A scriptCache has the most recently used scripts by SHA-1. It is safe for concurrent use.
type scriptCache struct {
	// compilerMutex bounds the memory of compilation.
	compilerMutex sync.Mutex
	mutex         sync.Mutex
	scripts       *simplelru.LRU[string, *loadedScript]
	sizeBytes     int
}

func newScriptCache() *scriptCache {
	cache := &scriptCache{}
	// NewLRU fails only for a size below 1.
	cache.scripts, _ = simplelru.NewLRU(math.MaxInt, func(_ string, evicted *loadedScript) {
		cache.sizeBytes -= len(evicted.source) + evicted.codeBytes
		if evicted.code = nil; evicted.runCount > 0 {
			evicted.evictedCharge.Add(evicted.codeBytes)
		}
	})
	return cache
}

func (c *scriptCache) findScript(sha1 string) *loadedScript {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	script, _ := c.scripts.Get(sha1)
	return script
}

func (c *scriptCache) compileSource(source []byte) (*redisscript.Script, error) {
	c.compilerMutex.Lock()
	defer c.compilerMutex.Unlock()
	return redisscript.Compile(source)
}

// loadScript returns the script with source, or an error reply.
func (c *scriptCache) loadScript(source []byte) (_ *loadedScript, message string) {
	sha1 := redisscript.ComputeSHA1(source)
	if script := c.findScript(sha1); script != nil {
		return script, ""
	}
	code, err := c.compileSource(source)
	if err != nil {
		return nil, "ERR Error compiling script (new function): " + strings.TrimSpace(err.Error())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if script, isLoaded := c.scripts.Get(sha1); isLoaded {
		return script, ""
	}
	script := &loadedScript{sha1: sha1, source: bytes.Clone(source), codeBytes: code.SizeBytes, code: code}
	c.scripts.Add(sha1, script)
	for c.sizeBytes += len(source) + script.codeBytes; c.sizeBytes > maxScriptCacheBytes; {
		c.scripts.RemoveOldest()
	}
	return script, ""
}

// invokeScript runs script. If the cache has evicted it, the run compiles it again and reserves the memory for that.
// pool is charged if the eviction happens during the run.
func (c *scriptCache) invokeScript(script *loadedScript, pool *quota.Pool, invocation redisscript.Invocation) (reply []byte, err error) {
	code := c.acquireCode(script, pool)
	if code != nil {
		defer c.releaseCode(script)
	} else if !invocation.Reserve(script.codeBytes) {
		return nil, redisscript.ErrMemoryRefused
	} else if code, err = c.compileSource(script.source); err != nil {
		return nil, err
	}
	return code.Run(invocation)
}

// acquireCode returns nil after the eviction of script. Otherwise releaseCode must follow.
func (c *scriptCache) acquireCode(script *loadedScript, pool *quota.Pool) *redisscript.Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if script.code != nil {
		script.runCount, script.evictedCharge.Pool = script.runCount+1, pool
	}
	return script.code
}

func (c *scriptCache) releaseCode(script *loadedScript) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if script.runCount--; script.runCount == 0 {
		script.evictedCharge.Release()
	}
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
			s.reply(rediscmd.AppendBulk(nil, script.sha1))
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
