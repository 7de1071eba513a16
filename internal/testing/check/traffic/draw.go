package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tally/internal/testing/check/spec"
)

const (
	issuing, vault, issuingEuros = 1, 2, 3
	ofAlice, ofBob               = 100, 200 // the first of each one's accounts
	ofClerk                      = 300      // two that pay and two that are paid, which nobody else uses
	euros                        = 50       // is added to those for their accounts in that asset
	accountsEach                 = 6
	unopened, laterOpens         = 1000, 120 // accounts that clients open during the run
	firstClaim, claimMemoSize    = 1 << 63, 41
)

// sent is a ledger command that later ones may refer to.
type sent struct {
	spec.Command
	user  *User
	index uint64 // of its receipt
}

// recent keeps the last few of something. Its zero value gives zero values.
type recent[T any] []T

func (r *recent[T]) add(item T, most int) { *r = append((*r)[max(0, len(*r)+1-most):], item) }

func (r recent[T]) any() (item T) {
	if len(r) > 0 {
		item = anyOf(r...)
	}
	return item
}

func oneIn(n int) bool { return rand.IntN(n) == 0 }

func anyAsset() string { return anyOf("EUR", "EUR", "EUR", "USD", "eur") }

func laterAccount() uint64 { return unopened + rand.Uint64N(laterOpens) }

func anyAccount() uint64 {
	if oneIn(15) {
		return laterAccount()
	}
	return anyOf[uint64](ofAlice, ofBob) + anyOf[uint64](0, 0, 0, euros) + rand.Uint64N(accountsEach)
}

// drawLeg is mostly a payment that the user may make. Balances are small, so that the order decides which are overdrafts.
func (t *Traffic) drawLeg(user *User) spec.Leg {
	own, other := uint64(ofAlice), uint64(ofBob)
	if user == t.Bob {
		own, other = other, own
	}
	if oneIn(6) {
		own, other = other, own // which takes a mandate
	}
	asset := anyOf[uint64](0, 0, 0, euros)
	leg := spec.Leg{From: own + asset + rand.Uint64N(accountsEach), To: anyOf(own, other, other) + asset + rand.Uint64N(accountsEach), Amount: rand.Int64N(500)}
	switch rand.IntN(25) {
	case 0:
		leg.To = anyAccount()
	case 1:
		leg.From = laterAccount()
	case 2, 3:
		leg.Payee = anyOf("alice", "bob", "alice", "bob", "no name")
	case 4, 5:
		leg.In = anyAsset()
	}
	return leg
}

// drawCommand makes a ledger command, and says who sends it.
func (t *Traffic) drawCommand() (*User, spec.Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch rand.IntN(80) {
	case 0:
		return t.Admin, drawHuge()
	case 1:
		return t.drawClaim()
	case 2, 3, 4, 5:
		if s := t.refused.any(); s.user != nil {
			return t.users[s.user.Name], drawRetry(s)
		}
	case 10, 11:
		return anyOf(t.Admin, t.Admin, t.Admin, t.Bob), t.drawCycle()
	case 6:
		return t.drawApprover()
	case 7, 8, 9:
		if s := t.waiting.any(); s.user != nil {
			return anyOf(t.Alice, t.Bob, t.Alice, t.Bob, t.Admin), drawVerdict(s)
		}
	}
	user := anyOf(t.Alice, t.Bob)
	c := spec.Command{Op: spec.OpTransfer, Leg: t.drawLeg(user)}
	switch kind := rand.IntN(100); {
	case kind < 30:
		c.Plain = true
	case kind < 55:
	case kind < 61:
		c = spec.Command{Op: spec.OpLegs, Legs: t.drawLegs(user)}
	case kind < 67:
		c.Op, c.Number = spec.OpHold, anyOf(rand.Int64N(300), rand.Int64N(2500))
	case kind < 73:
		user, c = t.drawSettlement(user)
	case kind < 76:
		c = spec.Command{Op: spec.OpMandate, Account: c.From, Name: anyOf("alice", "bob"), Number: anyOf(0, rand.Int64N(3000), rand.Int64N(3000))}
	case kind < 82:
		paid := anyOf(t.referenced, t.referenced, t.sampled).any()
		c = spec.Command{Op: spec.OpReturn, Leg: paid.Leg, Number: 1 + rand.Int64N(1+max(paid.Amount, 0))}
		if paid.user != nil {
			c.Name, c.Earlier = paid.user.Name, *paid.Under
		}
	case kind < 88:
		if again := t.anyBooked(); again.user != nil {
			again.Amount += anyOf[int64](0, 0, 0, 1)
			again.Payee = anyOf("", again.Payee)
			if oneIn(4) {
				again.Under = &spec.Reference{Text: again.Under.Text, Date: anyOf(spec.NoDate, time.Now().UnixMilli())}
			}
			return anyOf(again.user, again.user, again.user, user), again.Command
		}
	case kind < 91:
		c = spec.Command{Op: spec.OpOpen, Plain: oneIn(2), Account: laterAccount(), Count: 1, Flag: oneIn(12), Asset: anyOf("", "EUR"), Leg: c.Leg}
		c.Amount = anyOf[int64](0, 0, 2)
	default:
		c = drawControl()
		user = anyOf(t.Admin, t.Admin, t.Admin, t.Admin, user)
	}
	if c.Op != spec.OpOpen && oneIn(20) {
		c.In = anyAsset()
	}
	if !c.Plain && !oneIn(3) {
		date := time.Now().UnixMilli()
		if oneIn(60) {
			date = anyOf(0, spec.NoDate, spec.NoDate, date-60_000, date+25*time.Hour.Milliseconds())
		} else if oneIn(5) {
			date = spec.NoDate
		}
		c.Under = &spec.Reference{Text: fmt.Sprintf("Nº %x", rand.Uint64()), Date: date}
	}
	return user, c
}

