package redis

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
)

func runProgram(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(newTestContext(t), requireProgram(t, name), arguments...)
	command.Env = append(os.Environ(), "REDIS_URL=redis://"+getSharedSidecar(t).RedisAddress)
	command.Dir, command.Stdin = "clients", strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func runRedisTool(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	host, port, err := net.SplitHostPort(getSharedSidecar(t).RedisAddress)
	requireNoError(t, err)
	return runProgram(t, input, name, append([]string{"-h", host, "-p", port}, arguments...)...)
}

func requireEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %#v, expected %#v", actual, expected)
	}
}

func requireErrorPrefix(t *testing.T, err error, prefix string) {
	t.Helper()
	if err == nil || !strings.HasPrefix(err.Error(), prefix) {
		t.Fatalf("error=%v, expected the prefix %q", err, prefix)
	}
}

func TestRedisCLI(t *testing.T) {
	t.Parallel()
	script := "set cli:text \"a b\"\nget cli:text\nhset cli:hash f v\nhgetall cli:hash\nget cli:absent\n"
	requireEqual(t, runRedisTool(t, script, "redis-cli", "--no-raw"), "OK\n\"a b\"\n(integer) 1\n1) \"f\"\n2) \"v\"\n(nil)\n")
	requireEqual(t, runRedisTool(t, "", "redis-cli", "-3", "--no-raw", "hgetall", "cli:hash"), "1# \"f\" => \"v\"\n")
	if output := runRedisTool(t, strings.Repeat("INCR cli:counter\r\n", 5000), "redis-cli", "--pipe"); !strings.Contains(output, "errors: 0, replies: 5000") {
		t.Fatalf("redis-cli --pipe printed %q, expected 5000 replies and no error", output)
	}
	requireEqual(t, runRedisTool(t, "", "redis-cli", "get", "cli:counter"), "5000\n")
}

func TestRedisBenchmark(t *testing.T) {
	t.Parallel()
	for _, pipelineLength := range []string{"1", "20"} {
		output := runRedisTool(t, "", "redis-benchmark", "--csv", "-c", "10", "-n", "400", "-P", pipelineLength, "-t", "ping,set,get,incr,hset,mset")
		if strings.Count(output, "\n") != 8 || strings.Contains(output, "WARNING") {
			t.Fatalf("redis-benchmark printed %q, expected a header and 7 results", output)
		}
	}
	// Some versions send a few more commands than -n says.
	count, err := goredis.NewClient(&goredis.Options{Addr: getSharedSidecar(t).RedisAddress}).Get(t.Context(), "counter:__rand_int__").Int()
	if err != nil || count < 800 || count > 1000 {
		t.Fatalf("the benchmark's counter=%d, error=%v, expected 800 to 1000", count, err)
	}
}

func TestRedisPy(t *testing.T) {
	t.Parallel()
	runProgram(t, "", "python-with-redis", "-B", "redis_py_test.py")
}

func TestIORedis(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("clients/node_modules/ioredis"); err != nil {
		t.Skip("ioredis is not installed; run `make redis-clients`")
	}
	runProgram(t, "", "node", "--test", "ioredis.test.js")
}

