package successor_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// leaveAThinLearnerAhead loses two voters. Only the first learner, which is thin, then has a payment of 70 with a memo, and one of 5 after it.
func (d *drill) leaveAThinLearnerAhead() (payment client.Command, index uint64) {
	thin := d.Learners[0]
	d.makeThin(thin)
	d.submit(pay(1), slices.Concat(d.Voters, d.Learners)...)
	for _, n := range slices.Concat(d.Voters[:1], d.Learners[1:]) {
		n.Stop()
	}
	payment = pay(70)
	index = d.submit(payment).Index
	d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: 5}, ""), thin)
	thin.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	return payment, index
}

// mustServeThin reads, in every way, an entry whose attachment is lost.
func (d *drill) mustServeThin(payment client.Command, index uint64, nodes ...*testcluster.Node) {
	d.t.Helper()
	for _, n := range nodes {
		reader := d.Client("admin", n)
		found, err := reader.Entry(d.Context(), index, client.Freshness{Barrier: true})
		if err != nil || found.Entry.Withheld == nil || found.Entry.Leaf() != payment.Entry("admin").Leaf() {
			d.t.Fatalf("%s serves %+v: %v", n.Name, found.Entry, err)
		}
		for _, err := range reader.Tail(d.Context(), client.TailQuery{Until: new(index + 1), Attachments: true}) {
			testkit.Must(d.t, err)
		}
		reader.Close()
	}
	lost, kept := 1, 1 // of the two payments with a memo
	if d.Genesis.Lost()[0].First < index {
		lost, kept = 2, 0
	}
	out, withheld := d.Run("statement", "1"), `,"(4 bytes, lost)",`
	if !d.Genesis.BornSwitched() && strings.Contains(out.Stderr, "only once tally upgrade finish has been run") { // Rules 1 prove no statement.
		out, withheld = d.Run("history", "1", "--unproved"), "(4 bytes)"
	}
	if out.Code != 0 || strings.Count(out.Stdout, withheld) != lost || strings.Count(out.Stdout, `"memo"`) != kept {
		d.t.Errorf("%d memos are lost and %d are kept, and it says %+v", lost, kept, out)
	}
}

func TestASuccessorKeepsAThinLearnersEntryWhoseAttachmentIsLost(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, thin, full := d.Voters[0], d.Learners[0], d.Learners[1]
	payment, index := d.leaveAThinLearnerAhead()
	voters := d.planVoters("d", "e")
	d.fence(a, thin)
	d.MustFail(4, d.found(voters...), fmt.Sprintf("no survivor has the attachment of entry %d", index), "--without-attachments")
	f := d.mustFound(d.found(voters...), "--without-attachments")
	if !slices.Equal(f.Genesis.Lost(), verify.Lost{{First: index, Last: index}}) || f.GivenUp != nil || len(f.Ahead) > 0 {
		t.Fatalf("it gives up the attachments of %v and the entries %v, and %q are ahead", f.Genesis.Lost(), f.GivenUp, f.Ahead)
	}
	d.begin([]*testcluster.Node{a, thin, full}, voters...)
	all := []*testcluster.Node{a, thin, full, voters[0], voters[1]}
	d.mustKeep(payment, index, 76, all...)
	d.mustServeThin(payment, index, all...)
	statement := filepath.Join(t.TempDir(), "statement.json")
	d.MustRun("statement", "1", "--output", statement)
	d.MustRun("verify", statement)

	// A full node that holds such an entry still counts as full: for a backup, and for the next successor.
	backup := filepath.Join(t.TempDir(), "backup")
	d.MustRun("backup", backup, "--config", full.Dir)
	full.Stop()
	d.MustRun("restore", backup, "--config", full.Dir, "--overwrite")
	for _, n := range []*testcluster.Node{a, thin, voters[1]} {
		n.Stop()
	}
	d.fenceAnew(voters[0])
	next := d.planVoters("f", "g")
	d.mustFound(d.found(next...))
	d.begin(voters[:1], next...)
	d.mustKeep(payment, index, 76, next...)
	d.mustServeThin(payment, index, next...)
}

func TestAnEntryWhoseAttachmentIsLostIsArchivedAndPruned(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1, Horizon: 5 * time.Second, Args: []string{"--archive", place, "--retain", "1MiB"}})
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	a, thin := d.Voters[0], d.Learners[0]
	payment, index := d.leaveAThinLearnerAhead()
	voters := d.planVoters("d", "e")
	d.fence(a, thin)
	d.mustFound(d.found(voters...), "--without-attachments")
	d.begin([]*testcluster.Node{a, thin}, voters...)
	d.Prune(index+1, a)
	d.mustServeThin(payment, index, a)
	d.MustRun("audit", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
}

