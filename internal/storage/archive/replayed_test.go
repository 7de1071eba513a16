package archive_test

import (
	"bytes"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// replay goes as far as it can, with a machine that gives a source's results.
func replay(t *testing.T, a *archive.Archive, source *archivetest.Source, wrongAt uint64) (at archive.Anchor, err error) {
	for err == nil {
		err = a.Replay(t.Context(), source.History(), &at, func(index uint64, e verify.Entry) ([]byte, error) {
			if e.Leaf() != source.Entries[index].Leaf() {
				t.Errorf("entry %d is applied as %+v", index, e)
			}
			if index == wrongAt {
				return []byte("another"), nil
			}
			return source.Results[index], nil
		})
	}
	return at, err
}

func TestAReplayProvesTheResultsBeforeALoss(t *testing.T) {
	t.Parallel()
	source, dir := sealedAt(t, 3*pack+9)
	lose(t, logtest.Must(archive.Open(dir, source.Genesis)), dir, 3, 5)
	a := logtest.Must(archive.Open(dir, source.Genesis))
	for wrongAt, want := range map[uint64]error{3 * pack: archive.ErrMissing, pack + 77: archive.ErrDamaged} {
		at, err := replay(t, a, source, wrongAt)
		if testkit.WantError(t, err, want); at.Size() != wrongAt {
			t.Fatalf("the replay ends at %d, not %d", at.Size(), wrongAt)
		}
		for _, index := range []uint64{0, pack + 5, wrongAt - 1} {
			outcome, err := a.Replayed(t.Context(), at, logtest.Must(a.Severed(t.Context(), source.History(), index)))
			if err != nil || !bytes.Equal(outcome, source.Results[index]) {
				t.Errorf("the outcome of entry %d is %x: %v", index, outcome, err)
			}
		}
	}
}

func TestAReplayCountsOnlyForTheSameEntries(t *testing.T) {
	t.Parallel()
	source, dir := sealedAt(t, 3*pack+9)
	a := logtest.Must(archive.Open(dir, source.Genesis))
	at, _ := replay(t, a, source, 2*pack)

	other := logtest.New("severed") // Only its first entry differs.
	other.Append(logtest.Entry(1 << 20))
	other.Fill(pack + 5)
	severed := archive.Severed{Entry: other.Entries[pack], Receipt: other.Receipt(pack)}
	testkit.Must(t, severed.Check(source.History()))
	_, err := a.Replayed(t.Context(), at, severed)
	testkit.WantError(t, err, archive.ErrDamaged)

	elsewhere := archive.Anchor{Entries: other.Tree.Frontier(pack), Results: source.ResultTree.Frontier(pack)}
	testkit.WantError(t, a.Replay(t.Context(), source.History(), &elsewhere, nil), archive.ErrDamaged)
}
