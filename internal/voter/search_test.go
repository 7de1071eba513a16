package voter

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tally/internal/consensus"
	"tally/internal/references"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// fixedSearcher goes by a search's text, and wants a second for every command that is not opaque.
type fixedSearcher struct {
	Searcher
	refused []error
}

func (s fixedSearcher) Search([]byte) ([]byte, []error) { return nil, s.refused }

func (fixedSearcher) NeedsSecond(entries []verify.Entry) bool {
	return slices.ContainsFunc(entries, func(e verify.Entry) bool { return e.Kind == verify.KindCommand })
}

func (fixedSearcher) Check(e verify.Entry) references.Verdict {
	return map[string]references.Verdict{"true": references.Passed, "false": references.Refuted}[string(e.Command)]
}

func TestACommandThatCannotBeSearchedIsLeftOut(t *testing.T) {
	t.Parallel()
	entries, unread := opaques(3), errors.New("unread")
	v, sums := &Voter{cfg: Config{Searcher: fixedSearcher{refused: []error{nil, nil, unread}}}}, []uint64{1, Checksum(entries[1].Leaf()), Checksum(entries[2].Leaf())}
	b := v.sealSearched(logtest.Must(verify.NewRun(entries...)).Bytes(), sums, parcel{})
	if b.run.Len() != 1 || b.run.ID(0) != entries[1].ID || !slices.Equal(b.refused, []error{ErrChecksum, nil, unread}) {
		t.Errorf("the batch has %d entries, and the refusals are %v", b.run.Len(), b.refused)
	}
}

func TestABatchWithAFalseSearchIsIgnored(t *testing.T) {
	t.Parallel()
	v := &Voter{cfg: Config{Searcher: fixedSearcher{}}, undecided: make(chan undecidedBatch, 3)}
	for search, want := range map[string]bool{"true": true, "false": false, "slow": false} {
		run := logtest.Must(verify.NewRun(verify.Entry{Kind: verify.KindSearch, Command: []byte(search)}))
		if v.searchPasses("b", &consensus.Batch{Run: run, Sum: consensus.ChecksumOf(run.Bytes())}) != want {
			t.Errorf("a batch with a %s search passes: %v", search, !want)
		}
	}
	if len(v.undecided) != 1 || string((<-v.undecided).Run.Command(0)) != "slow" {
		t.Error("the slow search is not the one that is left to be checked late")
	}
}

func TestOnlyItsOwnSeriesWaitsWithACommandThatNeedsASecond(t *testing.T) {
	t.Parallel()
	v, entries, series := &Voter{cfg: Config{Searcher: fixedSearcher{}}}, opaques(6), new(Series)
	entries[1].Kind, entries[4].Kind, entries[5].Kind = verify.KindCommand, verify.KindCommand, verify.KindCommand
	v.intake.set(nil, 0)
	var revoked, outcome error
	for i, in := range []*Series{series, series, series, nil, nil, nil} {
		vet := func() error { return map[int]error{4: revoked}[i] }
		testkit.Must(t, v.SubmitSummed(entries[i:i+1], nil, []*Series{in}, vet, func(o []Outcome) { outcome = o[0].Err }))
	}
	raw := func(places ...int) (raw []byte) {
		for _, i := range places {
			raw = entries[i].Append(raw)
		}
		return raw
	}
	waiting, count := v.intake.peekAside()
	if !bytes.Equal(waiting, raw(1, 2, 4, 5)) {
		t.Fatalf("%d submissions wait aside", count)
	}
	revoked = errors.New("revoked meanwhile")
	unread := errors.New("unread")
	ahead, own, verdicts := v.intake.takeAside(count, []error{nil, nil, nil, unread})
	if !bytes.Equal(ahead.raw, raw(0, 3)) || !bytes.Equal(own.raw, raw(1, 2, 5)) || !slices.Equal(verdicts, []error{nil, nil, unread}) || outcome == nil || series.aside != 0 {
		t.Errorf("the batches have %d and %d entries, with the verdicts %v, and the revoked sender got %v", len(ahead.sums), len(own.sums), verdicts, outcome)
	}
}
