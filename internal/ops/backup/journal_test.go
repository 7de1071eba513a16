package backup

import (
	"context"
	"testing"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/verify"
)

func TestARestoreAsksForWhatOnlyTheJournalHas(t *testing.T) {
	t.Parallel()
	n, other, ahead := newNode(t), newNode(t), newNode(t)
	size, slot := n.store.Size(), position.Of(n.Certificate().Tail).Plus(3)
	n.store.Release(n.store.Stage(consensus.Encode(nil, consensus.Stamp{Cluster: n.Genesis.ID()})))
	n.store.Stage(consensus.Encode(nil, consensus.Recorder{At: slot}))
	testkit.Must(t, n.store.Sync())
	to, votersFrom := n.bringBackup(other), uint64(archive.PackSize)
	to.DryRun, to.HeldFrom = true, func(_ context.Context, _ verify.Membership, want retention.Wanted) (uint64, error) {
		if want.From != size || want.Journal.Last != slot || want.Journal.End <= size {
			t.Errorf("the voters are asked for %+v", want)
		}
		return votersFrom, nil
	}
	testkit.WantError(t, n.restore(to), ErrLastCopy)
	to.Archive = ahead.pruneIntoArchive()
	testkit.Must(t, n.restore(to))
	to.Archive, votersFrom = "", size
	testkit.Must(t, n.restore(to))
}
