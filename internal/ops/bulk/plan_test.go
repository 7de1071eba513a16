package bulk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/ledger"
)

func randomFunding(random *rand.Rand) []ledger.Command {
	commands := make([]ledger.Command, 40)
	for i := range commands {
		account, other := 2+random.Uint64N(3), 2+random.Uint64N(3) // Account 4 is not open at first.
		credit := ledger.Transfer{From: 1, To: account, Amount: random.Int64N(40)}
		var c ledger.Command = ledger.Transfer{From: account, To: 9, Amount: 1 + random.Int64N(9)}
		if random.IntN(4) == 0 {
			rare := []ledger.Command{
				credit, credit, ledger.Legs{credit}, ledger.Transfer{From: other, To: account, Amount: 7}, ledger.Open{Account: account, From: 1, Amount: credit.Amount},
				ledger.Transfer{From: 1, To: account, Amount: 20, Payee: "another"},
			}
			c = rare[random.IntN(len(rare))]
		}
		commands[i] = c
	}
	return commands
}

func TestDebitsKeepTheirResultsWhetherACreditIsBookedRefusedOrWasSavedBefore(t *testing.T) {
	setup := []ledger.Command{ledger.Open{Issuing: true}, ledger.Open{Account: 1, Amount: 90}, ledger.Open{Account: 2, Count: 2, Amount: 8}, ledger.Open{Account: 9}}
	for seed := range uint64(1000) {
		commands := randomFunding(rand.New(rand.NewPCG(seed, 0)))
		want := newModel(t, seed, setup).inOrder(commands)
		for _, allBusy := range []bool{true, false} {
			m := newModel(t, seed, setup)
			m.allBusy = allBusy
			m.run(commands, int(seed%8))
			m.run(commands, -1)
			m.want(want)
		}
	}
}

// Account 2 is another's, under a mandate, and starts overdrawn beyond its limit.
func randomLine(random *rand.Rand) ledger.Command {
	account, other, amount := 1+random.Uint64N(3), 1+random.Uint64N(5), 1+random.Int64N(9)
	if random.IntN(4) > 0 {
		return ledger.Transfer{From: account, To: 9, Amount: amount}
	}
	rare := []ledger.Command{
		ledger.Transfer{From: 0, To: account, Amount: 6 * amount}, ledger.Transfer{From: 0, To: account, Amount: 3 * amount},
		ledger.Transfer{From: account, To: other, Amount: amount}, ledger.Transfer{From: other, To: account, Amount: amount},
		ledger.Transfer{From: account, To: 9, Amount: 5 * amount}, ledger.Transfer{From: account, To: 9, Amount: amount, Payee: "another"},
		ledger.Open{Account: other, From: account, Amount: amount - 1}, ledger.Legs{{From: account, To: other, Amount: amount}},
		ledger.Hold{From: account, To: 9, Amount: amount, Timeout: time.Hour}, ledger.Void{Hold: ledger.HoldID{Reference: fmt.Sprint(random.IntN(20))}},
		ledger.Limit{Account: account, Credit: 2 * amount}, ledger.Freeze{Account: other, Frozen: amount < 3},
	}
	return rare[random.IntN(len(rare))]
}

func TestFilesThatOverlapAndAreInterruptedHaveTheResultsOfTheirOrder(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var bills []ledger.Command
		for i := range 60 {
			bill := randomLine(random)
			if random.IntN(3) > 0 {
				bill = referenced(fmt.Sprint(i), bill)
			}
			bills = append(bills, bill)
		}
		balance, mandate := random.Int64N(60), 1+random.Int64N(120)
		start := func() *model {
			m := newModel(t, seed, []ledger.Command{
				ledger.Open{Issuing: true}, ledger.Open{Account: 1, Amount: balance}, ledger.Open{Account: 2, Owner: "ann"}, ledger.Open{Account: 9},
				ledger.Limit{Account: 2, Credit: 10},
			})
			m.must("ann", ledger.Transfer{From: 2, To: 9, Amount: 10}, ledger.Mandate{Account: 2, Name: sender, Limit: mandate})
			m.must(sender, ledger.Limit{Account: 2})
			return m
		}
		m, plain := start(), start()
		m.unreadable, m.allBusy = random.Uint64N(12), seed%2 == 0
		for range 3 {
			file := slices.Clone(bills[random.IntN(20) : 30+random.IntN(31)])
			if random.IntN(3) == 0 {
				random.Shuffle(len(file), func(a, b int) { file[a], file[b] = file[b], file[a] })
			}
			m.saved, m.mandated = nil, map[int]bool{}
			for place, c := range file {
				moves := movesOf(line{isLedgers: true, command: client.Command{Data: c.Encode()}}, false)
				m.mandated[place] = moves.debits && moves.from == 2
			}
			for range random.IntN(4) {
				m.run(file, random.IntN(12))
			}
			m.run(file, -1)
			m.want(plain.inOrder(file))
			for account := range uint64(10) {
				got, _ := m.book.Account(account)
				if want, _ := plain.book.Account(account); got.Balance != want.Balance || got.Held != want.Held {
					t.Fatalf("seed %d: account %d is %+v, want %+v", seed, account, got, want)
				}
			}
		}
	}
}

