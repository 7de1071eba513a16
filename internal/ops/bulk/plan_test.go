package bulk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tally/client"
	"tally/ledger"
	"tally/machine"
)

func randomFunding(random *rand.Rand) []line {
	lines := make([]line, 40)
	for i := range lines {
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
		lines[i] = line{isLedgers: true, command: client.Command{Data: c.Encode()}}
	}
	return lines
}

func TestDebitsKeepTheirResultsWhetherACreditIsBookedRefusedOrWasSavedBefore(t *testing.T) {
	for seed := range uint64(1000) {
		lines := randomFunding(rand.New(rand.NewPCG(seed, 0)))
		codes := func(inOrder bool) []ledger.Code {
			book, step := ledger.New("issuer"), machine.Step{Time: 1}
			book.Begin(machine.Terms{Version: book.Version(), Previous: 1, Time: 1})
			run := func(command []byte) outcome {
				step.Index++
				return outcome{saved: true, receipt: client.Receipt{Index: step.Index, Result: slices.Clone(book.Execute(&step, "issuer", command))}}
			}
			for _, c := range []ledger.Open{{Issuing: true}, {Account: 1, Amount: 90}, {Account: 2, Count: 2, Amount: 8}, {Account: 9}} {
				run(c.Encode())
			}
			planOf := func(left []line) (plan, error) {
				known := map[uint64]*funds{}
				for number := uint64(1); number <= 4; number++ {
					known[number] = new(unknownFunds)
					if account, open := book.Account(number); open {
						known[number] = fundsOf(account)
					}
				}
				p := newPlan("issuer", newSchedule(inOrder, known), left, false)
				p.from = step.Index + 1
				return p, nil
			}
			log, codes := make([]outcome, len(lines)), make([]ledger.Code, len(lines))
			for _, waves := range []int{int(seed % 8), len(lines)} { // The first run is interrupted.
				outcomes := make([]outcome, len(lines))
				p, _ := planOf(lines)
				_ = p.follow(lines, outcomes, func(wave []int) error {
					if waves--; waves < 0 {
						return errors.New("interrupted")
					}
					for _, i := range slices.Backward(wave) {
						if !log[i].saved {
							log[i] = run(lines[i].command.Data)
						}
						outcomes[i] = log[i]
					}
					return nil
				}, planOf)
			}
			for i, o := range log {
				result, err := ledger.ParseResult(o.receipt.Result)
				if err != nil {
					t.Fatalf("seed %d: line %d: %v", seed, i, err)
				}
				codes[i] = result.Code
			}
			return codes
		}
		if got, want := codes(false), codes(true); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v, and in the file's order %v", seed, got, want)
		}
	}
}
