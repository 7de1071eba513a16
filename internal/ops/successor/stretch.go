package successor

import (
	"fmt"
	"slices"

	"tally/internal/consensus"
	"tally/internal/references"
	"tally/verify"
)

// Stretch is consecutive entries that a survivor holds and may be unable to serve to a voter: the end of a
// learner's log, or what a voter has only in its journal.
type Stretch struct {
	First   uint64        `json:"first"`
	Peaks   []verify.Hash `json:"peaks"` // of the tree at First
	Entries []byte        `json:"entries"`
	Root    verify.Hash   `json:"root"` // of the tree after them
	// Results are the peaks of the result tree at First, in a thin learner's file. The archive's packs are read against both trees.
	Results []verify.Hash `json:"results,omitempty"`
	// Endings are certificates among the entries, oldest first.
	Endings []Ending `json:"endings,omitempty"`
	// Votes are in the slots after the last certificate.
	consensus.Votes
}

// Ending is what a block ends with.
type Ending struct {
	Certificate verify.Certificate `json:"certificate"`
	Order       []byte             `json:"order"`
}

func (s *Stretch) add(runs []verify.Run) {
	for _, run := range runs {
		s.Entries = append(s.Entries, run.Bytes()...)
	}
}

// stretchOf is what a journal adds to a log, with the changes of membership that it has certificates of.
func stretchOf(trust verify.Trust, u consensus.Unfinished) (_ *Stretch, handovers []verify.Handover, err error) {
	frontier := trust.Frontier()
	stretch := &Stretch{First: trust.Size(), Peaks: frontier.Peaks(), Votes: u.Votes}
	for _, b := range u.Blocks {
		var verified verify.Verified
		if trust, verified, err = trust.Extend(b); err != nil {
			return nil, nil, err
		}
		if h := verified.Handover(); h != nil {
			handovers = append(handovers, *h)
		}
		stretch.add(b.Runs)
		stretch.Endings = append(stretch.Endings, Ending{b.Certificate, b.Order})
	}
	stretch.add(u.Runs)
	frontier = trust.Frontier()
	for _, run := range u.Runs {
		frontier.PushRun(run)
	}
	stretch.Root = frontier.Root()
	return stretch, handovers, nil
}

// held is a stretch that has been checked.
type held struct {
	*Stretch
	name      string
	start     verify.Frontier
	entries   []verify.Entry
	last      verify.Tail // the survivor's latest certificate
	handovers []verify.Handover
	// carried ends the entries after last that an earlier founding certified, if its successor is passed over.
	carried verify.Tail
	// unslotted says that its last tail stands for any number of slots.
	unslotted bool
	// pastGap says that its holder lacks the entries before it.
	pastGap bool
}

// checkStretch proves the survivor's stretch as far as it has certificates.
func (s Survivor) checkStretch(listed *verify.History) (*held, error) {
	history, err := listed.Advance(s.Handovers...)
	if err != nil {
		return nil, err
	}
	h := &held{Stretch: s.Stretch, name: s.Name, last: s.Certificate.Tail, handovers: s.Handovers}
	return h, h.check(history)
}

func (h *held) check(history *verify.History) (err error) {
	if h.start, err = verify.NewFrontier(h.First, h.Peaks); err != nil {
		return err
	}
	frontier, endings := h.start.Clone(), h.Endings
	for raw := h.Entries; ; {
		for ; len(endings) > 0 && endings[0].Certificate.Size == frontier.Size() && endings[0].Certificate.Root == frontier.Root(); endings = endings[1:] {
			if err := history.CheckSignatures(endings[0].Certificate); err != nil {
				return err
			}
			h.last = endings[0].Certificate.Tail
		}
		if len(raw) == 0 {
			break
		}
		length, err := verify.EntrySize(raw)
		if err != nil {
			return err
		}
		entry, _ := verify.ParseEntry(raw[:length]) // It has just been measured.
		frontier.Push(entry.Leaf())
		h.entries, raw = append(h.entries, entry), raw[length:]
	}
	if len(endings) > 0 || frontier.Root() != h.Root || h.Decided < 0 || h.Decided > len(h.Tails) || !h.continues(h.last.Size, h.last.Root) {
		return fmt.Errorf("the stretch of its entries from index %d %w", h.First, verify.ErrProof)
	}
	return nil
}

// passOver forgets the certificates of the clusters after the one that is continued.
func (h *held) passOver(continued *verify.History) {
	stretch := *h.Stretch
	stretch.Endings = slices.DeleteFunc(slices.Clone(h.Endings), func(e Ending) bool { return !continued.Descends(e.Certificate.Cluster) })
	h.Stretch, h.carried, h.last = &stretch, h.last, verify.Tail{}
	if n := len(h.Endings); n > 0 {
		h.last = h.Endings[n-1].Certificate.Tail
	}
}

func (h *held) end() uint64 { return h.First + uint64(len(h.entries)) }

// continues reports whether the stretch passes through a prefix.
func (h *held) continues(size uint64, root verify.Hash) bool {
	if size < h.First || size > h.end() {
		return false
	}
	frontier := h.treeAt(size)
	return frontier.Root() == root
}

func (h *held) treeAt(size uint64) verify.Frontier {
	frontier := h.start.Clone()
	for _, e := range h.entries[:size-h.First] {
		frontier.Push(e.Leaf())
	}
	return frontier
}

// agrees reports whether a voter's slots may have been decided as it has them, given one that was decided.
func (h *held) agrees(decided verify.Tail) bool {
	return !decided.After(h.last) || slices.Contains(h.Tails, decided) || h.unslotted && h.continues(decided.Size, decided.Root) && !h.outlivedBy(decided)
}

// outlivedBy reports that a tail within the stretch has forgotten the id of a later entry, or is past the end of a later batch's search.
// That entry or batch then was never saved there, and its senders may have been told so.
func (h *held) outlivedBy(t verify.Tail) bool {
	earlier, later := h.entries[:t.Size-h.First], h.entries[t.Size-h.First:]
	return slices.ContainsFunc(later, func(e verify.Entry) bool {
		var s references.Search
		if e.Kind == verify.KindSearch && s.Parse(e.Command) == nil {
			return s.Until <= t.Time && (!s.IfClaimed || claimedSince(earlier, s.Until-references.GraceMS))
		}
		return e.Kind.FromClient() && e.ID.Time() <= t.Forgotten
	})
}

// claimedSince reports a claim of a run whose slot cannot be before a log time.
func claimedSince(entries []verify.Entry, logTime int64) bool {
	return slices.ContainsFunc(entries, func(e verify.Entry) bool {
		claim, err := references.ParseClaim(e.Command)
		return e.Kind == verify.KindRun && err == nil && claim.Time >= logTime
	})
}

// tip is the last of a voter's slots.
func (h *held) tip() verify.Tail { return h.Tails[len(h.Tails)-1] }
