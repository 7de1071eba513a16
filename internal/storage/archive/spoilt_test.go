package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// twoHistories returns logs of two packs that part after ten entries.
func twoHistories() (log, other *logtest.Log) {
	log = logtest.New("archive")
	log.Fill(10)
	other = log.Fork()
	log.Fill(2 * pack)
	var others []verify.Entry
	for n := range 2 * pack {
		others = append(others, logtest.Entry(10*pack+n))
	}
	other.Append(others...)
	return log, other
}

// unconditional is a server that ignores the condition of a Create.
type unconditional struct{ *memory }

func (u unconditional) Create(ctx context.Context, name string, data []byte) error {
	return u.Put(ctx, name, data)
}

func TestAnotherHistoryIsKeptOnAServerThatIgnoresConditions(t *testing.T) {
	log, other := twoHistories()
	m := saved(t, sourceOf(log))
	_, err := logtest.Must(archive.New(unconditional{m}, log.Genesis)).Save(t.Context(), sourceOf(other), 0, pack)
	testkit.WantError(t, err, archive.ErrConflict)
	logtest.Must(readBack(t, m.open(), sourceOf(log), 0, 2*pack))
}

func TestALookupNeverSaysNotFoundOnTheWordOfAFalseHead(t *testing.T) {
	source := sample()
	misplaced := saved(t, source)
	misplaced.objects[misplaced.named(3, true)[0]] = misplaced.objects[misplaced.named(4, true)[0]]
	_, _, err := misplaced.open().Lookup(t.Context(), anchorAt(source, 5*pack), source.Entries[3*pack+5].ID)
	testkit.WantError(t, err, archive.ErrDamaged)

	log, other := twoHistories()
	for _, size := range []uint64{2 * pack, pack + 100} {
		_, _, err = saved(t, sourceOf(other)).open().Lookup(t.Context(), anchorAt(sourceOf(log), size), log.Entries[pack+5].ID)
		testkit.WantError(t, err, archive.ErrDamaged)
	}
}

// unreadable is a device that cannot read one object, until that is replaced.
type unreadable struct {
	*memory
	name string
}

func (u unreadable) fault(name string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if name == u.name && strings.HasPrefix(string(u.objects[name]), "bad block") {
		return syscall.EIO
	}
	return nil
}

func (u unreadable) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := u.fault(name); err != nil {
		return nil, err
	}
	return u.memory.Get(ctx, name, offset, length)
}

func (u unreadable) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	held, err := u.memory.Holds(ctx, name, data)
	return held, errors.Join(err, u.fault(name))
}

func TestAnUnreadableHeadCostsOnePackAndIsReplaced(t *testing.T) {
	source := sample()
	m := saved(t, source)
	head := m.named(3, true)[0]
	m.objects[head] = []byte("bad block")
	a := logtest.Must(archive.New(unreadable{m, head}, source.Genesis))
	testkit.Must(t, a.Label(t.Context()))
	if reached, _ := readBack(t, a, source, 0, 5*pack); reached != 3*pack {
		t.Fatalf("reads end at index %d", reached)
	}
	save(t, a, source, 0, 5*pack)
	logtest.Must(readBack(t, a, source, 0, 5*pack))
}