// drawRetry tries a refused reference again, mostly for less. It names that refusal, which may not be the last, or another.
func drawRetry(s sent) spec.Command {
	s.After, s.Amount = anyOf(s.index, s.index, s.index, s.After, 0), anyOf(s.Amount, 1, 1)
	return s.Command
}

// drawApprover sets or removes that of each client's last account, or of the euros. No command that a schedule needs booked is from those.
func (t *Traffic) drawApprover() (*User, spec.Command) {
	c := spec.Command{Op: spec.OpApprover, Under: &spec.Reference{Text: fmt.Sprintf("rule %x", rand.Uint64()), Date: time.Now().UnixMilli()}}
	if !oneIn(4) {
		c.Name, c.Amount, c.Number = anyOf("alice", "bob", "alice", "bob", "alise"), rand.Int64N(300), 1+rand.Int64N(5000)
	}
	user := anyOf(t.Alice, t.Bob, t.Admin)
	c.Account = map[*User]uint64{t.Alice: ofAlice + accountsEach - 1, t.Bob: ofBob + accountsEach - 1, t.Admin: issuingEuros}[user]
	return user, c
}

// drawCycle prepares a cycle that mostly follows the last settled one, or settles one that was prepared of late.
// Its legs are the issuer's own payments, and some that take a mandate which it lacks.
func (t *Traffic) drawCycle() spec.Command {
	if p := t.prepared.any(); p.user != nil && oneIn(2) {
		under := &spec.Reference{Text: fmt.Sprintf("cycle %x", rand.Uint64()), Date: time.Now().UnixMilli()}
		return spec.Command{Op: spec.OpSettle, Account: p.Account, Last: p.Last, Prepared: p.index, Under: under}
	}
	since := t.settledUntil + anyOf[uint64](0, 0, 0, 1)
	c := spec.Command{Op: spec.OpPrepare, Account: since, Last: since + rand.Uint64N(9)}
	for range rand.IntN(3) {
		c.Legs = append(c.Legs, spec.Leg{From: anyOf[uint64](issuing, issuing, issuingEuros, ofBob), To: anyAccount(), Amount: rand.Int64N(30)})
	}
	return c
}

// drawVerdict approves a command that has waited, approves one that differs, or rejects it.
func drawVerdict(s sent) spec.Command {
	if oneIn(5) {
		return spec.Command{Op: spec.OpReject, Account: s.index}
	}
	s.Approves, s.After, s.Turn, s.Amount = &spec.Approval{Entry: s.index, Submitter: s.user.Name}, 0, nil, s.Amount+anyOf[int64](0, 0, 0, 0, 1)
	return s.Command
}

// drawHuge pays or holds the most that one command may, or one more. What the vault is paid, it pays back in drawControl.
func drawHuge() spec.Command {
	leg := spec.Leg{From: issuing, To: vault, Amount: 1<<62 + rand.Int64N(2)}
	first, second := leg, leg
	first.Amount, second.Amount = 1<<61, leg.Amount-1<<61
	return anyOf(
		spec.Command{Op: spec.OpTransfer, Plain: oneIn(2), Leg: leg},
		spec.Command{Op: spec.OpLegs, Legs: []spec.Leg{first, second}},
		spec.Command{Op: spec.OpHold, Leg: leg, Number: rand.Int64N(300)},
	)
}

