package ledger

import (
	"fmt"
	"slices"

	"tally/internal/base/wire"
	"tally/machine"
)

// An owner has lost texts if a version before 6 forgot references of its own without keeping them as spent. Under version 6
// every reference that the ledger does not know may be one of those, and is too old, until the issuer has logged them.

// MaxSpend is the most texts in one [Spend].
const MaxSpend = 4096

// Spend logs texts of an owner's references as spent, so that they are never booked again. "tally upgrade finish" reads
// them from the log and the archive. Only the issuer may send it, and it does nothing unless the owner has lost texts.
type Spend struct {
	Owner string
	// Texts may repeat, and may hold references that the ledger still remembers.
	Texts []string
	// Last says that all the owner's forgotten texts have now been logged, so that it has lost none.
	Last bool
}

// Encode implements Command.
func (s Spend) Encode() []byte { return encode(s) }

// Change implements Command.
func (Spend) Change(uint64) (int64, bool) { return 0, false }

func (s Spend) write(w *wire.Writer) {
	w.U8(opSpend)
	w.Text(s.Owner)
	w.Bool(s.Last)
	writeTexts(w, s.Texts)
}

func writeTexts(w *wire.Writer, texts []string) {
	w.U32(uint32(len(texts)))
	for _, text := range texts {
		w.Text(text)
	}
}

func readTexts(r *wire.Reader) (texts []string) {
	for range r.Count(4) {
		texts = append(texts, r.Text())
	}
	return texts
}

func (s Spend) check() error {
	if len(s.Texts) > MaxSpend {
		return fmt.Errorf("a command spends at most %d texts, not %d", MaxSpend, len(s.Texts))
	}
	for _, text := range s.Texts {
		if err := checkReferenceText(text); err != nil {
			return err
		}
	}
	return checkName("owner", s.Owner)
}

func (b *book) hasLostTexts(owner string) bool { return b.lossesOf(owner)[lossKeysAt] != 0 }

// loseKeys records that references which were booked up to an entry are forgotten, and not spent.
// Under version 5 only its date tells a new one from those. So one with no date is refused, unless it is a line of a run,
// whose sender must have looked in the histories up to that entry.
func (b *book) loseKeys(n *name, entry uint64) {
	b.writeLosses(n)[lossKeysAt] = 1
	forgotten := max(b.forgotten(n), entry)
	b.writePayer(n).setU64(payerForgottenAt, forgotten)
}

func (b *book) hasForgotten(n *name) bool { return row(b.names.Read(n.at)).i64(nameFloorAt) != 0 }

// beginSpending is part of the switch to version 5.
func (b *book) beginSpending() {
	for _, n := range b.namesBySlot {
		if b.hasForgotten(n) {
			b.loseKeys(n, b.step.Index)
		}
	}
}

// waiveLostTexts is part of the switch to version 6 in a ledger that keeps no spent texts.
func (b *book) waiveLostTexts() {
	for _, n := range b.namesBySlot {
		if b.hasLostTexts(n.text) {
			b.writeLosses(n)[lossKeysAt] = 0
		}
	}
}

// spendTexts heeds no bound, since these references were booked already.
func (b *book) spendTexts(submitter string, s Spend) Code {
	if submitter != b.issuer {
		return Denied
	}
	if !b.hasLostTexts(s.Owner) {
		return OK
	}
	n := b.name(s.Owner)
	for _, text := range s.Texts {
		key := b.referenceKey(s.Owner, text)
		if _, remembered := b.referenceSlots.find(key); !remembered && !b.isSpent(key) {
			b.keepSpent(n, key)
		}
		b.notePadding(n, text)
	}
	if s.Last {
		b.writeLosses(n)[lossKeysAt] = 0
	}
	return OK
}

// MaxListed is the most owners or holds in the answer to a LostTextsQuery or a NamelessHoldsQuery.
const MaxListed = 256

// LostTextsQuery asks for the owners after a name that have lost texts, or will have under version 6.
// It takes the reader role. ParseOwners reads the answer.
func LostTextsQuery(after string) []byte {
	w := newQuery(queryLostTexts)
	w.Text(after)
	return w
}

// ParseOwners decodes the answer to a LostTextsQuery, which is in order.
func ParseOwners(answer []byte) ([]string, error) {
	r := wire.NewReader(answer)
	return readTexts(r), r.Done()
}

func (b *book) answerLostTexts(caller machine.Caller, after string) ([]byte, error) {
	if !caller.ReadsAll {
		return nil, errNeedsReader
	}
	var owners []string
	if b.version >= 6 || b.bounds[boundDated] != 0 {
		for _, n := range b.namesBySlot {
			if n.text > after && (b.hasLostTexts(n.text) || b.version < 5 && b.hasForgotten(n)) {
				owners = append(owners, n.text)
			}
		}
	}
	slices.Sort(owners)
	var w wire.Writer
	writeTexts(&w, owners[:min(len(owners), MaxListed)])
	return w, nil
}
