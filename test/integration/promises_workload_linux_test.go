package integration

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/google/uuid"
)

const (
	partitionCount = 12
	keyPrefix      = "/v1/kv/default/"
	counterKey     = "counter"
	ttlKeyPrefix   = "ttl-"
	// clockResolution covers the rounding of replicated time and of a TTL to milliseconds.
	clockResolution = 2 * time.Millisecond
	// maxExpiryDelay covers the documented lag of replicated time, which is the delay of a heartbeat.
	maxExpiryDelay = 500 * time.Millisecond
)

// sharedSortKeys exist in every partition, and all clients contend for them.
var sharedSortKeys = []string{counterKey, "register-a", "register-b", "single"}

// loggedWrite is one request ID with all its attempts.
type loggedWrite struct {
	partition, requestID string
	request              httpRequest
	event                keyEvent
	// response is the first definite response. Its status is 0 if every attempt was refused.
	response httpResponse
}

func (w *loggedWrite) formatOutcomePath(suffix string) string {
	return "/v1/requests/default/" + w.requestID + suffix + "?partition_key=" + w.partition
}

// promiseRecord holds what the clients sent and received.
type promiseRecord struct {
	fleetClient
	startedAt time.Time

	mutex  sync.Mutex
	events map[string]map[string][]keyEvent // By partition and sort key.
	writes []*loggedWrite
	counts map[string]int
	// rechecks repeat, by kind, checks of earlier SDK and Redis writes.
	rechecks map[string][]func()
}

func newPromiseRecord(cluster *devCluster) *promiseRecord {
	return &promiseRecord{
		fleetClient: fleetClient{devCluster: cluster}, startedAt: time.Now(),
		events: map[string]map[string][]keyEvent{}, counts: map[string]int{}, rechecks: map[string][]func(){},
	}
}

func (r *promiseRecord) addRecheck(kind string, recheck func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rechecks[kind] = append(r.rechecks[kind], recheck)
	r.counts[kind]++
}

// isRunning ends the retry loops of a test that has failed or timed out.
func (r *promiseRecord) isRunning() bool {
	return r.ctx.Err() == nil && !r.t.Failed()
}

func (r *promiseRecord) readClock() time.Duration {
	return time.Since(r.startedAt)
}

func (r *promiseRecord) addCount(name string, delta int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name] += delta
	return r.counts[name]
}