func TestAComparisonMendsAPartThatHasGoneBadBehindItsChecksum(t *testing.T) {
	s3test.SetKeys(t)
	source := sample()
	for name, answer := range map[string]func(w http.ResponseWriter){
		"other bytes":     func(w http.ResponseWriter) { _, _ = w.Write([]byte("bad")) },
		"a broken answer": func(w http.ResponseWriter) { w.Header().Set("Content-Length", "9") },
	} {
		mock, bad := s3test.NewMock(t), atomic.Bool{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isPart := strings.Contains(r.URL.Path, "/packs/") && !strings.HasSuffix(r.URL.Path, ".head")
			if isPart && r.Method == http.MethodGet && bad.Load() {
				w.Header().Set("ETag", `"stored"`)
				answer(w)
				return
			} else if isPart && r.Method == http.MethodPut && r.Header.Get("If-None-Match") == "" {
				bad.Store(false)
			}
			mock.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		a := logtest.Must(archive.Open("s3://"+s3test.Bucket+"/archive?endpoint="+server.URL, source.Genesis))
		testkit.Must(t, a.Label(t.Context()))
		logtest.Must(a.Save(t.Context(), source, 0, pack))
		bad.Store(true)
		if err := errors.Join(a.Compare(t.Context(), source, 0, pack), a.ReadBack(t.Context(), anchorAt(source, pack), 0, pack)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASpareFileThatComesAndGoesIsNoLoss(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	logtest.Must(a.Save(t.Context(), source, 0, pack))
	spare := logtest.Must(filepath.Glob(filepath.Join(dir, "*/packs/*/*.head")))[0] + ".bak"
	testkit.Must(t, errors.Join(os.WriteFile(spare, nil, 0o600), a.Check(t.Context(), 0, pack), os.Remove(spare), a.Check(t.Context(), 0, pack)))
}

func TestAServersErrorsAreNoLossAndOverwriteNoOtherHistory(t *testing.T) {
	s3test.SetKeys(t)
	log, other := twoHistories()
	for code, status := range map[string]int{"SlowDown": http.StatusServiceUnavailable, "InternalError": http.StatusInternalServerError} {
		mock, failing := s3test.NewMock(t), atomic.Bool{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".head") && failing.Load() {
				s3test.Refuse(w, status, code)
			} else if r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, ".head") && failing.Load() {
				w.WriteHeader(http.StatusNotImplemented) // It is not tried again, and a GET then asks why.
			} else {
				mock.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		a := logtest.Must(archive.Open("s3://"+s3test.Bucket+"/archive?endpoint="+server.URL, log.Genesis))
		testkit.Must(t, a.Label(t.Context()))
		save(t, a, sourceOf(log), 0, pack)
		failing.Store(true)
		if err := a.Check(t.Context(), 0, pack); err == nil || errors.Is(err, archive.ErrMissing) {
			t.Errorf("%s: a check says %v", code, err)
		}
		if _, err := a.Save(t.Context(), sourceOf(other), 0, pack); err == nil || mock.Overwrites() > 0 {
			t.Errorf("%s: another history has overwritten %d objects: %v", code, mock.Overwrites(), err)
		}
	}
}

// lose moves some packs out of a folder, and gives them up.
func lose(t *testing.T, a *archive.Archive, dir string, from, to uint64) (putBack func()) {
	var names []string
	for n := from; n < to; n++ {
		names = append(names, logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/packs/*/%020d.*", dir, n*pack)))...)
	}
	away := t.TempDir()
	for _, name := range names {
		testkit.Must(t, os.Rename(name, filepath.Join(away, filepath.Base(name))))
	}
	testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), from*pack, to*pack)))
	return func() {
		for _, name := range names {
			testkit.Must(t, os.Rename(filepath.Join(away, filepath.Base(name)), name))
		}
	}
}

func TestAHeadWrittenAfterAGiveUpStaysSoundOnceTheObjectsAreBack(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 2*pack)
	putBack := lose(t, a, dir, 0, 2)
	save(t, a, source, 2*pack, 5*pack)
	putBack()
	a = logtest.Must(archive.Open(dir, source.Genesis))
	for n := range uint64(5) {
		testkit.Must(t, a.Inspect(t.Context(), anchorAt(source, 5*pack), n, func([]archive.Record) error { return nil }))
	}
	head := logtest.Must(filepath.Glob(dir + "/*/packs/*/*08192.head"))[0]
	before := logtest.Must(os.ReadFile(head))
	if testkit.Must(t, a.Compare(t.Context(), source, 0, 5*pack)); !bytes.Equal(before, logtest.Must(os.ReadFile(head))) {
		t.Fatal("a comparison needs the right to write")
	}
}

func TestAsManyChecksAsThereArePacksFindASpoiltHead(t *testing.T) {
	log, _ := twoHistories()
	dir := t.TempDir()
	save(t, logtest.Must(archive.Open(dir, log.Genesis)), sourceOf(log), 0, 2*pack)
	testkit.Must(t, os.Truncate(logtest.Must(filepath.Glob(filepath.Join(dir, "*/packs/*/*.head")))[0], 0))
	for range 64 { // Each begins with any pack.
		a := logtest.Must(archive.Open(dir, log.Genesis))
		testkit.WantError(t, errors.Join(a.Check(t.Context(), 0, 2*pack), a.Check(t.Context(), 0, 2*pack)), archive.ErrMissing)
	}
}

func TestASpoiltHeadThatWasGivenUpHidesNoOther(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 5*pack)
	heads := logtest.Must(filepath.Glob(filepath.Join(dir, "*/packs/*/*.head")))
	testkit.Must(t, errors.Join(os.Truncate(heads[1], 0), os.Truncate(heads[2], 0), a.Label(t.Context()), a.GiveUp(t.Context(), pack, 2*pack)))
	for range 32 { // Each begins with any pack.
		a := logtest.Must(archive.Open(dir, source.Genesis))
		var err error
		for range 5 + 4 { // A round of all packs, and one of those that are still wanted.
			err = a.Check(t.Context(), 0, 5*pack)
		}
		testkit.WantError(t, err, archive.ErrMissing)
	}
}
