package replica_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/net/frame"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// withSnapshot returns three voters. The first has a snapshot of four parts, and takes no more.
func withSnapshot(w *world) []*node {
	voters := []*node{w.add("voter-a", snapshotOften), w.add("voter-b"), w.add("voter-c")}
	w.openAccounts(ledger.MaxOpen)
	w.log.Readmit(2)
	w.snapshot(voters[0])
	voters[0].restart(func() { voters[0].cfg.SnapshotEvery = 0 })
	w.transfer()
	w.step()
	return voters
}

func offline(n *node) { n.cutOff = true }

// fetch lets the sources finish before and after, so that it never finds them busy.
func (n *node) fetch(sources ...string) error {
	n.w.awaitTransfers()
	defer n.w.awaitTransfers()
	return n.FetchSnapshot(n.w.t.Context(), sources)
}

func (n *node) snapshotFile() string {
	files := logtest.Must(n.fs.List(filepath.Join(dataDir, snapshot.Dir)))
	i := slices.IndexFunc(files, func(f disk.Info) bool { return strings.HasSuffix(f.Name, ".snap") })
	return filepath.Join(dataDir, snapshot.Dir, files[i].Name)
}

// damageSnapshot flips a bit in place, counting from the end if at is negative.
func (n *node) damageSnapshot(at int) {
	data := logtest.Must(disk.ReadFile(n.fs, n.snapshotFile()))
	data[(at+len(data))%len(data)] ^= 1
	testkit.Must(n.w.t, disk.WriteFile(n.fs, n.snapshotFile(), data))
}

// relay is a mock source that passes on a real one's frames, after edit. A nil frame ends the transfer.
func (w *world) relay(address string, source *node, edit func(number int, frame []byte) []byte) {
	w.mock(address, func(conn net.Conn) {
		upstream := logtest.Must(w.dial(w.t.Context(), source.address()))
		defer func() { _ = upstream.Close() }()
		go func() {
			_, _ = io.Copy(upstream, conn)
			_ = upstream.Close()
		}()
		for number := 0; ; number++ {
			data, err := frame.Read(upstream, nil, 2*machine.PartSize)
			if err != nil {
				return
			}
			if data = edit(number, data); data == nil || frame.Write(conn, data) != nil {
				return
			}
		}
	})
}

func TestRestartReplaysOnlyWhatFollowsTheSnapshot(t *testing.T) {
	w := newWorld(t)
	n := withSnapshot(w)[0]
	oldest := atomic.Uint64{}
	oldest.Store(w.size())
	n.restart(func() {
		n.cfg.Machine = func(issuer string) machine.Machine { return watched{ledger.New(issuer), &oldest} }
	})
	n.checkLedger()
	if at := n.Status().Snapshot; at == 0 || oldest.Load() < at {
		t.Fatalf("with a snapshot at index %d, the restart applied index %d", at, oldest.Load())
	}
}

type watched struct {
	machine.Machine
	oldest *atomic.Uint64
}

func (m watched) Apply(index uint64, submitter string, command []byte) []byte {
	m.oldest.Store(min(m.oldest.Load(), index))
	return m.Machine.Apply(index, submitter, command)
}

func TestSnapshotThatHangsPausesNeitherBlocksNorReads(t *testing.T) {
	w := newWorld(t)
	w.voters()
	n := w.add("learner", snapshotOften)
	var hung atomic.Bool
	resume := make(chan struct{})
	release := sync.OnceFunc(func() { close(resume) })
	defer release()
	n.fs.SetHook(func(_ disk.Op, name string) error {
		if strings.Contains(name, snapshot.Dir) {
			hung.Store(true)
			<-resume
		}
		return nil
	})
	w.openAccounts(ledger.MaxOpen)
	w.until("a snapshot is being written", func() bool { w.transfer(); return hung.Load() })
	w.agree(n)
	n.checkLedger()
	release()
	w.until("it is written", func() bool { return n.Status().Snapshot > 0 })
	n.restart() // It must hold the state of its checkpoint, and none of what came since.
	w.agree(n)
	n.checkLedger()
}

