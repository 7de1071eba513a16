package oldcluster_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

var (
	firstSeed = flag.Uint64("faults.from", 1, "the first seed of overlapping faults")
	seeds     = flag.Uint64("faults.seeds", 2, "how many seeds of overlapping faults to run")
	mayMount  = flag.Bool("faults.mount", false, "this process has mounts of its own; the test sets it")
)

func TestEveryPaymentKeepsACopyThroughOverlappingFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withMounts(t, seed, (*ordeal).run)
		})
	}
}

func TestAVoterWithADamagedLogOnAFullDiskStartsOnceThereIsRoom(t *testing.T) {
	withMounts(t, 1, func(o *ordeal) {
		n := o.Voters[0]
		n.AwaitReady()
		o.Fill(100, 3000) // Several files, and too little to prune.
		size := o.Voters[1].Status().GetVerifiedIndex()
		o.Await(func() error {
			if n.Status().GetVerifiedIndex() < size {
				return errors.New("it is behind")
			}
			return nil
		})
		n.Stop() // That syncs its log. Damage in what it had not synced would be only a torn tail.
		n.Start(o.retaining...)
		o.whileDown(func() {
			// With no checkpoint the start reads the whole log, and must set aside what follows the damage.
			for _, path := range logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "checkpoint*"))) {
				testkit.Must(o.t, os.Remove(path))
			}
			files := logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "log", "*.seg")))
			data := logtest.Must(os.ReadFile(files[0]))
			copy(data[len(data)/2:], bytes.Repeat([]byte{0xa5}, 4096))
			testkit.Must(o.t, os.WriteFile(files[0], data, 0o600))
			o.leaveRoom(n, 0)
		}, n)
		o.Await(func() error {
			if !strings.Contains(n.Log(), "no space left on device") {
				return errors.New("the start has not met the full disk")
			}
			return nil
		})
		testkit.Must(o.t, resize(n, roomyDisk))
		n.AwaitReady()
		logtest.Must(o.Client("admin", n).Entry(o.Context(), size-1, client.Freshness{MinIndex: size}))
	})
}

