package successor

import (
	"testing"

	"tally/internal/consensus"
	"tally/internal/references"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// unslottedOf is batches whose votes are lost, after an empty log.
func unslottedOf(batches ...[]verify.Entry) (*held, consensus.Unslotted) {
	var tree verify.Frontier
	var u consensus.Unslotted
	for _, entries := range batches {
		u.Runs = append(u.Runs, tree.PushRun(logtest.Must(verify.NewRun(entries...))))
	}
	u.Tail = verify.Tail{Slot: 1, Size: tree.Size(), Root: tree.Root()}
	return &held{Stretch: &Stretch{}}, u
}

func TestABatchThatACertifiedSlotHasOutlivedIsNotInherited(t *testing.T) {
	t.Parallel()
	search := verify.Entry{Kind: verify.KindSearch, Submitter: "a", Command: (&references.Search{Until: 9000}).Append(nil)}
	h, u := unslottedOf([]verify.Entry{logtest.Entry(1)}, []verify.Entry{search, logtest.Entry(2)})
	h = h.withUnslotted(u)
	first := h.treeAt(1)
	for now, want := range map[int64]bool{8999: true, 9000: false} { // Another survivor has this slot, which has only the first batch.
		if got := h.agrees(verify.Tail{Slot: 5, Time: now, Size: 1, Root: first.Root()}); got != want {
			t.Errorf("after a slot at the time %d, the second batch may have been saved: %v", now, got)
		}
	}
}

func TestABatchWhoseSearchLastsUntilAClaimIsInheritedWithoutOne(t *testing.T) {
	t.Parallel()
	const until = 9000
	search := verify.Entry{Kind: verify.KindSearch, Submitter: "a", Command: (&references.Search{Until: until, IfClaimed: true}).Append(nil)}
	claim := func(at int64) verify.Entry {
		return verify.Entry{Kind: verify.KindRun, Submitter: "b", Command: references.Claim{Number: 1, Time: at}.Append(nil)}
	}
	for name, c := range map[string]struct {
		first verify.Entry
		want  bool
	}{
		"no claim":         {logtest.Entry(1), true},
		"an earlier claim": {claim(until - references.GraceMS - 1), true},
		"a later claim":    {claim(until - references.GraceMS), false},
	} {
		h, u := unslottedOf([]verify.Entry{c.first}, []verify.Entry{search, logtest.Entry(2)})
		h = h.withUnslotted(u)
		first := h.treeAt(1)
		if got := h.agrees(verify.Tail{Slot: 5, Time: until, Size: 1, Root: first.Root()}); got != c.want {
			t.Errorf("after a slot with %s, the second batch may have been saved: %v", name, got)
		}
	}
}

func TestNoClaimOfARunIsInheritedWithoutItsVote(t *testing.T) {
	t.Parallel()
	claim := verify.Entry{Kind: verify.KindRun, Submitter: "a", Command: references.Claim{Number: 1, Root: verify.Hash{1}}.Append(nil)}
	for want, batches := range map[uint64][][]verify.Entry{
		0: {{claim}, {logtest.Entry(1)}},
		2: {{logtest.Entry(1)}, {logtest.Entry(2), claim, logtest.Entry(3)}, {logtest.Entry(4)}},
		3: {{logtest.Entry(1)}, {logtest.Entry(2), logtest.Entry(3)}},
	} {
		h, u := unslottedOf(batches...)
		if h = h.withUnslotted(h.beforeClaim(u)); h.end() != want || want > 0 && (h.tip().Size != want || !h.continues(want, h.Root)) {
			t.Errorf("%d entries are inherited, and not %d; the tails are %v", h.end(), want, h.Tails)
		}
	}
}
