package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

const pack = archive.PackSize

// sample is three packs and a bit, with a membership change and three agreed state hashes.
func sample() *bank {
	b := newBank(20)
	for round := range 3 {
		b.transfers(pack+100, 500)
		b.checkpoint("a", "b")
		if round == 1 {
			b.readmit()
		}
	}
	b.transfers(10, 10)
	return b
}

// eachCopy audits a log as a data folder and as an archive, after spoil has had its way with the files.
func eachCopy(t *testing.T, b *bank, spoil func(t *testing.T, dir string), check func(t *testing.T, r audit.Report)) {
	t.Helper()
	for name, kind := range map[string]struct {
		write func(testing.TB) string
		audit func(context.Context, string, audit.Options) (audit.Report, error)
	}{
		"folder":  {func(t testing.TB) string { return b.folder(t, 0) }, audit.Folder},
		"archive": {b.archive, audit.Archive},
	} {
		t.Run(name, func(t *testing.T) {
			dir := kind.write(t)
			if spoil != nil {
				spoil(t, dir)
			}
			before := contents(t, dir)
			report, err := kind.audit(t.Context(), dir, b.options())
			if err != nil {
				t.Fatal(err)
			}
			if !maps.EqualFunc(before, contents(t, dir), bytes.Equal) {
				t.Error("the audit changed the files")
			}
			check(t, report)
		})
	}
}

func contents(t *testing.T, dir string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	if err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

// flipIn changes the first byte of text in the one file that holds it.
func flipIn(text []byte) func(*testing.T, string) {
	return func(t *testing.T, dir string) {
		for path, data := range contents(t, dir) {
			if at := bytes.Index(data, text); at >= 0 {
				data[at] ^= 1
				if err := os.WriteFile(path, data, 0o600); err != nil {
					t.Fatal(err)
				}
				return
			}
		}
		t.Fatalf("no file holds %q", text)
	}
}

func faultAt(index uint64, reason string) func(*testing.T, audit.Report) {
	return func(t *testing.T, r audit.Report) {
		t.Helper()
		if r.Fault == nil || r.Fault.Index != index || !strings.Contains(r.Fault.Reason, reason) {
			t.Fatalf("got %v, want %q at index %d", r.Fault, reason, index)
		}
	}
}

func TestASoundCopyPasses(t *testing.T) {
	b := sample()
	eachCopy(t, b, nil, func(t *testing.T, r audit.Report) {
		size, hashes := b.Tree.Size(), uint64(3)
		if strings.HasSuffix(t.Name(), "archive") {
			size, hashes = 3*pack, 2
		}
		if r.Fault != nil || r.Size != size || r.Replayed != size || r.StateHashes != hashes || r.Root != b.Tree.Frontier(size).Root() {
			t.Fatalf("got %+v", r)
		}
	})
}

func TestAFlippedBitIsNamedByItsIndex(t *testing.T) {
	b := sample()
	for _, index := range []uint64{5, pack - 1, 2*pack + 777} {
		eachCopy(t, b, flipIn(b.Entries[index].Attachment), faultAt(index, "damaged"))
	}
}

// Every checksum and signature in this folder is good, and its last block is of another history.
func TestASplicedFolderIsNamedByItsBlock(t *testing.T) {
	b := newBank(20)
	b.transfers(1000, 100)
	dir, at := b.folder(t, 0), b.Tree.Size()
	other := logtest.New("bank")
	other.Tail.Time = b.Tail.Time
	trust, _, err := verify.NewTrust(other.History()).Extend(other.Fill(int(at)))
	_, spliced, splicedErr := trust.Extend(other.Append(logtest.Entry(-1)))
	s := logtest.Must(store.Open(store.Options{Dir: dir, Genesis: b.Genesis}))
	if err := errors.Join(err, splicedErr, s.Append(spliced, nil, nil), s.Sync(), s.Close()); err != nil {
		t.Fatal(err)
	}
	faultAt(at, "certified root")(t, logtest.Must(audit.Folder(t.Context(), dir, b.options())))
}

func TestAFalseResultIsNamedByItsIndex(t *testing.T) {
	b := sample()
	b.results[5000] = ledger.Result{Code: ledger.Overdraft}.Encode()
	eachCopy(t, b, nil, faultAt(5000, "the stored result"))

	options := b.options()
	options.Machine = nil
	if r, err := audit.Folder(t.Context(), b.folder(t, 0), options); err != nil || r.Fault != nil || r.Replayed != 0 {
		t.Fatalf("without a machine: %+v, %v", r, err)
	}
}

func TestAStateHashCountsOnceTwoSeatsAgree(t *testing.T) {
	b := newBank(20)
	b.checkpoint()
	b.claim(verify.Claim{Size: 2, Hash: verify.Hash{1}}, "c", "c")
	at := b.checkpoint().Size
	b.claim(verify.Claim{Size: at, Hash: verify.Hash{1}}, "a", "b")
	b.transfers(pack, 1000)
	eachCopy(t, b, nil, faultAt(at, "logged the state hash"))
}

func TestARepeatedIDIsNamed(t *testing.T) {
	b := newBank(20)
	b.transfers(100, 10)
	at := b.append(b.Entries[50])
	b.transfers(pack, 1000)
	eachCopy(t, b, nil, faultAt(at, "twice"))
}

func TestAnotherClustersCopyIsRefused(t *testing.T) {
	b, other := sample(), logtest.New("other").Genesis
	_, folderErr := audit.Folder(t.Context(), b.folder(t, 0), audit.Options{Genesis: other})
	_, archiveErr := audit.Archive(t.Context(), b.archive(t), audit.Options{Genesis: other})
	for _, err := range []error{folderErr, archiveErr} {
		if err == nil || !strings.Contains(err.Error(), other.ID().String()) || !strings.Contains(err.Error(), b.Genesis.ID().String()) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnArchivesOtherObjectsAreAuditedToo(t *testing.T) {
	b := sample()
	flipAt := func(at int) func(string) error {
		return func(path string) error {
			data := logtest.Must(os.ReadFile(path))
			data[at] ^= 1
			return os.WriteFile(path, data, 0o600)
		}
	}
	for name, c := range map[string]struct {
		pattern string
		spoil   func(path string) error
	}{
		"a missing head": {"*/packs/*/*4096.head", os.Remove},
		"its summary":    {"*/packs/*/*4096.head", flipAt(40)},
		"its ids":        {"*/packs/*/*4096.head", flipAt(2000)},
		"a seal":         {"*/seals/*/*12288", flipAt(100)},
	} {
		t.Run(name, func(t *testing.T) {
			dir := b.archive(t)
			if err := c.spoil(logtest.Must(filepath.Glob(filepath.Join(dir, c.pattern)))[0]); err != nil {
				t.Fatal(err)
			}
			faultAt(pack, "")(t, logtest.Must(audit.Archive(t.Context(), dir, b.options())))
		})
	}
}

func TestAnArchiveIsAuditedPastWhatWasGivenUp(t *testing.T) {
	b := sample()
	for lost := range uint64(2) {
		dir := b.archive(t)
		objects := func(n uint64) []string {
			return logtest.Must(filepath.Glob(filepath.Join(dir, fmt.Sprintf("*/packs/*/%020d.*", n*pack))))
		}
		for _, name := range objects(lost) {
			testkit.Must(t, os.Remove(name))
		}
		a := logtest.Must(archive.Open(dir, b.Genesis))
		testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), lost*pack, (lost+1)*pack)))
		r := logtest.Must(audit.Archive(t.Context(), dir, b.options()))
		if r.Verdict != audit.Incomplete || r.Size != 3*pack || r.GivenUp != pack || r.Root != b.Tree.Frontier(3*pack).Root() {
			t.Fatalf("without pack %d: %+v; %v", lost, r, r.Fault)
		}
		part := slices.DeleteFunc(objects(2), func(name string) bool { return strings.HasSuffix(name, ".head") })[0]
		testkit.Must(t, os.Truncate(part, 0))
		if r = logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Bad || r.Fault.Index != 2*pack {
			t.Fatalf("with later damage: %+v", r)
		}
	}
}