func (r *promiseRecord) addEvent(partition, sortKey string, event keyEvent) {
	if len(event.value) > 64 {
		event.value = fmt.Sprintf("length=%d crc=%x", len(event.value), crc32.ChecksumIEEE([]byte(event.value)))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events[partition] == nil {
		r.events[partition] = map[string][]keyEvent{}
	}
	r.events[partition][sortKey] = append(r.events[partition][sortKey], event)
	r.counts["events"]++
}

func (r *promiseRecord) addRead(partition, sortKey string, start time.Duration, value string, version uint64) {
	r.addEvent(partition, sortKey, keyEvent{method: http.MethodGet, start: start, end: r.readClock(), value: value, version: version})
}

// readKey returns the version, or 0 for an absent key or a failed read.
func (r *promiseRecord) readKey(partition, sortKey string) uint64 {
	start := r.readClock()
	response := r.send(httpRequest{method: http.MethodGet, path: keyPrefix + partition + "/" + sortKey + "?timeout=500ms"})
	switch {
	case response.status == http.StatusOK:
		r.addRead(partition, sortKey, start, response.body, response.parseVersion())
	case response.parseJSON().Code == "not_found":
		r.addRead(partition, sortKey, start, "", 0)
	case response.isDefinite():
		r.t.Errorf("get %s/%s: %v", partition, sortKey, response)
	}
	return response.parseVersion()
}

// scanPartition records a read of every returned key, and of every key in possibleKeys that is missing.
func (r *promiseRecord) scanPartition(partition string, limit int, reverse bool, possibleKeys []string) {
	scanStart, isReturned, previousKey := r.readClock(), map[string]bool{}, ""
	path := fmt.Sprintf("%s%s?limit=%d&reverse=%t", keyPrefix, partition, limit, reverse)
	for cursorQuery := ""; ; {
		pageStart := r.readClock()
		response := r.sendUntilDefinite(httpRequest{method: http.MethodGet, path: path + cursorQuery})
		page := response.parseJSON()
		if response.status != http.StatusOK || page.Items == nil || len(page.Items) > limit {
			r.t.Errorf("scan %s: %v", path+cursorQuery, response)
			return
		}
		for _, item := range page.Items {
			if previousKey != "" && (item.SortKey == previousKey || item.SortKey < previousKey != reverse) {
				r.t.Errorf("scan %s returned sort_key=%q after %q", path, item.SortKey, previousKey)
			}
			previousKey, isReturned[item.SortKey] = item.SortKey, true
			r.addRead(partition, item.SortKey, pageStart, string(item.Value), item.Version)
		}
		if page.NextCursor == nil {
			break
		}
		r.addCount("scan continuations", 1)
		cursorQuery = "&cursor=" + url.QueryEscape(*page.NextCursor)
	}
	for _, sortKey := range possibleKeys {
		if !isReturned[sortKey] {
			r.addRead(partition, sortKey, scanStart, "", 0)
		}
	}
}

// newWrite uses both kinds of request ID, and timeouts short enough to cause unknown outcomes.
func newWrite(random *rand.Rand, method, partition, suffix string) *loggedWrite {
	write := &loggedWrite{partition: partition, requestID: uuid.Must(uuid.NewV7()).String(), event: keyEvent{method: method}}
	if random.IntN(2) == 0 {
		write.requestID = "opaque-" + write.requestID
	}
	write.request = httpRequest{method: method, path: keyPrefix + partition + suffix, headers: []string{"Idempotency-Key: " + write.requestID}}
	if method == http.MethodPut {
		write.request.body = write.requestID
	}
	return write
}

func withRandomTimeout(random *rand.Rand, request httpRequest) httpRequest {
	separator := "?"
	if slices.Contains([]byte(request.path), '?') {
		separator = "&"
	}
	request.path += separator + "timeout=" + []string{"2ms", "20ms", "300ms", "1s"}[random.IntN(4)]
	return request
}

// acceptResponse requires all definite responses to one request ID to be identical.
func (r *promiseRecord) acceptResponse(write *loggedWrite, response httpResponse) {
	switch {
	case !response.isDefinite():
		r.addCount(fmt.Sprintf("write status %d", response.status), 1)
	case write.response.status == 0:
		write.response = response
	case response.status != write.response.status || response.body != write.response.body || response.parseVersion() != write.response.parseVersion():
		r.t.Errorf("at most once: request_id=%s returned %v, then %v", write.requestID, write.response, response)
	}
}

// executeWrite sends write to one or two gateways at once. It abandons a refused write, and decides an
// unknown one by a retry, with or without a resolve before it.
func (r *promiseRecord) executeWrite(random *rand.Rand, write *loggedWrite, sortKeys ...string) {
	write.event.start = r.readClock()
	responses := make([]httpResponse, 1+random.IntN(4)/3)
	firstGateway := random.IntN(len(r.gateways))
	var attempts sync.WaitGroup
	for index := range responses {
		request := withRandomTimeout(random, write.request)
		attempts.Go(func() { responses[index] = r.sendTo(r.gateways[(firstGateway+index)%len(r.gateways)], request) })
	}
	attempts.Wait()
	mayApply := false
	for _, response := range responses {
		r.acceptResponse(write, response)
		mayApply = mayApply || isUnknown(response.status)
	}
	write.event.end = r.readClock()
	if mayApply && write.response.status == 0 {
		r.decideWrite(random, write)
	}
	r.addWrite(write)
	event := write.event
	event.status, event.version, event.value = write.response.status, write.response.parseVersion(), write.request.body
	if event.method == http.MethodPost {
		event.value = write.response.body
	}
	switch {
	case event.status == http.StatusOK || event.status == http.StatusPreconditionFailed:
		for _, sortKey := range sortKeys {
			r.addEvent(write.partition, sortKey, event)
		}
	case write.response.parseJSON().Code == "request_fenced":
		r.addCount("fenced writes", 1)
	case event.status != 0:
		r.t.Errorf("%s %s: %v", event.method, write.request.path, write.response)
	}
}

func (r *promiseRecord) decideWrite(random *rand.Rand, write *loggedWrite) {
	request := httpRequest{method: http.MethodGet, path: write.formatOutcomePath("")}
	if random.IntN(2) == 0 {
		request = httpRequest{method: http.MethodPost, path: write.formatOutcomePath("/resolve")}
	}
	response := r.sendUntilDefinite(request)
	write.event.end = r.readClock()
	r.acceptResponse(write, r.sendUntilDefinite(write.request))
	if response.parseJSON().Final || request.method == http.MethodPost {
		r.checkOutcome(write, response)
	} else {
		write.event.end = r.readClock()
	}
}

// checkOutcome compares a lookup or a resolve with the write's definite response.
func (r *promiseRecord) checkOutcome(write *loggedWrite, response httpResponse) {
	outcome, original := response.parseJSON(), write.response
	isCorrect := false
	switch original.status {
	case 0:
		isCorrect = outcome.Outcome == "not_applied" && !outcome.Final
	case http.StatusOK:
		isCorrect = outcome.Outcome == "applied" && outcome.Final && outcome.Result != nil &&
			outcome.Result.Version == original.parseVersion() && string(outcome.Result.Value) == original.body
	case http.StatusPreconditionFailed:
		isCorrect = outcome.Outcome == "not_applied" && outcome.Final && outcome.Result != nil && outcome.Result.Status == original.status
	default:
		isCorrect = outcome.Outcome == "not_applied" && outcome.Final
	}
	if r.addCount("outcomes checked", 1); !isCorrect {
		r.t.Errorf("lookup: request_id=%s had %v (status=0: refused), but its outcome is %v", write.requestID, original, response)
	}
}

// recheckWrite looks up an earlier write and, unless it was refused, repeats it.
func (r *promiseRecord) recheckWrite(write *loggedWrite) {
	r.checkOutcome(write, r.sendUntilDefinite(httpRequest{method: http.MethodGet, path: write.formatOutcomePath("")}))
	if write.response.status != 0 {
		r.acceptResponse(write, r.sendUntilDefinite(write.request))
	}
}

func (r *promiseRecord) addWrite(write *loggedWrite) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writes = append(r.writes, write)
}