func TestGoRedis(t *testing.T) {
	t.Parallel()
	for _, protocol := range []int{2, 3} {
		ctx, key := newTestContext(t), fmt.Sprintf("go-redis-%d", protocol)
		store := goredis.NewClient(&goredis.Options{Addr: getSharedSidecar(t).RedisAddress, Protocol: protocol, ClientName: "test", ReadTimeout: testTimeout})
		defer store.Close()
		requireEqual(t, store.SetNX(ctx, key, "1", time.Hour).Val(), true)
		requireEqual(t, store.IncrBy(ctx, key, 4).Val(), int64(5))
		requireEqual(t, store.MGet(ctx, key, key+":absent").Val(), []any{"5", nil})
		requireEqual(t, errors.Is(store.Get(ctx, key+":absent").Err(), goredis.Nil), true)
		requireErrorPrefix(t, store.HSet(ctx, key, "f", "v").Err(), "WRONGTYPE")
		requireErrorPrefix(t, store.Del(ctx, key, key+":absent").Err(), "CROSSSLOT")

		hash := key + ":hash"
		_, err := store.TxPipelined(ctx, func(transaction goredis.Pipeliner) error {
			transaction.HSet(ctx, hash, "f", "v", "g", "w")
			return transaction.Expire(ctx, hash, time.Hour).Err()
		})
		requireNoError(t, err)
		requireEqual(t, store.HGetAll(ctx, hash).Val(), map[string]string{"f": "v", "g": "w"})
		requireEqual(t, store.PExpire(ctx, hash, 20*time.Millisecond).Val(), true)
		for store.Exists(ctx, hash).Val() != 0 {
			time.Sleep(5 * time.Millisecond)
		}
		requireEqual(t, store.HSet(ctx, hash, "g", "new").Val(), int64(1))
		requireEqual(t, store.HGetAll(ctx, hash).Val(), map[string]string{"g": "new"})
		requireEqual(t, store.TTL(ctx, hash).Val(), time.Duration(-1))
		requireEqual(t, store.Command(ctx).Val()["get"].ReadOnly, true)
	}
}

func fetchURL(t *testing.T, httpClient *http.Client, method, url, token, body string) (status int, content string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(received)
}

func TestRedisAndHTTPShareData(t *testing.T) {
	t.Parallel()
	sidecar := getSharedSidecar(t)
	store, url := dialRedis(t, sidecar.RedisAddress), "http://"+sidecar.HTTPAddress+"/v1/"
	status, _ := fetchURL(t, http.DefaultClient, http.MethodPut, url+"kv/default/shared:1/theme", "", "dark")
	requireEqual(t, status, http.StatusOK)
	requireEqual(t, store.runCommand(t, "hget", "shared:1", "theme").Text, "dark")
	requireEqual(t, store.runCommand(t, "kvgate.once", "shared-request", "hincrby", "shared:1", "visits", "3").Text, "3")
	_, content := fetchURL(t, http.DefaultClient, http.MethodGet, url+"kv/default/shared:1/visits", "", "")
	requireEqual(t, content, "3")
	_, content = fetchURL(t, http.DefaultClient, http.MethodGet, url+"requests/default/shared-request", "", "")
	requireEqual(t, strings.Contains(content, `"outcome":"applied"`), true)
	requireEqual(t, store.runCommand(t, "kvgate.lookup", "shared-request").String(), `*6[$"outcome" $"applied" $"final" :"1" $"replies" *1[:"3"]]`)
}

// The values do not fit in the response to one frame.
func TestConcurrentHTTPCallsGetTheirOwnValues(t *testing.T) {
	t.Parallel()
	url := "http://" + getSharedSidecar(t).HTTPAddress + "/v1/kv/default/concurrent:1/"
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		var callers sync.WaitGroup
		for _, letter := range "abcdefghijklmnop" {
			callers.Go(func() {
				body, expected := "", strings.Repeat(string(letter), 1<<20)
				if method == http.MethodPut {
					body, expected = expected, ""
				}
				if status, content := fetchURL(t, http.DefaultClient, method, url+string(letter)+"?timeout=60s", "", body); status != http.StatusOK || content != expected {
					t.Errorf("%s of sort_key=%c has status=%d and content=%.100q", method, letter, status, content)
				}
			})
		}
		callers.Wait()
	}
}

// The test is not parallel, because its response takes the shared sidecar's whole budget for the tenant.
func TestHTTPBatchStopsReadingAtItsLimit(t *testing.T) {
	sidecar := getSharedSidecar(t)
	dialRedis(t, sidecar.RedisAddress).runCommand(t, "hset", "large:1", "f", strings.Repeat("x", 4<<20))
	const get = `{"op":"get","partition_key":"large:1","sort_key":"f"}`
	_, content := fetchURL(t, http.DefaultClient, http.MethodPost, "http://"+sidecar.HTTPAddress+"/v1/batch?timeout=60s", "",
		`{"namespace":"default","operations":[`+strings.Repeat(get+",", 99)+get+"]}")
	if served, refused := strings.Count(content, `"status":200`), strings.Count(content, `"too_large"`); served < 8 || served > 12 || served+refused != 100 {
		t.Fatalf("%d gets were served and %d were too large, expected 8 to 12 and the rest", served, refused)
	}
}