func TestAFolderThatStartsAtASnapshot(t *testing.T) {
	b := newBank(20)
	b.transfers(300, 100)
	b.readmit()
	unvouched := b.checkpoint("a")
	dir := b.folder(t, unvouched.Size)
	faultAt(unvouched.Size, "no snapshot")(t, logtest.Must(audit.Folder(t.Context(), dir, b.options())))
	unvouched.write(t, dir)
	faultAt(unvouched.Size, "no two seats")(t, logtest.Must(audit.Folder(t.Context(), dir, b.options())))

	taken := b.checkpoint("a", "c")
	b.transfers(300, 100)
	dir = b.folder(t, 250)
	taken.write(t, dir)
	r := logtest.Must(audit.Folder(t.Context(), dir, b.options()))
	if r.Fault != nil || r.First != 250 || r.Size != b.Tree.Size() || r.Replayed != r.Size-taken.Size || r.StateHashes != 1 {
		t.Fatalf("got %+v", r)
	}

	// A snapshot of another state, sound in itself.
	other := newBank(20)
	other.transfers(int(taken.Size)-2, 100)
	forged := other.checkpoint()
	for _, first := range []uint64{0, 250} {
		dir = b.folder(t, first)
		forged.write(t, dir)
		faultAt(taken.Size, "snapshot")(t, logtest.Must(audit.Folder(t.Context(), dir, b.options())))
	}

	dir = b.folder(t, 0)
	taken.write(t, dir)
	flipIn([]byte(logtest.Issuer))(t, filepath.Join(dir, "snapshots"))
	faultAt(taken.Size, "snapshot")(t, logtest.Must(audit.Folder(t.Context(), dir, b.options())))
}

