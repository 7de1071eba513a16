package verify_test

import (
	"slices"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func extend(t *testing.T, trust verify.Trust, blocks ...verify.Block) verify.Trust {
	t.Helper()
	for _, b := range blocks {
		var err error
		if trust, _, err = trust.Extend(b); err != nil {
			t.Fatal(err)
		}
	}
	return trust
}

// follow verifies a log from its genesis alone.
func follow(t *testing.T, log *logtest.Log) verify.Trust {
	t.Helper()
	return extend(t, verify.NewTrust(logtest.Must(verify.NewHistory(log.Genesis))), log.Blocks...)
}

func TestALogVerifiesFromItsGenesis(t *testing.T) {
	log := twoChanges()
	log.Append()
	trust := follow(t, log)
	if trust.Tail() != log.Tail || trust.Era().Membership != log.Membership {
		t.Fatalf("ended at %+v", trust.Tail())
	}
	for i, h := range trust.History().Handovers() {
		if !slices.Equal(h.Append(nil), log.Handovers[i].Append(nil)) {
			t.Errorf("handover %d differs", i)
		}
	}
	// A node that was told the handovers first still takes the old blocks, and merged and thin ones.
	extend(t, verify.NewTrust(log.History()), logtest.Merge(log.Blocks[:2]...), logtest.Merge(log.Blocks[2:4]...), logtest.Merge(log.Blocks[4:]...))
	thin := log.Fill(3)
	thin.Runs = []verify.Run{{}, logtest.Must(verify.ParseRun(thin.Runs[0].AppendThin(nil)))}
	extend(t, trust, thin)
	overlapping := logtest.Merge(log.Blocks[4:]...)
	extend(t, trust, overlapping.From(trust.Size()))
}

func TestBlockNearMisses(t *testing.T) {
	log := twoChanges()
	trust := follow(t, log)
	good := log.Fork().Fill(2)
	entries := func(e ...verify.Entry) []verify.Run { return []verify.Run{logtest.Must(verify.NewRun(e...))} }
	resign := func(b *verify.Block) { b.Certificate = log.Certify(b.Certificate.Tail, 0, 1) }
	first, second, memo := logtest.Entry(11), logtest.Entry(12), logtest.Entry(12)
	memo.Attachment[0] ^= 1
	withID := log.Next(0).Entry()
	withID.ID[0] = 1
	for name, c := range map[string]struct {
		change func(*verify.Block)
		want   error
	}{
		"the true one":      {func(b *verify.Block) { b.Runs = entries(first, second) }, nil},
		"a flipped bit":     {func(b *verify.Block) { b.Runs = entries(first, memo) }, verify.ErrProof},
		"swapped entries":   {func(b *verify.Block) { b.Runs = entries(second, first) }, verify.ErrProof},
		"a dropped entry":   {func(b *verify.Block) { b.Runs = entries(first) }, verify.ErrGap},
		"an extra entry":    {func(b *verify.Block) { b.Runs = entries(first, second, memo) }, verify.ErrGap},
		"a gap":             {func(b *verify.Block) { *b = b.From(b.First + 1) }, verify.ErrGap},
		"another order":     {func(b *verify.Block) { b.Order = []byte("x") }, verify.ErrProof},
		"time going back":   {func(b *verify.Block) { b.Certificate.Time -= 2; resign(b) }, verify.ErrGap},
		"ids remembered":    {func(b *verify.Block) { b.Certificate.Forgotten--; resign(b) }, verify.ErrGap},
		"one seat twice":    {func(b *verify.Block) { b.Certificate = log.Certify(b.Certificate.Tail, 1, 1) }, verify.ErrSignature},
		"an old generation": {func(b *verify.Block) { b.Certificate = signed(b.Certificate.Tail, 0, 1) }, verify.ErrSignature},
		"a new voter early": {func(b *verify.Block) { b.Certificate = signed(b.Certificate.Tail, 2, 1) }, verify.ErrSignature},
		"two retired voters": {func(b *verify.Block) {
			b.Certificate.Epoch = 0
			b.Certificate = signed(b.Certificate.Tail, 0, 0)
		}, verify.ErrSignature},
		"an uncertified membership":  {func(b *verify.Block) { b.Runs = entries(first, log.Next(0).Entry()) }, verify.ErrProof},
		"a membership in the middle": {func(b *verify.Block) { *b = log.Fork().Append(log.Next(0).Entry(), first) }, verify.ErrMembership},
		"a membership with an id":    {func(b *verify.Block) { *b = log.Fork().Append(withID) }, verify.ErrMembership},
		"a garbled membership":       {func(b *verify.Block) { *b = log.Fork().Append(verify.Entry{Kind: verify.KindMembership}) }, verify.ErrMembership},
		"a skipped change": {func(b *verify.Block) {
			later := log.Fork()
			*b = logtest.Merge(later.Readmit(0), later.Fill(1))
		}, verify.ErrSignature},
		"another cluster":      {func(b *verify.Block) { b.Certificate.Cluster[0]++; resign(b) }, verify.ErrCluster},
		"an old block":         {func(b *verify.Block) { *b = log.Blocks[0] }, verify.ErrStale},
		"the last block again": {func(b *verify.Block) { *b = log.Blocks[4].From(11) }, verify.ErrStale},
	} {
		b := good
		c.change(&b)
		after, verified, err := trust.Extend(b)
		expect(t, name, err, c.want)
		if err != nil && (after.Tail() != log.Tail || verified.Block().Len() != 0) {
			t.Errorf("%s: a refusal moved the prefix", name)
		}
		extend(t, trust, good) // A refusal leaves nothing behind.
	}
}

func TestAKnownChangeCannotBeLeftOutOrReplaced(t *testing.T) {
	log := logtest.New("vectors")
	log.Fill(3)
	before := log.Fork()
	log.Readmit(0)
	trust := extend(t, verify.NewTrust(log.History()), log.Blocks[0])
	for name, c := range map[string]struct {
		block verify.Block
		want  error
	}{
		"an entry in its place": {before.Fork().Fill(1), verify.ErrOldEpoch},
		"entries past it":       {before.Fork().Fill(5), verify.ErrOldEpoch},
		"another change":        {before.Fork().Readmit(1), verify.ErrMembership},
	} {
		_, _, err := trust.Extend(c.block)
		expect(t, name, err, c.want)
	}
	forged := logtest.New("vectors")
	forged.Append(logtest.Entry(7), logtest.Entry(8), logtest.Entry(9))
	forged.Readmit(0)
	_, _, err := verify.NewTrust(log.History()).Extend(logtest.Merge(forged.Blocks...))
	expect(t, "the same change after other entries", err, verify.ErrMembership)
}

func TestResume(t *testing.T) {
	log := twoChanges()
	history, newest := log.History(), log.Certificate()
	trust := logtest.Must(verify.Resume(history, log.Tree.Frontier(5), log.Tree.Consistency(5, 11), newest))
	extend(t, trust, log.Blocks[2].From(5), log.Blocks[3], log.Blocks[4])
	_, err := verify.Resume(history, log.Tree.Frontier(6), log.Tree.Consistency(5, 11), newest)
	expect(t, "another frontier", err, verify.ErrProof)
	_, err = verify.Resume(history, log.Tree.Frontier(3), nil, log.Blocks[0].Certificate)
	expect(t, "a retired epoch", err, verify.ErrOldEpoch)
	extend(t, logtest.Must(verify.Reopen(history, log.Tree.Frontier(3), log.Blocks[0].Certificate)), log.Blocks[1:]...)
	_, err = verify.Reopen(history, log.Tree.Frontier(2), log.Blocks[0].Certificate)
	expect(t, "reopening another frontier", err, verify.ErrProof)
}

func TestASuccessorInheritsExactlyItsBase(t *testing.T) {
	for name, end := range map[string]func(*logtest.Log){
		"after entries":  func(*logtest.Log) {},
		"after a change": func(l *logtest.Log) { l.Readmit(2) },
	} {
		old := twoChanges()
		end(old)
		successor := old.Successor()
		atBase := follow(t, successor)
		extend(t, atBase, successor.Fill(2), successor.Readmit(0))
		_, _, err := atBase.Extend(old.Fork().Fill(2))
		expect(t, name+": the ancestor carries on", err, verify.ErrCluster)
		_, _, err = follow(t, old).Extend(successor.Blocks[len(old.Blocks)])
		expect(t, name+": without the new genesis", err, verify.ErrCluster)
	}
	old := twoChanges()
	rival, short := old.Fork(), len(old.Blocks)
	old.Fill(2)
	trust := extend(t, verify.NewTrust(old.Successor().History()), old.Blocks[:short]...)
	_, _, err := trust.Extend(rival.Fork().Append(logtest.Entry(98), logtest.Entry(99)))
	expect(t, "another base", err, verify.ErrProof)
	_, _, err = trust.Extend(rival.Fill(3))
	expect(t, "past the base", err, verify.ErrOldEpoch)
}
