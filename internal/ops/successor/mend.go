package successor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/internal/consensus"
	"tally/internal/replica"
	"tally/internal/voter"
	"tally/verify"
)

// mending turns a survivor's remains into stretches, as the recovered log reaches them.
type mending struct {
	Remains // its Blocks are those that the recovered log has not passed
	name    string
	cutAt   uint64               // the survivor has given the ids before this index
	ids     map[verify.ID]uint64 // those of the recovered log that bear on its journals, each with its index, or 0 if a survivor's log has it
	bears   func(verify.ID) bool
	// whole has its entries by leaf, for the attachments that a thin survivor lacks.
	whole func() map[verify.Hash]verify.Entry
}

// beginMending needs the source to be chosen.
func (e *recoveredLog) beginMending(survivors []Survivor) error {
	for _, s := range survivors {
		for _, r := range s.Remains {
			records, err := r.records()
			if err != nil {
				return fmt.Errorf("the file of %s: %w", s.Name, err)
			}
			m := &mending{Remains: r, name: s.Name, cutAt: s.Size(), ids: map[verify.ID]uint64{}, bears: consensus.BearingOn(records)}
			if r.NoIDs != "" {
				m.cutAt = 0
			}
			m.whole = sync.OnceValue(func() map[verify.Hash]verify.Entry { return wholeEntries(r.Blocks, records) })
			// An earlier founding has given up what an ancestor certified past its end.
			m.Blocks = slices.DeleteFunc(slices.Clone(r.Blocks), func(b Remnant) bool { return !replica.Inherits(e.trust.History(), b.Certificate.Tail) })
			for _, id := range r.IDs {
				m.ids[id] = 0
			}
			e.mendings = append(e.mendings, m)
		}
	}
	if recent := e.source.IDs; recent != nil {
		for ids := recent.IDs; len(ids) >= len(verify.ID{}); ids = ids[len(verify.ID{}):] {
			e.noteID(verify.ID(ids), 0)
		}
	}
	return nil
}

func (e *recoveredLog) noteID(id verify.ID, index uint64) {
	for _, m := range e.mendings {
		if m.bears(id) {
			m.ids[id] = index
		}
	}
}

func wholeEntries(blocks []Remnant, records []consensus.Record) map[verify.Hash]verify.Entry {
	whole := map[verify.Hash]verify.Entry{}
	add := func(run verify.Run) {
		for i := range run.Len() {
			if entry := run.Entry(i); len(entry.Attachment) > 0 {
				whole[run.Leaf(i)] = entry
			}
		}
	}
	for _, b := range blocks {
		run, _ := verify.ParseRun(b.Entries) // One that does not parse has nothing to give.
		add(run)
	}
	for _, r := range records {
		if batch, ok := r.(*consensus.Batch); ok {
			add(batch.Run)
		}
	}
	return whole
}

// takeRemains goes on with the certified entries that were set aside, and adds the stretches that they make.
func (e *recoveredLog) takeRemains(stretches []*held) []*held {
	for _, m := range e.mendings {
		for h := e.mend(m, stretches); h != nil; h = e.mend(m, stretches) {
			stretches = append(stretches, h)
			e.takeCertified(h, stretches)
		}
	}
	return stretches
}

// mend returns the next blocks of some remains that continue the recovered log, or nil. What is damaged of the first may be
// among another survivor's votes, and a block whose record is gone among the voter's own. The certificate tells whether it is.
func (e *recoveredLog) mend(m *mending, stretches []*held) *held {
	for len(m.Blocks) > 0 && m.Blocks[0].Certificate.Size < e.frontier.Size() {
		m.Blocks = m.Blocks[1:]
	}
	if len(m.Blocks) == 0 {
		return nil
	}
	fillers := append([]*held{nil}, stretches...)
	if journal := m.Blocks[0].Journal; journal != nil {
		if own, u, err := e.replay(m, journal, stretches); err == nil && len(own.Endings) > 0 && e.isContinuedBy(own) {
			own.Votes = consensus.Votes{}
			return own // It may have the change of membership that the next certificate needs.
		} else if err == nil {
			fillers = append(fillers, own, own.withUnslotted(u.Unslotted))
		}
	}
	for _, filler := range fillers {
		var lead []verify.Entry
		if filler != nil && !e.isContinuedBy(filler) {
			continue
		} else if filler != nil {
			lead = filler.entries[e.frontier.Size()-filler.First:]
		}
		h := &held{Stretch: &Stretch{First: e.frontier.Size()}, name: m.name, start: e.frontier.Clone()}
		if n := h.grow(e.historyTo(e.frontier.Size(), stretches), lead, m.Blocks); n > 0 {
			m.Blocks = m.Blocks[n:]
			return h
		}
	}
	return nil
}

