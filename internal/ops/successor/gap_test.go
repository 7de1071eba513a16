package successor_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/ops/successor"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// bridged is a cluster as 02f908de left it, which no later build can make. The log of c ends at index 45, and its journal has two bridges,
// with its votes after each, among them resends from before and within the gaps. The learner ends just past the second gap,
// the archive at index 4096, and a a little later. Only b and c have signed the last two commands, and the disk of b is lost.
type bridged struct {
	*drill
	archive string

	Made  time.Time `json:"made"`
	Host  string    `json:"host"`
	Saved []struct {
		ID    verify.ID `json:"id"`
		Index uint64    `json:"index"`
	} `json:"saved"`
	Size uint64      `json:"size"` // with Root: the certificate of the last receipt
	Root verify.Hash `json:"root"`
}

// withBridged runs a test just after the cluster was made, since its credentials expire.
func withBridged(t *testing.T, test func(b *bridged)) {
	t.Helper()
	dir, pinned := t.TempDir(), logtest.Must(zip.OpenReader("testdata/bridges-02f908de.zip"))
	b := &bridged{archive: filepath.Join(dir, "archive")}
	testkit.Must(t, errors.Join(os.CopyFS(dir, pinned), pinned.Close(), jsonfile.Read(filepath.Join(dir, "receipts.json"), b)))
	testcluster.SimulateFrom(t, b.Made.Add(time.Second), func(t *testing.T) {
		options := testcluster.Options{Learners: 1, Machine: counter.Name, Args: []string{counter.Flag + "sound"}}
		b.drill = &drill{Cluster: testcluster.New(t, options), t: t}
		testkit.Must(t, errors.Join(os.RemoveAll(b.Dir), os.Rename(filepath.Join(dir, "bank"), b.Dir)))
		for _, n := range slices.Concat(b.Voters, b.Notaries, b.Learners) {
			_, port, _ := net.SplitHostPort(n.Address)
			n.Address = net.JoinHostPort(b.Host, port)
		}
		b.Reload()
		test(b)
	})
}

// fenceWith names the archive's place, and may change the file.
func (b *bridged) fenceWith(n *testcluster.Node, archive string, change func(*successor.Survivor)) {
	b.t.Helper()
	file := filepath.Join(b.t.TempDir(), n.Name+".json")
	b.MustRun("successor", "fence", file, "--config", n.Dir, "--archive", archive)
	if b.files = append(b.files, file); change != nil {
		s := logtest.Must(successor.ReadSurvivor(file))
		change(&s)
		testkit.Must(b.t, jsonfile.Write(file, s, 0o600))
	}
}

// jump leaves the store of c as a snapshot at an index does, before the first block has come.
func (b *bridged) jump(index uint64) {
	open := func(n *testcluster.Node) *store.Store {
		return logtest.Must(store.Open(store.Options{Dir: n.DataDir, Genesis: b.Genesis}))
	}
	lender, own := open(b.Voters[0]), open(b.Voters[2])
	testkit.Must(b.t, errors.Join(own.Install(logtest.Must(lender.Anchor(index)), lender.Handovers()), own.Sync(), own.Close(), lender.Close()))
}

func (b *bridged) founding(flags ...string) []string {
	args := b.found(b.PlanVoter("d"), b.PlanVoter("e"))
	for _, name := range []string{"d", "e"} {
		args = append(args, "--notary", name+"="+b.PlanNotary(name).Address)
	}
	return append(args, flags...)
}

func (b *bridged) wantAllKept(flags ...string) {
	b.t.Helper()
	if last := b.mustFound(b.founding(flags...)).Genesis.Base.Certificate; last.Size != b.Size || last.Root != b.Root {
		b.t.Errorf("the last receipt is of %d entries, and the successor inherits %d, with the same root: %v", b.Size, last.Size, last.Root == b.Root)
	}
}

func (b *bridged) wantResendsFound() {
	b.t.Helper()
	for _, saved := range b.Saved {
		if again := b.submit(client.Command{ID: saved.ID, Opaque: true, Data: []byte("x")}); again.Index != saved.Index {
			b.t.Errorf("a resend of entry %d got index %d", saved.Index, again.Index)
		}
	}
}

func TestAVoterWhoseJournalHasBridgesCatchesUpAndKeepsItsVotes(t *testing.T) {
	withBridged(t, func(b *bridged) {
		for _, n := range []*testcluster.Node{b.Voters[0], b.Voters[2]} {
			n.Start("--archive", b.archive)
		}
		b.Resume("--without", "b") // It would refuse if c had given up its key.
		b.submit(client.Command{ID: client.NewID(), Opaque: true, Data: []byte("new")})
		b.wantResendsFound()
	})
}

