package wire

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func newPageResponse(itemCount int) *Response {
	page := &ResultDetail{ResumeAfter: []byte{}}
	for index := range itemCount {
		page.Items = append(page.Items, &Item{SortKey: fmt.Append(nil, index), Value: bytes.Repeat([]byte{'v'}, index%3), Version: uint64(index), ExpiresAtMs: uint64(index % 2)})
	}
	// An item without fields has an empty encoding.
	page.Items[0].SortKey = nil
	return &Response{Results: []*Result{{Detail: page}}}
}

func TestRelayedPageKeepsItsItemsWithoutDecodingThem(t *testing.T) {
	expected := newPageResponse(MaxScanLimit)
	payload, _ := expected.MarshalVT()
	var relayed *Response
	if count := testing.AllocsPerRun(1, func() { relayed, _ = (*Arena)(nil).DecodeRelayedResponse(payload) }); count > 10 {
		t.Errorf("allocation_count=%.0f, expected none for the items", count)
	}
	if sizeBytes := relayed.Results[0].MeasureMemory(); sizeBytes > len(payload) {
		t.Errorf("the relayed page holds %d bytes, more than payload_bytes=%d", sizeBytes, len(payload))
	}
	forwarded, _ := relayed.CloneVT().MarshalVT()
	if decoded, err := DecodeResponse(forwarded); err != nil || !decoded.EqualVT(expected) {
		t.Errorf("the forwarded page differs from the original; error=%v", err)
	} else if sizeBytes := decoded.Results[0].MeasureMemory(); sizeBytes < 100*MaxScanLimit {
		t.Errorf("the decoded page counts as %d bytes, expected the size of its structs", sizeBytes)
	}
}

func TestRelayedItemsMayAlternateWithOtherFields(t *testing.T) {
	items := newPageResponse(5).Results[0].Detail.Items
	var detail []byte
	for index, item := range items {
		if detail = AppendEncodedItem(detail, item); index%2 == 1 {
			detail = protowire.AppendVarint(protowire.AppendTag(detail, 999, protowire.VarintType), 1)
		}
	}
	wrapDetail := func() []byte {
		result := protowire.AppendBytes(protowire.AppendVarint(nil, tagResultDetail), detail)
		return protowire.AppendBytes(protowire.AppendVarint(nil, tagResponseResults), result)
	}
	payload := wrapDetail()
	response, err := (*Arena)(nil).DecodeRelayedResponse(payload)
	if err != nil || !bytes.Equal(payload, wrapDetail()) {
		t.Fatalf("error=%v, expected none and an unchanged payload", err)
	}
	var actual []*Item
	for item := range response.Results[0].Detail.IterateItems() {
		actual = append(actual, item.CloneVT())
	}
	if !slices.EqualFunc(actual, items, (*Item).EqualVT) {
		t.Errorf("items=%v, expected %v", actual, items)
	}
	detail = protowire.AppendBytes(protowire.AppendVarint(detail, tagDetailItems), []byte{0xff})
	if _, err := (*Arena)(nil).DecodeRelayedResponse(wrapDetail()); err == nil {
		t.Error("a malformed item was accepted")
	}
}