func TestFoundingAgainBringsAttachmentsBackUnlessAVoterHasDoneWithout(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, thin, full := d.Voters[0], d.Learners[0], d.Learners[1]
	d.makeThin(thin)
	a.Stop()
	payment := pay(70)
	index := d.submit(payment, thin, full).Index
	for _, n := range slices.Concat(d.Voters[1:], d.Learners) {
		n.Stop()
	}
	d.fence(a, thin)
	d.mustFound(d.found(d.planVoters("d", "e")...), "--without-attachments")
	d.MustRun(d.join(a)...)
	d.fence(full)
	d.files = d.files[1:]
	d.fence(a)
	if f := d.mustFound(d.found(d.planVoters("f", "g")...), "--dry-run"); len(f.Genesis.Lost()) > 0 {
		t.Errorf("it gives up the attachments of %v, which a survivor has", f.Genesis.Lost())
	}

	a.Start()
	d.awaitSize(a, d.Genesis.Inherited())
	d.fenceAnew(a)
	d.fence(thin, full)
	voters := d.planVoters("h", "i")
	if f := d.mustFound(d.found(voters...)); !f.Genesis.Lost().Has(index) {
		t.Fatal("a voter's log lacks an attachment that the genesis does not give up")
	}
	d.begin([]*testcluster.Node{a, thin, full}, voters...)
	d.mustKeep(payment, index, 70, a, thin, full, voters[0])
}

func TestAnEntryWhoseAttachmentIsLostIsKeptBeforeTheSwitchToo(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]testcluster.Options{"rules 1": {Learners: 1, Unswitched: true}, "rules 2": {Learners: 1, SecondRules: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, options)
			a, thin := d.Voters[0], d.Learners[0]
			payment, index := d.leaveAThinLearnerAhead()
			voters := d.planVoters("d", "e")
			d.fence(a, thin)
			found := append(d.found(voters...), "--without-archive")
			d.MustFail(4, found, "add --without-attachments")
			d.mustFound(found, "--without-attachments")
			d.begin([]*testcluster.Node{a, thin}, voters...)
			d.mustKeep(payment, index, 76, append(voters, a, thin)...)
			for _, n := range append(voters, a) {
				n.AwaitReady() // One that has just replayed its log to match a state hash answers reads before it votes again.
			}
			d.MustRun("upgrade", "finish")
			d.mustServeThin(payment, index, a, thin, voters[0])
		})
	}
}

// spoil flips a bit at an offset from each copy of a text in some files. A voter has two of a command that was resent, and its log uses either.
func spoil(t *testing.T, pattern string, text []byte, offset int) {
	t.Helper()
	found := false
	for _, name := range logtest.Must(filepath.Glob(pattern)) {
		raw := logtest.Must(os.ReadFile(name))
		copies := regexp.MustCompile(regexp.QuoteMeta(string(text))).FindAllIndex(raw, -1)
		for _, at := range copies {
			raw[at[0]+offset] ^= 1
		}
		if len(copies) > 0 {
			found = true
			testkit.Must(t, os.WriteFile(name, raw, 0o600))
		}
	}
	if !found {
		t.Fatalf("nothing in %s has %q", pattern, text)
	}
}

