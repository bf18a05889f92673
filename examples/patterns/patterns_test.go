package patterns

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
)

func TestConversationListAfterCrashes(t *testing.T) {
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		for index, conversationID := range []string{"a", "b", "c", "b", "b"} {
			f.requireError(f.AddMessage(f.ctx, "ann", conversationID, "text", fmt.Sprint(index)), nil)
		}
		addAndList := func() error {
			err := f.AddMessage(f.ctx, "ann", "a", "last", "last")
			_, listErr := f.ListConversations(f.ctx, "ann", 10)
			return errors.Join(err, listErr)
		}
		crash(addAndList)
		expected := []string{"b", "c"}
		if slices.Contains(f.listValues("user:ann", "conversation/a/"), "last") {
			expected = []string{"a", "b"}
		}
		conversationIDs, err := f.ListConversations(f.ctx, "ann", 2)
		f.requireError(err, nil)
		f.requireEqual(conversationIDs, expected)

		f.requireError(addAndList(), nil)
		f.requireEqual(f.listValues("user:ann", "conversation/a/"), []string{"text", "last"})
		f.requireEqual(f.listValues("user:ann", "recent/"), []string{"c", "b", "a"})
	})
}

func TestMemberAlwaysFindsTheGroup(t *testing.T) {
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		crash(func() error { return f.JoinGroup(f.ctx, "ann", "g") })
		groupIDs, err := f.ListGroups(f.ctx, "ann")
		f.requireError(err, nil)
		f.requireEqual(f.PostToGroup(f.ctx, "ann", "g", "hello", "1") == nil, slices.Contains(groupIDs, "g"))

		f.requireError(f.LeaveGroup(f.ctx, "ann", "g"), nil)
		f.requireError(f.PostToGroup(f.ctx, "ann", "g", "hello", "2"), ErrNotMember)
		groupIDs, err = f.ListGroups(f.ctx, "ann")
		f.requireError(err, nil)
		f.requireEqual(len(groupIDs), 0)
	})
}

func TestViewerGetsTheReplyOfACrashedWriterOnce(t *testing.T) {
	const reply = "one two three"
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		f.cluster.EnableFeed("default")
		writeRest := func() error {
			text, isComplete, err := f.ReadReply(f.ctx, "r", 0)
			for offset := len(text); err == nil && !isComplete; {
				chunk := reply[offset:min(offset+5, len(reply))]
				err = f.WriteChunk(f.ctx, "r", offset, chunk)
				offset, isComplete = offset+len(chunk), chunk == ""
			}
			return err
		}
		crash(writeRest)
		shown, followed, startedAt := "", make(chan error), time.Now()
		go func() { followed <- f.FollowReply(f.ctx, "r", func(part string) { shown += part }) }()
		synctest.Wait()
		f.requireError(writeRest(), nil)
		f.requireError(<-followed, nil)
		f.requireEqual(shown, reply)
		f.requireEqual(time.Since(startedAt) < time.Second, true)
		f.requireError(f.WriteChunk(f.ctx, "r", 5, "late"), ErrOtherWriter)
	})
}

// requireOwner checks that exactly the profile of ownerID has the name, and that the lookup agrees. "" means nobody.
func (f *fixture) requireOwner(name, ownerID string) {
	f.t.Helper()
	for _, userID := range []string{"ann", "bob", "cat"} {
		profile, _, _ := f.GetProfile(f.ctx, userID)
		f.requireEqual(profile["name"] == name, userID == ownerID)
	}
	foundID, err := f.FindUser(f.ctx, "name", name)
	f.requireError(replaceError(err, ErrNoUser, nil), nil)
	f.requireEqual(foundID, ownerID)
}

func TestCrashNeitherLeaksNorDuplicatesAName(t *testing.T) {
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		// cat leaves a claim behind, which ann must take over.
		f.requireError(errors.Join(f.SetUnique(f.ctx, "cat", "name", "new"), f.SetUnique(f.ctx, "cat", "name", "other")), nil)
		f.requireError(f.SetUnique(f.ctx, "ann", "name", "old"), nil)
		crash(func() error { return f.SetUnique(f.ctx, "ann", "name", "new") })
		profile, _, err := f.GetProfile(f.ctx, "ann")
		f.requireError(err, nil)
		freeName := map[string]string{"old": "new", "new": "old"}[profile["name"]]
		f.requireOwner(freeName, "")
		f.requireError(f.SetUnique(f.ctx, "bob", "name", profile["name"]), ErrTaken)
		f.requireError(f.SetUnique(f.ctx, "bob", "name", freeName), nil)
		f.requireOwner(profile["name"], "ann")
		f.requireOwner(freeName, "bob")
	})
}

func TestConcurrentClaimsHaveOneOwner(t *testing.T) {
	for _, formerOwnerID := range []string{"ann", "bob", "cat"} {
		t.Run(formerOwnerID, func(t *testing.T) {
			interleaveAtEveryCall(t, func(f *fixture, interleave func(first, second func())) {
				f.requireError(errors.Join(f.SetUnique(f.ctx, formerOwnerID, "name", "x"), f.SetUnique(f.ctx, formerOwnerID, "name", "y")), nil)
				var annErr, bobErr error
				interleave(func() { annErr = f.SetUnique(f.ctx, "ann", "name", "x") }, func() { bobErr = f.SetUnique(f.ctx, "bob", "name", "x") })
				f.requireError(errors.Join(annErr, bobErr), ErrTaken)
				f.requireEqual(annErr == nil, bobErr != nil)
				f.requireOwner("x", map[bool]string{true: "ann", false: "bob"}[annErr == nil])
			})
		})
	}
}