// grow adds blocks to an empty stretch for as long as they are proved, and counts them. Some leading entries stand in for theirs.
func (h *held) grow(history *verify.History, lead []verify.Entry, blocks []Remnant) int {
	tree := h.start.Clone()
	for n, b := range blocks {
		c := b.Certificate
		run, err := verify.ParseRun(b.Entries)
		if err != nil || c.Size < tree.Size() || c.Size-tree.Size() > uint64(len(lead)+run.Len()) {
			return n
		}
		need := int(c.Size - tree.Size())
		entries := slices.Clone(lead[:min(need, len(lead))])
		for i := run.Len() - need + len(entries); i < run.Len(); i++ {
			entries = append(entries, run.Entry(i))
		}
		for _, entry := range entries {
			tree.Push(entry.Leaf())
		}
		if err = history.CheckSignatures(c); err == nil && b.Handover != nil {
			history, err = history.Advance(*b.Handover)
		}
		if err != nil || tree.Root() != c.Root {
			return n
		}
		if b.Handover != nil {
			h.handovers = append(h.handovers, *b.Handover)
		}
		h.entries, h.Endings, h.last, h.Root, lead = append(h.entries, entries...), append(h.Endings, b.Ending), c.Tail, c.Root, nil
	}
	return len(blocks)
}

// historyTo has the changes of membership up to a size that follow from the source's. If some disagree, listEras says so.
func (e *recoveredLog) historyTo(size uint64, stretches []*held) *verify.History {
	var all []verify.Handover
	for _, r := range e.reads {
		all = append(all, r.History.Handovers()...)
	}
	for _, h := range stretches {
		all = append(all, h.handovers...)
	}
	slices.SortStableFunc(all, byEpoch)
	history := e.trust.History()
	for _, h := range all {
		if next, err := history.Advance(h); err == nil && h.Certificate.Size <= size {
			history = next
		}
	}
	return history
}

func byEpoch(a, b verify.Handover) int { return cmp.Compare(a.Membership.Epoch, b.Membership.Epoch) }

// replay runs a journal that was set aside from the latest certificate within the recovered log.
func (e *recoveredLog) replay(m *mending, journal [][]byte, stretches []*held) (_ *held, u consensus.Unfinished, _ error) {
	records, err := decodeRecords(journal)
	if err != nil {
		return nil, u, err
	}
	trust, order, err := e.lastCertified(stretches)
	if err != nil {
		return nil, u, err
	}
	u, err = voter.Finish(records, trust, order, func(after int64, each func(verify.ID, uint64)) error {
		for id, index := range m.ids {
			if id.Time() > after && index < trust.Size() {
				each(id, 0)
			}
		}
		return nil
	})
	if err != nil {
		return nil, u, err
	}
	h := &held{name: m.name, last: trust.Tail()}
	if h.Stretch, h.handovers, err = stretchOf(trust, u); err != nil {
		return nil, u, err
	}
	history, err := trust.History().Advance(h.handovers...)
	if err != nil {
		return nil, u, err
	}
	return h, u, h.check(history)
}

// lastCertified is the latest end of a block within the recovered log, with its ordering state.
func (e *recoveredLog) lastCertified(stretches []*held) (trust verify.Trust, order []byte, err error) {
	trust, order = e.trust, e.source.Order
	for _, h := range stretches {
		if len(h.Endings) == 0 || h.last.Size > e.frontier.Size() || !h.last.After(trust.Tail()) && trust.Tail() != (verify.Tail{}) {
			continue
		}
		last := h.Endings[len(h.Endings)-1]
		if trust, err = verify.Reopen(e.historyTo(h.last.Size, stretches), h.treeAt(h.last.Size), last.Certificate); err != nil {
			return trust, nil, err
		}
		order = last.Order
	}
	return trust, order, nil
}

