package peer

import (
	"encoding/binary"
	"fmt"
	"time"

	"tally/internal/testing/lab/load"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

const issuer = "payer"

// appendOffer adds a command to a batch: its id, two lengths, and the command with its attachment.
func appendOffer(batch []byte, offer load.Offer) []byte {
	batch = append(batch, offer.ID[:]...)
	batch = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(batch, uint32(len(offer.Command))), uint32(len(offer.Attachment)))
	return append(append(batch, offer.Command...), offer.Attachment...)
}

// books is Tally's ledger as a library's state machine. It does only the ledger's own step: it remembers
// no ids, hashes no entries, and stores no results. Nil is a state machine that does nothing.
type books struct {
	ledger   *ledger.Ledger
	step     machine.Step
	commands [][]byte
}

// openBooks funds the lab's accounts, which every node does by itself before the load.
func openBooks(accounts uint64) *books {
	if accounts == 0 {
		return nil
	}
	b := &books{ledger: ledger.New(issuer), step: machine.Step{Time: time.Now().UnixMilli()}}
	b.ledger.Begin(machine.Terms{Version: b.ledger.Version(), Time: b.step.Time})
	b.execute(ledger.Open{Account: accounts, Issuing: true}.Encode())
	for _, open := range load.Opens(0, accounts, accounts, "") {
		b.execute(open.Encode())
	}
	return b
}

func (b *books) apply(batch []byte) {
	const header = len(verify.ID{}) + 8
	if b == nil {
		return
	}
	for b.commands = b.commands[:0]; len(batch) >= header; {
		end := header + int(binary.BigEndian.Uint32(batch[header-8:]))
		b.commands, batch = append(b.commands, batch[header:end]), batch[end+int(binary.BigEndian.Uint32(batch[header-4:])):]
	}
	b.ledger.Prefetch(b.commands)
	for _, command := range b.commands {
		b.execute(command)
	}
}

// execute stops the node at a result that the load never earns, since refusing would be less work than Tally's.
func (b *books) execute(command []byte) {
	b.step.Index, b.step.Lines = b.step.Index+1, b.step.Lines[:0]
	result, err := ledger.ParseResult(b.ledger.Execute(&b.step, issuer, command))
	if err != nil || result.Code != ledger.OK && result.Code != ledger.Overdraft {
		panic(fmt.Sprintf("the ledger answered %x with %v (%v)", command, result.Code, err))
	}
}