func TestTransferAppliesOnceAfterACrashOfAnyLength(t *testing.T) {
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		_, err := f.DB.Put(f.ctx, client.Key{Partition: "account:a", Sort: "balance"}, []byte("100"))
		f.requireError(err, nil)
		getBalances := func() string {
			return fmt.Sprint(f.listValues("account:a", ""), f.listValues("account:b", ""))
		}
		crash(func() error { return f.Transfer(f.ctx, "t1", "a", "b", 70) })
		f.cluster.AdvanceClock(30 * 24 * time.Hour)
		f.requireError(f.SettleTransfers(f.ctx), nil)
		f.requireEqual(slices.Contains([]string{"[100] []", "[30] [70]"}, getBalances()), true)

		f.requireError(f.Transfer(f.ctx, "t1", "a", "b", 70), nil)
		f.requireError(f.Transfer(f.ctx, "t2", "a", "b", 70), ErrInsufficientFunds)
		f.requireEqual(getBalances(), "[30] [70]")
	})
}

func TestFailingCreditDelaysNoOther(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for accountID, balance := range map[string]int64{"a": 100, "full": math.MaxInt64} {
			_, _, err := f.DB.Increment(f.ctx, client.Key{Partition: "account:" + accountID, Sort: "balance"}, balance)
			f.requireError(err, nil)
		}
		f.requireError(f.Transfer(f.ctx, "t1", "a", "full", 1), client.ErrIntegerOverflow)
		f.requireError(f.Transfer(f.ctx, "t2", "a", "b", 10), nil)
		_, err := f.DB.Put(f.ctx, client.Key{Partition: "account:a", Sort: "pending/t3"}, []byte(`{"account_id": "b", "amount": 5}`))
		f.requireError(err, nil)
		f.requireError(f.SettleTransfers(f.ctx), client.ErrIntegerOverflow)
		f.requireEqual(f.listValues("account:b", ""), []string{"15"})
	})
}

// addUserData gives ann and bob a name, a conversation, and a message in the group g.
func (f *fixture) addUserData() {
	for _, userID := range []string{"ann", "bob"} {
		f.requireError(errors.Join(f.SetUnique(f.ctx, userID, "name", userID), f.AddMessage(f.ctx, userID, "c", "text", "1"),
			f.JoinGroup(f.ctx, userID, "g"), f.PostToGroup(f.ctx, userID, "g", "hello", userID)), nil)
	}
}

func (f *fixture) requireErasureOfAnn() {
	f.t.Helper()
	f.requireEqual(len(f.listValues("user:ann", ""))+len(f.listValues(erasureQueue, "")), 0)
	f.requireEqual(len(f.listValues("group:g", "member/ann"))+len(f.listValues("group:h", "member/ann")), 0)
	f.requireEqual(append(f.listValues("group:g", "message/"), f.listValues("group:h", "message/")...), []string{"bob:hello"})
	f.requireOwner("ann", "")
	f.requireError(f.SetUnique(f.ctx, "cat", "name", "ann"), nil)
}

func TestErasureResumesAfterACrash(t *testing.T) {
	crashAtEveryCall(t, func(f *fixture, crash func(func() error)) {
		f.addUserData()
		crash(func() error { return f.EraseUser(f.ctx, "ann") })
		f.requireError(f.ResumeErasures(f.ctx), nil)
		if _, _, err := f.GetProfile(f.ctx, "ann"); err == nil {
			// The first write was lost, so nothing has changed.
			f.requireEqual(len(f.listValues("group:g", "message/")), 2)
			f.requireError(f.EraseUser(f.ctx, "ann"), nil)
		}
		f.requireError(f.CreateUser(f.ctx, "ann"), nil)
		f.requireErasureOfAnn()
	})
}

func TestNoConcurrentWriteOutlastsAnErasure(t *testing.T) {
	for _, isErasureFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(isErasureFirst), func(t *testing.T) {
			interleaveAtEveryCall(t, func(f *fixture, interleave func(first, second func())) {
				f.addUserData()
				var erasureErr error
				erase := func() { erasureErr = f.EraseUser(f.ctx, "ann") }
				// Each write may be refused.
				write := func() {
					_ = errors.Join(f.JoinGroup(f.ctx, "ann", "h"), f.PostToGroup(f.ctx, "ann", "h", "late", "2"),
						f.PostToGroup(f.ctx, "ann", "g", "late", "2"), f.AddMessage(f.ctx, "ann", "c", "late", "2"), f.SetUnique(f.ctx, "ann", "name", "ann"))
				}
				if isErasureFirst {
					interleave(erase, write)
				} else {
					interleave(write, erase)
				}
				f.requireError(erasureErr, nil)
				f.requireErasureOfAnn()
			})
		})
	}
}
