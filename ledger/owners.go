package ledger

import (
	"fmt"

	"tally/internal/base/wire"
	"tally/machine"
	"tally/verify"
)

// OwnersTable has a row for each name that owns an account, from version 6 on. Only a state hash proves its rows.
const OwnersTable = "owners"

const (
	ownerWidth      = 128
	ownerAccountsAt = 16
	ownerChainAt    = 24
	ownerNameAt     = 56
)

// Owner sums up all that one name owns, so that a single proof shows a copy of it to be complete.
type Owner struct {
	Name string
	// Accounts counts closed ones too.
	Accounts uint64
	// Chain starts as zeros, and every entry that touches those accounts extends it by a [Link].
	Chain verify.Hash
}

// Owner reads a row of [OwnersTable].
func (rows Rows) Owner(at machine.Slot) (Owner, error) {
	r, err := rows.read(OwnersTable, at, ownerWidth)
	if err != nil {
		return Owner{}, err
	}
	return Owner{r.text(ownerNameAt, MaxName), r.u64(ownerAccountsAt), verify.Hash(r[ownerChainAt:])}, nil
}

// TermsOf gives the slot in [TermsTable] of the account in a slot. Neither ever changes.
func (rows Rows) TermsOf(account machine.Slot) (machine.Slot, error) {
	r, err := rows.read(AccountsTable, account, accountWidth)
	if err != nil {
		return 0, err
	}
	return r.slot(accountTermsAt), nil
}

// OwnerOf gives the name that owns the accounts with these terms.
func (rows Rows) OwnerOf(terms machine.Slot) (string, error) {
	r, err := rows.read(TermsTable, terms, termsWidth)
	if err != nil {
		return "", err
	}
	return readTerms(r).owner, nil
}

// ownerIndex is derived from the owners' rows. It is empty before version 6.
type ownerIndex struct {
	ownerSlots    map[string]slot
	ownersByTerms []slot
}

// addOwners gives a row to each new owner of terms.
func (b *book) addOwners() {
	for _, t := range b.termsBySlot[len(b.ownersByTerms):] {
		at, known := b.ownerSlots[t.owner]
		if !known {
			var bytes []byte
			at, bytes = b.owners.Append()
			r := row(bytes)
			r.setU64(keyAt, uint64(at)+1)
			r.setU64(changedAt, b.step.Index)
			r.setText(ownerNameAt, t.owner)
			b.ownerSlots[t.owner] = at
		}
		b.ownersByTerms = append(b.ownersByTerms, at)
	}
}

func (b *book) countAccounts(terms slot, count uint64) {
	r := row(b.owners.Write(b.ownersByTerms[terms]))
	r.setU64(ownerAccountsAt, r.u64(ownerAccountsAt)+count)
}

// beginOwners counts the accounts of earlier versions. Their entries so far are in no chain.
func (b *book) beginOwners() {
	b.addOwners()
	counts := make([]uint64, len(b.termsBySlot))
	for _, r := range used(b.accounts) {
		counts[r.slot(accountTermsAt)]++
	}
	for terms, count := range counts {
		b.countAccounts(slot(terms), count)
	}
}

func (b *book) indexOwners() {
	for at, r := range used(b.owners) {
		b.ownerSlots[r.text(ownerNameAt, MaxName)] = at
		b.chains.heads = append(b.chains.heads, head{chain: verify.Hash(r[ownerChainAt:])})
	}
	if b.owners.Len() > 0 {
		b.addOwners() // All have their rows.
	}
}

// addLine gives the entry a line of accounts with these terms.
func (b *book) addLine(terms slot, line machine.Line) {
	b.step.Lines = append(b.step.Lines, line)
	if b.version >= 6 {
		t := b.chains.noted
		t.owners = append(t.owners, b.ownersByTerms[terms])
	}
}

// Slots say where an account's rows are.
type Slots struct {
	Open bool
	// Row is its slot in [AccountsTable] or, if it is not open, as in a [Location].
	Row, Terms machine.Slot
}

// MaxSlotsQuery is the most accounts in a SlotsQuery. Commands wait while a node answers it.
const MaxSlotsQuery = 256

// SlotsQuery asks where accounts are, for a caller that may read everything. ParseSlots reads the answer.
func SlotsQuery(numbers []uint64) []byte {
	w := newQuery(querySlots)
	for _, number := range numbers {
		w.U64(number)
	}
	return w
}

// ParseSlots appends the answer to a SlotsQuery, in the order of its accounts.
func ParseSlots(slots []Slots, answer []byte) ([]Slots, error) {
	const size = 1 + 4 + 4
	r := wire.NewReader(answer)
	for range len(answer) / size {
		slots = append(slots, Slots{r.Bool(), slot(r.U32()), slot(r.U32())})
	}
	return slots, r.Done()
}

func (b *book) answerSlots(caller machine.Caller, r *wire.Reader) ([]byte, error) {
	if !caller.ReadsAll {
		r.Rest()
		return nil, fmt.Errorf("%w: that query takes the reader role", machine.ErrDenied)
	}
	w := make(wire.Writer, 0, 9*MaxSlotsQuery)
	for range min(r.Len()/8, MaxSlotsQuery) {
		number, terms := r.U64(), slot(0)
		at, open := b.slotOf(number)
		if open {
			terms = row(b.accounts.Read(at)).slot(accountTermsAt)
		} else {
			at = b.gapOf(number)
		}
		w.Bool(open)
		w.U32(uint32(at))
		w.U32(uint32(terms))
	}
	return w, nil
}
