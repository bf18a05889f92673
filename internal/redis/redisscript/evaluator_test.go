package redisscript

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
)

// TestResultsEqualLuas needs no Valkey. Each expected text is Valkey 9.1's result.
func TestResultsEqualLuas(t *testing.T) {
	for _, test := range []struct{ source, expected string }{
		{"local x = 9 x = ARGV[1] and tonumber(ARGV[1]) return x", "nil"},
		{"local ok = true for i = 1, 2 do ok = tonumber('x') and ok end return ok", "nil"},
		{"local n = 0 local function add() n = n + 1 end pcall(error, 'x') add() return n", "1"},
		{"local f pcall(function() local j = 7 f = function() return j end error('x') end) local a, b = 1, 2 return f()", "7"},
		{"local function f(id, title) if not title then title = 'Chat ' .. id end return title end return f(7)", "Chat 7"},
		{"local t, n = {4, 5}, 0 for k, v in next, t do n = n + v end for k, v in next, t do n = n + v end return n", "18"},
		{"return #{'first', n = tonumber('7')}", "1"},
		{"return #{" + strings.Repeat("1, ", 50) + "tonumber('51')}", "51"},
		{"local tonumber = function(x) return tonumber(x) end return tonumber('5')", "5"},
		{"local function f(...) local a, b = 7, 8 a = (...) return b end return f(1, 2)", "8"},
		{"local function f(n) if n == 0 then return 0 end pcall(nil) return 1 + f(n - 1) end return f(40)", "40"},
		{"local n = 1 local function f() n = 10 return 1 end return n + f()", "11"},
		{"local function f(...) return arg.n .. arg[2] end return f('a', 'b')", "2b"},
		{"local function f() error('x', 2) end\nreturn select(2, pcall(function()\nf() end))", "user_script:3: x"},
		{"local n = 0 " + "if n == 1 then " + strings.Repeat("elseif n == 1 then ", 1000) + "else return 1 end", "1"},
		{"local t = {} t[1000] = 1 table.insert(t, 'a') return t[1]", "a"},
		{"local t, n = {1, 2, x = 1, y = 2}, 0 for k in pairs(t) do n = n + 1 if k == 2 then table.remove(t) end end return n", "4"},
		{"local t = {'b1', 'a1', 'b2', 'a2', 'b3'} table.sort(t, function(a, b) return a:byte() < b:byte() end) return table.concat(t)", "a2a1b1b2b3"},
		{"return math.floor(math.log10(1000))", "3"},
		{"return string.format('%.17g', 1.1 ^ 10)", "2.5937424601000023"},
		{"return 7 % 0.7", "0"},
	} {
		reply, err := runSource(t, "return tostring((function() "+test.source+" end)())", time.Minute, grantMemory)
		if reply != fmt.Sprintf("$%d\r\n%s\r\n", len(test.expected), test.expected) {
			t.Errorf("%.200s returned %q with error=%v, expected %q", test.source, reply, err, test.expected)
		}
	}
}

// Scripts compare the JSON that they encode with stored text, so the order of its fields must be the same in every sidecar and release.
func TestFieldsKeepTheirInsertionOrder(t *testing.T) {
	const source = "local t = {z = 1, a = 2, m = 3} t.b, t.a = 4, nil for i = 1, 3 do t['k' .. i] = i end return cjson.encode(t)"
	if reply, err := runSource(t, source, time.Minute, grantMemory); !strings.Contains(reply, `{"z":1,"m":3,"b":4,"k1":1,"k2":2,"k3":3}`) {
		t.Errorf("reply=%q with error=%v, expected the order of insertion", reply, err)
	}
}

func TestStackOverflowCannotBeCaught(t *testing.T) {
	for _, source := range []string{
		"local function f() return 1 + f() end pcall(f)",
		"local function f() return xpcall(f, f) end while true do f() end",
		"local function f() pcall(f) end f()",
		"local function f(...) f(1, unpack({}, 1, 7000), ...) end pcall(f)",
		"local t = setmetatable({}, {__index = function(t, k) return t[k] + 1 end}) pcall(function() return t.x end)",
	} {
		if reply, err := runSource(t, source, time.Minute, grantMemory); !errors.Is(err, errStackOverflow) {
			t.Errorf("%s returned %q with error=%v, expected %v", source, reply, err, errStackOverflow)
		}
	}
}

