package ledger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"tally/internal/references"
	"tally/machine"
	"tally/verify"
)

// From version 6 on, a block that the window has no room for joins the open run. Package references tells how a run then
// gets to the voters' disks. Runs last for good, so nothing else need remember their references, and no bound refuses one.
//
// Only while the bound dated is 0 are runs forgotten, oldest first. A name's dated blocks pass through the runs in the
// window's order, so each name still forgets in that order.
const (
	runWidth    = 256
	runNumberAt = 0 // from 1
	runRowsAt   = 8
	runNameAt   = 12 // of its last block
	runNewestAt = 16 // the latest of its dates and booking times
	runUntilAt  = 24
	runRootAt   = 32
	runLeftAt   = 64 // 1 once it has left memory
	runClaimsAt = 72

	// A claim is a hash of its seat's name, and a root.
	claimRootAt = 8
	claimWidth  = claimRootAt + len(verify.Hash{})

	// defaultReferences is 25 hours at 40,000 a second.
	defaultReferences = 3_600_000_000
	maxRunRows        = 1 << 21
	maxRuns           = 1 << 16
)

// runs is the runs that are not forgotten.
type runs struct {
	heads, names, searchRows *machine.Table
	resident                 residentRows

	hosted   bool   // the node logs searches and claims
	last     bool   // no reference is forgotten, whatever its age or date
	capacity uint64 // in rows; zero if the window holds all that may be remembered
	runRows  uint32 // at which a run is sealed

	list        []run  // oldest first; the last is open
	first, kept uint64 // the numbers of the oldest, and of the oldest in memory
	rows        uint64
	due         int64 // when one is next dropped or forgotten; zero if never

	search  references.Search // the last one
	catalog *references.Catalog
}

type run struct {
	at    slot
	names []slot
}

func (x *runs) declare(tables *machine.Tables) {
	x.heads, x.names = tables.Declare("runs", runWidth), tables.Declare("run_names", runNameWidth)
	x.searchRows = tables.Declare("search", searchWidth)
	x.resident.declare(tables)
	x.first, x.kept = 1, 1
}

// open is the number of the run that is being filled.
func (x *runs) open() uint64 { return x.first + uint64(max(1, len(x.list))) - 1 }

func (x *runs) head(number uint64) row      { return x.heads.Read(x.list[number-x.first].at) }
func (x *runs) writeHead(number uint64) row { return x.heads.Write(x.list[number-x.first].at) }

func (x *runs) add() {
	at, r := x.heads.Add()
	row(r).setU64(runNumberAt, x.first+uint64(len(x.list)))
	x.list, x.catalog = append(x.list, run{at: at}), nil
}

func (x *runs) overBound() bool { return !x.last && (x.rows > x.capacity || len(x.list) > maxRuns) }

// hasRoom says that the runs are further from their bounds than forgetting one leaves them.
func (x *runs) hasRoom() bool {
	return x.last || x.rows+uint64(x.runRows)+2*blockRows < x.capacity && len(x.list) < maxRuns
}

// backedUp says that a window whose bound was lowered should shrink no further for now. Its rows would only be in memory twice.
func (x *runs) backedUp() bool { return x.open() > x.kept+1 }

// divideReferences sizes the window and the runs. While runs last, the bound references can only make the window smaller:
// it may have been logged under version 5, when what it pushed out was kept as spent.
func (b *book) divideReferences(logged map[string]uint64) {
	all, set := logged[boundNames[boundReferences]]
	if !set {
		all = defaultReferences
	}
	x, recent := &b.runs, max(b.bounds[boundRecent], 2*blockRows)
	x.last, x.capacity, x.runRows, x.catalog = x.hosted && b.bounds[boundDated] != 0, 0, maxRunRows, nil
	if recent < defaultBounds[boundRecent] {
		x.runRows = uint32(recent / 2)
	}
	if x.last {
		b.bounds[boundReferences], x.capacity = min(recent, all), references.ForGood
	} else if x.hosted && all >= 2*recent {
		b.bounds[boundReferences], x.capacity = recent, all-recent
	}
	x.runRows = uint32(min(uint64(x.runRows), max(x.capacity, recent)/2))
	x.schedule()
}

// spill copies a block of the window to the open run.
func (b *book) spill(n *name, at slot) {
	x, block := &b.runs, row(b.blocks.Read(at))
	if len(x.list) == 0 {
		x.add()
	}
	open, added := x.open(), uint32(0)
	for i := range slot(block.u32(blockCountAt)) {
		r := row(b.references.Read(at*blockRows + i))
		if machine.IsFree(r) {
			continue
		}
		moved := x.resident.add(open, x.kept)
		copy(moved, r)
		added++
		if returned, has := b.returnSlots[Digest(r)]; has {
			moved.setU64(referenceEntryAt, r.u64(referenceEntryAt)|hasReturnsBit)
			total, key := x.resident.add(open, x.kept), totalKey(Digest(r))
			copy(total, key[:])
			total.setU64(referenceEntryAt, r.u64(referenceEntryAt))
			total.setU64(referenceContentsAt, row(b.returns.Read(returned)).u64(returnTotalAt))
			added++
		}
	}
	x.resident.enter()
	b.noteShare(n, block)
	head := x.writeHead(open)
	head.setSlot(runNameAt, n.at)
	head.setI64(runNewestAt, max(head.i64(runNewestAt), block.i64(blockNewestAt)))
	head.setU32(runRowsAt, head.u32(runRowsAt)+added)
	x.rows += uint64(added)
	if head.u32(runRowsAt) >= x.runRows {
		x.add()
	}
	if x.overBound() {
		b.cutRun()
	}
	x.schedule()
}

