package successor_test

import (
	"bytes"
	"slices"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// rivalVotes are for the same slots with one memo changed, and for one more slot.
func rivalVotes(s successor.Stretch, memo []byte) *successor.Stretch {
	s.Entries, s.Tails = bytes.Replace(s.Entries, memo, bytes.ToUpper(memo), 1), slices.Clone(s.Tails)
	run := logtest.Must(verify.ParseRun(s.Entries))
	for i, tail := range s.Tails {
		frontier := logtest.Must(verify.NewFrontier(s.First, s.Peaks))
		if tail.Size > s.First {
			frontier.PushRun(run.Slice(0, int(tail.Size-s.First)))
		}
		s.Tails[i].Root, s.Root = frontier.Root(), frontier.Root()
	}
	further := s.Tails[len(s.Tails)-1]
	further.Slot++
	s.Tails, s.Decided, s.AlsoDecided = append(s.Tails, further), 0, nil
	return &s
}

func TestOnlyADecisionOutweighsASurvivorsVote(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a, c := d.Voters[0], d.Voters[2]
	payment, index, paid := d.loseAsItSigns()
	d.fence(a, c)
	signer, other := logtest.Must(successor.ReadSurvivor(d.files[0])), logtest.Must(successor.ReadSurvivor(d.files[1]))
	rival := signer
	rival.Name, rival.Address, rival.Key, rival.Credential = other.Name, other.Address, other.Key, other.Credential
	rival.Stretch = rivalVotes(*signer.Stretch, payment.Attachment)
	testkit.Must(t, jsonfile.Write(d.files[1], rival, 0o600))

	newD := d.PlanVoter("d")
	signer.Stretch.Decided, signer.Stretch.AlsoDecided = 0, nil
	testkit.Must(t, jsonfile.Write(d.files[0], signer, 0o600))
	d.MustFail(4, d.found(newD), "voted for different ones")

	signer.Stretch.AlsoDecided = []int{slices.IndexFunc(signer.Stretch.Tails, func(tail verify.Tail) bool { return tail.Size > index })}
	testkit.Must(t, jsonfile.Write(d.files[0], signer, 0o600))
	d.mustFound(d.found(newD))
	d.begin([]*testcluster.Node{a, c}, newD)
	d.mustKeep(payment, index, paid, a, c, newD)
}