func measureHeapAndStacks() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// TestReservationsCoverMemory measures each script at its call of redis.call.
func TestReservationsCoverMemory(t *testing.T) {
	recurse := func(before, after string) string {
		return "local t = {} local function f(n) if n == 0 then redis.call('x') end " + before + "f(n - 1)" + after + " end f(300)"
	}
	nest := func(prefix, opening, closing string) string {
		return recurse(prefix+strings.Repeat(opening, 50), strings.Repeat(closing, 50))
	}
	for _, source := range []string{
		nest("local x = ", "{", "}"), nest("local x = ", "{x = ", "}"), nest("local x = ", "1 + (", ")"), nest("local x = ", "type(", ")"), nest("local x = ", "('a'):rep(", ")"),
		nest("local x = ", "(", " .. 'a')"), nest("", "for _ in ipairs{1} do ", " end"), nest("", "for i = 1, 1 do ", " end"), nest("", "repeat ", " until true"),
		recurse(strings.Repeat("local a = n + 0.5 ", 190), ""), recurse("('a'):gsub('.', function() ", " end)"), recurse("table.sort({1, 2}, function() ", " end)"),
		"local t = {1} for i = 1, 1e5 do table.insert(t, #t, i) end redis.call('x')",
		"local t = {} for i = 1, 1e5 do t[i + 0.5] = nil end for i = 1, 2^16 + 1 do t[tostring(i)] = tostring(i) end redis.call('x')",
		"local t = {} for i = 1, 2e4 do t[i] = {} t[i][tostring(i)] = nil end redis.call('x')",
		"local t = {} for i = 1, 2e4 do t[i] = {a = nil, b = nil, c = nil, d = nil, e = nil} end redis.call('x')",
		"local t, p = {}, ('()'):rep(32) for i = 1, 1e4 do t[i] = ('a'):gmatch(p) t[i]() end redis.call('x')",
		"local t = {} for i = 1, 2e4 do local a, b, c = i, i, i t[i] = function() return a, b, c end end redis.call('x')",
	} {
		script, err := Compile([]byte(source))
		if err != nil {
			t.Fatal(err)
		}
		// A new goroutine has no stack from an earlier script.
		t.Run("", func(t *testing.T) {
			baseBytes, reservedBytes, usedBytes := measureHeapAndStacks(), reservationBytes, 0
			_, err := script.Run(Invocation{
				TimeLimit: time.Minute,
				Reserve:   func(sizeBytes int) bool { reservedBytes += sizeBytes; return true },
				Call: func([][]byte) (func() Token, error) {
					usedBytes = measureHeapAndStacks() - baseBytes
					return nil, errors.ErrUnsupported
				},
			})
			if !errors.Is(err, errors.ErrUnsupported) || usedBytes > 2*reservedBytes {
				t.Errorf("%.150s: used_bytes=%d with error=%v, expected at most twice reserved_bytes=%d", source, usedBytes, err, reservedBytes)
			}
		})
	}
}

func TestSizeBytesCoversCompiledScript(t *testing.T) {
	const copyCount = 20
	for _, statement := range []string{
		"a=a ", "a,a,a=a ", "a.b=a ", "a[a]=a ", "a() ", "a:b() ", "b=b ", "a=a+a*a ", "a=a..a..a ", "a={a,a,b=a} ", "a=-#a ", "do end ", "do local a,b end ", "if a then end ",
		"if a then elseif a then end ", "while a do end ", "for a=a,a do end ", "for a in a do end ", "do return end ", "function a:b(...) return function() return a end end ",
	} {
		source := []byte("local a " + strings.Repeat(statement, 100))
		baseBytes, scripts := measureLiveHeap(), make([]*Script, copyCount)
		for index := range scripts {
			var err error
			if scripts[index], err = Compile(source); err != nil {
				t.Fatal(err)
			}
		}
		if usedBytes := (measureLiveHeap() - baseBytes) / copyCount; usedBytes > scripts[0].SizeBytes {
			t.Errorf("%s: used_bytes=%d, expected at most SizeBytes=%d", statement, usedBytes, scripts[0].SizeBytes)
		}
	}
}

// Each script would run for minutes without a loop or a call of a Lua function.
func TestTimeLimitInterruptsStraightCode(t *testing.T) {
	const prelude = "local s, r, t = ('1'):rep(1e7), ('1'):rep(1e7), {x = 1} "
	for _, source := range []string{
		strings.Repeat("r=s+s ", 10000), strings.Repeat("for i=s,s,s do end ", 3000), "math.max(s" + strings.Repeat(",s", 20000) + ")",
		"s = ('0'):rep(1e7) string.char(s" + strings.Repeat(",s", 20000) + ")", "string.format(('%.0d'):rep(20000)" + strings.Repeat(",s", 20000) + ")",
	} {
		start := time.Now()
		if _, err := runSource(t, prelude+source, 20*time.Millisecond, grantMemory); err == nil || !strings.Contains(err.Error(), "time limit") || time.Since(start) > time.Minute {
			t.Errorf("%.40s: error=%v after %s, expected the time limit", source, err, time.Since(start))
		}
	}
}
