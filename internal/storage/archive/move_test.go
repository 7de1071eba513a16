package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tally/internal/recovery/mark/marktest"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func openAt(place string) *archive.Archive {
	return logtest.Must(archive.Open(place, sample().Genesis))
}

// oldPlace has every kind of object.
func oldPlace(t *testing.T) string {
	dir := t.TempDir()
	a := openAt(dir)
	save(t, a, sample(), 0, 2*pack)
	testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), 7*pack, 8*pack), a.SaveRun(t.Context(), "1.run", []byte("rows"))))
	return dir
}

// objectsIn leaves out the marks of moves.
func objectsIn(t *testing.T, dir string) map[string][]byte {
	objects := map[string][]byte{}
	testkit.Must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && e.Name() != "moved" && !strings.Contains(name, "/arrivals/") && !strings.HasPrefix(e.Name(), ".") {
			objects[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return objects
}

func move(ctx context.Context, from, to string, keep bool) (archive.Moved, error) {
	return (&archive.Move{From: openAt(from), To: openAt(to), Keep: keep}).Run(ctx)
}

func wantMoved(t *testing.T, from, to string, want map[string][]byte) {
	t.Helper()
	if m, err := move(t.Context(), from, to, false); err != nil || len(m.Differing)+len(m.Left) > 0 {
		t.Fatalf("%+v: %v", m, err)
	}
	if left, got := objectsIn(t, from), objectsIn(t, to); len(left) > 0 || !maps.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("%d objects are left, and %d of %d have come", len(left), len(got), len(want))
	}
}

func TestAnArchiveThatWasJustMovedOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	to, cutPower := disktest.Volatile(t)
	from := oldPlace(t)
	want := objectsIn(t, from)
	testkit.Must(t, os.CopyFS(to, os.DirFS(from))) // An earlier cp has synced nothing.
	wantMoved(t, from, to, want)
	if !maps.EqualFunc(objectsIn(t, cutPower()), want, bytes.Equal) {
		t.Error("the medium lacks objects")
	}
}

func TestAMoveThatIsInterruptedAnywhereLosesNothingAndIsFinishedByTheNext(t *testing.T) {
	t.Parallel()
	whole := oldPlace(t)
	want := objectsIn(t, whole)
	for stopAt := range int64(2 * (len(want) - 1)) {
		from, to := t.TempDir(), t.TempDir()
		testkit.Must(t, os.CopyFS(from, os.DirFS(whole)))
		ctx, interrupt := context.WithCancel(t.Context())
		var seen atomic.Int64
		_, err := (&archive.Move{From: openAt(from), To: openAt(to), Progress: func(int64) {
			if seen.Add(1) > stopAt {
				interrupt()
			}
		}}).Run(ctx)
		testkit.WantError(t, err, context.Canceled)
		if openAt(to).Identify(t.Context()) != nil && !maps.EqualFunc(objectsIn(t, from), want, bytes.Equal) {
			t.Fatalf("stopped at object %d, neither place is a whole archive", stopAt)
		}
		wantMoved(t, from, to, want)
		wantMoved(t, from, to, want)
	}
}