func TestASuccessorKeepsVotesPastAGapThatAnySourceFills(t *testing.T) {
	nowhere := filepath.Join(t.TempDir(), "none")
	fromSnapshot := func(s *successor.Survivor) { s.IDs, s.Stretch = &successor.RecentIDs{First: s.Size()}, nil }
	for name, test := range map[string]func(*bridged){
		"the archive": func(b *bridged) {
			b.fenceWith(b.Voters[2], b.archive, nil)
			b.wantAllKept("--archive", b.archive)
		},
		"a learner that lacks the ids": func(b *bridged) {
			b.fenceWith(b.Voters[2], nowhere, nil)
			b.fenceWith(b.Learners[0], nowhere, fromSnapshot)
			b.wantAllKept("--without-archive")
		},
		"a learner, after a snapshot within a gap": func(b *bridged) {
			b.jump(100)
			b.fenceWith(b.Voters[2], nowhere, nil)
			b.fenceWith(b.Learners[0], nowhere, nil)
			b.wantAllKept("--without-archive")
		},
		"the archive, after a snapshot past both gaps": func(b *bridged) {
			b.jump(4096)
			b.fenceWith(b.Voters[2], b.archive, nil)
			b.wantAllKept("--archive", b.archive)
		},
	} {
		t.Run(name, func(t *testing.T) { withBridged(t, test) })
	}
}

func TestFoundNamesAllThatAVoterHasSignedPastAGap(t *testing.T) {
	nowhere := filepath.Join(t.TempDir(), "none")
	// Without the ids, each resend past the gaps counts as an entry.
	wantRefusal := func(b *bridged, cause string, resends uint64) {
		args := b.founding("--without-archive")
		out := b.Run(args...)
		var first, last uint64
		_, err := fmt.Sscanf(out.Stderr, "tally: the successor would drop entries %d to %d", &first, &last)
		if err != nil || last+1 < b.Size || last+1 > b.Size+resends {
			b.t.Errorf("the last receipt is of %d entries, and found says: %s", b.Size, out.Stderr)
		}
		b.MustFail(4, args, cause)
	}
	for name, test := range map[string]func(*bridged){
		"alone": func(b *bridged) {
			b.fenceWith(b.Voters[2], nowhere, nil)
			wantRefusal(b, "had yet to copy", 0)
		},
		"alone, after a snapshot": func(b *bridged) {
			b.jump(100)
			b.fenceWith(b.Voters[2], nowhere, nil)
			wantRefusal(b, "has only a snapshot", 30)
		},
		"after a snapshot, beside a learner that lacks the ids too": func(b *bridged) {
			b.jump(100)
			b.fenceWith(b.Voters[2], nowhere, nil)
			b.fenceWith(b.Learners[0], nowhere, func(s *successor.Survivor) { s.IDs = nil })
			wantRefusal(b, "cannot be read from the archive", 30)
		},
	} {
		t.Run(name, func(t *testing.T) { withBridged(t, test) })
	}
}

func TestFoundRefusesAnEarlierFileThatMayLackVotes(t *testing.T) {
	withBridged(t, func(b *bridged) {
		asEarlier := func(s *successor.Survivor) { s.Version, s.PastGaps, s.Remains = 2, nil, nil }
		b.jump(100)
		b.fenceWith(b.Learners[0], b.archive, asEarlier)
		b.fenceWith(b.Voters[2], b.archive, asEarlier)
		b.MustFail(1, b.founding("--archive", b.archive), "the file of c has version 2")
	})
}

func TestASurvivorWhoseJournalHasBridgesVotesInItsSuccessor(t *testing.T) {
	withBridged(t, func(b *bridged) {
		c := b.Voters[2]
		b.fenceWith(c, b.archive, nil)
		b.wantAllKept("--archive", b.archive)
		b.Reload()
		b.MustRun(b.join(c, "--override")...) // The mark is not pinned.
		b.MustRun(b.join(b.Notaries[2])...)
		for _, name := range []string{"d-notary", "e-notary"} {
			b.Node(name).Start()
		}
		for _, name := range []string{"c", "d", "e"} {
			b.Node(name).Start("--archive", b.archive)
		}
		b.Resume()
		b.wantResendsFound()
	})
}
