package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// firstTail is the tail of a new cluster once its first slot has been decided.
func firstTail(genesis verify.Genesis, decided consensus.Decided) (tail verify.Tail) {
	logtest.Must(consensus.New(consensus.Config{
		Identity: genesis.Membership.Seats[0].Identity, Trust: verify.NewTrust(logtest.Must(verify.NewHistory(genesis))),
		Sign: func(t verify.Tail, _ int, _ verify.PublicKey) (verify.Signature, bool) {
			tail = t
			return verify.Signature{}, false
		},
		IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: consensus.DefaultTiming(),
	}, []consensus.Record{decided}, consensus.Clock{})).Flush(consensus.Clock{})
	return tail
}

func TestAVoterOutlivesJournaledSignaturesThatAreNotOfItsTail(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{})
	a, decided := c.Voters[0], consensus.Decided{Value: consensus.Value{Now: time.Now().UnixMilli()}}
	s, err := store.Open(store.Options{Dir: a.DataDir, Genesis: c.Genesis})
	testkit.Must(t, err)
	for _, r := range []consensus.Record{
		decided,
		consensus.Certified{Chain: firstTail(c.Genesis, decided).Chain, Signatures: [2]verify.Signature{{Seat: 1}, {Seat: 2}}},
		consensus.Stamp{Cluster: c.Genesis.ID()},
	} {
		s.Stage(consensus.Encode(nil, r))
	}
	testkit.Must(t, s.Close())
	for _, n := range c.Voters {
		n.Start()
	}
	a.AwaitReady()
	load := c.StartLoad()
	load.AwaitProgress()
	load.Finish(c.Voters...)
}
