package successor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	"tally/internal/storage/carried"
	"tally/verify"
)

// No voter can replay a log across entries that are lost. So a successor is founded around such a hole on a survivor's snapshot,
// which two seats have hashed. The operator names the hole by giving it up in the archive, as a running cluster needs too.

// Pruned is what stands in for the entries before a survivor's log.
type Pruned struct {
	// Snapshot is the index of its oldest sound snapshot. Voters may start from that one, or from a later.
	Snapshot uint64 `json:"snapshot"`
	// Holes are the ranges before that which are given up in the archive.
	Holes []verify.Range `json:"holes,omitempty"`
	// LostIDs says that those may have had ids which voters must still remember, and that it is no voter that could lend them.
	LostIDs bool `json:"lost_ids,omitempty"`
}

// describeHoles is for an archive that has all else before the anchor of a snapshot.
func (n *stopped) describeHoles(ctx context.Context, a *archive.Archive, anchor archive.Anchor) (*Pruned, error) {
	p := &Pruned{Snapshot: anchor.Size()}
	gaps, err := a.Gaps(ctx)
	end := uint64(0)
	for _, gap := range gaps {
		if gap.First < p.Snapshot {
			p.Holes, end = append(p.Holes, verify.Range{First: gap.First, Last: gap.End - 1}), max(end, gap.End)
		}
	}
	lends := n.identity.Roles.Has(pki.Voter) && !n.store.LacksIDs()
	if last, _ := n.store.Last(); end > 0 && !lends {
		from, proved, unknown := a.IDsFrom(ctx, anchor, last.Certificate.Forgotten)
		if !proved { // A voter then reads one pack more.
			end += archive.PackSize
		}
		p.LostIDs = unknown != nil || from < end
	}
	return p, err
}

// lendsAroundHole reports that voters could start from a thin survivor's snapshot. Its log cannot be copied, so all after that is carried.
func (s Survivor) lendsAroundHole() bool {
	return s.Thin && s.Pruned != nil && len(s.Pruned.Holes) > 0 && s.Stretch != nil
}

// gatherAroundHole tries again on a thin survivor's snapshot, if the log that can be replayed ends before that survivor's. Otherwise it returns e.
func (e *recoveredLog) gatherAroundHole(ctx context.Context, l lineage, r Request) (*recoveredLog, error) {
	ahead := slices.DeleteFunc(slices.Clone(r.Survivors), func(s Survivor) bool { return !s.Thin || s.First <= e.frontier.Size() })
	if len(ahead) == 0 || r.GiveUp != "" || r.WithoutArchive {
		return e, nil
	}
	if slices.ContainsFunc(ahead, Survivor.lendsAroundHole) {
		l.aroundHole = true
		return gather(ctx, l, r)
	}
	for _, s := range ahead {
		if s.Missing != "" {
			e.owe(s.Size(), fmt.Errorf("the successor can start from the snapshot of %s, and keep all else, but %s", s.Name, s.Missing))
		}
	}
	return e, nil
}

// takeAfterSnapshot completes the entries between a thin source's snapshot and the end of its log.
func (e *recoveredLog) takeAfterSnapshot(all []*held) error {
	h, from := e.thinSource, e.source.Pruned.Snapshot
	if h.First > from || from >= e.source.Size() || h.end() != e.source.Size() {
		return fmt.Errorf("%w: %w", ErrWouldDrop, h.startsLate(e.source.Size(), from))
	}
	for index := from; index < h.end(); index++ {
		entry, fit := e.complete(h.entries[index-h.First], index, all)
		if !fit {
			return fmt.Errorf("%w, or their attachments: %w", ErrWouldDrop, e.lacking(h, h.end(), index))
		}
		e.afterSnapshot = append(e.afterSnapshot, taken{entry, index})
	}
	return nil
}

// carryAfterSnapshot writes those entries in the source's own blocks.
func (e *recoveredLog) carryAfterSnapshot(to io.Writer) error {
	for rest, endings := e.afterSnapshot, e.thinSource.Endings; len(rest) > 0; endings = endings[1:] {
		if len(endings) == 0 {
			return fmt.Errorf("the file of %s has no certificate of entry %d; fence it again", e.source.Name, rest[0].index)
		}
		var raw []byte
		first, ending := rest[0].index, endings[0]
		for ; len(rest) > 0 && rest[0].index < ending.Certificate.Size; rest = rest[1:] {
			raw = rest[0].Append(raw)
		}
		if len(raw) == 0 {
			continue
		}
		run, err := verify.ParseRun(raw)
		if err == nil {
			err = carried.WriteBlock(to, verify.Block{First: first, Runs: []verify.Run{run}, Certificate: ending.Certificate, Order: ending.Order})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forgetsIDs reports that the new voters could get the recent ids neither from the archive nor from a voter that keeps its seat.
func (e *recoveredLog) forgetsIDs() bool {
	return e.source.Pruned != nil && e.source.Pruned.LostIDs
}

// forgetIDs has the successor refuse every id that its inherited log may hold, since it could not tell a resend of a lost entry from a new command.
// No id is logged over a horizon before its own timestamp (R7). So new commands wait at most that long after the old cluster's end.
func (c *carrier) forgetIDs() {
	// The base's certificate is about to be one that no log holds. So eras name where the source's log ends, and where the voters' will.
	if c.ownFrom = c.tree.Size(); c.keys[0] == nil {
		c.beginEra(c.trust.Tail())
	}
	if last := c.base.Certificate.Tail; last != c.trust.Tail() {
		c.beginEra(last)
	}
	c.clock.Forgotten = max(c.clock.Forgotten, c.clock.Time+c.old.Genesis().HorizonMS)
	c.base.Certificate = c.certify().Certificate
}

// NewIDsFrom is the time of the earliest id that the successor takes, if it has forgotten all that it inherits. Otherwise it is zero.
// An id that is made before then is refused for good, however late it is sent.
func (f Founded) NewIDsFrom() time.Time {
	if last := f.Genesis.Base.Certificate; last.Forgotten > last.Time {
		return time.UnixMilli(last.Forgotten + 1)
	}
	return time.Time{}
}

// explainMissing says what an operator can do about an archive that lacks entries before a snapshot.
func explainMissing(place string, size uint64, cause error) error {
	advice := "If that archive is lost for good, label a new one with tally archive init, give up what no node holds, and fence the node again"
	if gone, ok := errors.AsType[archive.VanishedError](cause); ok {
		advice = fmt.Sprintf("If they are lost for good, give up what no node holds with tally archive give-up --from %d --to %d, and fence the node again", gone.First, gone.End)
	}
	return fmt.Errorf("the archive %s must hold the entries before its snapshot at index %d: %w. %s", place, size, cause, advice)
}
