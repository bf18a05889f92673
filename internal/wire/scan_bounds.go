package wire

import "bytes"

// ClipScanPage removes the items outside the start and end keys of operation from result, in place. A storage node
// of an earlier release ignores those keys. The page may become empty and still have a successor.
func ClipScanPage(operation *Operation, result *Result) {
	page := result.Detail
	if page == nil || result.Code != CodeOK || operation.Type != OpScan {
		return
	}
	start, end := operation.GetOptions().GetStartKey(), operation.GetOptions().GetEndKey()
	if len(start)+len(end) == 0 {
		return
	}
	isBeforeStart := func(sortKey []byte) bool { return bytes.Compare(sortKey, start) < 0 }
	isPastEnd := func(sortKey []byte) bool { return len(end) > 0 && bytes.Compare(sortKey, end) >= 0 }
	page.deleteItems(func(item *Item) bool { return isBeforeStart(item.SortKey) || isPastEnd(item.SortKey) })
	if isReverse := operation.Options.Reverse; isReverse && isBeforeStart(page.ResumeAfter) || !isReverse && isPastEnd(page.ResumeAfter) {
		page.ResumeAfter = nil
	}
}
