package oldcluster_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func (c *old) glob(pattern string) []string {
	return logtest.Must(filepath.Glob(filepath.Join(c.archive, pattern)))
}

// spoilWhatIsStillHeld empties every part whose entries all three voters hold, while they are stopped.
func (c *old) spoilWhatIsStillHeld(t *testing.T) {
	held := uint64(0)
	for _, n := range c.Voters {
		n.Stop()
		s := logtest.Must(store.Open(store.Options{Dir: n.DataDir, Genesis: c.Genesis, ReadOnly: true}))
		held = max(held, s.First())
		testkit.Must(t, s.Close())
	}
	for _, part := range c.glob("*/packs/*/[0-9]*.[0-9a-f]*") {
		if logtest.Must(strconv.ParseUint(filepath.Base(part)[:20], 10, 64)) >= held {
			testkit.Must(t, os.Truncate(part, 0))
		}
	}
	for _, n := range c.Voters {
		n.Start(c.retaining...)
	}
}

// hangArchive makes each look at the label block in the kernel, and returns what ends that.
func (c *old) hangArchive(t *testing.T) (end func()) {
	label, pipe := c.glob("*/label")[0], filepath.Join(c.archive, "pipe")
	text := logtest.Must(os.ReadFile(label))
	testkit.Must(t, errors.Join(syscall.Mkfifo(pipe, 0o600), os.Link(pipe, pipe+"2"), os.Rename(pipe+"2", label)))
	return func() {
		testkit.Must(t, errors.Join(os.WriteFile(label+"2", text, 0o600), os.Rename(label+"2", label)))
		writer := logtest.Must(os.OpenFile(pipe, os.O_RDWR, 0))
		t.Cleanup(func() { _ = writer.Close() })
	}
}

func TestNoPaymentIsLostToAnyRunOfFaultsOfTheArchiveAndTheLog(t *testing.T) {
	testkit.Slow(t)
	c, random := startOld(t, 1), rand.New(rand.NewPCG(1, 2))
	learner, nodes := c.Learners[0], append(c.Voters[:3:3], c.Learners...)
	faults := map[string]func() (mend func()){
		"gone": func() func() { return c.takeArchiveAway(t) },
		"emptied": func() func() {
			putBack := c.takeArchiveAway(t)
			testkit.Must(t, os.MkdirAll(c.archive, 0o700))
			return func() { testkit.Must(t, os.RemoveAll(c.archive)); putBack() }
		},
		"damaged": func() func() { c.spoilWhatIsStillHeld(t); return func() {} },
		"hung": func() func() {
			end := c.hangArchive(t)
			return func() { c.Voters[0].Stop(); end(); c.Voters[0].Start(c.retaining...) }
		},
		"left behind": func() func() {
			learner.Stop()
			c.Prune(c.Voters[0].Status().GetVerifiedIndex()+1, c.Voters...)
			return func() { learner.Start(c.retaining...) }
		},
		"lost files": func() func() {
			n := c.Voters[random.IntN(len(c.Voters))]
			n.Stop()
			files := logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "log", "*.seg")))
			testkit.Must(t, errors.Join(os.Remove(files[0]), os.Remove(files[len(files)/3+1])))
			return func() { n.Start(c.retaining...) }
		},
	}
	order, paid := slices.Sorted(maps.Keys(faults)), []uint64{c.receipt.Index}
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	c.Prune(1, nodes...)
	for _, name := range order {
		t.Log(name)
		mend := faults[name]()
		for range 8 { // A starved machine may take longer than the horizon over a whole pack of ids that were made at once.
			c.Fill(archive.PackSize/8, 300)
		}
		paid = append(paid, logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte(name)})).Index)
		mend()
		for _, n := range nodes {
			n.AwaitReady()
		}
	}
	c.Prune(slices.Max(paid)+1, nodes...)
	for _, n := range nodes {
		for _, index := range paid {
			logtest.Must(c.Client("admin", n).Entry(c.Context(), index, client.Freshness{}))
		}
	}
	c.MustRun("audit", c.archive) // So every entry that they have dropped is there.
}
