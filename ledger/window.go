package ledger

import "math"

// References are remembered and forgotten in blocks. The block in slot n is the references in the slots from n*blockRows.
// Each belongs to one name, which fills it in order, so forgetting costs one name's oldest references and nobody else's.
// References that are dated ahead have blocks of their own, which are forgotten after the others of their time.
// Otherwise one of them would lift the name's floor over all that it sends until that date.
// Undated ones have blocks of their own too, which leave only for runs that last, since no floor could stand in for them.
const (
	blockRows = 64

	blockWidth    = 64
	blockNameAt   = 0
	blockCountAt  = 4
	blockEntryAt  = 8  // of its first reference, which orders a name's blocks
	blockNewestAt = 16 // the latest of its dates and booking times
	blockDateAt   = 24 // the latest date of a reference
	blockLineAt   = 32 // the latest booking time of a line
	blockQueueAt  = 40

	// aheadMS is how far a date must be past the log's time to count as ahead. It is above the error of a sender's clock.
	aheadMS = 60_000

	// maxForgettings bounds the work of one entry that logs the time.
	maxForgettings = 64
)

// The one row of cuts says when the bound last made a name's window short, and how far back that then reached.
const (
	cutWidth   = 32
	cutTimeAt  = 0
	cutReachAt = 8
	cutNameAt  = 16
)

// A name's queues of blocks.
const (
	queueDated = iota
	queueAhead
	queueUndated
	queueCount
)

func (b *book) datedBlocks() int { return b.blocks.Used() - b.undatedBlocks }

// windowQueues is how many of a name's queues share the window.
func (b *book) windowQueues() int {
	if b.runs.last {
		return queueCount
	}
	return queueUndated
}

// rank follows a change in how many blocks a name has in the window.
func (b *book) rank(n *name) {
	b.holders.Delete(deadline{-n.held, uint64(n.at)})
	n.held = 0
	for _, queue := range n.queues[:b.windowQueues()] {
		n.held += int64(len(queue))
	}
	b.holders.Set(deadline{-n.held, uint64(n.at)})
}

// spareBlocks is how many more blocks the window takes. It is negative once its bound has been lowered.
func (b *book) spareBlocks() int {
	if b.runs.last {
		return b.blocksUnder(boundReferences) - b.blocks.Used()
	}
	return b.blocksUnder(boundReferences) - b.datedBlocks()
}

// hasRoom says whether the newest block of a queue can take another reference.
func (b *book) hasRoom(queue []slot) bool {
	return len(queue) > 0 && row(b.blocks.Read(queue[len(queue)-1])).u32(blockCountAt) < blockRows
}

func (b *book) roomForUndated(submitter string) bool {
	var own []slot
	if n := b.namesByText[submitter]; n != nil {
		own = n.queues[queueUndated]
	}
	return b.hasRoom(own) || b.mayKeep(boundUndated, len(own), b.undatedBlocks, 1)
}

func (b *book) queueFor(stamp int64) int {
	switch {
	case stamp == noDate:
		return queueUndated
	case b.version >= 3 && stamp > b.step.Time+aheadMS:
		return queueAhead
	}
	return queueDated
}

// remember adds a key that is not there, and raises the block's field at stampAt to stamp.
func (b *book) remember(n *name, key Digest, contents uint64, stampAt int, stamp int64) row {
	kind := b.queueFor(stamp)
	queue := &n.queues[kind]
	if !b.hasRoom(*queue) {
		b.addBlock(n, kind)
	}
	newest := (*queue)[len(*queue)-1]
	block := row(b.blocks.Write(newest))
	count := block.u32(blockCountAt)
	block.setU32(blockCountAt, count+1)
	block.setI64(stampAt, max(block.i64(stampAt), stamp))
	block.setI64(blockNewestAt, max(block.i64(blockNewestAt), stamp, b.step.Time))
	if len(*queue) == 1 {
		b.schedule(n)
	}
	at := newest*blockRows + slot(count)
	r := row(b.references.Write(at))
	copy(r, key[:])
	r.setU64(referenceEntryAt, b.step.Index)
	r.setU64(referenceContentsAt, contents)
	b.referenceSlots.add(at)
	return r
}

func (b *book) addBlock(n *name, kind int) {
	if kind < b.windowQueues() && b.spareBlocks() <= 0 {
		// A name takes room only from one that would still have as much.
		victim := b.biggestHolder()
		if n.held > 0 && n.held+1 >= victim.held {
			victim = n
		}
		b.cut(victim)
	}
	if kind == queueUndated {
		b.undatedBlocks++
	}
	at, bytes := b.blocks.Add()
	block := row(bytes)
	block.setSlot(blockNameAt, n.at)
	block.setU64(blockEntryAt, b.step.Index)
	block[blockQueueAt] = byte(kind)
	for b.references.Len() < (at+1)*blockRows {
		b.references.Append()
	}
	n.queues[kind] = append(n.queues[kind], at)
	b.rank(n)
}

