package ledger

import (
	"errors"
	"time"

	"github.com/tidwall/btree"

	"tally/internal/base/wire"
	"tally/machine"
)

// A command that lacks only its approver waits. The ledger keeps what its reference would, and reserves no funds.
// The reference is then neither booked nor refused: an approval books it, and any other end of the wait is its refusal.
const (
	waitWidth      = 64
	waitContentsAt = 16
	waitEntryAt    = 24
	waitExpiresAt  = 32
	waitSenderAt   = 40
	waitRuleAt     = 44
	waitBatchAt    = 60 // one more than its batch's slot, or zero
)

type wait struct {
	at       slot
	key      Digest
	contents uint64
	deadline deadline // of its entry
	sender   *name
	rule     *rule
}

// waitIndex is derived from the rows of the commands that wait.
type waitIndex struct {
	waitsByKey     map[Digest]*wait
	waitsByEntry   btree.Map[uint64, *wait]
	waitEnds       *btree.BTreeG[deadline]
	waitsOfBatches *btree.BTreeG[deadline] // see [book.batchOfWait]
}

// beginWait follows a command that got [NeedsApproval]. It keeps that code if no one approver could book it.
func (b *book) beginWait(submitter, text string, key Digest, contents uint64, refusal Result) Result {
	wanted, n := b.consent.wanted, b.namesByText[submitter]
	switch {
	case b.consent.cannotWait || wanted.approver == submitter:
		return refusal
	case n != nil && n.waiting >= b.bounds[boundHolds]:
		return Result{Code: Full}
	}
	at, bytes := b.waits.Add()
	r := row(bytes)
	copy(r, key[:])
	r.setU64(waitContentsAt, contents)
	r.setU64(waitEntryAt, b.step.Index)
	r.setI64(waitExpiresAt, b.endAfter(wanted.timeout))
	r.setSlot(waitSenderAt, b.name(submitter).at)
	r.setSlot(waitRuleAt, wanted.at)
	b.indexWait(at, r)
	b.notePadding(b.name(submitter), text)
	return Result{Code: Waiting, Entry: b.step.Index}
}

func (b *book) indexWait(at slot, r row) {
	w := &wait{at, Digest(r), r.u64(waitContentsAt), deadline{r.i64(waitExpiresAt), r.u64(waitEntryAt)}, b.namesBySlot[r.slot(waitSenderAt)], b.rulesBySlot[r.slot(waitRuleAt)]}
	b.waitsByKey[w.key] = w
	b.waitsByEntry.Set(w.deadline.of, w)
	b.waitEnds.Set(w.deadline)
	b.waitsOfBatches.Set(b.batchOfWait(w))
	w.sender.waiting++
}

func (b *book) indexApprovals() error {
	for at, r := range used(b.rules) {
		if int(at) != len(b.rulesBySlot) || r.slot(ruleAccountAt) >= b.accounts.Len() {
			return errors.New("an approver in the ledger's snapshot belongs to no account")
		}
		b.indexRule(at, r)
	}
	for at, r := range used(b.waits) {
		if int(r.slot(waitSenderAt)) >= len(b.namesBySlot) || int(r.slot(waitRuleAt)) >= len(b.rulesBySlot) {
			return errors.New("a command that waits in the ledger's snapshot has no sender or no approver")
		}
		b.indexWait(at, r)
	}
	return nil
}

// endWait does nothing unless a command waits under the key.
func (b *book) endWait(key Digest) {
	if w := b.waitsByKey[key]; w != nil {
		delete(b.waitsByKey, key)
		b.waitsByEntry.Delete(w.deadline.of)
		b.waitEnds.Delete(w.deadline)
		b.waitsOfBatches.Delete(b.batchOfWait(w))
		b.waits.Free(w.at)
		w.sender.waiting--
	}
}

// liveWait gives nil for one whose time has come, though it may still wait for its Tick.
func (b *book) liveWait(entry uint64) *wait {
	if w, waits := b.waitsByEntry.Get(entry); waits && b.runningTime() < w.deadline.time {
		return w
	}
	return nil
}

