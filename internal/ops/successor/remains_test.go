package successor_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// logFile is the only one of a short log.
func logFile(n *testcluster.Node) (name string, raw []byte) {
	name = logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "log", "*.seg")))[0]
	return name, logtest.Must(os.ReadFile(name))
}

func TestASuccessorKeepsWhatASurvivorHoldsPastRecentDamage(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	survivors, voters := []*testcluster.Node{d.Voters[0], d.Learners[0]}, d.planVoters("d", "e")
	payment, index := d.rotBehindAPayment((*testcluster.Node).Kill)
	d.fence(survivors[0]) // It is not shown the mark, as after a reboot.
	d.MustFail(4, d.found(voters...), "are damaged", "--give-up")
	d.files = nil
	d.fence(survivors...) // This finds the log cut already.
	d.mustFound(d.found(voters...))
	d.begin(survivors, voters...)
	d.mustKeep(payment, index, 501, survivors[0], survivors[1], voters[0])
}

func TestASuccessorKeepsVotesThatWereSetAside(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, learner, voters := d.Voters[0], d.Learners[0], d.planVoters("d", "e")
	rot := d.payAndStopTheLearner(100)
	payment, index, paid := d.loseAsItSigns()
	rot()
	d.fence(a, learner)

	// A learner that is far past the cut is the source, and its file has only the ids of the entries between.
	far := logtest.Must(successor.ReadSurvivor(d.files[1]))
	far.Stretch, far.IDs.IDs = nil, append(far.IDs.IDs, payment.ID[:]...)
	testkit.Must(t, jsonfile.Write(d.files[1], far, 0o600))
	signed := successor.Command{Index: index, ID: payment.ID, Submitter: "admin"}
	if slices.Contains(d.mustFound(d.found(voters...), "--dry-run").Uncertified, signed) {
		t.Errorf("it inherits entry %d, though that would be a resend", index)
	}
	far.IDs = nil
	testkit.Must(t, jsonfile.Write(d.files[1], far, 0o600))
	d.MustFail(4, d.found(voters...), "lacks the ids")

	aside := filepath.Join(a.DataDir, "set-aside", "*", "log", "*.seg")
	spoil(t, aside, payment.Attachment, -1)
	d.files = nil
	d.fence(a, learner)
	d.MustFail(4, d.found(voters...), "its last votes", "--give-up")

	spoil(t, aside, payment.Attachment, -1) // That undoes it.
	d.files = nil
	d.fence(a, learner)
	if f := d.mustFound(d.found(voters...)); index < f.Certified || !slices.Contains(f.Uncertified, signed) {
		t.Fatalf("entry %d is not among those that have no certificate: %v", index, f.Uncertified)
	}
	d.begin([]*testcluster.Node{a, learner}, voters...)
	d.mustKeep(payment, index, 100+paid, a, learner, voters[0])
}

func TestAnAttachmentPastDamageIsNotGivenUp(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 2})
	thin := d.Learners[1]
	d.makeThin(thin)
	_, index := d.rotBehindAPayment(func(n *testcluster.Node) {
		if n == d.Voters[0] {
			d.submit(pay(1), n, thin)
		}
		n.Kill()
	})
	thin.Stop()
	d.fence(d.Voters[0], thin)
	f := d.mustFound(d.found(d.planVoters("d", "e")...), "--without-attachments")
	if lost := f.Genesis.Lost(); len(lost) != 1 || lost.Has(index) || f.Certified <= index {
		t.Errorf("it inherits %d entries without the attachments %v, and the voter's disk holds entry %d", f.Certified, lost, index)
	}
}

// The learner has all but the last payments, and a change of membership lies among those.
func TestWhereverRecentDamageLiesNothingIsDroppedUnasked(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a := d.Voters[0]
	shared, first, last := pay(1), pay(2), pay(3)
	d.submit(shared, a, d.Learners[0])
	d.Learners[0].Stop()
	d.submit(first, a)
	d.changeMembership(d.Voters[2])
	index := d.submit(last, a).Index
	d.submit(pay(4), a)
	d.Voters[1].Kill()
	d.submit(pay(5), a) // So a has synced all before this one.
	a.Kill()
	d.fence(d.Learners[0])
	learner, settings := logtest.Must(successor.ReadSurvivor(d.files[0])), logtest.Must(config.ReadNode(a.Dir))
	file, raw := logFile(a)
	var refused, tried int
	for at := 0; at < len(raw); at += len(raw) / 100 {
		tried++
		settings.Data = t.TempDir()
		testkit.Must(t, os.CopyFS(settings.Data, os.DirFS(a.DataDir)))
		spoilt, end := bytes.Clone(raw), at+1
		if spoilt[at] ^= 1; tried%4 == 0 {
			end = min(at+512, len(raw))
			clear(spoilt[at:end])
		}
		testkit.Must(t, os.WriteFile(filepath.Join(settings.Data, "log", filepath.Base(file)), spoilt, 0o600))
		f, err := successor.Found(d.Context(), d.Dir, successor.Request{
			Survivors: []successor.Survivor{logtest.Must(successor.Fence(d.Context(), settings, nil)), learner},
			Voters:    []site.Node{{Name: "d", Address: "localhost:1"}, {Name: "e", Address: "localhost:2"}}, DryRun: true,
		})
		if errors.Is(err, successor.ErrWouldDrop) && end > bytes.Index(raw, shared.ID[:]) {
			refused++ // It may have hit an entry that nobody else has.
			t.Log(at, end, err)
		} else if err != nil || f.Genesis.Inherited() <= index {
			t.Errorf("with damage from byte %d to %d, it inherits %d entries, without entry %d: %v", at, end, f.Genesis.Inherited(), index, err)
		}
	}
	if refused > tried/4 {
		t.Errorf("it refused %d times of %d, though little of the file is entries", refused, tried)
	}
}

func TestABatchWhoseVoteIsDamagedIsInherited(t *testing.T) {
	t.Parallel()
	inheritABatchWithoutItsVote(t, func(raw []byte, end int) []byte { return append(raw[:end], make([]byte, len(raw)-end)...) })
}

func TestABatchThatEndsATruncatedLogIsInherited(t *testing.T) {
	t.Parallel()
	inheritABatchWithoutItsVote(t, func(raw []byte, end int) []byte { return raw[:end] })
}

func inheritABatchWithoutItsVote(t *testing.T, damage func(raw []byte, from int) []byte) {
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	payment, index, _ := d.loseAsItSigns()
	file, raw := logFile(d.Voters[0])
	end := 0
	for batch := bytes.Index(raw, payment.Attachment); end < batch; { // A record's header has 9 bytes, with the length after the first.
		end += 9 + int(binary.BigEndian.Uint32(raw[end+1:]))
	}
	testkit.Must(t, os.WriteFile(file, damage(raw, end), 0o600))
	d.fence(d.Voters[0])
	found := d.found(d.planVoters("d", "e")...)
	refusal := d.Run(found...)
	_, rest, _ := strings.Cut(refusal.Stderr, "--give-up ")
	if refusal.Code != 4 || !strings.Contains(refusal.Stderr, "its last votes") {
		t.Fatalf("found says %+v", refusal)
	}
	f := d.mustFound(found, "--give-up", strings.TrimSpace(rest))
	if !inherits(f, payment) {
		t.Errorf("entry %d is not among %v", index, f.Uncertified)
	}
}
