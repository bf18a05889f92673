package scriptrun

import (
	"bytes"
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/redisscript"
)

// A Script is what a pending command keeps of a script. Its code is many times larger than its source, so only the cache
// and the runs hold that.
type Script struct {
	SHA1      string
	Source    []byte
	codeBytes int
	// Placement is what a sidecar knows about running the script on a leader.
	Placement Placement

	// Cache.mutex guards these fields. code is nil after the eviction.
	code *redisscript.Script
	// runCount is the number of runs that use the cache's code. evictedCharge covers that code from its eviction until they end.
	runCount      int
	evictedCharge quota.Charge
}

// A Cache has the most recently used scripts by SHA-1. It is safe for concurrent use.
type Cache struct {
	// compilerMutex bounds the memory of compilation.
	compilerMutex         sync.Mutex
	mutex                 sync.Mutex
	scripts               *simplelru.LRU[string, *Script]
	sizeBytes, limitBytes int
}

// NewCache returns an empty cache for limitBytes of sources and code.
func NewCache(limitBytes int) *Cache {
	cache := &Cache{limitBytes: limitBytes}
	// NewLRU fails only for a size below 1.
	cache.scripts, _ = simplelru.NewLRU(math.MaxInt, func(_ string, evicted *Script) {
		cache.sizeBytes -= len(evicted.Source) + evicted.codeBytes
		if evicted.code = nil; evicted.runCount > 0 {
			evicted.evictedCharge.Add(evicted.codeBytes)
		}
	})
	return cache
}

// FindScript returns nil if the cache has no script with sha1.
func (c *Cache) FindScript(sha1 string) *Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	script, _ := c.scripts.Get(sha1)
	return script
}

func (c *Cache) compileSource(source []byte) (*redisscript.Script, error) {
	c.compilerMutex.Lock()
	defer c.compilerMutex.Unlock()
	return redisscript.Compile(source)
}

// LoadScript returns the script with source, or an error reply.
func (c *Cache) LoadScript(source []byte) (_ *Script, message string) {
	sha1 := redisscript.ComputeSHA1(source)
	if script := c.FindScript(sha1); script != nil {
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
	script := &Script{SHA1: sha1, Source: bytes.Clone(source), codeBytes: code.SizeBytes, code: code}
	script.Placement.isCandidate = len(source) <= maxLeaderSourceBytes && namesWriteCommand(source)
	c.scripts.Add(sha1, script)
	for c.sizeBytes += len(source) + script.codeBytes; c.sizeBytes > c.limitBytes; {
		c.scripts.RemoveOldest()
	}
	return script, ""
}

// invokeScript runs script. If the cache has evicted it, the run compiles it again and reserves the memory for that.
// pool is charged if the eviction happens during the run.
func (c *Cache) invokeScript(script *Script, pool *quota.Pool, invocation redisscript.Invocation) (reply []byte, err error) {
	code := c.acquireCode(script, pool)
	if code != nil {
		defer c.releaseCode(script)
	} else if !invocation.Reserve(script.codeBytes) {
		return nil, redisscript.ErrMemoryRefused
	} else if code, err = c.compileSource(script.Source); err != nil {
		return nil, err
	}
	return code.Run(invocation)
}

// acquireCode returns nil after the eviction of script. Otherwise releaseCode must follow.
func (c *Cache) acquireCode(script *Script, pool *quota.Pool) *redisscript.Script {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if script.code != nil {
		script.runCount, script.evictedCharge.Pool = script.runCount+1, pool
	}
	return script.code
}

func (c *Cache) releaseCode(script *Script) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if script.runCount--; script.runCount == 0 {
		script.evictedCharge.Release()
	}
}

// RemoveScripts empties the cache.
func (c *Cache) RemoveScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scripts.Purge()
}
