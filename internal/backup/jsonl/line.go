// Package jsonl exports rows as JSON Lines and imports them. docs/import.md specifies the format.
//
// Invariants:
//   - Keys and values are bytes, and no conversion to or from JSON loses any.
//   - Lines with the same key take effect in input order.
//   - An expired line changes nothing, unless the caller asks for that.
//   - An import writes no line that follows the invalid line at which it stops.
package jsonl

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	timeLayout = "2006-01-02T15:04:05.000Z07:00"
	// maxExpiresAtMs is the end of the year 9999, where RFC 3339 ends. Redis commands can set later times.
	maxExpiresAtMs = 253_402_300_799_999
	// minExpiresAtMs is the start of the year 2000. Earlier times come from unset values, such as the years 1, 1601, 1900 and 1970,
	// and from durations or seconds that were read as Unix milliseconds.
	minExpiresAtMs = 946_684_800_000
)

// appendLine appends row and a newline.
func appendLine(buffer []byte, namespace string, row *wire.BackupRow) []byte {
	buffer = appendKey(buffer, `{"namespace`, []byte(namespace))
	buffer = appendKey(buffer, `,"partition_key`, row.PartitionKey)
	buffer = appendKey(buffer, `,"sort_key`, row.SortKey)
	return appendContent(buffer, row, row.ExpiresAtMs)
}

// appendContent appends the rest of a line after its keys.
func appendContent(buffer []byte, row *wire.BackupRow, expiresAtMs uint64) []byte {
	buffer = base64.StdEncoding.AppendEncode(append(buffer, `,"value":"`...), row.Value)
	buffer = strconv.AppendUint(append(buffer, `","version":"`...), row.Version, 10)
	if expiresAtMs != 0 {
		buffer = time.UnixMilli(int64(min(expiresAtMs, maxExpiresAtMs))).UTC().AppendFormat(append(buffer, `","expires_at":"`...), timeLayout)
	}
	if buffer = append(buffer, '"'); row.IsHashExpiry {
		buffer = append(buffer, `,"is_hash_expiry":true`...)
	}
	return append(buffer, "}\n"...)
}

// appendKey completes a field name, which gets the suffix _base64 unless key is UTF-8.
func appendKey(buffer []byte, openName string, key []byte) []byte {
	buffer = append(buffer, openName...)
	if !utf8.Valid(key) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), key), '"')
	}
	buffer, _ = jsontext.AppendQuote(append(buffer, `":`...), key) // It fails only for invalid UTF-8.
	return buffer
}

// lineJSON has a nil field for one that is absent or null.
type lineJSON struct {
	Namespace          *string `json:"namespace"`
	PartitionKey       *string `json:"partition_key"`
	PartitionKeyBase64 *[]byte `json:"partition_key_base64"`
	SortKey            *string `json:"sort_key"`
	SortKeyBase64      *[]byte `json:"sort_key_base64"`
	ListKey            *string `json:"list_key"`
	ListKeyBase64      *[]byte `json:"list_key_base64"`
	ListIndex          *uint64 `json:"list_index"`
	Value              *[]byte `json:"value"`
	ValueText          *string `json:"value_text"`
	TTL                *string `json:"ttl"`
	ExpiresAt          *string `json:"expires_at"`
	IsHashExpiry       bool    `json:"is_hash_expiry"`
	// Version is ignored, because the cluster assigns versions.
	Version jsontext.Value `json:"version"`
}

// line is a parsed line. If err is set, only position is valid.
type line struct {
	position
	err       error
	namespace string
	put       *wire.Operation
	// listKey is nil unless the line is a list element.
	listKey []byte
	// element is valid with listKey.
	element listElement
	outcome outcome
}

var rejectUnknownFields = json.RejectUnknownMembers(true)

func (l *line) parse(text []byte) error {
	var fields lineJSON
	if err := json.Unmarshal(text, &fields, rejectUnknownFields); err != nil {
		return explainJSONError(text, err)
	}
	if fields.Namespace != nil {
		if l.namespace = *fields.Namespace; l.namespace == "" {
			return errors.New(`namespace="" is empty`)
		}
	}
	l.put = &wire.Operation{Type: wire.OpPut}
	if fields.ListKey != nil || fields.ListKeyBase64 != nil || fields.ListIndex != nil {
		return l.parseListElement(&fields)
	}
	err := cmp.Or(
		selectField(&l.put.PartitionKey, "partition_key", fields.PartitionKey, "partition_key_base64", fields.PartitionKeyBase64),
		selectField(&l.put.SortKey, "sort_key", fields.SortKey, "sort_key_base64", fields.SortKeyBase64),
		selectField(&l.put.Value, "value_text", fields.ValueText, "value", fields.Value),
		l.parseExpiry(&fields),
	)
	if err != nil {
		return err
	}
	if failure := wire.ValidateOperation(l.put); failure != nil {
		return errors.New(failure.Detail.Message)
	}
	return nil
}

