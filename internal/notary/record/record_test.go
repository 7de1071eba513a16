package record_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"tally/internal/notary/record"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

const path = "a"

func open(t *testing.T, fsys disk.FS) (*record.Record, []byte) {
	t.Helper()
	r, value, err := record.Open(fsys, path)
	testkit.Must(t, err)
	return r, value
}

func created(t *testing.T) *disk.Mem {
	t.Helper()
	mem := disk.NewMem()
	testkit.Must(t, record.Create(mem, path, valueOf(0)))
	return mem
}

func valueOf(n int) []byte { return bytes.Repeat([]byte{byte(n)}, record.MaxValue-n%7) }

func TestAPowerCutAtAnyStepLeavesTheLastSavedValueOrTheNext(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random, mem := rand.New(rand.NewPCG(seed, 0)), created(t)
		known, next := valueOf(0), valueOf(0) // what was saved or shown, and what was being saved
		for n := 0; n < 30; {
			steps := random.IntN(16)
			mem.SetHook(func(disk.Op, string) error {
				if steps--; steps < 0 {
					return errors.New("the process has ended")
				}
				return nil
			})
			r, value, err := record.Open(mem, path)
			if err == nil && !bytes.Equal(value, known) && !bytes.Equal(value, next) {
				t.Fatalf("seed %d: it holds %.4x, and not %.4x or %.4x", seed, value, known, next)
			} else if err == nil {
				known = value
			}
			for err == nil {
				n++
				next = valueOf(n)
				if err = r.Save(next); err == nil {
					known = next
				}
			}
			if random.IntN(2) == 0 { // Otherwise only the process ends, and the cache stays.
				mem = mem.Crash(random)
			}
		}
	}
}

func TestNothingIsSavedAfterAFailedSync(t *testing.T) {
	t.Parallel()
	mem := created(t)
	r, _ := open(t, mem)
	testkit.Must(t, r.Save(valueOf(1)))
	mem.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			return syscall.EIO
		}
		return nil
	})
	first := r.Save(valueOf(2))
	mem.SetHook(nil)
	if second := r.Save(valueOf(3)); !errors.Is(first, syscall.EIO) || !errors.Is(second, syscall.EIO) {
		t.Fatalf("the saves gave %v and %v", first, second)
	}
	_, shown := open(t, mem)
	if _, kept := open(t, mem.Crash(rand.New(rand.NewPCG(1, 0)))); !bytes.Equal(shown, kept) {
		t.Errorf("it showed %.4x, and a power cut left %.4x", shown, kept)
	}
}

func TestARecordThatWasRemovedTakesNoValue(t *testing.T) {
	t.Parallel()
	mem := created(t)
	r, _ := open(t, mem)
	testkit.Must(t, mem.Remove(path))
	if err := r.Save(valueOf(1)); !errors.Is(err, disk.ErrReplaced) {
		t.Errorf("the save gave %v", err)
	}
}

func TestDamageNeverBringsAnOlderValueBack(t *testing.T) {
	t.Parallel()
	mem := created(t)
	r, _ := open(t, mem)
	testkit.Must(t, errors.Join(r.Save(valueOf(1)), r.Save(valueOf(2))))
	for offset := int64(0); offset < 8192; offset += 101 {
		rotten := mem.Clone()
		logtest.Must(logtest.Must(rotten.OpenFile(path, os.O_RDWR)).WriteAt(bytes.Repeat([]byte{0xee}, 20), offset))
		if _, value := open(t, rotten); !bytes.Equal(value, valueOf(2)) {
			t.Fatalf("with damage at %d it holds %.4x", offset, value)
		}
		testkit.Must(t, logtest.Must(rotten.OpenFile(path, os.O_RDWR)).Truncate(offset))
		if _, _, err := record.Open(rotten, path); !errors.Is(err, record.ErrDamaged) {
			t.Fatalf("cut short at %d, it gives %v", offset, err)
		}
	}
}

func overwrite(mem *disk.Mem, offset int64, data []byte) {
	logtest.Must(logtest.Must(mem.OpenFile(path, os.O_RDWR)).WriteAt(data, offset))
}

func TestALostPageNeverBringsAnOlderValueBack(t *testing.T) {
	t.Parallel()
	mem := created(t)
	r, _ := open(t, mem)
	for n := 1; n < 5; n++ {
		testkit.Must(t, r.Save(valueOf(n)))
		for _, filler := range []byte{0, 0xee} {
			for page := range int64(2) {
				rotten := mem.Clone()
				overwrite(rotten, page*4096, bytes.Repeat([]byte{filler}, 4096))
				if _, value, err := record.Open(rotten, path); !errors.Is(err, record.ErrDamaged) && !bytes.Equal(value, valueOf(n)) {
					t.Errorf("after save %d, with page %d full of %x, it holds %.4x: %v", n, page, filler, value, err)
				}
			}
		}
	}
}

func TestAValueThatATornWriteLeftOutlastsItsOnlySector(t *testing.T) {
	t.Parallel()
	mem := created(t)
	r, _ := open(t, mem)
	testkit.Must(t, r.Save(valueOf(1)))
	torn := mem.Clone()
	testkit.Must(t, r.Save(valueOf(2)))
	file := logtest.Must(disk.ReadFile(mem, path))
	at := int64(bytes.Index(file, valueOf(2))) &^ 511
	overwrite(torn, at, file[at:at+512])
	_, shown := open(t, torn)
	overwrite(torn, at, []byte("rot"))
	if _, kept := open(t, torn); !bytes.Equal(shown, kept) {
		t.Errorf("it showed %.4x, and then %.4x", shown, kept)
	}
}

func TestTheFormatIsPinned(t *testing.T) {
	t.Parallel()
	mem := disk.NewMem()
	testkit.Must(t, record.Create(mem, path, []byte("one")))
	r, _ := open(t, mem)
	testkit.Must(t, r.Save([]byte("two")))
	file := logtest.Must(disk.ReadFile(mem, path))
	if got := fmt.Sprintf("%x %x %.8x", file[:16], file[4096:4112], sha256.Sum256(file)); got != "010000000000000002000000036f6e65 0100000000000000030000000374776f 9303b24c2f7f62d9" {
		t.Error(got)
	}
}
