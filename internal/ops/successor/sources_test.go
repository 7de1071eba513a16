package successor_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/archivist"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/ops/successor"
	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/carried"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func (d *drill) planVoters(names ...string) (voters []*testcluster.Node) {
	for _, name := range names {
		voters = append(voters, d.PlanVoter(name))
	}
	return voters
}

// changeMembership gives a voter a new key.
func (d *drill) changeMembership(n *testcluster.Node) {
	n.Stop()
	n.LoseMark()
	n.Start()
	n.AwaitReady()
}

func (d *drill) fenceAnew(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.Stop()
	}
	d.files = nil
	d.fence(nodes...)
}

func (d *drill) awaitSize(n *testcluster.Node, size uint64) {
	d.Await(func() error {
		if n.Status().GetVerifiedIndex() < size {
			return errors.New(n.Name + " is behind")
		}
		return nil
	})
}

func archivingDrill(t *testing.T) (d *drill, place string) {
	place = t.TempDir()
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Args: []string{"--archive", place}})
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	return d, place
}

func TestACopyFromBeforeASuccessorInheritsItsArchive(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	a, early := d.Voters[0], d.Learners[0]
	early.Stop()
	d.changeMembership(d.Voters[2]) // No seal has the certificate of that.
	d.submit(pay(2), a)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fenceAnew(a)
	first := d.planVoters("d", "e")
	d.mustFound(d.found(first...))
	d.begin(d.Voters[:1], first...)
	payment := pay(9)
	kept := d.submit(payment)
	d.sealAPack(place)
	for _, n := range append(first, a) {
		n.Kill()
	}

	d.files = nil
	d.fence(early) // Under the first genesis, which cannot read the archive.
	voters := d.planVoters("f", "g", "h")
	d.mustFound(d.found(voters...), "--last-voters-off")
	d.begin(d.Learners, voters...)
	d.mustKeep(payment, kept.Index, 11, early, voters[0])
	d.sealAPack(place)
	d.MustRun("audit", place)
	early.Stop()
	d.MustAuditWithNoEnd(early.Dir)
}

func TestCarriedBlocksStaySmallWhereOldCertificatesAreFarApart(t *testing.T) {
	t.Parallel()
	const document, documents, limit = 1_000_000, 45, 36 << 20
	d, place := archivingDrill(t)
	learner := d.Learners[0]
	learner.Stop()
	for range documents {
		d.submit(client.Command{ID: client.NewID(), Opaque: true, Data: []byte("scan"), Attachment: make([]byte, document)})
	}
	d.changeMembership(d.Voters[2]) // Its certificate is the first after the learner's.
	payment := pay(9)
	kept := d.submit(payment)
	d.sealAPack(place)
	for _, n := range d.Voters {
		n.Kill()
	}
	voters := d.planVoters("d", "e", "f")
	d.fence(learner)
	f := d.mustFound(d.found(voters...))
	file := logtest.Must(carried.Open(disk.OS{}, filepath.Join(d.Dir, carried.Name), f.Genesis))
	defer file.Close()
	for block, err := file.Next(); !errors.Is(err, io.EOF); block, err = file.Next() {
		testkit.Must(t, err)
		if size := len(block.Runs[0].Bytes()); size > limit {
			t.Fatalf("the block at index %d has %d bytes, and nothing bounds that", block.First, size)
		}
	}
	d.begin(d.Learners, voters...)
	d.mustKeep(payment, kept.Index, 9, learner, voters[0])
	voters[0].Stop()
	d.MustAuditWithNoEnd(voters[0].Dir)
}

func TestASuccessorStartsThoughTheLongestLogIsAtALearnerThatFeedsNoVoter(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"it only dials out": {"--listen", testcluster.Loopback() + ":7400"}, "it is thin by a flag": {"--thin"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
			a, learner := d.Voters[0], d.Learners[0]
			a.Stop()
			payment := client.LedgerCommand(ledger.Transfer{To: 1, Amount: 5}, "")
			kept := d.submit(payment, learner)
			d.fenceAnew(learner)
			d.Voters[1].Kill()
			d.Voters[2].Kill()
			d.fence(a)
			voters := d.planVoters("d", "e")
			d.mustFound(d.found(voters...))
			d.MustRun(d.join(learner)...)
			learner.Start(flags...)
			d.begin(d.Voters[:1], voters...)
			d.mustKeep(payment, kept.Index, 5, a, voters[0])
		})
	}
}

