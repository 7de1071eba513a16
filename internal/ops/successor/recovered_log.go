package successor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// ErrWouldDrop means that the successor would lack entries which may still be had, and that the operator has not given them up.
var ErrWouldDrop = errors.New("the successor would drop entries")

// recoveredLog is the longest log that the survivors and the archive give together. It is the source's log, and then
// the archive's entries and those of the survivors' stretches and remains, which take turns where one is damaged.
type recoveredLog struct {
	source Survivor     // zero if the whole log is carried
	trust  verify.Trust // at the end of the source's log
	peers  []string     // that the voters copy that log from
	rules  uint64       // the newest that a survivor or the archive has in force
	givers []string     // the survivors whose stretches go on from it
	listed []string     // the names whose rows the entries after the source's log write, or try to
	// A thin source lends only its snapshot, so the rest of its stretch is carried too.
	thinSource    *held
	afterSnapshot []taken

	mendings []*mending

	reads  []read
	unread []string // places of the archive that only the survivors could read
	extra  []taken  // from the stretches; the archive has those between them
	// lost are the attachments that earlier foundings gave up. With takesThin, this one gives up any other that nobody has.
	lost      verify.Lost
	takesThin bool
	// salvage finds an entry's attachment in the archive. unsalvaged is why it could not look.
	salvage    func(index uint64, thin verify.Entry) verify.Entry
	unsalvaged error

	frontier  verify.Frontier   // at the end
	proved    uint64            // the entries before this index lie under a certificate; the others are one voter's votes
	handovers []verify.Handover // that the stretches' holders know
	endings   map[uint64]Ending // certificates past the source's log, by size. The archive's have no Order
	latest    verify.Tail       // the latest certificate within the recovered log
	clock     verify.Tail       // has the greatest term, time and boundary of all that vouch for it
	debts     []debt
}

// read is a run of the archive's entries, which starts where those before it end.
type read struct {
	*sealed
	end uint64
}

type taken struct {
	verify.Entry
	index uint64
}

// debt is a prefix that is known to exist, with the reason why it might not be inherited.
type debt struct {
	size  uint64
	cause error
}

func (e *recoveredLog) owe(size uint64, cause error) { e.debts = append(e.debts, debt{size, cause}) }

func (e *recoveredLog) vouch(t verify.Tail) {
	e.clock.Term, e.clock.Time, e.clock.Forgotten = max(e.clock.Term, t.Term), max(e.clock.Time, t.Time), max(e.clock.Forgotten, t.Forgotten)
}

