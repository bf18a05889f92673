package compare

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCheckerDecidesByRepeatedChecks(t *testing.T) {
	// A store tells the kind and the digest of a key from the elapsed time and the number of checks and repairs.
	type store func(elapsed time.Duration, checkCount, repairCount int) (Kind, uint64)
	differUntil := func(isEqual bool, digest int) (Kind, uint64) {
		if isEqual {
			return Equal, 0
		}
		return OtherValue, uint64(digest)
	}
	for name, test := range map[string]struct {
		store               store
		repairs             bool
		expected            []Difference
		expectedRepairCount int
	}{
		"write in flight": {
			func(e time.Duration, _, _ int) (Kind, uint64) { return differUntil(e > 900*time.Millisecond, 0) }, true, nil, 0,
		},
		"busy equal key": {func(_ time.Duration, c, _ int) (Kind, uint64) { return differUntil(c == 7, c) }, true, nil, 0},
		"lasting":        {func(time.Duration, int, int) (Kind, uint64) { return Missing, 0 }, false, []Difference{{Kind: Missing}}, 0},
		"extra is kept":  {func(time.Duration, int, int) (Kind, uint64) { return Extra, 0 }, true, []Difference{{Kind: Extra}}, 0},
		"busy unequal key": {
			func(_ time.Duration, c, _ int) (Kind, uint64) { return OtherValue, uint64(c) }, false, []Difference{{Kind: Changing}}, 0,
		},
		"busy key whose first repair meets a write in flight": {
			func(_ time.Duration, c, r int) (Kind, uint64) { return differUntil(r == 2, c) },
			true, []Difference{{Kind: OtherValue, IsRepaired: true}}, 2,
		},
		"ineffective repair": {
			func(time.Duration, int, int) (Kind, uint64) { return Missing, 0 }, true, []Difference{{Kind: Missing}}, maxRoundCount - 1,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var reported []Difference
			var checkCount, repairCount int
			startedAt := time.Now()
			checker := Checker{Options: Options{RecheckDelay: time.Second, Repairs: test.repairs, Parallelism: 1}}
			checker.ReportDifference = func(difference Difference) error {
				reported = append(reported, difference)
				return nil
			}
			checker.Check = func(_ context.Context, suspects []*Suspect) error {
				checkCount++
				if suspects[0].RecordCheck(test.store(time.Since(startedAt), checkCount, repairCount)) {
					repairCount++
					suspects[0].RecordRepair()
				}
				return nil
			}
			if checker.AddKeys(t.Context(), []Name{{}}) != nil || checker.FinishChecks(t.Context()) != nil ||
				!slices.Equal(reported, test.expected) || repairCount != test.expectedRepairCount {
				t.Errorf("%s: reported=%+v after %d repairs, expected %+v after %d",
					name, reported, repairCount, test.expected, test.expectedRepairCount)
			}
		})
	}
}

func TestCheckerBoundsItsSuspects(t *testing.T) {
	checker := Checker{Options: Options{Parallelism: 4, ReportDifference: func(Difference) error { return nil }}}
	checker.Check = func(_ context.Context, suspects []*Suspect) error {
		for _, suspect := range suspects {
			suspect.RecordCheck(Missing, 0)
		}
		return nil
	}
	for range 12 {
		if err := checker.AddKeys(t.Context(), make([]Name, maxSuspectCount/4)); err != nil || len(checker.suspects) >= maxSuspectCount {
			t.Fatalf("error=%v, suspect_count=%d", err, len(checker.suspects))
		}
	}
	if checker.Result.DifferenceCount != 3*maxSuspectCount {
		t.Fatalf("result=%+v, expected every key to differ", checker.Result)
	}
}

func TestClassifyToleratesCloseExpiryTimes(t *testing.T) {
	const nowMs = 100_000
	expiring := func(timeMs int64) Value { return Value{Type: StringType, Content: [][]byte{nil}, ExpiresAtMs: timeMs} }
	for index, test := range []struct {
		source, cluster Value
		expected        Kind
	}{
		{expiring(200_000), expiring(201_000), Equal},
		{expiring(200_000), expiring(201_001), OtherExpiry},
		{expiring(200_000), expiring(0), OtherExpiry},
		{expiring(101_000), Value{}, Equal},
		{expiring(101_001), Value{}, Missing},
		{Value{}, expiring(101_000), Equal},
		{expiring(nowMs), expiring(0), Extra},
	} {
		if kind := (Options{ExpiryTolerance: time.Second}).Classify(test.source, test.cluster, nowMs); kind != test.expected {
			t.Errorf("case %d: kind=%q, expected %q", index, kind, test.expected)
		}
	}
}

func FuzzParseReplies(f *testing.F) {
	f.Add([]byte("*5\r\n+hash\r\n:-1\r\n-WRONGTYPE\r\n%1\r\n$1\r\na\r\n$0\r\n\r\n_\r\n"))
	f.Add([]byte("*1\r\n*9\r\n$7\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		replies, ok := parseReplies(input)
		var encoded []byte
		for _, current := range replies {
			encoded = append(encoded, current.encoded...)
		}
		if _, body, _ := bytes.Cut(input, []byte("\r\n")); ok && !bytes.Equal(encoded, body) {
			t.Fatalf("the replies are %q, expected %q", encoded, body)
		}
	})
}