func TestAMoveDeletesNothingThatHasNoOtherCopy(t *testing.T) {
	t.Parallel()
	origin := filepath.Base(openAt("/").Folder())
	for name, prepare := range map[string]func(from, to string) (string, error){
		"the same folder":            func(from, _ string) (string, error) { return from + "/.", nil },
		"a link to it":               func(from, to string) (string, error) { return to + "/link", os.Symlink(from, to+"/link") },
		"a folder that is not there": func(_, to string) (string, error) { return to + "/unmounted", nil },
		"a link to its packs": func(from, to string) (string, error) {
			return to, errors.Join(os.Mkdir(filepath.Join(to, origin), 0o700), os.Symlink(filepath.Join(from, origin, "packs"), filepath.Join(to, origin, "packs")))
		},
		"other bytes": func(from, to string) (string, error) {
			err := os.CopyFS(to, os.DirFS(from))
			return to, errors.Join(err, os.WriteFile(logtest.Must(filepath.Glob(to + "/*/packs/*/*.head"))[0], []byte("other"), 0o600))
		},
		"a false seal": func(from, to string) (string, error) {
			err := os.CopyFS(to, os.DirFS(from))
			return to, errors.Join(err, os.WriteFile(logtest.Must(filepath.Glob(to + "/*/seals/*/*"))[0], []byte("other"), 0o600))
		},
	} {
		from := oldPlace(t)
		want := objectsIn(t, from)
		if m, err := move(t.Context(), from, logtest.Must(prepare(from, t.TempDir())), false); err == nil && len(m.Differing) == 0 {
			t.Errorf("a move to %s succeeds: %+v", name, m)
		}
		if !maps.EqualFunc(objectsIn(t, from), want, bytes.Equal) {
			t.Errorf("a move to %s has changed the archive", name)
		}
	}
}

// forgetful acknowledges each write of a head, and stores less.
type forgetful struct{ bucket.Bucket }

func (f forgetful) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasSuffix(name, ".head") {
		data = data[:1]
	}
	return f.Bucket.Put(ctx, name, data)
}

func TestAMoveStopsAtACopyThatDoesNotReadBack(t *testing.T) {
	t.Parallel()
	from, to := oldPlace(t), t.TempDir()
	want := objectsIn(t, from)
	spoiling := logtest.Must(archive.New(forgetful{logtest.Must(bucket.Open(to))}, sample().Genesis))
	if _, err := (&archive.Move{From: openAt(from), To: spoiling}).Run(t.Context()); err == nil || !maps.EqualFunc(objectsIn(t, from), want, bytes.Equal) {
		t.Fatalf("the move gives %v, and leaves %d of %d objects", err, len(objectsIn(t, from)), len(want))
	}
	wantMoved(t, from, to, want) // It replaces what is cut short.
}

func TestAMoveNeedsTheArchiveAndFinishesOnlyWhereItBegan(t *testing.T) {
	t.Parallel()
	from, to, other := oldPlace(t), t.TempDir(), oldPlace(t)
	_, err := move(t.Context(), t.TempDir(), other, false)
	testkit.WantError(t, err, archive.ErrUnlabelled)
	stray := filepath.Join(openAt(from).Folder(), "notes.txt")
	testkit.Must(t, os.WriteFile(stray, nil, 0o600))
	if m, err := move(t.Context(), from, to, false); err != nil || len(m.Left) != 1 || os.Remove(stray) != nil {
		t.Errorf("with a stray file: %+v, %v", m, err)
	}
	if _, err := move(t.Context(), from, other, false); err == nil {
		t.Error("a move was finished into another place")
	}
}

func TestAnArchiveMovesIntoABucketAndIsCopiedOutOfIt(t *testing.T) {
	s3test.SetKeys(t)
	from, server, back := oldPlace(t), s3test.NewMock(t), t.TempDir()
	want := objectsIn(t, from)
	logtest.Must(move(t.Context(), from, server.Location, false))
	if _, err := move(t.Context(), server.Location, back, false); err == nil {
		t.Error("a move claims to have emptied a bucket")
	}
	logtest.Must(move(t.Context(), server.Location, back, true))
	if len(objectsIn(t, from)) > 0 || !maps.EqualFunc(objectsIn(t, back), want, bytes.Equal) {
		t.Errorf("%d objects are left, and %d of %d have come back", len(objectsIn(t, from)), len(objectsIn(t, back)), len(want))
	}
}

