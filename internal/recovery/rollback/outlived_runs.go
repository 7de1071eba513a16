package rollback

import (
	"slices"

	"tally/internal/base/wire"
	"tally/verify"
)

// Trail is the last write of each run that a disk has outlived without its mark, oldest first. A disk that has been
// to another host and back is newer than the mark that it left, and its last stamp no longer shows that.
// A trail never proves a disk. It only keeps that mark from calling the disk lost.
type Trail []Write

const (
	trailVersion = 1
	maxTrail     = 64
)

// Sift returns the mark, or nil if the disk has gone on elsewhere since it was written.
func (t Trail) Sift(mark *Mark, last Stamp, history *verify.History) *Mark {
	if mark == nil || last.contains(mark.Write) || last.contains(mark.Floor) {
		return mark
	}
	if replaced(mark.Key, history) || slices.ContainsFunc(t, func(w Write) bool { return Stamp{Write: w}.contains(mark.Floor) }) {
		return nil
	}
	return mark
}

// After returns the trail that a start must make durable before it journals anything.
func (t Trail) After(s Standing, last Stamp) Trail {
	if s.Lost {
		return nil
	}
	next := slices.Clone(t)
	for _, w := range []Write{last.From, last.Write} {
		if s.Cause != "" && w != (Write{}) && !slices.Contains(next, w) {
			next = append(next, w)
		}
	}
	return next[max(0, len(next)-maxTrail):]
}

// Encode gives the bytes to keep in the data folder.
func (t Trail) Encode() []byte {
	w := wire.Writer{trailVersion}
	w.U32(uint32(len(t)))
	for _, write := range t {
		write.put(&w)
	}
	return w
}

// ParseTrail reads what Encode gave. Anything else is no trail.
func ParseTrail(raw []byte) (t Trail) {
	r := wire.NewReader(raw)
	r.Version("a trail", trailVersion)
	for range r.Count(16) {
		t = append(t, readWrite(r))
	}
	if r.Done() != nil {
		return nil
	}
	return t
}