func TestASuccessorCopiesAWholeLogFromALearnerThatFeedsNoVoter(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"it only dials out": {"--listen", testcluster.Loopback() + ":7400"}, "it is thin by a flag": {"--thin"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
			learner := d.Learners[0]
			d.Fill(12, 512<<10)
			payment := pay(5)
			kept := d.submit(payment, learner)
			d.fenceAnew(learner)
			for _, n := range d.Voters {
				n.Kill()
			}
			voters := d.planVoters("d", "e", "f")
			d.mustFound(d.found(voters...))
			d.MustRun(d.join(learner)...)
			learner.Start(flags...)
			d.begin(nil, voters...)
			d.mustKeep(payment, kept.Index, 5, voters...)
		})
	}
}

func TestARetiredVoterIsNotPreferredToALearnerWithALongerLog(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, learner, next := d.Voters[0], d.Learners[0], d.AddNode("next", pki.Voter)
	a.Stop()
	next.Start()
	next.Status()
	d.MustRun("replace", a.Name, "--with", next.Address)
	d.submit(pay(5), learner)
	d.fenceAnew(learner)
	for _, n := range []*testcluster.Node{d.Voters[1], d.Voters[2], next} {
		n.Kill()
	}
	d.fence(a)
	if f := d.mustFound(d.found(d.planVoters("d", "e", "f")...)); f.Source != learner.Name {
		t.Errorf("the voters are to copy the log from %s", f.Source)
	}
}

func TestARevokedVoterIsNotPreferredToALearnerWithALongerLog(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, learner := d.Voters[0], d.Learners[0]
	a.Stop()
	d.submit(pay(5), learner)
	d.fenceAnew(learner)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a)
	folder := logtest.Must(site.Open(d.Dir))
	if err := folder.RevokeLost(a.Name); err != nil {
		t.Fatal(err)
	}
	folder.Close()
	if f := d.mustFound(d.found(d.planVoters("d", "e")...)); f.Source != learner.Name {
		t.Errorf("the voters are to copy the log from %s", f.Source)
	}
}

func TestACertificateBeatsAVoteThatASurvivorHasCarried(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, ahead := d.Voters[0], d.Learners[0]
	ahead.Stop()
	payment, index, paid := d.loseAsItSigns()
	for _, n := range []*testcluster.Node{d.Voters[1], d.Voters[2], ahead} {
		n.Start()
	}
	d.submit(pay(500), ahead)
	ahead.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a)
	first := d.mustFound(d.found(d.planVoters("d", "e")...))
	if first.Certified == first.Genesis.Inherited() {
		t.Fatal("no vote was carried")
	}
	d.begin(d.Voters[:1])
	d.awaitSize(a, first.Genesis.Inherited())
	d.MustFail(4, d.join(ahead), "inherits")

	d.fenceAnew(a)
	d.fence(ahead)
	voters := d.planVoters("f", "g")
	if f := d.mustFound(d.found(voters...)); !slices.Equal(f.Ahead, []string{a.Name}) {
		t.Errorf("it names %q as those that need an override", f.Ahead)
	}
	d.MustRun(d.join(a, "--override")...)
	d.begin([]*testcluster.Node{a, ahead}, voters...)
	d.mustKeep(payment, index, paid+500, a, ahead, voters[0])
}

func TestCarriedEntriesStayWhereTheyContinueALearnerThatIsAhead(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	a, ahead := d.Voters[0], d.Learners[0]
	a.Stop()
	d.submit(pay(2), ahead)
	ahead.Stop()
	payment := pay(9)
	kept := d.submit(payment)
	d.sealAPack(place)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a)
	first := d.mustFound(d.found(d.planVoters("d", "e")...))
	d.begin(d.Voters[:1])
	d.awaitSize(a, first.Genesis.Inherited())

	d.fenceAnew(a)
	d.fence(ahead)
	voters := d.planVoters("f", "g")
	if f := d.mustFound(d.found(voters...), "--without-archive"); f.Genesis.Base.Certificate.Root != first.Genesis.Base.Certificate.Root {
		t.Fatalf("it inherits %d entries, and the first successor %d", f.Genesis.Inherited(), first.Genesis.Inherited())
	}
	d.MustRun(d.join(a, "--override")...)
	d.begin([]*testcluster.Node{a, ahead}, voters...)
	d.mustKeep(payment, kept.Index, 11, a, ahead, voters[0])
}

func TestASurvivorThatTookASnapshotInAStalledSuccessorIsFoundedOnAgain(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	a, learner := d.Voters[0], d.Learners[0]
	survivors := []*testcluster.Node{a, learner}
	d.changeMembership(d.Voters[2])
	paid := d.submit(pay(9), a)
	a.Stop()
	d.Prune(paid.Index+100, learner)
	// The learner's file does not go back as far as the archive. Each id lives only for the short horizon, so none queues.
	for range 6 {
		d.Fill(1, 1_000_000)
	}
	d.submit(pay(1), learner)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fenceAnew(learner)
	d.fence(a)
	found := d.found(d.planVoters("d", "e")...)
	d.proveLagging(found, learner, d.files[0], d.files[1])
	first := d.mustFound(found)
	d.begin(survivors)
	d.awaitSize(a, first.Genesis.Inherited())

	d.fenceAnew(survivors...)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.First == 0 {
		t.Fatal("the voter has taken no snapshot")
	}
	voters := d.planVoters("f", "g")
	d.mustFound(d.found(voters...))
	d.begin(survivors, voters...)
	if got := d.balance(voters[0], d.submit(pay(1))); got != 11 {
		t.Errorf("the balance is %d", got)
	}
}