// drawClaim is an open that only its memo tells from a claim, or the start of a file, after which a claim is denied. Alice begins none.
func (t *Traffic) drawClaim() (*User, spec.Command) {
	if oneIn(5) {
		return anyOf(t.Admin, t.Bob), spec.Command{Op: spec.OpBeginFile, Account: rand.Uint64N(4), Count: anyOf[uint32](1, 1, 2)}
	}
	return anyOf(t.Admin, t.Admin, t.Alice, t.Bob), spec.Command{Op: spec.OpOpen, Plain: !oneIn(6), Account: firstClaim + rand.Uint64N(2000), Count: 1}
}

// drawLegs is a few payments, or a cycle whose legs are far larger than the funds.
func (t *Traffic) drawLegs(user *User) (legs []spec.Leg) {
	for range 1 + rand.IntN(4) {
		legs = append(legs, t.drawLeg(user))
	}
	if oneIn(2) {
		there := legs[0]
		there.Amount, there.Payee = anyOf[int64](1e6, 1e6, math.MaxInt64/2+1), ""
		for range anyOf(1, 1, 1+rand.IntN(40)) {
			legs = append(legs, there, spec.Leg{From: there.To, To: there.From, Amount: there.Amount - rand.Int64N(3)})
		}
	}
	return legs
}

func (t *Traffic) drawSettlement(user *User) (*User, spec.Command) {
	hold := t.holds.any()
	c := spec.Command{Op: anyOf(spec.OpPost, spec.OpVoid), Account: hold.index, Number: 1 + rand.Int64N(max(hold.Amount, 0)+50)}
	if hold.Under != nil && !oneIn(4) {
		c.Account, c.Earlier.Text, c.Name = 0, hold.Under.Text, anyOf("", hold.user.Name)
	}
	if hold.user == nil {
		return user, c
	}
	return anyOf(hold.user, hold.user, hold.user, user, t.Admin), c
}

// drawControl is a command that only the issuer may give.
func drawControl() spec.Command {
	first := unopened + 10*rand.Uint64N(laterOpens/10)
	return anyOf(
		spec.Command{Op: spec.OpLimit, Account: anyAccount(), Number: rand.Int64N(600) - 10},
		spec.Command{Op: spec.OpFreeze, Account: anyAccount(), Flag: oneIn(12)},
		spec.Command{Op: spec.OpFreeze, Account: laterAccount(), Flag: oneIn(3)},
		spec.Command{Op: spec.OpClose, Account: laterAccount()},
		spec.Command{Op: spec.OpReserve, Account: first, Last: first + anyOf[uint64](9, 9, 14), Name: anyOf("alice", "bob"), Flag: oneIn(2)},
		spec.Command{Op: spec.OpTransfer, Plain: oneIn(2), Leg: spec.Leg{From: anyOf[uint64](issuing, issuingEuros), To: anyAccount(), Amount: 20}},
		spec.Command{Op: spec.OpTransfer, Plain: oneIn(2), Leg: spec.Leg{From: vault, To: issuing, Amount: math.MaxInt64 / 3}},
		spec.Command{Op: spec.OpDefine, Asset: anyOf("", anyAsset()), Decimals: anyOf[uint8](2, 2, 0, 19)},
		drawOpenForAnother(),
		spec.Command{Op: spec.OpNote, Name: "a note"},
	)
}

func drawOpenForAnother() spec.Command {
	c := spec.Command{Op: spec.OpOpen, Plain: oneIn(3), Account: laterAccount(), Count: 1, Name: anyOf("alice", "alise", "al")}
	c.ToBeInvited = !c.Plain && oneIn(3)
	return c
}

// anyBooked gives a referenced command of any age, with its user of today. It needs mu.
func (t *Traffic) anyBooked() sent {
	s := anyOf(t.referenced, t.longAgo, t.sampled).any()
	if s.user != nil {
		s.user = t.users[s.user.Name]
	}
	return s
}

// note keeps a command for later ones to refer to.
func (t *Traffic) note(s sent, code spec.Code) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.Approves != nil { // From here on it stands for the command that it approves.
		s.user, s.Approves = t.users[s.Approves.Submitter], nil
	}
	if code == spec.Waiting {
		t.waiting.add(s, 3)
	}
	if code != spec.OK {
		if s.Under != nil && code != spec.Duplicate {
			t.refused.add(s, 10)
		}
		return
	}
	switch s.Op {
	case spec.OpHold:
		t.holds.add(s, 8)
	case spec.OpPrepare:
		t.prepared.add(s, 2)
	case spec.OpSettle:
		t.settledUntil = s.Last
	default:
	}
	if s.Under != nil {
		t.referenced.add(s, 40)
		t.longAgo.add(s, 1500)
		if oneIn(20) { // few enough that each is sent again, and returned, several times
			t.sampled.add(s, 1500)
		}
	}
}
