package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// Netting works out the members' positions in a clearing asset, and the legs that settle them in another.
// A member is an owner of accounts in that asset that are not issuing.
//
// Give it every account with Add first. Any number of goroutines may then each fill a [Sums].
type Netting struct {
	asset    string
	settleIn *string
	chosen   []uint64
	members  []*member
	byName   map[string]*member
	owners   map[uint64]int32 // each clearing account's place among the members
}

type member struct {
	name            string
	place           int32
	clearing, money choice
}

// choice is a member's account in one asset: the one that was chosen, or else the only one that is not closed.
type choice struct {
	number       uint64
	open, chosen int
}

// NewNetting begins one. With no settleIn it gives no legs. A member with several accounts in either asset needs one of them among chosen.
func NewNetting(asset string, settleIn *string, chosen []uint64) *Netting {
	return &Netting{asset: asset, settleIn: settleIn, chosen: slices.Sorted(slices.Values(chosen)), byName: map[string]*member{}, owners: map[uint64]int32{}}
}

// Add takes an account of any asset.
func (n *Netting) Add(a Account) {
	if a.Issuing || a.Asset != n.asset && (n.settleIn == nil || a.Asset != *n.settleIn) {
		return
	}
	m := n.byName[a.Owner]
	if m == nil {
		m = &member{name: a.Owner, place: int32(len(n.members))}
		n.members, n.byName[a.Owner] = append(n.members, m), m
	}
	own := &m.money
	if a.Asset == n.asset {
		own, n.owners[a.Number] = &m.clearing, m.place
	}
	if _, chosen := slices.BinarySearch(n.chosen, a.Number); chosen {
		own.number, own.chosen = a.Number, own.chosen+1
	} else if !a.Closed {
		if own.open++; own.chosen == 0 {
			own.number = a.Number
		}
	}
}

// Sums are the members' payments to each other in some entries.
type Sums struct {
	netting *Netting
	members map[int32]*sum
}

// sum has 128 bits, since legs that need no funds can pay 2⁶² back and forth.
type sum struct {
	high, low uint64
	payments  uint64
}

func (s *sum) add(other sum) {
	var carry uint64
	s.low, carry = bits.Add64(s.low, other.low, 0)
	s.high, s.payments = s.high+other.high+carry, s.payments+other.payments
}

func sumOf(amount int64) sum { return sum{uint64(amount >> 63), uint64(amount), 1} }

// NewSums gives empty ones.
func (n *Netting) NewSums() Sums { return Sums{n, map[int32]*sum{}} }

func (s Sums) of(place int32) *sum {
	own := s.members[place]
	if own == nil {
		own = new(sum)
		s.members[place] = own
	}
	return own
}

// Add counts one entry's postings. It goes by the credited side, which names the other in every payment.
// That leaves out issues, redemptions, payments within a member, and the settlement of an earlier cycle, which names no other side.
func (s Sums) Add(postings []Posting) {
	for _, p := range postings {
		if p.Amount <= 0 || p.Counterparty == nil {
			continue
		}
		payer, isMember := s.netting.owners[*p.Counterparty]
		for i := uint64(0); isMember && i <= uint64(p.More); i++ {
			if payee, isMember := s.netting.owners[p.Account+i]; isMember && payee != payer {
				s.of(payer).add(sumOf(-p.Amount))
				s.of(payee).add(sumOf(p.Amount))
			}
		}
	}
}

// Merge adds the sums of other entries.
func (s Sums) Merge(other Sums) {
	for place, own := range other.members {
		s.of(place).add(*own)
	}
}

// Position is what a member was paid by the others, less what it paid them.
type Position struct {
	Member string `json:"member"`
	Net    int64  `json:"net"`
	// Payments counts those in both directions.
	Payments uint64 `json:"payments"`
}

// Positions are those of the members that paid or were paid, by name. They sum to zero.
func (s Sums) Positions() ([]Position, error) {
	positions := []Position{}
	for place, own := range s.members {
		name, net := s.netting.members[place].name, int64(own.low)
		if own.high != uint64(net>>63) || net == math.MinInt64 {
			return nil, fmt.Errorf("the position of %s does not fit in 64 bits; net a shorter range", name)
		}
		positions = append(positions, Position{name, net, own.payments})
	}
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Compare(a.Member, b.Member) })
	return positions, nil
}

// Legs settle positions in pairs: a debtor pays a creditor in the asset of settlement, and gets as much of the clearing asset back.
// So what the cycle did to the clearing accounts is undone, and there are fewer pairs than members. Each leg names its asset and payee.
func (n *Netting) Legs(positions []Position) (Legs, error) {
	if n.settleIn == nil {
		return nil, nil
	}
	var debtors, creditors []Position
	for _, p := range positions {
		if p.Net == 0 {
			continue
		}
		m := n.byName[p.Member]
		if err := cmp.Or(m.clearing.check(m.name, n.asset), m.money.check(m.name, *n.settleIn)); err != nil {
			return nil, err
		}
		if p.Net < 0 {
			debtors = append(debtors, p)
		} else {
			creditors = append(creditors, p)
		}
	}
	var legs Legs
	for len(debtors) > 0 {
		amount, debtor, creditor := min(-debtors[0].Net, creditors[0].Net), n.byName[debtors[0].Member], n.byName[creditors[0].Member]
		legs = append(legs,
			Transfer{From: debtor.money.number, To: creditor.money.number, Amount: amount, Payee: creditor.name, Asset: *n.settleIn},
			Transfer{From: creditor.clearing.number, To: debtor.clearing.number, Amount: amount, Payee: debtor.name, Asset: n.asset})
		if debtors[0].Net += amount; debtors[0].Net == 0 {
			debtors = debtors[1:]
		}
		if creditors[0].Net -= amount; creditors[0].Net == 0 {
			creditors = creditors[1:]
		}
	}
	if len(legs) > MaxLegs {
		return nil, fmt.Errorf("the cycle needs %d legs, and one command has at most %d", len(legs), MaxLegs)
	}
	return legs, nil
}

// CheckChosen refuses a chosen account that no member could settle with. It follows the last Add.
func (n *Netting) CheckChosen() error {
	found := 0
	for _, m := range n.members {
		if m.clearing.chosen > 1 || m.money.chosen > 1 {
			return fmt.Errorf("two of the chosen accounts are %s's in one asset", m.name)
		}
		found += m.clearing.chosen + m.money.chosen
	}
	if found < len(slices.Compact(slices.Clone(n.chosen))) {
		return fmt.Errorf("one of the chosen accounts %v is not open, is issuing, or holds another asset", n.chosen)
	}
	return nil
}

// ErrSeveralAccounts means that nothing says which of a member's accounts the legs should use.
var ErrSeveralAccounts = errors.New("choose the one to settle with")

func (c choice) check(member, asset string) error {
	switch name := cmp.Or(asset, "the unnamed asset"); {
	case c.chosen == 1 || c.open == 1:
		return nil
	case c.open == 0:
		return fmt.Errorf("%s has no account in %s to settle with", member, name)
	default:
		return fmt.Errorf("%s has %d accounts in %s: %w", member, c.open, name, ErrSeveralAccounts)
	}
}
