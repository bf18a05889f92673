package wire

import (
	"strings"
	"testing"
)

func TestPartitionPagerRefusesTheRedisKeysOfAnEarlierRelease(t *testing.T) {
	pager, _ := NewPartitionPager("chat", &PartitionQuery{}, 0, "")
	refusal := pager.AddResult(&Result{Detail: &ResultDetail{Items: []*Item{{SortKey: []byte("{tag}key")}}}})
	if !refusal.HasCause(CauseEntryVersion) || len(pager.Keys) > 0 {
		t.Errorf("refusal=%v and keys=%q, expected a refusal and no keys", refusal, pager.Keys)
	}
}

func TestPartitionCursorBelongsToOneListing(t *testing.T) {
	query := &PartitionQuery{Prefix: []byte("a"), WorkerNumber: 1, WorkerCount: 2}
	pager, _ := NewPartitionPager("chat", query, 0, "")
	cursor := pager.GetNextCursor()
	if _, failure := NewPartitionPager("chat", query, 5, cursor); failure != nil {
		t.Errorf("failure=%v for the listing's own cursor", failure)
	}
	for other, namespace := range map[*PartitionQuery]string{
		query: "mail", {WorkerNumber: 1, WorkerCount: 2}: "chat", {Prefix: []byte("a"), WorkerNumber: 2, WorkerCount: 2}: "chat",
	} {
		if _, failure := NewPartitionPager(namespace, other, 0, cursor); !strings.Contains(failure.GetDetail().GetMessage(), cursor) {
			t.Errorf("namespace=%s query=%v: failure=%v, expected one that names the cursor", namespace, other, failure)
		}
	}
}

func FuzzPartitionCursor(fuzz *testing.F) {
	pager, _ := NewPartitionPager("chat", &PartitionQuery{}, 0, "")
	fuzz.Add(pager.GetNextCursor())
	fuzz.Add(EncodeCursor(pager.identity, []byte("short")))
	fuzz.Fuzz(func(t *testing.T, cursor string) {
		if pager, failure := NewPartitionPager("chat", &PartitionQuery{}, 0, cursor); failure == nil && !pager.SetNextOperation(&Operation{}) {
			t.Errorf("cursor=%q is valid and has no next operation", cursor)
		}
	})
}