func TestFullDiskCostsOnlyTheSnapshot(t *testing.T) {
	w := newWorld(t)
	w.voters()
	n := w.add("learner", snapshotOften)
	var full atomic.Bool
	full.Store(true)
	n.fs.SetHook(func(op disk.Op, name string) error {
		if full.Load() && op == disk.OpWrite && strings.Contains(name, snapshot.Dir) {
			return syscall.ENOSPC
		}
		return nil
	})
	w.openAccounts(2)
	w.until("the snapshot fails", func() bool { w.transfer(); return n.alarmed("snapshot_failed") })
	n.checkLedger()
	full.Store(false)
	w.snapshot(n)
	w.until("the alarm ends", func() bool { return !n.alarmed("snapshot_failed") })
}

func TestNewLearnerStartsFromAPeersSnapshotAndPassesItOn(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	w.log.Readmit(0) // So the offer's certificate is of a later membership than the snapshot.
	w.step()
	for _, name := range []string{"first", "second"} {
		n := w.add(name, offline)
		testkit.Must(t, n.fetch("nobody", source.address()))
		if first := n.Store().First(); first == 0 || first != source.Status().Snapshot {
			t.Fatalf("its log starts at %d", first)
		}
		n.refuses("before any block")
		n.restart()
		n.cut(false)
		w.agree(n)
		n.checkLedger()
		source = n
	}
}

func TestFalseSnapshotIsRefused(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	offer := func(spoil func(*snapshot.Offer)) func(int, []byte) []byte {
		return func(number int, data []byte) []byte {
			if number > 0 {
				return data
			}
			var o snapshot.Offer
			_ = json.Unmarshal(data[1:], &o)
			spoil(&o)
			return append(data[:1], logtest.Must(json.Marshal(o))...)
		}
	}
	restate := func(o *snapshot.Offer) { o.Manifest.Parts[1][0]++; o.Proof.State, _ = o.Manifest.State() }
	for name, c := range map[string]struct {
		edit func(int, []byte) []byte
		want error
	}{
		"a changed balance": {func(number int, data []byte) []byte {
			if number > 0 {
				data[1+32*3+23] ^= 1
			}
			return data
		}, snapshot.ErrDamaged},
		"another digest":          {offer(func(o *snapshot.Offer) { o.Manifest.Parts[1][0]++ }), snapshot.ErrDamaged},
		"other results":           {offer(func(o *snapshot.Offer) { o.Manifest.Results[0][0]++ }), snapshot.ErrDamaged},
		"a hash that none logged": {offer(restate), verify.ErrProof},
		"one seat's word":         {offer(func(o *snapshot.Offer) { o.Proof.Witnesses[1] = o.Proof.Witnesses[0] }), verify.ErrSignature},
		"no membership chain":     {offer(func(o *snapshot.Offer) { o.Handovers = nil }), verify.ErrUnknownEpoch},
		"an uncertified change":   {offer(func(o *snapshot.Offer) { o.Handovers[0].Membership.Seats[2].Address = "x:1" }), verify.ErrProof},
		"another cluster":         {offer(func(o *snapshot.Offer) { o.Proof.Certificate = logtest.New("other").Fill(1).Certificate }), verify.ErrCluster},
	} {
		w.relay("liar", source, c.edit)
		if err := n.fetch("liar"); !errors.Is(err, c.want) || n.View().Size != 0 {
			t.Errorf("%s: got %v at size %d", name, err, n.View().Size)
		}
	}
	testkit.Must(t, n.fetch("liar", source.address()))
	n.cut(false)
	n.checkLedger()
	if err := n.fetch(source.address()); err == nil || n.View().Size != w.size() {
		t.Fatalf("a snapshot behind the log gave %v and size %d", err, n.View().Size)
	}
}

func TestInterruptedTransferResumesAcrossRestartsAndPeers(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	var parts atomic.Int64
	for _, address := range []string{"one", "two", "three", "four"} {
		w.relay(address, source, func(number int, data []byte) []byte {
			if number > 1 {
				return nil
			}
			parts.Add(int64(number))
			return data
		})
		if err := n.fetch(address); (err == nil) != (address == "four") {
			t.Fatalf("with one part from %s: %v", address, err)
		}
		n.restart()
	}
	n.cut(false)
	if n.checkLedger(); parts.Load() != 4 {
		t.Fatalf("%d parts were sent", parts.Load())
	}
}