func TestAFinishedFoundingIsNotReportedForAnotherArchive(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	d.fenceAnew(d.Voters[0])
	args := d.found(d.planVoters("d", "e")...)
	d.mustFound(args)
	d.MustFail(4, append(args, "--archive", t.TempDir()), "--last-voters-off")
}

func TestFenceSaysThatALogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a := d.Voters[0]
	d.Fill(20, 1000)
	d.submit(pay(1), a)
	a.Stop()
	files := logtest.Must(filepath.Glob(filepath.Join(a.DataDir, "log", "*")))
	testkit.Must(t, os.Truncate(files[0], 12_000))
	d.fence(a)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.Unseen == "" {
		t.Errorf("the file of %d entries says nothing of the damage", s.Size())
	}
}

// awaitLoggedPlace waits until a node's log names the archive, which the voters may log only after their first seal.
func (d *drill) awaitLoggedPlace(n *testcluster.Node, place string) {
	for batch, err := range d.Client("admin").Tail(d.Context(), client.TailQuery{}) {
		testkit.Must(d.t, err)
		for i := range batch.Entries.Len() {
			amendment, _ := verify.ParseAmendment(batch.Entries.Command(i))
			if batch.Entries.Kind(i) == verify.KindFacts && slices.ContainsFunc(amendment.Changes, func(c verify.Change) bool {
				return c.Type == verify.FactArchive && c.Key == state.ArchivePlaceKey && string(c.Value) == place
			}) {
				d.awaitSize(n, d.submit(pay(1)).Index+1)
				return
			}
		}
	}
}

func TestARestoredBackupNamesTheArchiveThatItsLogHas(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	learner := d.Learners[0]
	note := filepath.Join(learner.DataDir, "archive")
	d.sealAPack(place)
	d.awaitLoggedPlace(learner, place)
	learner.Stop()
	testkit.Must(t, os.RemoveAll(note)) // No backup has it.
	d.fence(learner)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.Archive == nil || s.Archive.Place != place {
		t.Fatalf("its file has the archive %+v", s.Archive)
	}
}

func TestASurvivorWithAnotherArchiveNamesTheClustersToo(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	learner, file, own := d.Learners[0], filepath.Join(t.TempDir(), "learner.json"), t.TempDir()
	d.sealAPack(place)
	d.awaitLoggedPlace(learner, place)
	learner.Stop()
	paid := d.submit(pay(2)).Index
	d.Fill(archive.PackSize+10, 8)
	archived := logtest.Must(archive.Open(place, d.Genesis))
	d.Await(func() error {
		if sealed, err := archived.Newest(d.Context()); err != nil || sealed.Anchor.Size() <= paid {
			return errors.Join(errors.New("the payment is not sealed"), err)
		}
		return nil
	})
	for _, voter := range d.Voters {
		voter.Kill()
	}
	d.MustRun("archive", "init", own, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	d.MustRun("successor", "fence", file, "--config", learner.Dir, "--archive", own)
	d.files = append(d.files, file)
	if f := d.mustFound(d.found(d.planVoters("d", "e", "f")...)); f.Genesis.Inherited() <= paid {
		t.Fatalf("the successor inherits %d entries, and the archive has sealed entry %d", f.Genesis.Inherited(), paid)
	}
}

func TestALookAtOneArchiveSaysNothingOfAnother(t *testing.T) {
	t.Parallel()
	d, _ := archivingDrill(t)
	d.fenceAnew(d.Voters[0])
	learner, file := d.Learners[0], filepath.Join(t.TempDir(), "learner.json")
	learner.Stop()
	d.MustRun("successor", "fence", file, "--config", learner.Dir, "--archive", filepath.Join(t.TempDir(), "unmounted"))
	d.files = append(d.files, file)
	d.MustFail(4, d.found(d.planVoters("d", "e")...), "may hold more", "unmounted")
}

func TestAPrunedSurvivorWithAStaleNoteGoesByItsLog(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	learner := d.Learners[0]
	d.Prune(1, learner)
	learner.Stop()
	testkit.Must(t, archivist.Note(disk.OS{}, learner.DataDir, t.TempDir()))
	d.fence(learner)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.Missing != "" || s.Archive == nil || s.Archive.Place != place {
		t.Fatalf("its file has the archive %+v: %s", s.Archive, s.Missing)
	}
}
