package hashtree

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// twins are a file and the map that its table 0 must equal.
type twins struct {
	*File
	t      *testing.T
	path   string
	model  map[string]string
	random *rand.Rand
}

func newTwins(t *testing.T) *twins {
	t.Parallel()
	w := &twins{t: t, path: filepath.Join(t.TempDir(), "tree"), model: map[string]string{}, random: rand.New(rand.NewPCG(1, 2))}
	w.File = logtest.Must(Open(w.path))
	t.Cleanup(func() { testkit.Must(t, w.Close()) })
	return w
}

// key is long, so that few make a deep tree.
func (w *twins) key() string { return fmt.Sprintf("%0200d", w.random.IntN(800)) }

func (w *twins) change(count, deletesInTen int) {
	testkit.Must(w.t, w.Update(func(tx *Tx) error {
		for range count {
			if k := w.key(); w.random.IntN(10) < deletesInTen {
				tx.Delete(0, []byte(k))
				delete(w.model, k)
			} else {
				value := bytes.Repeat([]byte{byte(w.random.Int())}, w.random.IntN(100)+w.random.IntN(50)/49*9000)
				tx.Put(0, []byte(k), value)
				w.model[k] = string(value)
			}
		}
		return compare(tx, w.model, w.key())
	}))
}

func compare(tx *Tx, model map[string]string, middle string) error {
	var keys []string
	got := map[string]string{}
	for k, v := range tx.Before(0, []byte(middle)) {
		keys, got[string(k)] = append(keys, string(k)), string(v)
	}
	slices.Reverse(keys)
	for k, v := range tx.From(0, []byte(middle)) {
		keys, got[string(k)] = append(keys, string(k)), string(v)
	}
	value, found := tx.Get(0, []byte(middle))
	if want, has := model[middle]; found != has || string(value) != want {
		return fmt.Errorf("a key has %q, want %q", value, want)
	}
	if !maps.Equal(got, model) || !slices.IsSorted(keys) || len(keys) != len(model) || tx.Len(0) != len(model) {
		return fmt.Errorf("it lists %d keys and counts %d, which are not the %d that it was given", len(keys), tx.Len(0), len(model))
	}
	return nil
}

func (w *twins) check() error {
	return w.View(func(tx *Tx) error { return compare(tx, w.model, w.key()) })
}

func (w *twins) bytes() []byte { return logtest.Must(os.ReadFile(w.path)) }

func TestATableEqualsAMapAndUsesItsPagesAgain(t *testing.T) {
	w := newTwins(t)
	var sizes []int
	for range 4 {
		for _, deletes := range []int{0, 0, 3, 3, 5, 10, 10, 10, 10, 10, 1} {
			w.change(w.random.IntN(1000), deletes)
			testkit.Must(t, errors.Join(w.check(), w.Close()))
			w.File = logtest.Must(Open(w.path))
		}
		undone := errors.New("undone")
		if err := w.Update(func(tx *Tx) error { tx.Clear(0); return undone }); !errors.Is(err, undone) {
			t.Fatal(err)
		}
		testkit.Must(t, errors.Join(w.check(), w.Update(func(tx *Tx) error { tx.Clear(0); return nil })))
		clear(w.model)
		free := headerPages + pagesFor(int(w.newest.space.size))
		for pages, runs := range w.space.free {
			free += pages * len(runs)
		}
		if sizes = append(sizes, len(w.bytes())/pageSize); free != sizes[len(sizes)-1] || free > 2*sizes[0] {
			t.Fatalf("an empty file has had %v pages, and knows of %d", sizes, free)
		}
	}
}

func TestNoFaultOfAPageGivesAWrongAnswer(t *testing.T) {
	w := newTwins(t)
	w.change(400, 0)
	w.change(400, 5)
	older := w.bytes()
	w.change(400, 5)
	whole, met := w.bytes(), map[string]int{}
	for at := 0; at < len(whole); at += pageSize {
		flipped := bytes.Clone(whole[at:][:pageSize])
		flipped[w.random.IntN(300)] ^= 1 << w.random.IntN(8)
		for fault, page := range map[string][]byte{"older": older[at%len(older):], "another": whole[(at+pageSize)%len(whole):], "zeroed": make([]byte, pageSize), "flipped": flipped} {
			logtest.Must(w.disk.WriteAt(page[:pageSize], int64(at)))
			if err := w.check(); errors.Is(err, ErrDamaged) {
				met[fault]++
			} else if err != nil {
				t.Fatalf("page %d, %s: %v", at/pageSize, fault, err)
			}
		}
		logtest.Must(w.disk.WriteAt(whole[at:][:pageSize], int64(at)))
	}
	testkit.Must(t, errors.Join(w.check(), w.disk.Truncate(headerPages*pageSize)))
	if err := w.check(); len(met) != 4 || !errors.Is(err, ErrDamaged) {
		t.Errorf("it has met %v, and a cut file gives %v", met, err)
	}
}

func TestACrashBeforeTheHeaderIsWholeLeavesTheCommitBefore(t *testing.T) {
	w := newTwins(t)
	for range 6 {
		before := maps.Clone(w.model)
		w.change(200, 3)
		crashed := w.bytes()
		crashed[w.newest.number%headerPages*pageSize+100] ^= 1
		testkit.Must(t, os.WriteFile(w.path+".crashed", crashed, 0o600))
		f := logtest.Must(Open(w.path + ".crashed"))
		testkit.Must(t, errors.Join(f.View(func(tx *Tx) error { return compare(tx, before, "") }), f.Close()))
	}
}

func TestAReaderKeepsItsCommitWhileOthersAreWritten(t *testing.T) {
	w := newTwins(t)
	w.change(400, 0)
	before := maps.Clone(w.model)
	var writer sync.WaitGroup
	defer writer.Wait()
	testkit.Must(t, w.View(func(tx *Tx) (err error) {
		w.change(400, 3)
		changed := make(chan struct{})
		writer.Go(func() {
			_ = w.Update(func(tx *Tx) error {
				defer close(changed)
				for k := range before {
					tx.Put(0, []byte(k), nil)
				}
				return nil
			})
		})
		<-changed
		for i := 0; i < 20 && err == nil; i++ {
			clear(tx.cache)
			err = compare(tx, before, "")
		}
		return err
	}))
}
