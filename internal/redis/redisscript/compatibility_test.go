package redisscript

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// Each expected text is Valkey 9.1's result.
func TestEdgeCasesEqualValkeys(t *testing.T) {
	const list = "local function list(t) local s = '' for _, v in pairs(t) do s = s .. v end return s end "
	const mutate = "local a = 1 local function f() a = 10 return 1 end "
	for source, expected := range map[string]string{
		list + "return list{[2] = 'b', [1] = 'a', [3] = 'c'}":                                                       "abc",
		"local t, n = {[3] = 1, [2] = 1, [1] = 1, x = 1}, 0 for k in pairs(t) do t[k], n = nil, n + 1 end return n": "4",
		list + "local t = {[2] = 'b', [4] = 'd', [3] = 'c'} list(t) t[1] = 'a' return list(t)":                      "abcd",
		`return (string.gsub('ab', '\0a', 'x'))`:                                                                    "xaxbx",
		`return string.find('a\0b', '\0b') .. string.find('a\0b', '.\0x') .. tostring(string.find('ab', '\0.'))`:    "21nil",
		"return string.gsub('abc', 'b', '%'):byte(2)":                                                               "0",
		"return rawget(_G, 'cjson') == cjson and rawget(_G, '_G') == _G and rawget(_G, 'pairs') == pairs":           "true",
		"return redis.REDIS_VERSION_NUM >= 0x070000 and redis.set_repl(redis.REPL_ALL)":                             "nil",
		"return getmetatable('').__index == string":                                                                 "true",
		"return string.gfind == string.gmatch and math.mod == math.fmod":                                            "true",
		"return tonumber('ffffffffffffffffffffz', 16)":                                                              "nil",
		"return cjson.encode({[1700000000123] = 'a'})":                                                              `{"1700000000123":"a"}`,
		"--[= \\300 '\nreturn [=[--[=\\300]]]=] .. '\\\\300--[=' --[[ '\\300' ]]":                                   `--[=\300]]\300--[=`,
		mutate + "return (true and a) + f()":                                                                        "11",
		mutate + "return (not 1 or (1 + 1 and 'x' and a)) + f()":                                                    "11",
		mutate + "return (a and a) + f()":                                                                           "2",
	} {
		t.Run("", func(t *testing.T) {
			reply, err := runSource(t, "return tostring((function() "+source+" end)() or nil)", time.Minute, grantMemory)
			if !strings.HasSuffix(reply, "\r\n"+expected+"\r\n") {
				t.Errorf("%s returned %q with error=%v, expected %q", source, reply, err, expected)
			}
		})
	}
	if _, err := Compile([]byte(`return "\256"`)); err == nil {
		t.Error(`the escape \256 compiled, expected an error`)
	}
}

func TestReplyTableOfRESP3IsRefused(t *testing.T) {
	for source, isRefused := range map[string]bool{"{double = 3, 1}": true, "{map = {a = 1}, 1}": true, "{double = 'a', 1}": false, "{map = 'x'}": false} {
		if reply, err := runSource(t, "return "+source, time.Minute, grantMemory); (err != nil) != isRefused {
			t.Errorf("%s returned %q with error=%v, expected is_refused=%t", source, reply, err, isRefused)
		}
	}
}

func TestStringMethodsAreThoseOfTheStringTable(t *testing.T) {
	if reply, err := runSource(t, "function string.twice(s) return 2 * #s end return ('ab'):twice()", time.Minute, grantMemory); reply != ":4\r\n" {
		t.Errorf("reply=%q with error=%v, expected 4", reply, err)
	}
}

func TestArgumentNumbersEqualValkeys(t *testing.T) {
	for value, expected := range map[float64]string{
		1700000007.3606887: "1.7000000073606887e+9", 1700000007.360688: "1700000007.360688", 1.0 / 30000: "3.3333333333333335e-5",
		1 << 62: "4611686018427387904", 1<<62 + 1<<20: "4611686018428436000", 5e18: "5e+18", 1234567890123456789e3: "1234567890123456800000",
		1e-6: "0.000001", 1e-7: "1e-7", 0.001234567: "0.001234567", 0.0001234567: "1.234567e-4", -1234.1234567: "-1234.1234567",
		12345.1234567: "1.23451234567e+4", math.Inf(1): "inf", 0: "0",
	} {
		if text := formatArgumentNumber(value); text != expected {
			t.Errorf("value=%v has the text %q, expected %q", value, text, expected)
		}
	}
}

func TestPlainSearchFindsLongPatterns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	e := &execution{context: t.Context()}
	for range 1000 {
		subject := make([]byte, 300)
		for index := range subject {
			subject[index] = "aaaaaaaaaaaaaaab"[random.IntN(16)]
		}
		start := random.IntN(len(subject))
		pattern := string(subject[start:][:random.IntN(len(subject)-start+1)]) + "a"[:random.IntN(2)]
		if offset, expected := e.findSubstring(string(subject), pattern), strings.Index(string(subject), pattern); offset != expected {
			t.Fatalf("offset=%d of pattern=%q in subject=%q, expected %d", offset, pattern, subject, expected)
		}
	}
}

// The suffix has the rolling hash of "aaaaaaaa" in strings.Index, which would take minutes.
func TestPlainSearchIsNotQuadratic(t *testing.T) {
	const source = "return string.find(('a'):rep(6e6), ('a'):rep(3e6) .. 'gmecabry', 1, true) or 0"
	if reply, err := runSource(t, source, 20*time.Second, grantMemory); reply != ":0\r\n" {
		t.Errorf("reply=%q with error=%v, expected 0", reply, err)
	}
}
