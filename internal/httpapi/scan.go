package httpapi

import (
	"time"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxScanRoundCount bounds the storage pages that fill one HTTP page.
	maxScanRoundCount = 8
)

func (e *exchange) serveScan() *problem {
	options := e.operation.EnsureOptions()
	e.operation.Type, e.operation.SortKey, options.Limit = wire.OpScan, []byte(e.query.values[parameterPrefix]), wire.DefaultScanLimit
	options.StartKey, options.EndKey = []byte(e.query.values[parameterStart]), []byte(e.query.values[parameterEnd])
	var problem *problem
	if options.Reverse, problem = e.query.parseBoolean(parameterReverse); problem != nil {
		return problem
	}
	if text := e.query.values[parameterLimit]; text != "" {
		if options.Limit, problem = parseLimit(text); problem != nil {
			return problem
		}
	}
	if problem := applyCursor(&e.operation, e.query.values[parameterCursor]); problem != nil {
		return problem
	}
	pages, problem := e.fetchPage()
	if problem != nil {
		return problem
	}
	heldBytes := 0
	for _, page := range pages {
		heldBytes += page.SizeVT()
	}
	return e.writeJSON(heldBytes, true, func(w *jsonWriter) {
		w.writeText("{")
		w.writePageFields(&e.operation, pages...)
		w.writeText("}")
	})
}

// fetchPage returns the storage pages of one HTTP page. They are short where many keys have expired.
func (e *exchange) fetchPage() ([]*wire.ResultDetail, *problem) {
	var pages []*wire.ResultDetail
	pageBytes, itemCount := 0, 0
	limit, deadline := int(e.operation.Options.Limit), e.startedAt.Add(e.call.Timeout())
	for round := range maxScanRoundCount {
		result, problem := e.executeOperation()
		if problem != nil {
			if round == 0 {
				return nil, problem
			}
			break // The items so far and their cursor are a valid page.
		}
		pages = append(pages, result.Detail)
		for item := range result.Detail.IterateItems() {
			pageBytes, itemCount = pageBytes+len(item.SortKey)+len(item.Value), itemCount+1
		}
		resumeAfter, remaining := result.Detail.GetResumeAfter(), time.Until(deadline)
		if resumeAfter == nil || itemCount >= limit || pageBytes >= wire.MaxScanPageBytes/2 || remaining <= 0 {
			break
		}
		e.call.SetTimeout(remaining)
		e.operation.Options = e.operation.Options.CloneVT()
		e.operation.Options.Limit, e.operation.Options.ResumeAfter = uint32(limit-itemCount), resumeAfter
	}
	return pages, nil
}

// writePageFields writes consecutive storage pages as one.
func (w *jsonWriter) writePageFields(scan *wire.Operation, pages ...*wire.ResultDetail) {
	w.writeText(`"items":[`)
	separator := ""
	for _, page := range pages {
		for item := range page.IterateItems() {
			if w.exchange.isBroken {
				return
			}
			w.writeText(separator)
			separator = ","
			w.writeItem(item)
			w.flushIfFull()
		}
	}
	w.writeText("]")
	if resumeAfter := pages[len(pages)-1].GetResumeAfter(); resumeAfter != nil {
		w.buffer = appendString(w.buffer, `,"next_cursor":`, wire.EncodeCursor(scan, resumeAfter))
	}
}

// writeSortKey writes separator, and then a field that holds any sortKey without loss.
func (w *jsonWriter) writeSortKey(separator string, sortKey []byte) {
	w.writeText(separator)
	w.writeKey(`"sort_key":`, `"sort_key_base64":`, sortKey)
}

func (w *jsonWriter) writeKey(textField, base64Field string, key []byte) {
	if utf8.Valid(key) {
		w.buffer = appendString(w.buffer, textField, key)
	} else {
		w.writeBase64(base64Field, key)
	}
}

func (w *jsonWriter) writeItem(item *wire.Item) {
	w.writeSortKey("{", item.SortKey)
	w.writeBase64(`,"value":`, item.Value)
	w.writeVersion(item.Version)
	w.writeExpiry(item.ExpiresAtMs)
	w.writeText("}")
}

// applyCursor sets the scan's start, unless text is empty. The scan's other fields must be set.
func applyCursor(scan *wire.Operation, text string) *problem {
	if failure := wire.ApplyCursor(scan, text); failure != nil {
		return newInvalidArgument("%s", failure.Detail.Message)
	}
	return nil
}