// replayRemains adds the votes that were set aside, once no certified entry is left to take. It notes what the damage still keeps out.
func (e *recoveredLog) replayRemains(stretches []*held) []*held {
	for _, m := range e.mendings {
		if n := len(m.Blocks); n > 0 {
			e.owe(m.Blocks[n-1].Certificate.Size, m.stuckAt(e.frontier.Size()))
		}
		records, _ := decodeRecords(m.Journal) // beginMending has decoded them.
		if cluster := consensus.LastStamp(records).Cluster; len(records) == 0 || cluster != e.trust.History().Cluster() && cluster != (verify.ClusterID{}) {
			continue
		}
		h, u, err := e.replay(m, m.Journal, stretches)
		if err = cmp.Or(e.checkIDs(m), err); err != nil {
			e.owe(e.mayHaveSigned(m, records, stretches), fmt.Errorf("%s has votes in %s, which cannot be replayed: %w", m.name, m.Folder, err))
			continue
		}
		if u.PastGap > 0 {
			e.owe(u.PastGap, errors.Join(errPastGap(m.name, u.PastGap, h.end()), m.lackOfIDs()))
		}
		if m.JournalDamaged && (u.Left > 0 || len(u.Unslotted.Runs) > 0) {
			signed := h.end() + u.Left
			longer := h.withUnslotted(h.beforeClaim(u.Unslotted))
			if !slices.ContainsFunc(stretches, func(other *held) bool { return other.end() > h.end() && !longer.continues(other.end(), other.Root) }) {
				h = longer
			}
			// The damage may have taken other batches with the votes, so the operator must still give those up.
			signed = max(signed, h.end()+1)
			e.owe(signed, fmt.Errorf("%s may have signed %d entries or more, but its last votes in %s are damaged; fence a node that has them", m.name, signed, m.Folder))
		}
		stretches = append(stretches, h)
		e.takeCertified(h, stretches)
	}
	return stretches
}

// checkIDs fails unless a replay has all the ids of the source's log. A resend could otherwise be logged twice.
func (e *recoveredLog) checkIDs(m *mending) error {
	if recent := e.source.IDs; m.cutAt >= e.source.Size() || recent != nil && recent.First <= m.cutAt {
		return nil
	}
	return errors.Join(fmt.Errorf("the file of %s lacks the ids of its entries; fence it again with --from %d, where it can read the archive", e.source.Name, m.cutAt), m.lackOfIDs())
}

func (m *mending) lackOfIDs() error {
	if m.NoIDs == "" {
		return nil
	}
	return fmt.Errorf("%s cannot replay them by itself, since %s", m.name, m.NoIDs)
}

// mayHaveSigned is the log's size after the last vote of a journal whose replay has failed. With no ids, a resend counts as an entry.
// Only a live journal is known to be whole, so any other may have a vote for one more.
func (e *recoveredLog) mayHaveSigned(m *mending, records []consensus.Record, stretches []*held) uint64 {
	var u consensus.Unfinished
	trust, order, err := e.lastCertified(stretches)
	if err == nil {
		u, err = voter.FinishWithoutIDs(records, trust, order)
	}
	if err != nil || m.NoIDs == "" {
		return max(u.Reach(), e.frontier.Size()+1)
	}
	return u.Reach()
}

func (m *mending) stuckAt(index uint64) error {
	next, size := m.Blocks[0].Certificate.Size, m.Blocks[len(m.Blocks)-1].Certificate.Size
	if m.Trimmed {
		return fmt.Errorf("%s has %d entries in %s, but its file has only the last; fence it again with --from %d", m.name, size, m.Folder, index)
	}
	return fmt.Errorf("%s has %d entries in %s, but some from index %d up to %d are damaged; fence a node or a restored backup that has those, and the rest are kept too",
		m.name, size, m.Folder, index, next)
}