// selectField requires exactly one of a field's two forms.
func selectField(target *[]byte, textName string, text *string, binaryName string, binary *[]byte) error {
	switch {
	case text != nil && binary != nil:
		return fmt.Errorf("%s and %s are both set, expected one", textName, binaryName)
	case text != nil:
		*target = []byte(*text)
	case binary != nil:
		*target = *binary
	default:
		return fmt.Errorf("%s or %s is missing", textName, binaryName)
	}
	return nil
}

func (l *line) parseExpiry(fields *lineJSON) error {
	switch {
	case fields.TTL != nil && fields.ExpiresAt != nil:
		return errors.New("ttl and expires_at are both set, expected at most one")
	case fields.IsHashExpiry && fields.ExpiresAt == nil:
		return errors.New("is_hash_expiry is only valid with expires_at")
	case fields.TTL != nil:
		ttl, err := time.ParseDuration(*fields.TTL)
		if err != nil || ttl <= 0 || ttl > wire.MaxTTL {
			return fmt.Errorf("ttl=%.100q, expected a positive duration with a unit, such as 30s, of at most 100 years", *fields.TTL)
		}
		l.put.Options = &wire.OperationOptions{TtlMs: uint64((ttl + time.Millisecond - 1) / time.Millisecond)}
	case fields.ExpiresAt != nil:
		expiresAt, err := parseTime(*fields.ExpiresAt)
		if err != nil {
			return fmt.Errorf("expires_at=%.100q, expected an RFC 3339 time with a zone, such as 2030-01-02T15:04:05Z", *fields.ExpiresAt)
		}
		if expiresAt.UnixMilli() < minExpiresAtMs {
			return fmt.Errorf("expires_at=%.100q is before the year 2000, as an unset time or one in the wrong unit is; "+
				"omit the field or use null for no expiry", *fields.ExpiresAt)
		}
		l.put.Options = &wire.OperationOptions{ExpiresAtMs: uint64(expiresAt.UnixMilli()), IsHashExpiry: fields.IsHashExpiry}
	}
	return nil
}

// parseTime also accepts the unambiguous forms of SQL databases and strftime: a space before the time, and an offset without a colon.
func parseTime(text string) (parsed time.Time, err error) {
	text = strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if parsed, err = time.Parse(layout, text); err == nil {
			break
		}
	}
	return parsed, err
}

// explainSyntaxError names the form of a file that is not JSON Lines.
func explainSyntaxError(text []byte, err error) error {
	switch trimmed := bytes.TrimSpace(text); {
	case bytes.HasPrefix(text, []byte("\x1f\x8b")) || bytes.HasPrefix(text, []byte("\x28\xb5\x2f\xfd")):
		return errors.New("the input is compressed; pipe it through gunzip or unzstd")
	case bytes.IndexByte(text[:min(len(text), 4)], 0) >= 0:
		return errors.New("the input is UTF-16 or binary, expected UTF-8")
	case !utf8.Valid(text):
		return errors.New("invalid JSON: the line is not UTF-8; convert the file, or use the base64 fields for bytes")
	case bytes.Contains(trimmed, []byte("}\r")):
		return errors.New("invalid JSON: the lines end with CR, expected LF or CRLF")
	case string(trimmed) == "{" || bytes.HasPrefix(trimmed, []byte("[")):
		return errors.New("expected a JSON object on one line; convert an indented file with jq -c . and an array with jq -c '.[]'")
	}
	return fmt.Errorf("invalid JSON: %.300s", strings.TrimPrefix(err.Error(), "jsontext: "))
}

// explainJSONError replaces the library's messages that name Go types.
func explainJSONError(text []byte, err error) error {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok || bytes.HasPrefix(bytes.TrimSpace(text), []byte("[")) {
		return explainSyntaxError(text, err)
	}
	switch name := semantic.JSONPointer.LastToken(); {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("field %.100q is unknown", name)
	case name == "":
		return errors.New("expected a JSON object")
	case name == "list_index":
		return errors.New("list_index is not an integer of at least 0")
	case name == "expires_at":
		return errors.New("expires_at is not a string; give an RFC 3339 time, such as 2030-01-02T15:04:05Z, not a Unix time")
	case name == "is_hash_expiry":
		return errors.New("is_hash_expiry is not true or false")
	case name == "value":
		return errors.New("value is not a string in standard base64; use value_text for text")
	case strings.HasSuffix(name, "_base64"):
		return fmt.Errorf("%s is not a string in standard base64", name)
	default:
		return fmt.Errorf("%s is not a string", name)
	}
}