func TestPowerCutAtEveryWriteOfAnInstall(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	n.follow(2)
	var mu sync.Mutex
	var crashes []*disk.Mem
	random, live := rand.New(rand.NewPCG(1, 1)), n.fs
	live.SetHook(func(disk.Op, string) error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, live.Crash(random))
		return nil
	})
	testkit.Must(t, n.fetch(source.address()))
	n.kill()
	for _, crashed := range append(crashes, live.Crash(nil)) {
		n.fs = crashed
		n.reboot()
		n.cut(false)
		testkit.Must(t, n.start())
		n.checkLedger()
		n.kill()
	}
}

func TestDamagedSnapshotIsNeitherLoadedNorSpread(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	testkit.Must(t, n.fetch(source.address()))
	n.cut(false)
	for _, at := range []int{100, -100, -1} { // With no log before the snapshot, it must ask a voter.
		n.checkLedger()
		n.restart(func() { n.damageSnapshot(at) })
	}
	n.checkLedger()

	source.damageSnapshot(100)
	late := w.add("late", offline)
	if err := late.fetch(source.address()); err == nil || !strings.Contains(err.Error(), "the source refuses") {
		t.Fatalf("got %v", err)
	}
	w.snapshot(source)
	testkit.Must(t, late.fetch(source.address()))

	source.restart(func() { source.damageSnapshot(100) }) // With the whole log, it needs nobody.
	source.checkLedger()
}

func TestVoterGetsItsIDWindowWithASnapshot(t *testing.T) {
	w := newWorld(t)
	w.log.Fill(20_000)
	w.log.Tail.Forgotten = logtest.Entry(99).ID.Time()
	voters := withSnapshot(w)
	n := voters[2]
	n.cut(true)
	n.restart(func() { n.fs, n.cfg.Voter = disk.NewMem(), false }) // As a voter it would want a source with an archive.
	testkit.Must(t, n.fetch(voters[0].address()))
	n.restart(func() { n.cfg.Voter = true })
	if !n.Store().LacksIDs() {
		t.Fatal("it would order commands with no ids")
	}
	// Whoever answers at a seat's address without holding it could leave ids out.
	w.mock(voters[0].address(), func(conn net.Conn) {
		_, _ = frame.Read(conn, nil, 100)
		boundary := slices.Concat([]byte{6}, make([]byte, 16), bytes.Repeat([]byte{0xff}, 8), make([]byte, 32))
		_ = frame.Write(conn, boundary)
		_ = frame.Write(conn, []byte{6})
	})
	n.follow(w.size())
	testkit.Must(t, n.FetchIDs(t.Context()))
	n.cut(false)
	n.restart()
	w.step()
	window := func(n *node) (ids []byte) {
		testkit.Must(t, n.Store().IDsAfter(w.log.Tail.Forgotten, func(k store.Known) error {
			ids = append(append(append(ids, k.ID[:]...), k.Leaf[:]...), byte(k.Index))
			return nil
		}))
		return ids
	}
	if got := window(n); len(got) < 19_900*49 || !bytes.Equal(got, window(voters[1])) || n.Store().LacksIDs() {
		t.Fatalf("it knows %d ids", len(got)/49)
	}
}

func TestASnapshotMustBeProvedUnderTheNewestMembershipHeardOf(t *testing.T) {
	w := newWorld(t)
	source := withSnapshot(w)[0]
	n := w.add("learner", offline)
	w.log.Readmit(0) // The source has not seen this, so two keys of its epoch could have made all that it offers.
	if err := n.FetchSnapshot(t.Context(), []string{source.address()}, w.log.Handovers...); !errors.Is(err, verify.ErrOldEpoch) {
		t.Fatalf("got %v", err)
	}
	source.follow(w.size())
	w.awaitTransfers()
	testkit.Must(t, n.FetchSnapshot(t.Context(), []string{source.address()}, w.log.Handovers...))
}