// claim notes that a seat has a run on its disk. The second with one root fixes it.
func (x *runs) claim(now int64, seat string, c references.Claim) {
	if c.Number < x.kept || c.Number >= x.open() || x.stored(c.Number) || c.Root == (verify.Hash{}) {
		return
	}
	name := sha256.Sum256([]byte(seat))
	own, head := row(name[:]).u64(0)|1, x.writeHead(c.Number)
	place := verify.Seats - 1 // Swaps can bring more names than there are seats.
	for i := verify.Seats - 1; i >= 0; i-- {
		switch other := head[runClaimsAt+i*claimWidth:]; {
		case other.u64(0) == own || other.u64(0) == 0:
			place = i
		case verify.Hash(other[claimRootAt:]) == c.Root:
			copy(head[runRootAt:], c.Root[:])
			head.setI64(runUntilAt, max(now, c.Time)+references.GraceMS)
			x.catalog = nil
		}
	}
	mine := head[runClaimsAt+place*claimWidth:]
	mine.setU64(0, own)
	copy(mine[claimRootAt:], c.Root[:])
	x.schedule()
}

func (x *runs) stored(number uint64) bool {
	return verify.Hash(x.head(number)[runRootAt:]) != verify.Hash{}
}

// dropDue and forgetDue are when the oldest run in memory, and the oldest of all, may go. Zero means never.
func (x *runs) dropDue() int64 { return x.head(x.kept).i64(runUntilAt) }

func (x *runs) forgetDue() int64 {
	if oldest := x.head(x.first); !x.last && len(x.list[0].names) > 0 {
		return oldest.i64(runNewestAt) + Remembered.Milliseconds()
	}
	return 0
}

func (x *runs) schedule() {
	switch {
	case len(x.list) == 0:
	case x.overBound():
		x.due = 1
	default:
		drop, forget := x.dropDue(), x.forgetDue()
		x.due = min(cmp.Or(drop, forget), cmp.Or(forget, drop))
	}
}

// tendRuns does what the time has made due.
func (b *book) tendRuns() {
	x, now := &b.runs, b.step.Time
	for range maxForgettings {
		switch {
		case x.due == 0 || x.due > now:
			return
		case x.overBound():
			b.cutRun()
		case x.due == x.forgetDue():
			b.forgetRun()
		default:
			x.writeHead(x.kept)[runLeftAt] = 1
			x.kept, x.catalog = x.kept+1, nil
		}
		x.schedule()
	}
}

// cutRun forgets the oldest run before its time.
func (b *book) cutRun() {
	oldest := b.runs.head(b.runs.first)
	b.noteCut(oldest.slot(runNameAt), oldest.i64(runNewestAt))
	b.forgetRun()
}

// forgetRun drops the oldest run.
func (b *book) forgetRun() {
	x := &b.runs
	for _, at := range x.list[0].names {
		b.forgetShare(at)
	}
	x.rows -= uint64(x.head(x.first).u32(runRowsAt))
	x.heads.Free(x.list[0].at)
	x.list, x.first, x.kept, x.catalog = x.list[1:], x.first+1, max(x.kept, x.first+1), nil
	if len(x.list) == 0 {
		x.add() // Its row keeps the count.
	}
}

// inOrder lists a table's slots by a number in their rows.
func inOrder(t *machine.Table, numberAt int) (slots []slot) {
	for at := range used(t) {
		slots = append(slots, at)
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(row(t.Read(a)).u64(numberAt), row(t.Read(b)).u64(numberAt)) })
	return slots
}

// indexRuns derives the look-ups again, once the names are known.
func (b *book) indexRuns() error {
	x := &b.runs
	for i, at := range inOrder(x.heads, runNumberAt) {
		head := row(x.heads.Read(at))
		if i == 0 {
			x.first, x.kept = head.u64(runNumberAt), head.u64(runNumberAt)
		}
		x.list, x.rows, x.kept = append(x.list, run{at: at}), x.rows+uint64(head.u32(runRowsAt)), x.kept+uint64(head[runLeftAt])
	}
	for _, at := range inOrder(x.names, runNameRunAt) {
		r := row(x.names.Read(at))
		if int(r.slot(runNameNameAt)) >= len(b.namesBySlot) || r.u64(runNameRunAt) < x.first || r.u64(runNameRunAt)+uint64(r[runNameFurtherAt]) >= x.first+uint64(len(x.list)) {
			return errors.New("a share of a run in the ledger's snapshot belongs to no name or run")
		}
		b.indexRunName(at, r)
	}
	x.resident.index(x.kept)
	x.restoreSearch()
	return nil
}