// withMounts runs the test again in a process that may mount, and there gives it an ordeal.
func withMounts(t *testing.T, seed uint64, test func(*ordeal)) {
	if *mayMount {
		test(newOrdeal(t, seed))
		return
	}
	t.Parallel()
	unshare := []string{"--map-root-user", "--mount"}
	if output, err := exec.CommandContext(t.Context(), "unshare", append(unshare, "mount", "-t", "tmpfs", "disk", t.TempDir())...).CombinedOutput(); err != nil {
		t.Skipf("disks that fill need a mount namespace: %v: %s", err, output)
	}
	args := append(unshare, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-faults.mount", "-faults.seeds=1", fmt.Sprint("-faults.from=", seed))
	output, err := exec.CommandContext(t.Context(), "unshare", args...).CombinedOutput()
	t.Logf("%s", output)
	testkit.Must(t, err)
}

// ordeal is a pruning cluster whose nodes each have a file system of their own. No fault of it destroys a last copy.
type ordeal struct {
	*old
	*payments
	random *rand.Rand
	nodes  []*testcluster.Node
	away   *testcluster.Node // stopped until its fault is mended
}

const roomyDisk = 1 << 30

func newOrdeal(t *testing.T, seed uint64) *ordeal {
	before := t.TempDir()
	var mounts []string
	t.Cleanup(func() { // This runs after the nodes have stopped, and before their folders are deleted.
		for _, dir := range mounts {
			testkit.Must(t, syscall.Unmount(dir, syscall.MNT_DETACH))
		}
	})
	c := newOld(t, 1)
	o := &ordeal{old: c, random: rand.New(rand.NewPCG(seed, 0)), nodes: slices.Concat(c.Voters, c.Learners)}
	o.payments = &payments{t: t, receipted: map[int]uint64{}}
	for _, n := range o.nodes {
		first := filepath.Join(before, n.Name)
		testkit.Must(t, errors.Join(os.MkdirAll(n.DataDir, 0o700), os.CopyFS(first, os.DirFS(n.DataDir))))
		testkit.Must(t, syscall.Mount("disk", n.DataDir, "tmpfs", 0, fmt.Sprint("mode=700,size=", roomyDisk)))
		mounts = append(mounts, n.DataDir)
		testkit.Must(t, os.CopyFS(n.DataDir, os.DirFS(first)))
	}
	o.folders = append(slices.Clone(mounts), c.archive, c.archive+".away") // Copies move there, so it is searched last.
	c.start(t)
	o.user = c.Client("admin")
	return o
}

// fault does harm, and returns the documented way to mend it, or nil if the nodes need none.
type fault struct {
	name  string
	begin func() (mend func())
}

// run gives each outage of the archive a round, and every other fault one or two of those rounds.
func (o *ordeal) run() {
	outages := []fault{{"archive gone", o.takeAway}, {"archive emptied", o.empty}, {"archive hung", func() func() { return o.hangArchive(o.t) }}}
	rounds := make([][]fault, len(outages))
	for i, place := range o.random.Perm(len(outages)) {
		rounds[place] = []fault{outages[i]}
	}
	for _, f := range []fault{
		{"parts damaged", func() func() { return o.spoil("[0-9a-f][0-9a-f]*", garble) }},
		{"packs deleted", func() func() { return o.spoil("*", os.Remove) }},
		{"disks full", o.fillDisks},
		{"log files lost", o.loseFiles},
		{"node killed", func() func() { o.whileDown(func() {}, o.anyOf(o.nodes)); return nil }},
	} {
		for _, place := range o.random.Perm(len(rounds))[:1+o.random.IntN(2)] {
			rounds[place] = append(rounds[place], f)
		}
	}
	o.watch()
	o.recover()
	behind := o.random.IntN(len(rounds))
	for i, faults := range rounds {
		o.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		faults = slices.Insert(faults, 0, fault{"newest pack rots", o.rot})
		if i == behind || o.random.IntN(3) == 0 {
			faults = slices.Insert(faults, 0, fault{"node left behind", o.leaveBehind})
		}
		o.overlap(faults)
		o.recover()
	}
	o.readBack()
}

// overlap begins all the faults, and then mends them in another order, with payments between any two steps.
func (o *ordeal) overlap(faults []fault) {
	mends := make([]func(), len(faults))
	for i, f := range faults {
		o.step(f.name, func() { mends[i] = f.begin() })
	}
	for range 3 { // Pruning falls due, if the log still goes on.
		o.step("all at once", func() { time.Sleep(time.Second) })
	}
	for _, i := range o.random.Perm(len(faults)) {
		if mends[i] != nil {
			o.step("mending: "+faults[i].name, mends[i])
		}
	}
}

func (o *ordeal) step(name string, do func()) {
	o.t.Logf("%s, after %d receipts", name, len(o.receipts()))
	func() {
		o.moving.Lock()
		defer o.moving.Unlock()
		do()
	}()
	if o.pay(); !o.checkCopies("after " + name) {
		o.t.FailNow()
	}
}

// recover demands that every node is ready, and prunes all that has been paid into a sound archive.
func (o *ordeal) recover() {
	for _, n := range o.nodes {
		n.AwaitReady()
	}
	o.outrun(o.Voters[0].Status().GetVerifiedIndex()+1, o.nodes)
	o.MustRun("audit", o.archive)
}

func (o *ordeal) outrun(index uint64, nodes []*testcluster.Node) {
	for _, n := range nodes {
		o.Await(func() error {
			status := n.Status()
			if status.GetStorage().GetFirstIndex() >= index {
				return nil
			} else if status.GetVerifiedIndex() < index+4*archive.PackSize {
				o.pay()
			} else {
				o.Fill(50, 300) // Only time is lacking.
			}
			return fmt.Errorf("%s still holds the entries from %d, and not from %d: %v", n.Name, status.GetStorage().GetFirstIndex(), index, status.GetAlarms())
		})
	}
}

// readBack asks each node for a sample of the payments.
func (o *ordeal) readBack() {
	receipts := o.receipts()
	numbers := slices.Sorted(maps.Keys(receipts))
	for _, n := range o.nodes {
		reader := o.Client("admin", n)
		for some := range slices.Chunk(numbers, archive.PackSize/2) {
			index := receipts[some[0]]
			if found := logtest.Must(reader.Entry(o.Context(), index, client.Freshness{MinIndex: index + 1})); !bytes.Equal(found.Entry.Attachment, memoOf(some[0])) {
				o.t.Errorf("%s has %+v at index %d", n.Name, found.Entry, index)
			}
		}
	}
}

func (o *ordeal) anyOf(nodes []*testcluster.Node) *testcluster.Node {
	return nodes[o.random.IntN(len(nodes))]
}

func (o *ordeal) running(nodes []*testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *testcluster.Node) bool { return n == o.away })
}

