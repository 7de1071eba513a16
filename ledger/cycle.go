package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"tally/internal/base/wire"
	"tally/machine"
)

// Cycle is a range of the log whose payments in one asset are settled together: the entries from Since up to, and without, Until.
type Cycle struct {
	Asset        string
	Since, Until uint64
}

// Prepare stores the legs that will settle a cycle, in place of any that were prepared for its asset before. It moves nothing.
// Only the issuer may, and each of an asset's cycles must start where the one before it ended. It needs version 6.
type Prepare struct {
	Cycle
	// Legs have no payees or assets. There are none if every position is zero.
	Legs Legs
}

// Settle books the legs that an entry has prepared, as [Legs] would, and so ends their cycle. Only the issuer may.
// It names no account and no amount, so each member may see it whole, and learns nothing of the others.
type Settle struct {
	Cycle
	Prepared uint64
}

func (c Cycle) String() string {
	return fmt.Sprintf("the cycle of %s from index %d up to %d", cmp.Or(c.Asset, "the unnamed asset"), c.Since, c.Until)
}

func (c Cycle) writeRange(w *wire.Writer) {
	w.Text(c.Asset)
	w.U64(c.Since)
	w.U64(c.Until)
}

func readCycle(r *wire.Reader) Cycle { return Cycle{r.Text(), r.U64(), r.U64()} }

func (c Cycle) checkRange() error {
	if c.Since >= c.Until {
		return fmt.Errorf("%v is empty", c)
	}
	return checkAsset(c.Asset)
}

// Encode implements Command.
func (p Prepare) Encode() []byte { return encode(p) }

// Change implements Command.
func (Prepare) Change(uint64) (int64, bool) { return 0, false }

func (p Prepare) write(w *wire.Writer) {
	w.U8(opPrepare)
	p.writeRange(w)
	w.U32(uint32(len(p.Legs)))
	for _, leg := range p.Legs {
		leg.writeAmounts(w)
	}
}

func readPrepare(r *wire.Reader) Prepare {
	p := Prepare{Cycle: readCycle(r)}
	for range r.Count(3 * 8) {
		p.Legs = append(p.Legs, readTransfer(r))
	}
	return p
}

func (p Prepare) check() error {
	if len(p.Legs) == 0 {
		return p.checkRange()
	}
	for _, leg := range p.Legs {
		if leg != leg.bare() {
			return errors.New("the legs of a cycle name no payee and no asset")
		}
	}
	return cmp.Or(p.checkRange(), p.Legs.check())
}

// Encode implements Command.
func (s Settle) Encode() []byte { return encode(s) }

// Change implements Command. As with a [Post], only its lines tell what it moved.
func (Settle) Change(uint64) (int64, bool) { return 0, false }

func (s Settle) write(w *wire.Writer) {
	w.U8(opSettle)
	s.writeRange(w)
	w.U64(s.Prepared)
}

func (s Settle) check() error { return s.checkRange() }

// An asset gets a row with its first prepared cycle. It holds the last cycle that was settled, and the one that is prepared.
const (
	cycleWidth      = 64
	cycleAssetAt    = 0
	cycleSettledAt  = 16
	cyclePreparedAt = 40

	cycleLegWidth    = 32
	cycleLegFromAt   = 0
	cycleLegToAt     = 8
	cycleLegAmountAt = 16
	cycleLegOfAt     = 24 // the slot of its asset's row
	cycleLegPlaceAt  = 28
)

// CycleState answers a CycleQuery. It is an asset's last settled cycle, with the entry that settled it, or zeros.
type CycleState struct{ Since, Until, Entry uint64 }

func (r row) cycleState(at int) CycleState {
	return CycleState{r.u64(at), r.u64(at + 8), r.u64(at + 16)}
}

func (r row) setCycleState(at int, s CycleState) {
	r.setU64(at, s.Since)
	r.setU64(at+8, s.Until)
	r.setU64(at+16, s.Entry)
}

// cycles is derived from an asset's rows.
type cycles struct {
	at   slot
	legs map[uint32]slot // by their places
}

func (b *book) lastCycles(asset string) (settled, prepared CycleState) {
	if c := b.cyclesByAsset[asset]; c != nil {
		r := row(b.cycles.Read(c.at))
		return r.cycleState(cycleSettledAt), r.cycleState(cyclePreparedAt)
	}
	return settled, prepared
}