// oldest gives that of a name's first few queues whose first block is the oldest, and that block's newest time. One must have a block.
func (b *book) oldest(n *name, queues int) (kind int, newest int64) {
	newest = math.MaxInt64
	for i, queue := range n.queues[:queues] {
		if len(queue) == 0 {
			continue
		}
		if first := row(b.blocks.Read(queue[0])).i64(blockNewestAt); first < newest {
			kind, newest = i, first
		}
	}
	return kind, newest
}

// biggestHolder gives the name with the most blocks, and of several the one that got its row first.
func (b *book) biggestHolder() *name {
	first, _ := b.holders.Min()
	return b.namesBySlot[first.of]
}

// cut takes a name's oldest block out of the window before its time.
func (b *book) cut(n *name) {
	if b.runs.capacity > 0 {
		b.release(n, true)
		return
	}
	_, reach := b.oldest(n, queueUndated)
	b.noteCut(n.at, reach)
	b.forget(n)
}

func (b *book) noteCut(name slot, reach int64) {
	if b.cuts.Len() == 0 {
		b.cuts.Append()
	}
	r := row(b.cuts.Write(0))
	r.setI64(cutTimeAt, b.step.Time)
	r.setI64(cutReachAt, reach)
	r.setSlot(cutNameAt, name)
}

// forget gives up a name's oldest block. While the name has older ones in runs it must wait behind those,
// since it may say how much of a payment there was returned.
func (b *book) forget(n *name) { b.release(n, len(n.runs) > 0) }

// release drops a name's oldest block. Unless that goes to a run, it raises the name's floor,
// so that nothing in it can be booked again unnoticed.
func (b *book) release(n *name, toRun bool) {
	kind, _ := b.oldest(n, b.windowQueues())
	oldest := n.queues[kind][0]
	block, floors := row(b.blocks.Read(oldest)), row(b.names.Write(n.at))
	floors.setI64(nameLinesFloorAt, max(floors.i64(nameLinesFloorAt), block.i64(blockLineAt)))
	if toRun {
		b.spill(n, oldest)
	} else {
		floors.setI64(nameFloorAt, max(floors.i64(nameFloorAt), block.i64(blockDateAt)))
	}
	b.referenceSlots.prefetch(oldest*blockRows, slot(block.u32(blockCountAt)))
	for i := range slot(block.u32(blockCountAt)) {
		if !toRun {
			b.spendReference(n, oldest*blockRows+i)
		}
		b.erase(oldest*blockRows + i)
	}
	b.blocks.Free(oldest)
	if n.queues[kind] = n.queues[kind][1:]; kind == queueUndated {
		b.undatedBlocks--
	}
	b.rank(n)
	b.schedule(n)
}

// erase empties one reference's row, unless it is empty. Its slot stays with its block.
func (b *book) erase(at slot) {
	key := Digest(b.references.Read(at))
	if key == (Digest{}) {
		return
	}
	if returned, has := b.returnSlots[key]; has {
		b.returns.Free(returned)
		delete(b.returnSlots, key)
	}
	b.referenceSlots.remove(at)
	clear(b.references.Write(at))
}

// schedule notes when a name's oldest block is to be forgotten.
func (b *book) schedule(n *name) {
	b.forgettings.Delete(deadline{n.due, uint64(n.at)})
	if n.blockCount() > 0 {
		_, newest := b.oldest(n, queueUndated)
		n.due = newest + Remembered.Milliseconds()
		b.forgettings.Set(deadline{n.due, uint64(n.at)})
	}
}

// nextForgetting gives the name whose oldest block is next forgotten for its age.
func (b *book) nextForgetting() (_ deadline, any bool) {
	if b.runs.last {
		return deadline{}, false
	}
	return b.forgettings.Min()
}

// mustShrink says that the window's bound has been lowered.
func (b *book) mustShrink() bool { return b.spareBlocks() < 0 && !b.runs.backedUp() }

func (b *book) forgettingDue() (time int64, any bool) {
	if b.mustShrink() {
		return 0, true
	}
	next, any := b.nextForgetting()
	if due := b.runs.due; due != 0 && (!any || due < next.time) {
		return due, true
	}
	return next.time, any
}

func (b *book) forgetOld() {
	b.tendRuns()
	for range maxForgettings {
		switch next, any := b.nextForgetting(); {
		case any && next.time <= b.step.Time:
			b.forget(b.namesBySlot[next.of])
		case b.mustShrink():
			b.cut(b.biggestHolder())
		default:
			return
		}
	}
}
