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
	options := ensureOptions(&e.operation)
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
	page, problem := e.fetchPage()
	if problem != nil {
		return problem
	}
	return e.writeJSON(page.SizeVT()+len(page.Items)*operationOverheadBytes/2, true, func(w *jsonWriter) {
		w.writeText("{")
		w.writePageFields(&e.operation, page)
		w.writeText("}")
	})
}

// fetchPage joins short storage pages, which arise where many keys have expired.
func (e *exchange) fetchPage() (*wire.ResultDetail, *problem) {
	page, pageBytes := &wire.ResultDetail{}, 0
	limit, deadline := int(e.operation.Options.Limit), e.startedAt.Add(e.call.Timeout())
	for round := range maxScanRoundCount {
		result, problem := e.executeOperation()
		if problem != nil {
			if round == 0 {
				return nil, problem
			}
			break // The items so far and their cursor are a valid page.
		}
		items := result.Detail.GetItems()
		page.Items, page.ResumeAfter = append(page.Items, items...), result.Detail.GetResumeAfter()
		for _, item := range items {
			pageBytes += len(item.SortKey) + len(item.Value)
		}
		remaining := time.Until(deadline)
		if page.ResumeAfter == nil || len(page.Items) >= limit || pageBytes >= wire.MaxScanPageBytes/2 || remaining <= 0 {
			break
		}
		e.call.SetTimeout(remaining)
		e.operation.Options = e.operation.Options.CloneVT()
		e.operation.Options.Limit, e.operation.Options.ResumeAfter = uint32(limit-len(page.Items)), page.ResumeAfter
	}
	return page, nil
}

func (w *jsonWriter) writePageFields(scan *wire.Operation, page *wire.ResultDetail) {
	w.writeText(`"items":`)
	w.writeArray(len(page.GetItems()), func(index int) {
		item := page.Items[index]
		if utf8.Valid(item.SortKey) {
			w.buffer = appendString(w.buffer, `{"sort_key":`, item.SortKey)
		} else {
			w.writeBase64(`{"sort_key_base64":`, item.SortKey)
		}
		w.writeBase64(`,"value":`, item.Value)
		w.writeVersion(item.Version)
		w.writeExpiry(item.ExpiresAtMs)
		w.writeText("}")
	})
	if resumeAfter := page.GetResumeAfter(); resumeAfter != nil {
		w.buffer = appendString(w.buffer, `,"next_cursor":`, wire.EncodeCursor(scan, resumeAfter))
	}
}

// applyCursor sets the scan's start, unless text is empty. The scan's other fields must be set.
func applyCursor(scan *wire.Operation, text string) *problem {
	if failure := wire.ApplyCursor(scan, text); failure != nil {
		return newInvalidArgument("%s", failure.Detail.Message)
	}
	return nil
}
