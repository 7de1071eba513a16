package successor

import (
	"cmp"
	"fmt"
	"slices"
)

// takeVotes goes on with the survivors' uncertified slots. A lost voter may have completed the certificate of any of them,
// and given receipts. So a vote is dropped only if its slot is known to be decided otherwise.
func (e *estate) takeVotes(stretches []*held) error {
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
				"Fence both with this build. If they still differ, leave out the file that lacks the root of the clients' latest receipt",
				ErrWouldDrop, best.name, h.name, e.proved)
		}
	}
	for _, entry := range best.entries[e.proved-best.First:] {
		e.take(entry, best)
		e.vouch(best.tip())
	}
	return nil
}
