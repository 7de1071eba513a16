package voter

import (
	"errors"
	"slices"
	"testing"

	"tally/internal/consensus"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

type fixedSearcher []error

func (s fixedSearcher) Search([]byte) ([]byte, []error)    { return nil, s }
func (fixedSearcher) Refutes(_ string, search []byte) bool { return string(search) == "false" }

func TestACommandThatCannotBeSearchedIsLeftOut(t *testing.T) {
	t.Parallel()
	entries, unread := opaques(3), errors.New("unread")
	v, sums := &Voter{cfg: Config{Searcher: fixedSearcher{nil, nil, unread}}}, []uint64{1, Checksum(entries[1].Leaf()), Checksum(entries[2].Leaf())}
	b := v.sealSearched(logtest.Must(verify.NewRun(entries...)).Bytes(), sums, parcel{})
	if b.run.Len() != 1 || b.run.ID(0) != entries[1].ID || !slices.Equal(b.refused, []error{ErrChecksum, nil, unread}) {
		t.Errorf("the batch has %d entries, and the refusals are %v", b.run.Len(), b.refused)
	}
}

func TestABatchWithAFalseSearchIsIgnored(t *testing.T) {
	t.Parallel()
	v := &Voter{cfg: Config{Searcher: fixedSearcher{}}}
	for search, want := range map[string]bool{"true": false, "false": true} {
		run := logtest.Must(verify.NewRun(verify.Entry{Kind: verify.KindSearch, Command: []byte(search)}))
		if v.refuted(&consensus.Batch{Run: run, Sum: consensus.ChecksumOf(run.Bytes())}) != want {
			t.Errorf("a batch with a %s search is refuted: %v", search, !want)
		}
	}
}
