package successor_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// otherVotes are for the same slots with one memo changed, and claim to be decided.
func otherVotes(s successor.Stretch, memo []byte) *successor.Stretch {
	s.Entries, s.Tails, s.Decided = bytes.Replace(s.Entries, memo, bytes.ToUpper(memo), 1), slices.Clone(s.Tails), len(s.Tails)
	frontier := logtest.Must(verify.NewFrontier(s.First, s.Peaks))
	for raw := s.Entries; len(raw) > 0; {
		length := logtest.Must(verify.EntrySize(raw))
		frontier.Push(logtest.Must(verify.ParseEntry(raw[:length])).Leaf())
		raw = raw[length:]
		for i := range s.Tails {
			if s.Tails[i].Size == frontier.Size() {
				s.Tails[i].Root = frontier.Root()
			}
		}
	}
	s.Root = frontier.Root()
	return &s
}

// fenceWithRival fences a and c, and gives c a changed copy of a's votes.
func (d *drill) fenceWithRival(change func(successor.Stretch) *successor.Stretch) {
	d.fence(d.Voters[0], d.Voters[2])
	rival, own := logtest.Must(successor.ReadSurvivor(d.files[0])), logtest.Must(successor.ReadSurvivor(d.files[1]))
	rival.Name, rival.Address, rival.Key, rival.Stretch = own.Name, own.Address, own.Key, change(*rival.Stretch)
	testkit.Must(d.t, os.WriteFile(d.files[1], logtest.Must(json.Marshal(rival)), 0o600))
}

func TestNoSurvivorsVoteIsDroppedForAnothersUnlessTheOperatorChooses(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	a, c := d.Voters[0], d.Voters[2]
	payment, index, paid := d.loseAsItSigns()
	d.fenceWithRival(func(s successor.Stretch) *successor.Stretch { return otherVotes(s, payment.Attachment) })

	newD := d.PlanVoter("d")
	d.MustFail(4, d.found(newD), "voted for different ones", "--votes-of c")
	d.MustFail(1, append(d.found(newD), "--votes-of", "b"), `"b" has no votes`)
	d.mustFound(d.found(newD), "--votes-of", "a")
	d.begin([]*testcluster.Node{a, c}, newD)
	d.mustKeep(payment, index, paid, a, c, newD)
}

// votesBefore are for the same slots without the entries from an index on.
func votesBefore(s successor.Stretch, index uint64) *successor.Stretch {
	frontier, rest := logtest.Must(verify.NewFrontier(s.First, s.Peaks)), s.Entries
	for frontier.Size() < index {
		length := logtest.Must(verify.EntrySize(rest))
		frontier.Push(logtest.Must(verify.ParseEntry(rest[:length])).Leaf())
		rest = rest[length:]
	}
	s.Entries, s.Root, s.Tails = s.Entries[:len(s.Entries)-len(rest)], frontier.Root(), slices.Clone(s.Tails)
	for i := range s.Tails {
		if s.Tails[i].Size > index {
			s.Tails[i].Size, s.Tails[i].Root = index, s.Root
		}
	}
	return &s
}

func TestTheOperatorCannotChooseFewerOfTheSameEntries(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	_, index, _ := d.loseAsItSigns()
	d.fenceWithRival(func(s successor.Stretch) *successor.Stretch { return votesBefore(s, index) })
	d.MustFail(4, append(d.found(d.PlanVoter("d")), "--votes-of", "c"), "--votes-of a")
}
