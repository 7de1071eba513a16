package verify_test

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOnlyTheListedEntriesMayLackTheirAttachments(t *testing.T) {
	whole := verify.Entry{Kind: verify.KindOpaque, Attachment: []byte("memo")}
	runs := []verify.Run{logtest.Must(verify.NewRun(whole)), logtest.Must(verify.NewRun(whole.Thin(), whole.Thin(), whole))}
	for first, want := range map[uint64]bool{3: true, 4: false, 5: true} {
		if got := (verify.Lost{{First: 5, Last: 6}}).Stripped(first, runs...); got != want {
			t.Errorf("from index %d on, stripped is %t", first, got)
		}
	}
}

func TestTheClusterIDCoversTheLostAttachments(t *testing.T) {
	l := logtest.New("lost")
	l.Fill(5)
	g := l.Successor().Genesis
	ids := map[verify.ClusterID]bool{}
	for _, lost := range []verify.Lost{nil, {{First: 1, Last: 1}}, {{First: 1, Last: 2}}, {{First: 0, Last: 2}}} {
		if g.Base.Lost = lost; g.Check() != nil || ids[g.ID()] {
			t.Errorf("%v is refused, or shares an id: %v", lost, g.Check())
		}
		ids[g.ID()] = true
	}
	if g.Base.Lost = (verify.Lost{{Last: g.Inherited()}}); g.Check() == nil {
		t.Error("a genesis excuses an entry that it does not inherit")
	}
}