func TestSecureSidecar(t *testing.T) {
	t.Parallel()
	ctx, cluster := newTestContext(t), startCluster(t, localcluster.Options{Secure: true})
	sidecar, files := findSidecar(cluster), cluster.Manifest().Security
	authorities, err := os.ReadFile(files.CAFile)
	requireNoError(t, err)
	token, err := os.ReadFile(files.TokenFile)
	requireNoError(t, err)
	password, trust := strings.TrimSpace(string(token)), &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(authorities)
	setKey := func(options goredis.Options) error {
		options.Addr, options.MaxRetries, options.ReadTimeout = sidecar.RedisAddress, -1, testTimeout
		store := goredis.NewClient(&options)
		defer store.Close()
		return store.HSet(ctx, "key", "field", "value").Err()
	}
	requireErrorPrefix(t, setKey(goredis.Options{TLSConfig: trust}), "NOAUTH")
	requireErrorPrefix(t, setKey(goredis.Options{TLSConfig: trust, Password: password + "x"}), "WRONGPASS")
	requireEqual(t, setKey(goredis.Options{Password: password}) != nil, true)
	requireNoError(t, setKey(goredis.Options{TLSConfig: trust, Password: password}))

	httpClient, url := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}, "https://"+sidecar.HTTPAddress+"/v1/kv/"
	for _, test := range []struct {
		namespace, token string
		expected         int
	}{{"default", "", http.StatusUnauthorized}, {"default", password, http.StatusOK}, {"other", password, http.StatusForbidden}} {
		status, _ := fetchURL(t, httpClient, http.MethodGet, url+test.namespace+"/key/field", test.token, "")
		requireEqual(t, status, test.expected)
	}
	admin, err := files.LoadCredentials()
	requireNoError(t, err)
	status, _ := fetchURL(t, admin.NewHTTPClient(testTimeout), http.MethodGet, admin.FormatURL(sidecar.AdminAddress, "/metrics"), "", "")
	requireEqual(t, status, http.StatusOK)

	sdk, err := client.Dial(ctx, client.Config{Seeds: cluster.Manifest().Addresses(localcluster.RoleGateway), CAFile: files.CAFile, Token: password})
	requireNoError(t, err)
	defer sdk.Close()
	item, err := sdk.Get(ctx, client.Key{Partition: "key", Sort: "field"})
	requireNoError(t, err)
	requireEqual(t, string(item.Value), "value")
}

// The addresses are only validated: each command exits before it opens a socket.
func TestSidecarRefusesUnprotectedPublicPorts(t *testing.T) {
	t.Parallel()
	store := security.Store(filepath.Join(t.TempDir(), "credentials"))
	requireNoError(t, store.Create(nil, time.Now().Add(time.Hour)))
	credentials := "--credentials=" + store.Directory("sidecar")
	for arguments, expected := range map[string]string{
		"--redis-listen=0.0.0.0:0":                "requires --credentials",
		"--http-listen=0.0.0.0:0":                 "requires --credentials",
		"--admin-listen=0.0.0.0:0":                "requires --credentials",
		"--redis-listen=0.0.0.0:0 " + credentials: "requires --password-file",
		"--http-listen=0.0.0.0:0 " + credentials:  "requires --password-file",
		"--token-file=token":                      "needs both --token-file",
	} {
		output, err := exec.CommandContext(newTestContext(t), binaryPath, append([]string{
			"sidecar", "--seeds", getSharedSidecar(t).Address, "--redis-listen=127.0.0.1:0", "--http-listen=", "--admin-listen=",
		}, strings.Fields(arguments)...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%s printed %q with error=%v, expected a failure with %q", arguments, output, err, expected)
		}
	}
}
