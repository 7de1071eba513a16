package ledger

import (
	"cmp"
	"slices"
)

// A payment is a debited account, a credited one and an amount. This file says which payments a command makes,
// for the ledger's notes and for a sender that reads histories.

// paymentsOf gives the transfers that a command makes or reserves. A single one is put in room.
// A post's accounts are its hold's, so it must have gone through [Post.Payment].
func paymentsOf(plain Command, room *[1]Transfer) []Transfer {
	switch c := plain.(type) {
	case Legs:
		return c
	case Open:
		fundings := make([]Transfer, countPayments(c))
		for i := range fundings {
			fundings[i] = Transfer{From: c.From, To: c.Account + uint64(i), Amount: c.Amount}
		}
		return fundings
	case Transfer:
		room[0] = c
	case Hold:
		room[0] = c.transfer()
	case Return:
		room[0] = c.transfer()
	default:
		return nil
	}
	return room[:]
}

func countPayments(plain Command) int {
	switch o, opens := plain.(Open); {
	case !opens:
		var room [1]Transfer
		return len(paymentsOf(plain, &room))
	case o.Amount == 0:
		return 0
	default:
		return int(max(o.Count, 1))
	}
}

// PaymentsOf gives the payments by which a command without its reference is compared with others. They have no payees or assets.
// For a post, see [Post.Payment].
func PaymentsOf(plain Command) []Transfer {
	payments := slices.Clone(paymentsOf(plain, new([1]Transfer)))
	for i := range payments {
		payments[i] = payments[i].bare()
	}
	return payments
}

// MayRepeat says whether a command without its reference could repeat an earlier payment.
// An open cannot, since nothing was paid to its accounts before.
func MayRepeat(plain Command) bool {
	switch plain.(type) {
	case Transfer, Legs, Hold, Post, Return:
		return true
	}
	return false
}

// Payment gives what a post pays between its hold's accounts, and the reference under which that is compared:
// the hold's, or else the post's own, which may be empty.
func (p Post) Payment(from, to uint64, own string) (_ Transfer, reference string) {
	return Transfer{From: from, To: to, Amount: p.Amount}, cmp.Or(p.Hold.Reference, own)
}

// asPaid gives a command and its reference as they are noted and compared. Call it before a post has ended its hold.
func (b *book) asPaid(submitter string, c Command) (plain Command, reference string) {
	plain, under := Unwrap(c)
	switch c := plain.(type) {
	case Open:
		if b.version < 5 {
			return nil, under.Text
		}
	case Post:
		if h, placed := b.findHold(submitter, c.Hold); placed && b.version >= 5 && b.namesBySlot[h.placer].text == submitter {
			return c.Payment(row(b.accounts.Read(h.from)).u64(keyAt), row(b.accounts.Read(h.to)).u64(keyAt), under.Text)
		}
	}
	return plain, under.Text
}
