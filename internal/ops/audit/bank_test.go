package audit_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// bank is a certified log of the ledger, with the results that a node would store.
type bank struct {
	*logtest.Log
	machine    machine.Machine
	results    [][]byte
	resultTree verify.Frontier
	accounts   uint64
	memoSize   int
	random     *rand.Rand
	copiedTo   verify.Tail // how far the last copy that was made must reach
}

func newBank(accounts uint32) *bank {
	b := &bank{Log: logtest.New("bank"), machine: ledger.Factory(logtest.Issuer), accounts: uint64(accounts), random: rand.New(rand.NewPCG(1, 2))}
	b.append(command(0, ledger.Open{Account: 1 << 40, Issuing: true}, 0), command(1, ledger.Open{Count: accounts, From: 1 << 40, Amount: 1000}, 0))
	return b
}

func command(n int, c ledger.Command, memoSize int) verify.Entry {
	e := logtest.Entry(n)
	e.Kind, e.Submitter, e.Command = verify.KindCommand, logtest.Issuer, c.Encode()
	e.Attachment = fmt.Appendf(nil, "%-*s", memoSize, fmt.Sprintf("memo %d.", n))
	return e
}

func (b *bank) options() audit.Options {
	return audit.Options{Genesis: b.Genesis, Machine: ledger.Factory, End: &b.copiedTo}
}

func (b *bank) append(entries ...verify.Entry) (first uint64) {
	defer b.apply()
	return b.Append(entries...).First
}

func (b *bank) readmit() {
	b.Readmit(0)
	b.apply()
}

func (b *bank) apply() {
	for _, e := range b.Entries[len(b.results):] {
		var result []byte
		if e.Kind == verify.KindCommand {
			result = b.machine.Apply(uint64(len(b.results)), e.Submitter, e.Command)
		}
		b.results = append(b.results, result)
		b.resultTree.Push(verify.LeafHash(result))
	}
}

func (b *bank) transfers(n, perBlock int) {
	for ; n > 0; n -= perBlock {
		entries := make([]verify.Entry, min(n, perBlock))
		for i := range entries {
			transfer := ledger.Transfer{From: b.random.Uint64N(b.accounts), To: b.random.Uint64N(b.accounts), Amount: 1}
			entries[i] = command(len(b.Entries)+i, transfer, b.memoSize)
		}
		b.append(entries...)
	}
}

// frozen is the state at a checkpoint.
type frozen struct {
	snapshot.Manifest
	bytes []byte
}

// checkpoint logs a checkpoint, and the true state hash from each of the seats.
func (b *bank) checkpoint(seats ...string) frozen {
	s := b.machine.Snapshot()
	defer s.Release()
	f := frozen{snapshot.NewManifest(b.Tree.Frontier(b.Tree.Size()), b.resultTree, s), make([]byte, s.Size())}
	logtest.Must(s.ReadAt(f.bytes, 0))
	b.append(verify.Entry{Kind: verify.KindCheckpoint})
	b.claim(verify.Claim{Size: f.Size, Hash: logtest.Must(f.State()).Hash()}, seats...)
	return f
}

func (b *bank) claim(c verify.Claim, seats ...string) {
	for _, seat := range seats {
		b.append(verify.Entry{Kind: verify.KindStateHash, Submitter: seat, Command: c.Append(nil)})
	}
}

func (f frozen) write(t *testing.T, dir string) {
	t.Helper()
	folder := logtest.Must(snapshot.OpenFolder(disk.OS{}, dir))
	if err := logtest.Must(folder.Take(t.Context(), f.Manifest, machine.Bytes(f.bytes), 1<<30)).Commit(f.Manifest); err != nil {
		t.Fatal(err)
	}
}

// folder writes the log from an index on into a new data folder.
func (b *bank) folder(t testing.TB, first uint64) string {
	t.Helper()
	dir := t.TempDir()
	b.copiedTo = b.Tail
	s := logtest.Must(store.Open(store.Options{Dir: dir, Genesis: b.Genesis}))
	trust := verify.NewTrust(logtest.Must(verify.NewHistory(b.Genesis)))
	var err error
	if first > 0 {
		anchor := logtest.Must(archivetest.NewSource(b.Log, b.results).Anchor(first))
		trust = logtest.Must(verify.Resume(b.History(), anchor.Entries, b.Tree.Consistency(first, b.Tree.Size()), b.Certificate()))
		err = s.Install(anchor, b.Handovers)
	}
	for _, block := range b.Blocks {
		if block = block.From(first); err == nil && block.Len() > 0 {
			var verified verify.Verified
			if trust, verified, err = trust.Extend(block); err == nil {
				err = s.Append(verified, nil, b.results[block.First:block.Certificate.Size])
			}
		}
	}
	if err := errors.Join(err, s.Sync(), s.Close()); err != nil {
		t.Fatal(err)
	}
	return dir
}

// archive writes the log into a new archive, with a seal after the first pack and one at the end.
func (b *bank) archive(t testing.TB) string {
	t.Helper()
	dir, source := t.TempDir(), archivetest.NewSource(b.Log, b.results)
	a := logtest.Must(archive.Open(dir, b.Genesis))
	b.copiedTo = verify.Tail{Size: archive.PackSize, Root: b.Tree.Frontier(archive.PackSize).Root()}
	logtest.Must(a.Save(t.Context(), source, logtest.Must(a.Save(t.Context(), source, 0, archive.PackSize)), b.Tree.Size()))
	return dir
}
