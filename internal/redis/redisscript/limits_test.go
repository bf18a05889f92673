package redisscript

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"
)

func runSource(t *testing.T, source string, timeLimit time.Duration, reserve func(int) bool) (string, error) {
	t.Helper()
	script, err := Compile([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	reply, err := script.Run(Invocation{TimeLimit: timeLimit, Reserve: reserve})
	return string(reply), err
}

func grantMemory(int) bool { return true }

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestMemoryLimitBoundsTheHeap(t *testing.T) {
	const prelude = "local s, t, big = 'x', {}, string.rep('x', 1e6) "
	for _, source := range []string{
		"pcall(string.rep, big, 1e18)",
		"while true do s = s .. s end",
		"for i = 1, 1e9 do t[i] = i end",
		"for i = 1, 1e9 do t[-i] = i end",
		"for i = 1, 1e9 do t[tostring(i)] = i end",
		"for i = 1, 1e9 do t[-i] = i t[-i] = nil end",
		"for i = 1, 1e9 do table.insert(t, big:upper()) end",
		"for i = 1, 1e9 do rawset(t, i + 0.5, i) end",
		"for i = 1, 1e9 do t[i] = select(2, pcall(error, big)) end",
		"while true do t = {t} end",
		"while true do t = {a = t} end",
		"while true do t = {[t] = t, [s] = t} end",
		"while true do t = {t, [200000] = 1} end",
		"while true do t = {t} t[200000] = 1 end",
		"while true do t = {t} table.insert(t, 200000, 1) end",
		"while true do t = {t} t.a = 1 t[true] = 1 end",
		"while true do t = {t} function t.f() end end",
		"while true do t = {t, big:byte(1, 5000)} end",
		"while true do local previous = t t = function() return previous end end",
		"for i = 1, 1000 do t[i] = big end table.concat(t)",
		"for i = 1, 1000 do t[i] = big end string.format(('%s'):rep(1000), unpack(t))",
		"big:gsub('.', big)",
		"t = {big} for i = 1, 50 do t = {t, t} end cjson.encode(t)",
		"cjson.decode('[' .. ('{\"a\":[]},'):rep(1e6) .. '1]')",
	} {
		baseBytes, reservedBytes, heapBytes := measureLiveHeap(), 0, 0
		_, err := runSource(t, prelude+source, time.Minute, func(sizeBytes int) bool {
			if reservedBytes += sizeBytes; heapBytes == 0 && reservedBytes > MaxAllocatedBytes*9/10 {
				heapBytes = measureLiveHeap()
			}
			return true
		})
		if !errors.Is(err, errMemoryLimit) || heapBytes-baseBytes > 2*MaxAllocatedBytes {
			t.Errorf("%s: error=%v with a live heap of %d bytes, expected the memory limit", source, err, heapBytes-baseBytes)
		}
	}
	if _, err := runSource(t, prelude, time.Minute, func(int) bool { return false }); !errors.Is(err, ErrMemoryRefused) {
		t.Errorf("error=%v without a reservation, expected %v", err, ErrMemoryRefused)
	}
}

func TestTimeLimitInterruptsScript(t *testing.T) {
	for _, source := range []string{
		"while true do end",
		"while true do pcall(function() while true do end end) end",
		"local depth = 0 local function f() if depth < 100 then depth = depth + 1 xpcall(f, f) depth = depth - 1 end error() end while true do pcall(f) end",
		"local function f() return f() end f()",
		"string.find(('a'):rep(100), ('a*'):rep(30) .. 'b')",
		"string.find(('('):rep(1e6), '%b()')",
		"table.insert({}, -2e9, 1)",
	} {
		if _, err := runSource(t, source, 20*time.Millisecond, grantMemory); err == nil || !strings.Contains(err.Error(), "time limit") {
			t.Errorf("%s: error=%v, expected the time limit", source, err)
		}
	}
}

func TestRecursionAndEscapesFail(t *testing.T) {
	for _, source := range []string{
		"local function f() return 1 + f() end f()",
		"local function f(...) return f(1, ...) end pcall(f)",
		"local function f(...) return f(1, ...) end f()",
		"local function f() string.gsub('a', '.', f) end f()",
		"return setmetatable({}, {__index = function(t, k) return t[k] + 1 end}).x",
		"local t = {} t[1] = t return t",
		"local t = {('x'):rep(1000)} for i = 1, 50 do t = {t, t} end return t",
		"string.find(('a'):rep(1e5), ('a?'):rep(1e5))",
		"cjson.decode(('['):rep(1e6))",
		"unpack({}, 1, 1e9)",
		"setmetatable(_G, nil)", "setmetatable(cjson.null, {})", "getmetatable('').__index = nil",
		"return os", "return io", "return debug", "return require", "return dofile", "return loadstring", "return getfenv", "return coroutine", "return print",
	} {
		if reply, err := runSource(t, source, time.Minute, grantMemory); !errors.Is(err, errReplyLimit) && !errors.Is(err, errStackOverflow) && !strings.HasPrefix(reply, "-ERR") {
			t.Errorf("%s returned %.100q with error=%v, expected an error reply", source, reply, err)
		}
	}
	for _, source := range []string{
		"return " + strings.Repeat("{", 20000) + strings.Repeat("}", 20000), strings.Repeat("f(function() end) ", 1000), strings.Repeat(" ", MaxSourceBytes+1), "\x1bLua",
	} {
		if _, err := Compile([]byte(source)); err == nil {
			t.Errorf("%.40q compiled, expected an error", source)
		}
	}
}

func TestRunsShareNoState(t *testing.T) {
	for range 2 {
		const source = "local old = {rawget(_G, 'x') == nil, string.len('ab')} rawset(_G, 'x', 1) string.len = nil return old"
		if reply, err := runSource(t, source, time.Minute, grantMemory); reply != "*2\r\n:1\r\n:2\r\n" {
			t.Fatalf("reply=%q with error=%v, expected that of a new state", reply, err)
		}
	}
}
