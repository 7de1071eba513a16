package successor

import (
	"cmp"
	"fmt"
	"slices"

	"tally/internal/consensus"
	"tally/verify"
)

// takeVotes goes on with the survivors' uncertified slots. A lost voter may have completed the certificate of any of them,
// and given receipts. So a vote is dropped only if its slot is known to be decided otherwise.
func (e *recoveredLog) takeVotes(stretches []*held) error {
	voters := slices.DeleteFunc(slices.Clone(stretches), func(h *held) bool {
		return len(h.Tails) == 0 || !h.agrees(e.latest) || !e.isContinuedBy(h)
	})
	standing := slices.DeleteFunc(slices.Clone(voters), func(h *held) bool {
		return slices.ContainsFunc(voters, func(other *held) bool { return h.Lose(other.Votes) })
	})
	if len(standing) == 0 || e.lacksAttachment(stretches) {
		return nil
	}
	best := slices.MaxFunc(standing, func(a, b *held) int { return cmp.Or(cmp.Compare(a.end(), b.end()), compareTails(a.tip(), b.tip())) })
	for _, h := range standing {
		if !best.continues(h.end(), h.Root) {
			return fmt.Errorf("%w that may have receipts: %s and %s voted for different ones after the first %d, and neither knows which won. "+
				"Leave out the file that lacks the root of the clients' latest receipt. If you cannot tell, keep the file of the voter that lost no data, "+
				"since any other choice can drop saved entries that it held. Then check the users' receipts from there on",
				ErrWouldDrop, best.name, h.name, e.proved)
		}
	}
	for _, entry := range best.entries[e.proved-best.First:] {
		e.take(entry, best)
		e.vouch(best.tip())
	}
	return nil
}

// withUnslotted is a voter's stretch, and then the batches whose votes are lost.
func (h *held) withUnslotted(u consensus.Unslotted) *held {
	if len(u.Runs) == 0 {
		return h
	}
	longer := *h
	longer.Stretch, longer.entries, longer.unslotted = new(*h.Stretch), slices.Clip(h.entries), true
	longer.Tails, longer.Root = append(slices.Clip(h.Tails), u.Tail), u.Tail.Root
	for _, run := range u.Runs {
		for i := range run.Len() {
			longer.entries = append(longer.entries, run.Entry(i))
		}
	}
	return &longer
}

// beforeClaim is those batches' entries up to the first claim of a run of references. They may be inherited in another order than
// they had, or without some that lay between them. The run could then have other rows, and no file would ever match the claimed root.
func (h *held) beforeClaim(u consensus.Unslotted) consensus.Unslotted {
	tree, runs := h.treeAt(h.end()), []verify.Run(nil)
	for _, run := range u.Runs {
		n := 0
		for ; n < run.Len() && run.Kind(n) != verify.KindRun; n++ {
			tree.Push(run.Leaf(n))
		}
		if n > 0 {
			runs = append(runs, run.Slice(0, n))
		}
		if n < run.Len() {
			break
		}
	}
	u.Runs, u.Tail.Size, u.Tail.Root = runs, tree.Size(), tree.Root()
	return u
}

// oweLostVotes is for a founding in which no sitting voter has survived with all its votes. Nothing then says how many entries they were for.
// If one has, the others are the two voters whose data any successor does without.
func (e *recoveredLog) oweLostVotes(survivors []Survivor) {
	if slices.ContainsFunc(survivors, func(s Survivor) bool {
		_, sits := e.trust.History().Membership().SeatOf(s.Name)
		return sits && s.Key != nil && s.Certificate != nil && !s.LostVotes && !s.Restored
	}) {
		return
	}
	for _, s := range survivors {
		if s.LostVotes {
			e.owe(e.frontier.Size()+1, fmt.Errorf("%s has lost data, and its last votes with it, so it may have signed entry %d and any number after it; "+
				"check the users' latest receipts against that index", s.Name, e.frontier.Size()))
		}
	}
}
