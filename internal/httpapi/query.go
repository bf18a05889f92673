package httpapi

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// parameter is a query parameter, and the index of its name.
type parameter uint8

const (
	parameterTimeout parameter = iota
	parameterTTL
	parameterIncrement
	parameterLimit
	parameterPrefix
	parameterReverse
	parameterCursor
	parameterAll
	parameterPartitionKey
	parameterInitialTTL
	parameterStart
	parameterEnd
	parameterPurge
	parameterWait
	parameterWorker
	parameterMinimum
	parameterCount
)

var parameterNames = [parameterCount]string{
	"timeout", "ttl", "increment", "limit", "prefix", "reverse", "cursor", "all", "partition_key", "initial_ttl", "start", "end",
	"purge", "wait", "worker", "minimum",
}

type parameterSet uint32

func newParameterSet(parameters ...parameter) (set parameterSet) {
	for _, parameter := range parameters {
		set |= 1 << parameter
	}
	return set
}

func (s parameterSet) contains(parameter parameter) bool {
	return s&(1<<parameter) != 0
}

func (s parameterSet) String() string {
	var names []string
	for parameter := range parameterCount {
		if s.contains(parameter) {
			names = append(names, parameterNames[parameter])
		}
	}
	return strings.Join(names, ", ")
}

// query holds the decoded parameters. Unlike url.Values it drops no malformed pair silently.
type query struct {
	present parameterSet
	values  [parameterCount]string
}

func (q *query) lookUp(parameter parameter) (string, bool) {
	return q.values[parameter], q.present.contains(parameter)
}

func (q *query) parse(rawQuery string, allowed parameterSet) *problem {
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if nameErr != nil || valueErr != nil {
			return newInvalidArgument("query parameter %.100q has a malformed percent escape", pair)
		}
		index := slices.Index(parameterNames[:], name)
		if index < 0 || !allowed.contains(parameter(index)) {
			return newInvalidArgument("query parameter %.100q is not valid for this request, expected one of %s", name+"="+value, allowed)
		}
		if q.present.contains(parameter(index)) {
			return newInvalidArgument("query parameter %s is repeated: %.100q and %.100q", name, q.values[index], value)
		}
		q.present |= 1 << index
		q.values[index] = value
	}
	return nil
}

// parseBoolean returns false for an absent parameter.
func (q *query) parseBoolean(parameter parameter) (bool, *problem) {
	text, ok := q.lookUp(parameter)
	if ok && text != "true" && text != "false" {
		return false, newInvalidArgument("%s=%.100q, expected true or false", parameterNames[parameter], text)
	}
	return text == "true", nil
}

// The parsers below serve both query parameters and batch fields.

func parseDuration(name, text string, limit time.Duration) (time.Duration, *problem) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return 0, newInvalidArgument("%s=%.100q, expected a positive duration with a unit, such as 500ms or 30s", name, text)
	}
	if duration > limit {
		return 0, newInvalidArgument("%s=%.100q exceeds the limit of %.0fs", name, text, limit.Seconds())
	}
	return duration, nil
}

// parseTTL returns milliseconds. It rounds up, because 0 would mean no expiry.
func parseTTL(name, text string) (uint64, *problem) {
	ttl, problem := parseDuration(name, text, wire.MaxTTL)
	return uint64((ttl + time.Millisecond - 1) / time.Millisecond), problem
}

func parseDelta(name, text string) (int64, *problem) {
	delta, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, newInvalidArgument("%s=%.100q, expected a signed 64-bit decimal integer", name, text)
	}
	return delta, nil
}

func setMinimum(increment *wire.Operation, text string) *problem {
	minimum, problem := parseDelta("minimum", text)
	increment.EnsureOptions().Minimum = &minimum
	return problem
}

func parseLimit(text string) (uint32, *problem) {
	limit, err := strconv.ParseUint(text, 10, 64)
	if err != nil || limit == 0 {
		return 0, newInvalidArgument("limit=%.100q, expected a positive integer", text)
	}
	return uint32(min(limit, wire.MaxScanLimit)), nil
}

// parseVersion accepts only what the server could have sent. In particular it rejects 0, which on
// the wire means no condition.
func parseVersion(text string) (uint64, bool) {
	version, err := strconv.ParseUint(text, 10, 64)
	return version, err == nil && text[0] != '0'
}

// checkRange requires a range delete to name its extent exactly once.
func checkRange(all bool, prefix []byte) *problem {
	if all && len(prefix) > 0 {
		return newInvalidArgument("all=true contradicts prefix=%.100q", prefix)
	}
	if !all && len(prefix) == 0 {
		return newInvalidArgument(`all=false and prefix="": a range delete needs a prefix that is not empty, or all=true for the whole partition`)
	}
	return nil
}
