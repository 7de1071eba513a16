package ledger_test

import (
	"fmt"
	"time"

	"tally/ledger"
	"tally/machine"
)

// A program sends these commands with client.Book. Here they go straight to a ledger, as they do inside each node.
func Example() {
	now := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)
	book := ledger.New("house")
	book.Begin(machine.Terms{Version: book.Version()})
	var index uint64
	submit := func(name string, command ledger.Command) {
		index++
		result, _ := ledger.ParseResult(book.Execute(&machine.Step{Index: index, Time: now.UnixMilli()}, name, command.Encode()))
		fmt.Printf("%s: %v\n", ledger.Describe(command), result.Code)
	}

	submit("house", ledger.Open{Account: 1, Asset: "EUR", Issuing: true})
	submit("house", ledger.Open{Account: 100, Asset: "EUR", Owner: "alice", Amount: 5000, From: 1})
	submit("bob", ledger.Open{Account: 200, Asset: "EUR"})

	invoice := ledger.Referenced{
		Reference: ledger.Reference{Text: "INV-17", Date: now},
		Command:   ledger.Transfer{From: 100, To: 200, Amount: 250, Payee: "bob"},
	}
	submit("alice", invoice)
	submit("alice", invoice)

	submit("alice", ledger.Referenced{
		Reference: ledger.Reference{Text: "ORDER-9", Date: now},
		Command:   ledger.Hold{From: 100, To: 200, Amount: 4000, Timeout: time.Hour},
	})
	submit("alice", ledger.Transfer{From: 100, To: 200, Amount: 1000})
	submit("alice", ledger.Post{Hold: ledger.HoldID{Reference: "ORDER-9"}, Amount: 3000})

	alice, _ := book.Account(100)
	fmt.Println("alice has", alice.Balance, alice.Asset)
	// Output:
	// open 1 in EUR as issuing: ok
	// open 100 in EUR for alice with 5000 from 1: ok
	// open 200 in EUR: ok
	// transfer 250 from 100 to 200 of bob, reference "INV-17": ok
	// transfer 250 from 100 to 200 of bob, reference "INV-17": duplicate
	// hold 4000 from 100 to 200 for 1h0m0s, reference "ORDER-9": ok
	// transfer 1000 from 100 to 200: overdraft
	// post 3000 of hold "ORDER-9": ok
	// alice has 1750 EUR
}