func TestDebitsTravelTogetherAfterOneThatTheFundsDoNotDecide(t *testing.T) {
	commands := slices.Concat(debits(1, 1, 100), debits(1, 1, 120), debits(1, 100, 1))
	if waves := wantFileOrder(t, 0, accountWith(200), commands); len(waves) != 2 {
		t.Errorf("the waves are %v", waves)
	}
}

func TestAPayrollTakesFewWavesHoweverItFundsItsBranches(t *testing.T) {
	const branches = 20
	type part = []ledger.Command
	fund := func(branch uint64, amount int64) part {
		return part{ledger.Transfer{From: 0, To: branch, Amount: amount}}
	}
	hold := func(branch uint64) ledger.Command {
		return ledger.Hold{From: 0, To: branch, Amount: 99, Timeout: time.Hour}
	}
	for name, c := range map[string]struct {
		waves  int
		branch func(b uint64) part
	}{
		"transfer": {2, func(b uint64) part { return slices.Concat(fund(b, 99), debits(b, 99, 1)) }},
		"open": {2, func(b uint64) part {
			return slices.Concat(part{ledger.Open{Account: 100 + b, Amount: 99}}, debits(100+b, 99, 1))
		}},
		"beyond":   {2, func(b uint64) part { return slices.Concat(fund(b, 99), debits(b, 1, 500), debits(b, 99, 1)) }},
		"short":    {3, func(b uint64) part { return slices.Concat(fund(b, 200), debits(b, 2, 120), debits(b, 80, 1)) }},
		"clearing": {2 * branches, func(uint64) part { return slices.Concat(fund(1, 99), debits(1, 99, 1)) }},
		"limit": {2 * branches, func(b uint64) part {
			return slices.Concat(part{ledger.Limit{Account: b, Credit: 99}}, debits(b, 99, 1))
		}},
		"legs": {2 * branches, func(b uint64) part {
			return slices.Concat(part{ledger.Legs{{From: 0, To: b, Amount: 99}}}, debits(b, 99, 1))
		}},
		"return": {2 * branches, func(b uint64) part {
			return slices.Concat(fund(b, 20), debits(b, 14, 1), part{ledger.Transfer{From: b, To: 0, Amount: 6}})
		}},
		"post": {3 * branches, func(b uint64) part {
			return slices.Concat(part{referenced(fmt.Sprint(b), hold(b)), ledger.Post{Hold: ledger.HoldID{Reference: fmt.Sprint(b)}, Amount: 99}}, debits(b, 99, 1))
		}},
	} {
		var commands part
		for b := range uint64(branches) {
			commands = append(commands, c.branch(10+b)...)
		}
		if waves := wantFileOrder(t, 1, append(accountWith(0), ledger.Open{Account: 10, Count: branches}), commands); len(waves) != c.waves {
			t.Errorf("%s: it took %d waves, want %d", name, len(waves), c.waves)
		}
	}
}

func TestFundsThatCannotBeReadAreAskedForSeldom(t *testing.T) {
	m, asked := newModel(t, 0, accountWith(1000)), 0
	p := m.plan(debits(1, 200, 1))
	funds := p.funds
	p.funds = func(account uint64, amounts []int64) (int64, error) {
		if asked++; asked == 1 {
			return 0, errors.New("no answer")
		}
		return funds(account, amounts)
	}
	if waves := m.follow(p, debits(1, 200, 1), -1); asked != 2 || len(waves) != maxChunkWaves+1 {
		t.Errorf("it asked %d times in %d waves", asked, len(waves))
	}
}

func TestADebitThatLosesItsFundsToALaterOneIsNamed(t *testing.T) {
	if p := overtake(t); !slices.Equal(p.overtaken, []int{0}) {
		t.Errorf("the lines that are named are %v", p.overtaken)
	}
}