func TestOnlyAttachmentsThatTheArchiveLacksAreGivenUp(t *testing.T) {
	t.Parallel()
	d, place := archivingDrill(t)
	a, thin := d.Voters[0], d.Learners[0]
	d.makeThin(thin)
	d.awaitLoggedPlace(thin, place)
	a.Stop()
	spoilt := d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: 1}, "a spoilt memo")).Index
	payment := pay(70)
	index := d.submit(payment).Index
	d.Fill(archive.PackSize, 0)
	d.submit(client.LedgerCommand(ledger.Transfer{To: 1, Amount: 5}, ""), thin)
	d.Await(func() error {
		if len(logtest.Must(filepath.Glob(place+"/*/seals/*/*4096"))) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	for _, n := range []*testcluster.Node{thin, d.Voters[1], d.Voters[2]} {
		n.Stop()
	}
	spoil(t, place+"/*/packs/*/*", []byte("a spoilt memo"), 0)
	voters := d.planVoters("d", "e")
	d.fence(a, thin)
	d.MustFail(4, append(d.found(voters...), "--without-attachments", "--archive", t.TempDir()), "cannot be read")
	if f := d.mustFound(d.found(voters...), "--without-attachments"); !f.Genesis.Lost().Has(spoilt) || f.Genesis.Lost().Has(index) {
		t.Fatalf("it gives up the attachments of %v, and the archive has that of entry %d", f.Genesis.Lost(), index)
	}
	d.begin([]*testcluster.Node{a, thin}, voters...)
	d.mustKeep(payment, index, 77, a, thin, voters[0])
	if found := logtest.Must(d.Client("admin", a).Entry(d.Context(), index, client.Freshness{})); !bytes.Equal(found.Entry.Attachment, payment.Attachment) {
		t.Errorf("entry %d is %+v", index, found.Entry)
	}
}

// spoilALostAttachmentsEntry restarts a learner that has an attachment which its successor gave up, with a bit flipped at an offset from that.
func spoilALostAttachmentsEntry(t *testing.T, offset int) (d *drill, full *testcluster.Node, index uint64) {
	d = newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, thin, full := d.Voters[0], d.Learners[0], d.Learners[1]
	d.makeThin(thin)
	a.Stop()
	payment := client.LedgerCommand(ledger.Transfer{To: 1, Amount: 70}, "a memo that one node has")
	index = d.submit(payment, thin, full).Index
	full.Stop()
	d.submit(pay(5), thin)
	for _, n := range []*testcluster.Node{thin, d.Voters[1], d.Voters[2]} {
		n.Stop()
	}
	voters := d.planVoters("d", "e")
	d.fence(a, thin)
	d.mustFound(d.found(voters...), "--without-attachments")
	d.begin([]*testcluster.Node{a, thin, full}, voters...)
	d.mustKeep(payment, index, 75, full)
	full.Stop()
	spoil(t, filepath.Join(full.DataDir, "log", "*.seg"), payment.Attachment, offset)
	full.Start()
	return d, full, index
}

func TestANodeMendsAnEntryWhoseAttachmentItAloneHas(t *testing.T) {
	t.Parallel()
	d, full, index := spoilALostAttachmentsEntry(t, -5)
	reader := d.Client("admin", full)
	d.Await(func() error {
		found, err := reader.Entry(d.Context(), index, client.Freshness{})
		if err == nil && len(found.Entry.Attachment) == 0 { // A voter has answered.
			return os.ErrNotExist
		}
		return err
	})
}

func TestAnAttachmentThatAFencedLearnerHasIsNotGivenUp(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, thin, mixed := d.Voters[0], d.Learners[0], d.Learners[1]
	d.makeThin(thin)
	a.Stop()
	index := d.submit(pay(70), thin, mixed).Index
	d.makeThin(mixed)
	later := d.submit(pay(5), thin, mixed).Index
	for _, n := range slices.Concat(d.Learners, d.Voters[1:]) {
		n.Stop()
	}
	voters := d.planVoters("d", "e")
	d.fence(a, thin, mixed)
	fenceFrom := func(from uint64) {
		d.MustRun("successor", "fence", d.files[2], "--config", mixed.Dir, "--mark-dir", mixed.MarkDir, "--from", fmt.Sprint(from))
	}
	fenceFrom(later) // as if its last 4 MiB began there
	d.MustFail(4, append(d.found(voters...), "--without-attachments"), mixed.Name, fmt.Sprint("--from ", index))
	fenceFrom(index)
	if f := d.mustFound(d.found(voters...), "--without-attachments"); f.Genesis.Lost().Has(index) || !f.Genesis.Lost().Has(later) {
		t.Errorf("it gives up the attachments of %v, and only that of entry %d is lost", f.Genesis.Lost(), later)
	}
}

func TestAFullNodeAdoptsAStateAcrossAnEntryWhoseAttachmentIsLost(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	a, thin, full := d.Voters[0], d.Learners[0], d.Learners[1]
	payment, index := d.leaveAThinLearnerAhead()
	voters := d.planVoters("d", "e")
	d.fence(a, thin)
	d.mustFound(d.found(voters...), "--without-attachments")
	d.begin([]*testcluster.Node{a, thin}, voters...)
	d.mustKeep(payment, index, 76, a)
	a.AwaitReady()
	d.MustRun(d.join(full)...)
	d.MustRun("state", "adopt", "--config", full.Dir, "--from", a.Address)
	full.Start()
	d.mustKeep(payment, index, 76, full)
}

func TestARebuildOfTheIndexPassesADamagedAttachmentThatWasGivenUp(t *testing.T) {
	t.Parallel()
	d, full, index := spoilALostAttachmentsEntry(t, 3)
	d.Await(func() error {
		if logtest.Must(filepath.Glob(filepath.Join(full.DataDir, "log", "*.withheld"))) == nil {
			return os.ErrNotExist
		}
		return nil
	})
	full.Stop()
	for _, name := range []string{"index", "checkpoint.1", "checkpoint.2"} { // Those have all the index of so short a log.
		testkit.Must(t, os.RemoveAll(filepath.Join(full.DataDir, name)))
	}
	log := logtest.Must(store.Open(store.Options{Dir: full.DataDir, Genesis: d.Genesis}))
	defer log.Close()
	if _, err := log.Record(index); err != nil || log.Damaged() {
		t.Errorf("the log has %d entries, and entry %d gives: %v", log.Size(), index, err)
	}
}
