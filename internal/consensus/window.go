package consensus

import (
	"slices"

	"tally/verify"
)

// WindowIDs is how many ids a voter remembers at most: at about 40 bytes an id, a gigabyte.
const WindowIDs = 24 << 20

// bucketShift sets how finely ids are forgotten: in steps of 256 ms of their own timestamps.
const bucketShift = 8

// window holds the log's client ids that are newer than the forgotten boundary (R7).
// It is a function of the log alone, so it is the same on every voter.
type window struct {
	horizon int64
	keys    []int64 // of the buckets, ascending
	buckets map[int64]*bucket
	size    int
}

func newWindow(horizonMS int64) *window {
	return &window{horizon: horizonMS, buckets: map[int64]*bucket{}}
}

func bucketEnd(key int64) int64 { return (key+1)<<bucketShift - 1 }

func (w *window) find(id verify.ID) (index uint64, ok bool) {
	if b := w.buckets[id.Time()>>bucketShift]; b != nil {
		return b.find(id)
	}
	return 0, false
}

// add remembers an id, and reports whether it was new.
func (w *window) add(id verify.ID, index uint64) bool {
	key := id.Time() >> bucketShift
	b := w.buckets[key]
	if b == nil {
		expected := 0
		if before := w.buckets[key-1]; before != nil {
			expected = len(before.known) * 9 / 8
		}
		b = newBucket(expected)
		w.buckets[key] = b
		at, _ := slices.BinarySearch(w.keys, key)
		w.keys = slices.Insert(w.keys, at, key)
	}
	if !b.add(id, index) {
		return false
	}
	w.size++
	return true
}

// admit decides whether an id is appended at index, and remembers it if so.
func (w *window) admit(id verify.ID, index uint64, forgotten, now int64) bool {
	return id.Time() > forgotten && id.Time() <= now+w.horizon && w.add(id, index)
}

// truncate undoes the adds at index size and after.
func (w *window) truncate(size uint64) {
	for _, b := range w.buckets {
		w.size -= b.truncate(size)
	}
}

// boundary returns the forgotten boundary at a current time. It moves only past ids that are in
// the log, so clocks that ran ahead and came back leave new ids acceptable.
func (w *window) boundary(forgotten, now int64) int64 {
	expired, _ := slices.BinarySearch(w.keys, (now-w.horizon)>>bucketShift)
	for _, key := range slices.Backward(w.keys[:expired]) {
		if len(w.buckets[key].known) > 0 {
			return max(forgotten, bucketEnd(key))
		}
	}
	return forgotten
}

// forget frees the ids up to a certified boundary.
func (w *window) forget(boundary int64) {
	for len(w.keys) > 0 && bucketEnd(w.keys[0]) <= boundary {
		w.size -= len(w.buckets[w.keys[0]].known)
		delete(w.buckets, w.keys[0])
		w.keys = w.keys[1:]
	}
}