func (o *ordeal) whileDown(do func(), nodes ...*testcluster.Node) {
	for _, n := range o.running(nodes) {
		n.Kill()
	}
	do()
	for _, n := range o.running(nodes) {
		n.Start(o.retaining...)
	}
}

func (o *ordeal) takeAway() func() { return o.takeArchiveAway(o.t) }

func (o *ordeal) empty() func() {
	putBack := o.takeAway()
	testkit.Must(o.t, os.MkdirAll(o.archive, 0o700))
	return func() { testkit.Must(o.t, os.RemoveAll(o.archive)); putBack() }
}

// leaveBehind stops a node until it needs a snapshot.
func (o *ordeal) leaveBehind() func() {
	n := o.anyOf(o.nodes)
	size := n.Status().GetVerifiedIndex()
	n.Kill()
	o.away = n
	o.outrun(size+archive.PackSize/4, o.running(o.nodes))
	return func() { o.away = nil; n.Start(o.retaining...) }
}

func garble(path string) error {
	data, err := os.ReadFile(path)
	return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte(memoStart), []byte("<MEMO ")), 0o600))
}

// rot damages a pack that every running voter has found sound. Voters that restart would look at it again, and these do not.
func (o *ordeal) rot() func() {
	size := func() uint64 { return o.running(o.Voters)[0].Status().GetVerifiedIndex() }
	first := size() / archive.PackSize * archive.PackSize
	for ctx := o.Context(); size() < first+archive.PackSize && ctx.Err() == nil; {
		o.payBatches(1)
	}
	time.Sleep(3 * time.Second)              // If they have not all archived it by then, the fault is only milder.
	if size() < first+archive.PackSize*3/2 { // Any later, a voter might have made its last comparison.
		for _, path := range o.glob(fmt.Sprintf("*/packs/*/%020d.[0-9a-f]*", first)) {
			o.t.Log("  ", filepath.Base(path))
			testkit.Must(o.t, garble(path))
		}
	}
	return nil
}

// spoil harms objects of the packs that no voter has dropped, wherever the archive is now.
func (o *ordeal) spoil(suffix string, harm func(path string) error) func() {
	o.whileDown(func() {
		held := uint64(0)
		for _, n := range o.Voters {
			s := logtest.Must(store.Open(store.Options{Dir: n.DataDir, Genesis: o.Genesis, ReadOnly: true}))
			held = max(held, s.First())
			testkit.Must(o.t, s.Close())
		}
		for _, path := range logtest.Must(filepath.Glob(o.archive + "*/*/packs/*/[0-9]*." + suffix)) {
			if logtest.Must(strconv.ParseUint(filepath.Base(path)[:20], 10, 64)) >= held {
				o.t.Log("  ", filepath.Base(path))
				testkit.Must(o.t, harm(path))
			}
		}
	}, o.Voters...)
	return nil
}

func (o *ordeal) loseFiles() func() {
	n := o.anyOf(o.Voters)
	o.whileDown(func() {
		files := logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "log", "*.seg")))
		o.t.Logf("   2 of the %d of %s", len(files), n.Name)
		testkit.Must(o.t, errors.Join(os.Remove(files[0]), os.RemoveAll(files[min(len(files)/3+1, len(files)-1)])))
	}, n)
	return nil
}

// fillDisks leaves from one to all of the nodes little or no room.
func (o *ordeal) fillDisks() func() {
	for _, i := range o.random.Perm(len(o.nodes))[:1+o.random.IntN(len(o.nodes))] {
		o.leaveRoom(o.nodes[i], uint64(o.random.IntN(3))*64<<10)
	}
	return func() {
		for _, n := range o.nodes {
			testkit.Must(o.t, resize(n, roomyDisk))
		}
	}
}

func (o *ordeal) leaveRoom(n *testcluster.Node, room uint64) {
	o.t.Logf("   %s has %d bytes", n.Name, room)
	o.Await(func() error { // The node may write between the two calls.
		var stat syscall.Statfs_t
		err := syscall.Statfs(n.DataDir, &stat)
		return errors.Join(err, resize(n, (stat.Blocks-stat.Bfree)*uint64(stat.Bsize)+room))
	})
}

func resize(n *testcluster.Node, size uint64) error {
	return syscall.Mount("disk", n.DataDir, "", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
}
