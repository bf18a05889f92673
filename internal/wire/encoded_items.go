package wire

import (
	"iter"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A decoded item takes up to ten times the memory of its encoding. So servers keep the items of a scan page
// encoded, among the unknown fields of its ResultDetail, which the generated code measures, clones and marshals.
// A page has its items in one form only.

// The memory of one element of a decoded list, apart from its keys and values.
const (
	decodedItemBytes   = int(unsafe.Sizeof(Item{}) + unsafe.Sizeof(&Item{}))
	decodedResultBytes = int(unsafe.Sizeof(Result{}) + unsafe.Sizeof(&Result{}))
)

// MeasureEncodedItem returns the bytes that AppendEncodedItem appends for item.
func MeasureEncodedItem(item *Item) int {
	return protowire.SizeVarint(tagDetailItems) + protowire.SizeBytes(item.SizeVT())
}

// AppendEncodedItem appends item to encoded, as a field of a ResultDetail.
func AppendEncodedItem(encoded []byte, item *Item) []byte {
	sizeBytes := item.SizeVT()
	encoded = protowire.AppendVarint(protowire.AppendVarint(encoded, tagDetailItems), uint64(sizeBytes))
	encoded = append(encoded, make([]byte, sizeBytes)...)
	_, _ = item.MarshalToSizedBufferVT(encoded) // An Item has no field that can fail.
	return encoded
}

// SetEncodedItems gives a page without items those of AppendEncodedItem. It retains encoded.
func (x *ResultDetail) SetEncodedItems(encoded []byte) {
	x.unknownFields = encoded
}

// IterateItems yields the items of a page in either form. The *Item is valid until the next one, and its
// sort key and value as long as the page. x may be nil.
func (x *ResultDetail) IterateItems() iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		if x == nil {
			return
		}
		for _, item := range x.Items {
			if !yield(item) {
				return
			}
		}
		var item Item
		for reader := (fieldReader{data: x.unknownFields}); reader.next(); {
			if reader.tag != tagDetailItems {
				continue
			}
			item = Item{}
			_ = item.UnmarshalVTUnsafe(reader.getBytes()) // The decoder has validated it.
			if !yield(&item) {
				return
			}
		}
	}
}

// keepEncodedItem adds the reader's current field to the items of detail. Adjacent items, which is how nodes
// send them, alias the reader's data.
func (r *fieldReader) keepEncodedItem(detail *ResultDetail) {
	var item Item
	r.err = item.UnmarshalVTUnsafe(r.getBytes())
	if kept := detail.unknownFields; len(kept) == 0 || len(kept) <= r.start && &kept[0] == &r.data[r.start-len(kept)] {
		detail.unknownFields = r.data[r.start-len(kept) : r.end : r.end]
	} else {
		detail.unknownFields = append(detail.unknownFields, r.data[r.start:r.end]...)
	}
}

// MeasureMemory returns the bytes that the data of the result holds. They count toward response budgets and pools.
func (x *Result) MeasureMemory() int {
	return len(x.GetValue()) + x.GetDetail().SizeVT() + x.measureDecodedLists()
}

// measureDecodedLists leaves out the results of an atomic batch, which count with the operations of its request.
func (x *Result) measureDecodedLists() int {
	detail := x.GetDetail()
	if detail == nil {
		return 0
	}
	return len(detail.Items)*decodedItemBytes + len(detail.Outcome.GetResult().GetDetail().GetResults())*decodedResultBytes
}

// MeasureDecodedLists returns the memory that the response's results hold beyond the payload that they alias. x may be nil.
func (x *Response) MeasureDecodedLists() (sizeBytes int) {
	for _, result := range x.GetResults() {
		sizeBytes += result.measureDecodedLists()
	}
	return sizeBytes
}
