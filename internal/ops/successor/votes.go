package successor

import (
	"fmt"
	"slices"
	"strings"
)

// takeVotes goes on with the uncertified slots of one voter. A lost voter may have completed the certificate of any survivor's vote,
// and given receipts. So no vote that continues the certified entries is dropped, unless the operator chooses another's.
func (e *estate) takeVotes(stretches []*held, chosen string) error {
	voters := slices.DeleteFunc(slices.Clone(stretches), func(h *held) bool {
		return len(h.Tails) == 0 || !h.agrees(e.latest) || !e.isContinuedBy(h) || e.lacksAttachment(stretches)
	})
	var best *held
	switch at := slices.IndexFunc(voters, func(h *held) bool { return h.name == chosen }); {
	case at >= 0:
		best = voters[at]
		for _, h := range voters {
			if h.end() > best.end() && h.continues(best.end(), best.Root) && h == e.likeliest(voters) {
				return fmt.Errorf("%w that may have receipts: %s voted for all that %s did, and for more. Use --votes-of %[2]s", ErrWouldDrop, h.name, chosen)
			}
		}
	case chosen != "":
		return fmt.Errorf("%q has no votes that go on from the certified entries; leave out --votes-of", chosen)
	case len(voters) == 0:
		return nil
	default:
		best = e.likeliest(voters)
		if slices.ContainsFunc(voters, func(h *held) bool { return !best.continues(h.end(), h.Root) }) {
			return e.votesDiffer(voters, best)
		}
	}
	for _, entry := range best.entries[e.proved-best.First:] {
		e.take(entry, best)
		e.vouch(best.Tip())
	}
	return nil
}

// likeliest is the voter whose votes lead to every certificate, if all the journals are current and no leader had gone back to a snapshot.
func (e *estate) likeliest(voters []*held) *held {
	decided := e.latest
	for _, h := range voters {
		if h.Decided > 0 && h.Tails[h.Decided-1].After(decided) {
			decided = h.Tails[h.Decided-1]
		}
	}
	voters = slices.DeleteFunc(slices.Clone(voters), func(h *held) bool { return !h.agrees(decided) }) // One stays: the one that knew it.
	return slices.MaxFunc(voters, func(a, b *held) int { return a.Compare(b.Votes) })
}

func (e *estate) votesDiffer(voters []*held, likeliest *held) error {
	var names []string
	for _, h := range voters {
		names = append(names, h.name)
	}
	return fmt.Errorf("%w that may have receipts: %s voted for different ones, at index %d or later.\n"+
		"Get the clients' receipt with the highest index, find the fence file that has its certificate's root, and add --votes-of with that voter's name.\n"+
		"If no receipt reaches that far, or each file is of its voter's current disk, add --votes-of %s",
		ErrWouldDrop, strings.Join(names, " and "), e.proved, likeliest.name)
}