func (r *promiseRecord) listWrites() []*loggedWrite {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writes
}

func (r *promiseRecord) runRandomOperation(random *rand.Rand) {
	partition := "shared-" + strconv.Itoa(min(random.IntN(partitionCount), random.IntN(partitionCount)))
	register := sharedSortKeys[1+random.IntN(len(sharedSortKeys)-1)]
	switch choice := random.IntN(20); {
	case choice < 5:
		r.readKey(partition, sharedSortKeys[random.IntN(len(sharedSortKeys))])
	case choice < 8:
		r.executeWrite(random, newWrite(random, http.MethodPost, partition, "/"+counterKey+"?increment=1"), counterKey)
	case choice < 10:
		r.executeWrite(random, newWrite(random, http.MethodPut, partition, "/"+register), register)
	case choice < 13:
		write := newWrite(random, []string{http.MethodPut, http.MethodDelete}[choice/12], partition, "/"+register)
		write.event.ifVersion = r.readKey(partition, register)
		condition := fmt.Sprintf(`If-Match: "%d"`, write.event.ifVersion)
		if write.event.ifAbsent = write.event.ifVersion == 0; write.event.ifAbsent {
			condition = "If-None-Match: *"
		}
		write.request.headers = append(write.request.headers, condition)
		r.executeWrite(random, write, register)
	case choice < 14:
		r.executeWrite(random, newWrite(random, http.MethodDelete, partition, "?prefix=register-"), "register-a", "register-b")
	case choice < 15:
		r.scanPartition(partition, 1+random.IntN(2), random.IntN(2) == 0, sharedSortKeys)
	case choice < 18:
		// Nothing overwrites this key, so the final scan shows its loss.
		sortKey := strconv.FormatUint(random.Uint64(), 36)
		r.executeWrite(random, newWrite(random, http.MethodPut, "append-"+partition, "/"+sortKey), sortKey)
	default:
		if writes := r.listWrites(); len(writes) > 0 {
			r.recheckWrite(writes[random.IntN(len(writes))])
		}
	}
}

// checkExpiry follows one key until it has expired. All nodes share the test's clock.
func (r *promiseRecord) checkExpiry(random *rand.Rand) {
	r.followExpiringKey(random, "ttl-"+strconv.Itoa(random.IntN(partitionCount)), func(partition, sortKey string) (string, bool) {
		response := r.sendUntilDefinite(httpRequest{method: http.MethodGet, path: keyPrefix + partition + "/" + sortKey})
		return response.body, response.status == http.StatusNotFound
	})
}

func (r *promiseRecord) followExpiringKey(random *rand.Rand, partition string, readKey func(partition, sortKey string) (value string, isAbsent bool)) {
	const ttl = 400 * time.Millisecond
	sortKey := ttlKeyPrefix + strconv.FormatUint(random.Uint64(), 36)
	write := newWrite(random, http.MethodPut, partition, "/"+sortKey+"?ttl="+ttl.String())
	if r.executeWrite(random, write); write.response.status != http.StatusOK {
		return
	}
	for absentCount := 0; absentCount < 2*len(r.gateways) && r.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		start := r.readClock()
		value, isAbsent := readKey(partition, sortKey)
		switch end := r.readClock(); {
		case !r.isRunning():
		case isAbsent && end < write.event.start+ttl-clockResolution:
			r.t.Errorf("TTL: %s was absent %s after its put started at %s", write.request.path, end-write.event.start, write.event.start)
		case isAbsent:
			absentCount++
			continue
		case absentCount > 0 || value != write.request.body:
			r.t.Errorf("TTL: %s returned value=%q after absent_count=%d", write.request.path, value, absentCount)
		case start > write.event.end+ttl+maxExpiryDelay:
			r.t.Errorf("TTL: %s was present %s after its put ended at %s", write.request.path, start-write.event.end, write.event.end)
		default:
			continue
		}
		return
	}
	r.addCount("expiries", 1)
}
