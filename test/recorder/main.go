// Command recorder records what SDK, HTTP and Redis clients send to a secure cluster and receive from it, and
// checks that history against docs/guarantees.md. It causes no faults, and shares no code with the other checkers.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/kiwave/kvgate/client"
)

var (
	mode             = flag.String("mode", "record", "record, check, timeline, plant or flood")
	historyPath      = flag.String("history", "history.gob", "history file")
	seeds            = flag.String("seeds", "", "protocol addresses of gateways")
	httpAddresses    = flag.String("http", "", "HTTP addresses of gateways")
	redisAddresses   = flag.String("redis", "", "addresses of sidecars without TLS")
	caPath           = flag.String("ca-file", "", "trusted authorities")
	tokenPath        = flag.String("token-file", "", "tenant token")
	namespace        = flag.String("namespace", "default", "namespace of the token and the sidecars")
	foreignNamespace = flag.String("foreign-namespace", "other", "namespace that the token must not reach")
	zone             = flag.String("zone", "", "zone of the SDK client")
	prefix           = flag.String("prefix", "run", "prefix of the partition keys, which must be unused")
	duration         = flag.Duration("duration", time.Minute, "duration of the load")
	expiryDelayLimit = flag.Duration("max-expiry-delay", 100*time.Millisecond, "bound on a late expiry; raise it by a clock error or a link delay that the run injects")
	floodWorkerCount = flag.Int("flood-workers", 1000, "concurrent batches of -mode flood")
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func newRecorder() *recorder {
	logging.Disable()
	db, err := client.Dial(context.Background(), client.Config{Seeds: strings.Split(*seeds, ","), CAFile: *caPath, TokenFile: *tokenPath, Namespace: *namespace, Zone: *zone})
	exitOnError(err)
	authorities, err := os.ReadFile(*caPath)
	exitOnError(err)
	token, err := os.ReadFile(*tokenPath)
	exitOnError(err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorities)
	transport := &http.Transport{MaxIdleConnsPerHost: 200, TLSClientConfig: &tls.Config{RootCAs: pool, ServerName: "gateway.kvgate.internal"}}
	r := &recorder{
		prefix: *prefix, foreignNamespace: *foreignNamespace, sdk: sdkProtocol{db}, startTime: time.Now(), decideUntil: time.Now().Add(*duration + time.Minute),
		http: httpProtocol{&http.Client{Transport: transport}, strings.Split(*httpAddresses, ","), *namespace, strings.TrimSpace(string(token))},
	}
	// Growing the history would block every client while it is copied.
	r.events = make([]event, 0, 20_000_000)
	for address := range strings.SplitSeq(*redisAddresses, ",") {
		r.redis.sidecars = append(r.redis.sidecars, redis.NewClient(&redis.Options{
			Addr: address, Protocol: 2, MaxRetries: -1, PoolSize: 200, ContextTimeoutEnabled: true, ReadTimeout: 15 * time.Second, DisableIdentity: true,
		}))
	}
	return r
}

func saveHistory(startTime time.Time, events []event) error {
	file, err := os.Create(*historyPath)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := gob.NewEncoder(writer)
	err = encoder.Encode(startTime)
	for chunk := range slices.Chunk(events, 10000) {
		err = errors.Join(err, encoder.Encode(chunk))
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

func loadHistory() (startTime time.Time, events []event) {
	file, err := os.Open(*historyPath)
	exitOnError(err)
	defer file.Close()
	decoder := gob.NewDecoder(file)
	exitOnError(decoder.Decode(&startTime))
	for {
		var chunk []event
		if err = decoder.Decode(&chunk); errors.Is(err, io.EOF) {
			return startTime, events
		}
		exitOnError(err)
		events = append(events, chunk...)
	}
}

func printVerdict(startTime time.Time, events []event) (violationCount int) {
	v := checkHistory(events)
	printRefusals(events)
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("%s=%d; ", name, v.counts[name])
	}
	fmt.Printf("\nstart_unix=%d max_expiry_delay=%v\nperiods of 0.7 s or more in which a counter had no acknowledged write:", startTime.Unix(), v.maxExpiryDelay)
	for _, outage := range listOutages(events, 700*time.Millisecond) {
		fmt.Printf(" %.1f-%.1f", outage[0].Seconds(), outage[1].Seconds())
	}
	for promise, descriptions := range v.violations {
		violationCount += len(descriptions)
		fmt.Printf("\nVIOLATED %s, count=%d: %s", promise, len(descriptions), strings.Join(descriptions[:min(2, len(descriptions))], "\n  "))
	}
	fmt.Printf("\nevents=%d violations=%d\n", len(events), violationCount)
	return violationCount
}

// printTimeline prints, for each second, how many counters had an acknowledged write, and the most frequent refusal.
func printTimeline(events []event) {
	type second struct{ counters, refusals map[string]int }
	var seconds []second
	for _, e := range events {
		index := int(e.End.Seconds())
		for e.Kind == kindWrite && len(seconds) <= index {
			seconds = append(seconds, second{map[string]int{}, map[string]int{}})
		}
		if e.Outcome == applied && strings.Contains(e.Key, ":counter:") {
			seconds[index].counters[e.Key]++
		} else if e.Outcome == refused && e.Protocol == "sdk" {
			seconds[index].refusals[fmt.Sprintf("%.60s", e.Detail)]++
		}
	}
	for index, s := range seconds {
		var mostFrequent string
		for detail, count := range s.refusals {
			if count > s.refusals[mostFrequent] {
				mostFrequent = detail
			}
		}
		fmt.Printf("%d counters=%d/%d refusals=%d %s\n", index, len(s.counters), counterCount, s.refusals[mostFrequent], mostFrequent)
	}
}

func runMode() (failureCount int) {
	switch *mode {
	case "check":
		return printVerdict(loadHistoryWithExport())
	case "timeline":
		_, events := loadHistory()
		printTimeline(events)
		return 0
	case "plant":
		_, events := loadHistory()
		return checkPlantedViolations(events)
	}
	r := newRecorder()
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	if *mode == "flood" {
		r.sendFlood(ctx, *floodWorkerCount)
		return 0
	}
	r.runWideWorkload(ctx)
	r.readBack()
	exitOnError(saveHistory(r.startTime, r.events))
	return printVerdict(r.startTime, r.events)
}

func main() {
	flag.Parse()
	os.Exit(min(runMode(), 1))
}