// Each of two such moves would delete an object just after it had read the copy that the other deletes.
func TestNoMoveRunsBesideOneInTheOtherDirection(t *testing.T) {
	t.Parallel()
	from, to := oldPlace(t), t.TempDir()
	want := objectsIn(t, from)
	var back error
	var once sync.Once
	_, err := (&archive.Move{From: openAt(from), To: openAt(to), Progress: func(int64) {
		if openAt(from).Identify(t.Context()) != nil { // It has read a copy, and is about to delete the original.
			once.Do(func() { _, back = move(t.Context(), to, from, false) })
		}
	}}).Run(t.Context())
	got := objectsIn(t, to)
	if maps.Copy(got, objectsIn(t, from)); !maps.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("the two places have %d of %d objects", len(got), len(want))
	}
	testkit.Must(t, err)
	testkit.WantError(t, back, disk.ErrLocked)
	wantMoved(t, to, from, want)
}

func TestAMoveDeletesWhatAKilledWriterLeftUnfinishedAndNoOtherHiddenFile(t *testing.T) {
	t.Parallel()
	from, to := oldPlace(t), t.TempDir()
	group := logtest.Must(filepath.Glob(from + "/*/packs/*"))[0]
	kept := filepath.Join(group, ".unreadable-1")
	testkit.Must(t, errors.Join(os.WriteFile(filepath.Join(group, ".unfinished-1"), nil, 0o600), os.WriteFile(kept, nil, 0o600)))
	if m, err := move(t.Context(), from, to, false); err != nil || len(m.Left) != 1 || os.Remove(kept) != nil {
		t.Fatalf("with an object that was unreadable: %+v, %v", m, err)
	}
	wantMoved(t, from, to, objectsIn(t, to))
}

// A file server may keep its locks apart for each host. Deleting the lock's file has the same effect.
func TestAMoveLosesNothingToOneInTheOtherDirectionThatNoLockStops(t *testing.T) {
	t.Parallel()
	whole := oldPlace(t)
	want := objectsIn(t, whole)
	for pauseAt := range int64(2 * (len(want) - 1)) {
		from, to := t.TempDir(), t.TempDir()
		testkit.Must(t, os.CopyFS(from, os.DirFS(whole)))
		logtest.Must(move(t.Context(), from, to, true))
		var seen atomic.Int64
		var back error
		_, err := (&archive.Move{From: openAt(from), To: openAt(to), Progress: func(int64) {
			if seen.Add(1) == pauseAt+1 {
				back = errors.Join(os.Remove(openAt(from).Folder()+"/.moving"), os.Remove(openAt(to).Folder()+"/.moving"))
				if back == nil {
					_, back = move(t.Context(), to, from, false)
				}
			}
		}}).Run(t.Context())
		testkit.Must(t, back)
		if got := objectsIn(t, from); err == nil || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("paused at object %d, the first move gives %v, and the second one's place has %d of %d objects", pauseAt, err, len(got), len(want))
		}
	}
}

func TestAMoveTakesNoCopyInMemoryForOneOnADisk(t *testing.T) {
	t.Parallel()
	from, _ := disktest.Volatile(t)
	linking, _ := disktest.Volatile(t)
	testkit.Must(t, os.CopyFS(from, os.DirFS(oldPlace(t))))
	want, memory := objectsIn(t, from), marktest.Dir(t)
	testkit.Must(t, errors.Join(os.Mkdir(openAt(linking).Folder(), 0o700), os.Symlink(marktest.Dir(t), openAt(linking).Folder()+"/packs")))
	for _, to := range []string{memory, linking} {
		_, err := move(t.Context(), from, to, false)
		testkit.WantError(t, err, bucket.ErrInMemory)
		if openAt(to).Identify(t.Context()) == nil || !maps.EqualFunc(objectsIn(t, from), want, bytes.Equal) {
			t.Fatalf("a move to %s has labelled it, or has changed the archive", to)
		}
		if m, err := move(t.Context(), from, to, true); err != nil || !m.InMemory {
			t.Errorf("a copy to %s gives %+v, %v", to, m, err)
		}
	}
}