// approve needs no search of old references, since no try gets past one that waits. A refusal leaves the command waiting.
func (b *book) approve(approver string, a Approve) Result {
	w, key := b.liveWait(a.Entry), b.referenceKey(a.Submitter, a.Command.Reference.Text)
	switch {
	case w == nil:
		return Result{Code: NotWaiting}
	case approver != w.rule.approver || approver == w.sender.text:
		return Result{Code: Denied}
	case w.key != key || w.contents != b.contentsHash(key, a.Command.Reference, a.Command.Command):
		return Result{Code: NotWaiting}
	}
	plain, _ := b.asPaid(a.Submitter, a.Command)
	b.consent.given = approver
	result := b.bookUnder(a.Submitter, a.Command, key, w.contents)
	if b.consent = (consent{}); result.Code == OK {
		b.endWait(key)
		b.noteByHand(a.Submitter, paymentsOf(plain, new([1]Transfer)), true)
	}
	return result
}

func (b *book) reject(submitter string, r Reject) Code {
	w := b.liveWait(r.Entry)
	switch {
	case w == nil:
		return NotWaiting
	case submitter != w.rule.approver && submitter != w.sender.text:
		return Denied
	}
	b.keepRefusal(w.sender, w.key)
	return OK
}

func (b *book) expireWaits() {
	for range maxExpiries {
		next, any := b.waitEnds.Min()
		if !any || next.time > b.runningTime() {
			return
		}
		w, _ := b.waitsByEntry.Get(next.of)
		b.keepRefusal(w.sender, w.key)
	}
}

// Wait is a command that is [Waiting]. Its entry has the command itself.
type Wait struct {
	Entry uint64
	// Approver is empty if the rule has been ended since.
	Approver string
	// Expires moves on by each leap of the log's time, such as an outage.
	Expires time.Time
}

// Waits answers a WaitsQuery. Unless Next is zero, there may be more from that entry on.
type Waits struct {
	Waits []Wait
	Next  uint64
}

// maxWaitsSeen bounds the work of one query, whatever other owners have waiting.
const maxWaitsSeen = 8192

// WaitsQuery asks for the commands from an entry on that the caller has sent or may approve, oldest first.
// The reader role sees all. ParseWaits reads the answer.
func WaitsQuery(from uint64) []byte {
	w := newQuery(queryWaits)
	w.U64(from)
	return w
}

// ParseWaits decodes the answer to a WaitsQuery.
func ParseWaits(answer []byte) (Waits, error) {
	r := wire.NewReader(answer)
	page := Waits{Next: r.U64()}
	for r.Len() > 0 && r.Err() == nil {
		page.Waits = append(page.Waits, Wait{r.U64(), r.Text(), time.UnixMilli(r.I64()).UTC()})
	}
	return page, r.Done()
}

func (b *book) answerWaits(caller machine.Caller, from uint64) []byte {
	out, seen, listed := make(wire.Writer, 8), 0, 0
	b.waitsByEntry.Ascend(from, func(entry uint64, w *wait) bool {
		if seen++; seen > maxWaitsSeen || listed == MaxListed {
			row(out).setU64(0, entry)
			return false
		}
		if isAmong(caller, w.sender.text, w.rule.approver) {
			out.U64(entry)
			out.Text(w.rule.approver)
			out.I64(b.dateOf(w.deadline))
			listed++
		}
		return true
	})
	return out
}

// WaitOfQuery asks in which entry a command waits under a reference of the submitter's owner. The answer is a uint64, and zero if none does. It needs version 6.
func WaitOfQuery(submitter, text string) []byte {
	w := newQuery(queryWaitOf)
	w.Text(submitter)
	w.Text(text)
	return w
}

func (b *book) answerWaitOf(caller machine.Caller, submitter, text string) ([]byte, error) {
	if err := checkReferenceQuery(caller, submitter, text); err != nil {
		return nil, err
	}
	var entry uint64
	if w := b.waitsByKey[b.referenceKey(submitter, text)]; w != nil {
		entry = w.deadline.of
	}
	return fixed(entry)
}
