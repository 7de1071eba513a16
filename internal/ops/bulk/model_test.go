package bulk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
)

const sender = "issuer"

// model is a log that saves each line of a file once, and the lines of a wave in any order.
type model struct {
	t          *testing.T
	seed       uint64
	random     *rand.Rand
	book       *ledger.Ledger
	step       machine.Step
	unreadable uint64       // an account whose funds are not told, unless it is zero
	allBusy    bool         // Short files stand for long ones.
	mandated   map[int]bool // the places of the debits under a mandate

	mu    sync.Mutex // for the plan's questions
	saved map[int]client.Receipt
	late  []int // what an interrupted run left on its way
}

func newModel(t *testing.T, seed uint64, setup []ledger.Command) *model {
	m := &model{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), book: ledger.New(sender), step: machine.Step{Time: 1}}
	m.book.Begin(machine.Terms{Version: m.book.Version(), Previous: 1, Time: 1})
	m.must(sender, setup...)
	return m
}

// accountWith opens 0, which issues, 1 with this balance, and 2.
func accountWith(balance int64) []ledger.Command {
	return []ledger.Command{ledger.Open{Issuing: true}, ledger.Open{Account: 1, Amount: balance}, ledger.Open{Account: 2}}
}

func debits(account uint64, count int, amount int64) []ledger.Command {
	return slices.Repeat([]ledger.Command{ledger.Transfer{From: account, To: 2, Amount: amount}}, count)
}

func referenced(text string, c ledger.Command) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: time.UnixMilli(1)}, Command: c}
}

func codeOf(r client.Receipt) ledger.Code { return logtest.Must(ledger.ParseResult(r.Result)).Code }

func (m *model) execute(submitter string, c ledger.Command) client.Receipt {
	m.step.Index++
	return client.Receipt{Index: m.step.Index, Result: slices.Clone(m.book.Execute(&m.step, submitter, c.Encode()))}
}

func (m *model) must(submitter string, commands ...ledger.Command) {
	for _, c := range commands {
		if code := codeOf(m.execute(submitter, c)); code != ledger.OK {
			m.t.Fatalf("%s: %v", ledger.Describe(c), code)
		}
	}
}

func (m *model) inOrder(commands []ledger.Command) (codes []ledger.Code) {
	for _, c := range commands {
		codes = append(codes, codeOf(m.execute(sender, c)))
	}
	return codes
}

func (m *model) ask(query []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return logtest.Must(m.book.Query(machine.Caller{Name: sender}, query))
}

func (m *model) plan(commands []ledger.Command) *plan {
	lines := make([]line, len(commands))
	for i, c := range commands {
		lines[i] = line{isLedgers: true, command: client.Command{Data: c.Encode()}}
	}
	p := newPlan(lines, false, m.step.Index+1, m.saved != nil)
	for _, moves := range p.moves {
		p.busy[moves.from] = p.busy[moves.from] || m.allBusy
	}
	if m.saved == nil {
		m.saved, m.late = map[int]client.Receipt{}, nil
	}
	p.funds = func(account uint64, debits []int64) (int64, error) {
		if account == m.unreadable && account != 0 {
			return 0, errors.New("no answer")
		}
		return narrow(debits, func(amount int64) (bool, error) { return m.ask(ledger.CoverQuery(account, amount))[0] == 1, nil })
	}
	p.spent = func(place int) (bool, error) {
		_, saved := m.saved[place]
		_, reference := ledger.Unwrap(commands[place])
		return saved || reference.Text != "" && m.ask(ledger.ReferenceQuery(sender, reference.Text))[0] == 1, nil
	}
	return p
}

// run is interrupted during a wave, counted from 0, unless that is negative.
func (m *model) run(commands []ledger.Command, interrupted int) [][]int {
	return m.follow(m.plan(commands), commands, interrupted)
}

func (m *model) follow(p *plan, commands []ledger.Command, interrupted int) (waves [][]int) {
	_ = p.follow(func(wave []int) error {
		arriving := slices.Concat(wave, m.late)
		m.random.Shuffle(len(arriving), func(a, b int) { arriving[a], arriving[b] = arriving[b], arriving[a] })
		m.late = nil
		for _, place := range arriving {
			if _, saved := m.saved[place]; !saved && (len(waves) == interrupted || !slices.Contains(wave, place)) && m.random.IntN(2) == 0 {
				m.late = append(m.late, place)
			} else if !saved {
				m.saved[place] = m.execute(sender, commands[place])
			}
		}
		if len(waves) == interrupted {
			return errors.New("interrupted")
		}
		for _, place := range wave {
			p.outcomes[place] = outcome{saved: true, receipt: m.saved[place]}
		}
		waves = append(waves, wave)
		return nil
	})
	if len(p.overtaken) > 0 {
		m.t.Fatalf("seed %d: with no other sender, %v are taken for overtaken", m.seed, p.overtaken)
	}
	return waves
}

// want holds the results against these. Only a debit of the mandated account may be refused for another reason: its mandate
// refuses it too, if that has shrunk or is used up by then.
func (m *model) want(codes []ledger.Code) {
	m.t.Helper()
	mandate := func(code ledger.Code) bool { return code == ledger.Denied || code == ledger.OverLimit }
	for place, want := range codes {
		if got := codeOf(m.saved[place]); got != want && (got.Booked() || want.Booked() || !m.mandated[place] || !mandate(got) && !mandate(want)) {
			m.t.Fatalf("seed %d: line %d is %v, and in the file's order %v", m.seed, place, got, want)
		}
	}
}

// wantFileOrder holds the results of a file against those of its lines one at a time, with and without allBusy.
// It gives the waves with it if the seed is even.
func wantFileOrder(t *testing.T, seed uint64, setup, commands []ledger.Command) (waves [][]int) {
	t.Helper()
	want := newModel(t, seed, setup).inOrder(commands)
	for _, allBusy := range []bool{seed%2 == 1, seed%2 == 0} {
		m := newModel(t, seed, setup)
		m.allBusy = allBusy
		waves = m.run(commands, -1)
		m.want(want)
	}
	return waves
}

// overtake has two debits arrive in reverse, after another sender has taken the funds of one.
func overtake(t *testing.T) *plan {
	return newModel(t, 0, accountWith(4)).reversedAfter(ledger.Transfer{From: 1, To: 0, Amount: 2}, debits(1, 2, 2))
}

// reversedAfter has a wave arrive in reverse, behind a command that its plan has not seen.
func (m *model) reversedAfter(unseen ledger.Command, commands []ledger.Command) *plan {
	m.allBusy = true
	p := m.plan(commands)
	_ = p.follow(func(wave []int) error {
		m.must(sender, unseen)
		for _, place := range slices.Backward(wave) {
			p.outcomes[place] = outcome{saved: true, receipt: m.execute(sender, commands[place])}
		}
		return nil
	})
	return p
}