// gather puts certificates before votes: a vote counts only where it continues all that is certified.
func gather(ctx context.Context, l lineage, r Request) (*recoveredLog, error) {
	e := &recoveredLog{endings: map[uint64]Ending{}}
	for _, s := range r.Survivors {
		e.rules = max(e.rules, s.Rules)
	}
	stretches, err := e.chooseSource(l, r.Survivors)
	if err != nil {
		return nil, err
	}
	e.frontier, e.latest = e.trust.Frontier(), e.trust.Tail()
	e.vouch(e.latest)
	archived, err := e.consultArchive(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := e.beginMending(r.Survivors); err != nil {
		return nil, err
	}
	e.noteLost(l, r)
	e.salvage = e.salvageFrom(ctx, r)
	if e.thinSource != nil {
		if err := e.takeAfterSnapshot(stretches); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(stretches, func(a, b *held) int { return compareTails(a.last, b.last) })
	for size := ^uint64(0); size != e.frontier.Size(); { // A longer stretch may start where a shorter one ends, or the other way round.
		if err := e.takeSealed(ctx, archived); err != nil {
			return nil, err
		}
		size = e.frontier.Size()
		for _, h := range stretches {
			e.takeCertified(h, stretches)
		}
		if stretches = e.takeRemains(stretches); size == e.frontier.Size() {
			if err := e.takeUnsealed(ctx, r, stretches); err != nil {
				return nil, err
			}
		}
	}
	stretches = e.replayRemains(stretches)
	e.proved = e.frontier.Size()
	for _, h := range stretches {
		e.noteCertificates(h)
	}
	if err := e.takeVotes(stretches); err != nil {
		return nil, err
	}
	for _, h := range stretches {
		e.takeCarried(h, stretches)
	}
	if e.takesThin && e.unsalvaged != nil {
		return nil, fmt.Errorf("%w, or their attachments: the archive may have those that no survivor has, and cannot be read: %w\n"+
			"Bring it back, say where it is with --archive, or add --without-archive", ErrWouldDrop, e.unsalvaged)
	}
	return e, e.checkNoneLeftOut(r.Survivors)
}

func compareTails(a, b verify.Tail) int {
	switch {
	case a.After(b):
		return 1
	case b.After(a):
		return -1
	}
	return 0
}

func (e *recoveredLog) push(entry verify.Entry) {
	if entry.Kind.FromClient() {
		e.noteID(entry.ID, e.frontier.Size())
	} else if entry.Kind == verify.KindFacts { // A vote has no result yet, so a refused entry counts too.
		amendment, _ := verify.ParseAmendment(entry.Command)
		for _, c := range amendment.Changes {
			if c.Type == verify.FactHolder {
				e.listed = append(e.listed, c.Key)
			}
		}
	}
	e.frontier.Push(entry.Leaf())
}

func (e *recoveredLog) take(entry verify.Entry, from *held) {
	e.extra = append(e.extra, taken{entry, e.frontier.Size()})
	e.push(entry)
	if from.name != e.source.Name && !slices.Contains(e.givers, from.name) {
		e.givers = append(e.givers, from.name)
	}
}

func (e *recoveredLog) isContinuedBy(h *held) bool {
	return h.continues(e.frontier.Size(), e.frontier.Root())
}

// takeCertified goes on with a stretch's certified entries, up to the first whose attachment nobody has, unless that is given up.
func (e *recoveredLog) takeCertified(h *held, all []*held) {
	if h.last.Size <= e.frontier.Size() || !e.isContinuedBy(h) {
		return
	}
	for index := e.frontier.Size(); index < h.last.Size; index++ {
		entry, fit := e.complete(h.entries[index-h.First], index, all)
		if !fit {
			return
		}
		e.take(entry, h)
		e.vouch(h.last)
	}
}

// complete finds an entry's attachment, if it lacks that, and reports whether the entry can be inherited.
func (e *recoveredLog) complete(entry verify.Entry, index uint64, all []*held) (_ verify.Entry, fit bool) {
	for i := 0; i < len(all) && entry.Withheld != nil; i++ {
		if h := all[i]; h.First <= index && index < h.end() && h.entries[index-h.First].Leaf() == entry.Leaf() {
			entry = h.entries[index-h.First]
		}
	}
	for i := 0; i < len(e.mendings) && entry.Withheld != nil; i++ {
		if whole, found := e.mendings[i].whole()[entry.Leaf()]; found {
			entry = whole
		}
	}
	if entry.Withheld != nil && !e.lost.Has(index) {
		entry = e.salvage(index, entry)
	}
	return entry, entry.Withheld == nil || e.takesThin || e.lost.Has(index)
}

// noteCertificates keeps those of a stretch that lie within the recovered log, and says why it ends before the others.
func (e *recoveredLog) noteCertificates(h *held) {
	e.handovers = append(e.handovers, h.handovers...)
	for _, ending := range h.Endings {
		if c := ending.Certificate; c.Size <= e.proved {
			e.addEnding(ending)
			if c.After(e.latest) {
				e.latest = c.Tail
			}
		}
	}
	switch {
	case h.last.Size <= e.proved:
	case h.pastGap && h.First > e.proved:
		e.owe(h.end(), errPastGap(h.name, h.end(), e.proved))
	case h.First > e.proved:
		e.owe(h.last.Size, h.startsLate(h.last.Size, e.proved))
	case e.isContinuedBy(h):
		e.owe(h.end(), e.lacking(h, h.last.Size, e.frontier.Size()))
	default:
		e.owe(h.last.Size, fmt.Errorf("%s has %d entries, of another history", h.name, h.last.Size))
	}
}

// addEnding keeps the earliest epoch's of each size. A later one certified an empty block after a change of membership.
func (e *recoveredLog) addEnding(ending Ending) {
	c := ending.Certificate
	if known, found := e.endings[c.Size]; c.Size > e.trust.Size() && c.Size <= e.proved && (!found || c.Epoch < known.Certificate.Epoch) {
		e.endings[c.Size] = ending
	}
}

// lacksAttachment reports whether a certified entry stopped takeCertified. It is not the one that any voter has there.
func (e *recoveredLog) lacksAttachment(stretches []*held) bool {
	return slices.ContainsFunc(stretches, func(h *held) bool { return h.last.Size > e.proved && e.isContinuedBy(h) })
}

// takeCarried goes on with the entries that an earlier founding carried over, unless the recovered log has others there.
func (e *recoveredLog) takeCarried(h *held, all []*held) {
	switch size := e.frontier.Size(); {
	case h.carried.Size <= size || e.lacksAttachment(all):
	case h.First > size:
		e.owe(h.carried.Size, h.startsLate(h.carried.Size, size))
	case e.isContinuedBy(h):
		for index := size; index < h.carried.Size; index++ {
			entry, fit := e.complete(h.entries[index-h.First], index, all)
			if !fit {
				e.owe(h.carried.Size, e.lacking(h, h.carried.Size, index))
				return
			}
			e.take(entry, h)
			e.vouch(h.carried)
		}
	}
}

func (h *held) startsLate(size, from uint64) error {
	return fmt.Errorf("%s has %d entries, but its file has only those from index %d on; if its log goes back that far, fence it again with --from %d", h.name, size, h.First, from)
}

// settle refuses to drop entries that are known to exist, unless the operator names exactly those.
func (e *recoveredLog) settle(giveUp string) (*verify.Range, error) {
	size, lost := e.frontier.Size(), (*verify.Range)(nil)
	var causes []error
	for _, d := range e.debts {
		if d.size <= size {
			continue
		}
		if lost == nil || d.size-1 > lost.Last {
			lost = &verify.Range{First: size, Last: d.size - 1}
		}
		causes = append(causes, d.cause)
	}
	if lost != nil && giveUp != lost.String() {
		return nil, fmt.Errorf("%w %d to %d:\n%w\nTo found it without them, add --give-up %v", ErrWouldDrop, lost.First, lost.Last, errors.Join(causes...), lost)
	}
	return lost, nil
}
