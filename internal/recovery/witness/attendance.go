package witness

import (
	"hash/crc32"
	"time"

	"tally/internal/base/wire"
	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	// outageFile holds a [rollback.Outage]. No backup holds it.
	outageFile    = "keys/outage"
	outageVersion = 1
)

// Attendance is what learners have shown to this process.
func (g *Register) Attendance() rollback.Attendance {
	view := g.replica.View()
	a := rollback.Attendance{NoLearners: true}
	for range view.Facts.Of(verify.FactRoster) {
		// A successor's first roster is its predecessor's, and it has no entry yet that a learner could have seen.
		a.NoLearners = view.Certificate.Cluster != view.Trust.History().Cluster()
		break
	}
	g.keeping.Lock()
	defer g.keeping.Unlock()
	a.SeenTo, a.Newest, a.Outage = g.seenTo, g.newest, g.outage
	return a
}

// NoteOutage follows the log's end while the voters need a permit. The power may fail again after they have certified a slot, and before any learner has it.
func (g *Register) NoteOutage(end int64) {
	g.keeping.Lock()
	defer g.keeping.Unlock()
	now := time.Now()
	if now.Sub(time.UnixMilli(g.outage.To)).Abs() < saveEvery {
		return
	}
	// What a learner has seen is demanded from now on, or a row of short runs would add up to any length.
	from := min(end, max(g.outage.Tip(end), g.seenTo))
	g.outage = rollback.NewOutage(from, end, now)
	g.save(outageFile, encodeOutage(g.outage))
}

func encodeOutage(o rollback.Outage) []byte {
	w := wire.Writer{outageVersion}
	w.I64(o.From)
	w.I64(o.To)
	w.I64(o.Again)
	w.U32(crc32.ChecksumIEEE(w))
	return w
}

// readOutage takes a file that it cannot read for none, which only asks more of a witness.
func (g *Register) readOutage() {
	raw, _ := disk.ReadFile(g.fs, g.path(outageFile))
	in := wire.NewReader(raw)
	in.Version(outageFile, outageVersion)
	if o := (rollback.Outage{From: in.I64(), To: in.I64(), Again: in.I64()}); string(raw) == string(encodeOutage(o)) {
		g.outage = o
	}
}
