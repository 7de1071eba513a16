package registry_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"tally/internal/notary"
	"tally/internal/notary/record"
	"tally/internal/notary/registry"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const dir = "data"

func digest(syncs uint64) notary.Digest {
	if syncs == 0 {
		return notary.Digest{}
	}
	return notary.Digest{Syncs: syncs, Hash: verify.Hash{byte(syncs)}}
}

func advance(binding notary.Binding, from, to uint64) notary.Request {
	return notary.Request{Binding: binding, From: []notary.Digest{digest(from)}, To: digest(to)}
}

// started returns a registry with one record, which holds one sync of voter a.
func started(t *testing.T) (*disk.Mem, *registry.Registry, notary.Binding) {
	t.Helper()
	mem := disk.NewMem()
	testkit.Must(t, registry.Create(mem, dir))
	r := logtest.Must(registry.Open(mem, dir))
	binding := logtest.Must(r.AllowFirstStart(verify.ClusterID{}, "a"))
	mustFind(t, r, advance(binding, 0, 1), notary.Recorded)
	return mem, r, binding
}

func mustFind(t *testing.T, r *registry.Registry, request notary.Request, want notary.Verdict) {
	t.Helper()
	if answer, err := r.Decide("a", request); err != nil || answer.Verdict != want {
		t.Fatalf("%+v gets %+v and %v, want the verdict %d", request, answer, err, want)
	}
}

func TestNoPowerCutTakesBackAnAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		mem, r, first := started(t)
		answered := map[notary.Binding]uint64{first: 1}
		steps := random.IntN(60)
		mem.SetHook(func(disk.Op, string) error {
			if steps--; steps < 0 {
				return syscall.EIO
			}
			return nil
		})
		for hot, err := first, error(nil); err == nil; {
			var answer notary.Answer
			if random.IntN(4) == 0 {
				id := notary.RecordID{byte(len(answered))}
				if answer, err = r.Decide("a", notary.Request{Binding: notary.Binding{Record: id}}); err == nil {
					hot = notary.Binding{Notary: answer.Notary, Record: id}
					answered[hot] = 0
				}
			} else if _, err = r.Decide("a", advance(hot, answered[hot], answered[hot]+1)); err == nil {
				answered[hot]++
			}
		}
		r = logtest.Must(registry.Open(mem.Crash(random), dir))
		for binding, syncs := range answered {
			if syncs > 0 {
				mustFind(t, r, advance(binding, syncs-1, syncs-1), notary.Stale)
			}
			mustFind(t, r, advance(binding, syncs, syncs+1), notary.Recorded)
		}
	}
}

func TestAfterAFailedSyncNothingIsAnswered(t *testing.T) {
	t.Parallel()
	mem, r, binding := started(t)
	mem.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			return syscall.EIO
		}
		return nil
	})
	_, first := r.Decide("a", advance(binding, 1, 2))
	mem.SetHook(nil)
	_, again := r.Decide("a", advance(binding, 1, 2))
	_, probed := r.ID()
	<-r.Failed()
	for _, err := range []error{first, again, probed} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("got %v", err)
		}
	}
}

func TestARegistryThatLacksAnythingOpensOnlyUnderANewID(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"registry", "record"} {
		for _, harm := range []func(*disk.Mem, string) error{
			(*disk.Mem).Remove,
			func(mem *disk.Mem, path string) error { return disk.WriteFile(mem, path, make([]byte, 8192)) },
		} {
			mem, r, binding := started(t)
			testkit.Must(t, r.Close())
			if err := registry.Create(mem, dir); !errors.Is(err, registry.ErrExists) {
				t.Fatalf("making a sound registry again gives %v", err)
			}
			path := map[string]string{"registry": "data/registry", "record": fmt.Sprintf("data/records/%x", binding.Record)}[file]
			testkit.Must(t, harm(mem, path))
			if _, err := registry.Open(mem, dir); !errors.Is(err, registry.ErrLost) {
				t.Fatalf("without its %s it gives %v", file, err)
			}
			testkit.Must(t, registry.Create(mem, dir))
			mustFind(t, logtest.Must(registry.Open(mem, dir)), advance(binding, 0, 1), notary.Unknown)
		}
	}
}

func TestAResetDuringAReadErrorDeletesNothing(t *testing.T) {
	t.Parallel()
	mem, r, binding := started(t)
	testkit.Must(t, r.Close())
	faulty := disktest.Wrap(mem)
	faulty.Set(disktest.Failing("read", dir))
	_, opening := registry.Open(faulty, dir)
	for _, err := range []error{opening, registry.Create(faulty, dir)} {
		if !errors.Is(err, syscall.EIO) || errors.Is(err, registry.ErrLost) {
			t.Errorf("got %v", err)
		}
	}
	mustFind(t, logtest.Must(registry.Open(mem, dir)), advance(binding, 0, 0), notary.Stale)
}

func TestARegistryThatWasJustMovedOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	mem, _, binding := started(t)
	moved := logtest.Must(disktest.CopyUnsynced(mem, dir))
	logtest.Must(registry.Open(moved, dir))
	mustFind(t, logtest.Must(registry.Open(moved.Crash(nil), dir)), advance(binding, 0, 0), notary.Stale)
}

func TestTheFormatIsPinned(t *testing.T) {
	t.Parallel()
	binding, cluster := notary.Binding{Notary: notary.ID{1}, Record: notary.RecordID{2}}, verify.ClusterID{}
	mem, held := disk.NewMem(), digest(7)
	testkit.Must(t, errors.Join(
		mem.MkdirAll("data/records"),
		record.Create(mem, "data/registry", append(binding.Notary[:], 0, 0, 0, 1)),
		record.Create(mem, "data/records/02000000000000000000000000000000",
			fmt.Appendf(nil, "%s%s\x00\x00\x00\x01a\x00\x00\x00\x00\x00\x00\x00\x07%s", binding.Record[:], cluster[:], held.Hash[:])),
	))
	r := logtest.Must(registry.Open(mem, dir))
	mustFind(t, r, advance(binding, 5, 6), notary.Stale)
	mustFind(t, r, advance(binding, 7, 8), notary.Recorded)
}