// checkTurn is what keeps a payment from being settled twice, or never.
func (b *book) checkTurn(submitter string, c Cycle) Result {
	switch last, _ := b.lastCycles(c.Asset); {
	case submitter != b.issuer:
		return Result{Code: Denied}
	case c.Until > b.step.Index:
		return Result{Code: Invalid}
	case last.Entry != 0 && c.Since != last.Until:
		return Result{Code: WrongCycle, Entry: last.Entry}
	}
	return Result{}
}

func (b *book) prepare(submitter string, p Prepare) Result {
	if result := b.checkTurn(submitter, p.Cycle); result.Code != OK {
		return result
	}
	if !b.asset(p.Asset).Used {
		return Result{Code: WrongAsset}
	}
	c := b.cyclesByAsset[p.Asset]
	if c == nil {
		at, r := b.cycles.Append()
		row(r).setText(cycleAssetAt, p.Asset)
		c = b.indexCycles(at, r)
	}
	b.dropPrepared(c)
	row(b.cycles.Write(c.at)).setCycleState(cyclePreparedAt, CycleState{p.Since, p.Until, b.step.Index})
	for i, leg := range p.Legs {
		at, bytes := b.cycleLegs.Add()
		r := row(bytes)
		r.setU64(cycleLegFromAt, leg.From)
		r.setU64(cycleLegToAt, leg.To)
		r.setI64(cycleLegAmountAt, leg.Amount)
		r.setSlot(cycleLegOfAt, c.at)
		r.setU32(cycleLegPlaceAt, uint32(i))
		c.legs[uint32(i)] = at
	}
	return Result{}
}

func (b *book) dropPrepared(c *cycles) {
	for place := range uint32(len(c.legs)) {
		b.cycleLegs.Free(c.legs[place])
	}
	clear(c.legs)
	row(b.cycles.Write(c.at)).setCycleState(cyclePreparedAt, CycleState{})
}

func (b *book) settleCycle(submitter string, s Settle) Result {
	if result := b.checkTurn(submitter, s.Cycle); result.Code != OK {
		return result
	}
	if _, prepared := b.lastCycles(s.Asset); prepared != (CycleState{s.Since, s.Until, s.Prepared}) {
		return Result{Code: WrongCycle}
	}
	c := b.cyclesByAsset[s.Asset]
	legs := make(Legs, len(c.legs))
	for place, at := range c.legs {
		r := row(b.cycleLegs.Read(at))
		legs[place] = Transfer{From: r.u64(cycleLegFromAt), To: r.u64(cycleLegToAt), Amount: r.i64(cycleLegAmountAt)}
	}
	result := b.bookLegs(submitter, legs)
	if b.consent.cannotWait = true; result.Code == OK { // An approver would see none of the amounts.
		b.dropPrepared(c)
		row(b.cycles.Write(c.at)).setCycleState(cycleSettledAt, CycleState{s.Since, s.Until, b.step.Index})
	}
	return result
}

func (b *book) indexCycles(at slot, r row) *cycles {
	c := &cycles{at, map[uint32]slot{}}
	b.cyclesByAsset[r.text(cycleAssetAt, MaxAsset)] = c
	return c
}

func (b *book) indexAllCycles() error {
	bySlot := map[slot]*cycles{}
	for at, r := range used(b.cycles) {
		bySlot[at] = b.indexCycles(at, r)
	}
	for at, r := range used(b.cycleLegs) {
		c := bySlot[r.slot(cycleLegOfAt)]
		if c == nil {
			return errors.New("a prepared leg in the ledger's snapshot belongs to no cycle")
		}
		c.legs[r.u32(cycleLegPlaceAt)] = at
	}
	return nil
}

// CycleQuery asks for an asset's CycleState. It takes the reader role, or the issuer.
func CycleQuery(asset string) []byte {
	w := newQuery(queryCycle)
	w.Text(asset)
	return w
}

func (b *book) answerCycle(caller machine.Caller, asset string) ([]byte, error) {
	if !isAmong(caller, b.issuer) {
		return nil, errNeedsReader
	}
	settled, _ := b.lastCycles(asset)
	return fixed(settled)
}