// The node deletes its oldest segments and snapshot under an audit that has just begun.
func TestRetentionIsNotTakenForDamage(t *testing.T) {
	b := newBank(20)
	b.memoSize = 100_000
	b.transfers(1500, 10)
	taken := b.checkpoint("a", "b")
	dir, pruned := b.folder(t, 0), b.folder(t, taken.Size)
	taken.write(t, pruned)
	options := b.options()
	prune := sync.OnceValue(func() error {
		return errors.Join(os.RemoveAll(dir), os.Rename(pruned, dir))
	})
	options.Progress = func(int64) { _ = prune() }
	if r, err := audit.Folder(t.Context(), dir, options); errors.Join(err, prune()) != nil || r.Fault != nil || r.Size != b.Tree.Size() {
		t.Fatalf("got %+v, %v: %v", r, r.Fault, err)
	}
}

func TestACancelledAuditGivesNoVerdict(t *testing.T) {
	b := sample()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, err := range []error{second(audit.Folder(ctx, b.folder(t, 0), b.options())), second(audit.Archive(ctx, b.archive(t), b.options()))} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	}
}

func second(_ audit.Report, err error) error { return err }

// BenchmarkAudit checks a million transfers of 1 KB among 100,000 accounts, in the blocks and
// with the checkpoints of 40,000 commands a second. The files are in the page cache.
func BenchmarkAudit(b *testing.B) {
	log := newBank(ledger.MaxOpen)
	log.memoSize = 930
	for range 25 {
		log.transfers(40_000, 40)
		log.checkpoint("a", "b")
	}
	folder, archived := log.folder(b, 0), log.archive(b)
	options := log.options()
	for name, run := range map[string]func() (audit.Report, error){
		"folder":  func() (audit.Report, error) { return audit.Folder(b.Context(), folder, options) },
		"archive": func() (audit.Report, error) { return audit.Archive(b.Context(), archived, options) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r, err := run()
				if err != nil || r.Fault != nil {
					b.Fatal(r.Fault, err)
				}
				b.SetBytes(r.Bytes)
			}
		})
	}
}

func TestAnAuditPassesOverPacksWhoseProofsWereGivenUp(t *testing.T) {
	b := newBank(20)
	b.transfers(6*pack, 500)
	dir := b.archive(t)
	for _, pattern := range []string{"*12288.*", "*16384.*"} {
		for _, name := range logtest.Must(filepath.Glob(dir + "/*/packs/*/" + pattern)) {
			testkit.Must(t, os.Remove(name))
		}
	}
	a := logtest.Must(archive.Open(dir, b.Genesis))
	testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), 3*pack, 5*pack)))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Incomplete || r.Size != 6*pack || r.GivenUp != 2*pack {
		t.Fatalf("with the roots of the lost packs: %+v; %v", r, r.Fault)
	}
	testkit.Must(t, os.RemoveAll(filepath.Join(a.Folder(), "roots")))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Incomplete || r.Size != 6*pack || r.GivenUp != 4*pack {
		t.Fatalf("%+v; %v", r, r.Fault)
	}
	testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(dir + "/*/packs/*/*08192.[0-9a-f]*"))[0]))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Bad {
		t.Fatalf("with a loss that was not given up: %+v", r)
	}
}

func TestNoVerdictIsGivenOnALossWhileItIsUnknownWhatWasGivenUp(t *testing.T) {
	b := sample()
	for _, lost := range []string{"*00000.*", "*04096.[0-9a-f]*"} {
		dir := b.archive(t)
		for _, name := range logtest.Must(filepath.Glob(dir + "/*/packs/*/" + lost)) {
			testkit.Must(t, os.Remove(name))
		}
		testkit.Must(t, os.WriteFile(filepath.Join(dir, b.Genesis.ID().String(), "given-up"), nil, 0o600)) // It cannot be listed.
		if r, err := audit.Archive(t.Context(), dir, b.options()); err == nil || r.Verdict != audit.Incomplete {
			t.Errorf("without %s: %+v; %v", lost, r, err)
		}
	}
}

func TestAnAuditReadsWhatWasSavedAgainInsideAGivenUpRange(t *testing.T) {
	b := sample()
	dir := b.archive(t)
	for _, name := range logtest.Must(filepath.Glob(dir + "/*/packs/*/*00000.*")) {
		testkit.Must(t, os.Remove(name))
	}
	a := logtest.Must(archive.Open(dir, b.Genesis))
	testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), 0, 4*pack)))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Incomplete || r.Size != 3*pack || r.GivenUp != pack {
		t.Fatalf("%+v; %v", r, r.Fault)
	}
}