func TestADebitThatIsDeniedBehindALaterOneIsNamedOnlyIfItLostItsMandate(t *testing.T) {
	for _, c := range []struct {
		unseen ledger.Command
		named  []int
	}{
		{ledger.Transfer{From: 3, To: 0, Amount: 2}, []int{0}},
		{ledger.Freeze{Account: 1, Frozen: true}, nil}, // the first line's payee
	} {
		m := newModel(t, 0, append(accountWith(0), ledger.Open{Account: 3, Owner: "ann", Amount: 100}))
		m.must("ann", ledger.Mandate{Account: 3, Name: sender, Limit: 4})
		p := m.reversedAfter(c.unseen, []ledger.Command{ledger.Transfer{From: 3, To: 1, Amount: 2}, ledger.Transfer{From: 3, To: 2, Amount: 2}})
		if code := codeOf(p.outcomes[0].receipt); code != ledger.Denied || !slices.Equal(p.overtaken, c.named) {
			t.Errorf("after %s, the first line is %v, and %v are named", ledger.Describe(c.unseen), code, p.overtaken)
		}
	}
}

func TestADeniedDebitIsNotNamedByFundsThatCannotBeRead(t *testing.T) {
	p := newModel(t, 0, accountWith(1000)).plan(debits(1, 2, 1))
	p.funds = func(uint64, []int64) (int64, error) { return 0, errors.New("no answer") }
	if p.noteDenied([]int{0, 1}, []int{0}); p.overtaken != nil {
		t.Errorf("the lines that are named are %v", p.overtaken)
	}
}

func TestSmallBranchesThatWaitForEachOtherGoSinglyOnlyAtFirst(t *testing.T) {
	const branches = 30
	for name, fund := range map[string]func(b uint64) ledger.Command{
		"legs":  func(b uint64) ledger.Command { return ledger.Legs{{From: 0, To: b, Amount: 14}} },
		"limit": func(b uint64) ledger.Command { return ledger.Limit{Account: b, Credit: 14} },
		"post": func(b uint64) ledger.Command {
			return ledger.Post{Hold: ledger.HoldID{Reference: fmt.Sprint(b)}, Amount: 14}
		},
	} {
		var commands []ledger.Command
		setup := append(accountWith(0), ledger.Open{Account: 10, Count: branches})
		for b := uint64(10); b < 10+branches; b++ {
			setup = append(setup, referenced(fmt.Sprint(b), ledger.Hold{From: 0, To: b, Amount: 14, Timeout: time.Hour}))
			commands = append(append(commands, fund(b)), debits(b, 14, 1)...)
		}
		if waves := wantFileOrder(t, 1, setup, commands); len(waves) > 2*branches+manyDebits {
			t.Errorf("%s: it took %d waves", name, len(waves))
		}
	}
}

func TestADebitThatLosesItsFundsToOneThatSeemedBeyondThemIsNamed(t *testing.T) {
	m, commands := newModel(t, 0, accountWith(2)), slices.Concat(debits(1, 1, 2), debits(1, 1, 3))
	if p := m.reversedAfter(ledger.Transfer{From: 0, To: 1, Amount: 1}, commands); !slices.Equal(p.overtaken, []int{0}) {
		t.Errorf("the lines that are named are %v", p.overtaken)
	}
}

func TestNarrowedFundsDecideDebitsAsTheTrueOnesDoInFewQuestions(t *testing.T) {
	m := newModel(t, 0, nil)
	m.allBusy = true
	for seed := range uint64(1000) {
		random, commands := rand.New(rand.NewPCG(seed, 0)), make([]ledger.Command, 15)
		for i := range commands {
			commands[i] = ledger.Transfer{From: 1, To: 2, Amount: random.Int64N(1 << (30 + random.IntN(8)))}
		}
		has, p := random.Int64N(1<<37), m.plan(commands)
		var asked atomic.Int32
		all := p.ready([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
		p.funds = func(uint64, []int64) (int64, error) { return has, nil }
		want, _ := p.decided(all)
		p.funds = func(_ uint64, amounts []int64) (int64, error) {
			return narrow(amounts, func(amount int64) (bool, error) {
				asked.Add(1)
				return amount <= has, nil
			})
		}
		if got, _ := p.decided(all); !slices.Equal(got, want) || asked.Load() > 2*(probes+1) {
			t.Fatalf("seed %d: %d questions give the wave %v, want %v", seed, asked.Load(), got, want)
		}
	}
}
