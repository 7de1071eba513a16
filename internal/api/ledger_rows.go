package api

import (
	"fmt"
	"math"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/ledger"
	"tally/machine"
)

// rowReader reads the ledger's rows in a state that the node has left behind. The newest state only hints at where they are.
type rowReader struct {
	rows   state.Rows
	prove  bool
	proofs []*tallyv1.RowProof // of each row that was read, if prove is set
}

// read always makes the proof, since only that shows that the row is still the one which two voters confirmed.
func (r *rowReader) read(table string, at machine.Slot) ([]byte, error) {
	proof, err := r.rows.Prove(table, at)
	if r.prove {
		r.proofs = append(r.proofs, proofpb.FromRow(proof))
	}
	return proof.Row, err
}

// account gives nil if it was not open.
func (r *rowReader) account(number uint64, now ledger.Location, newest *replica.Replica) (*tallyv1.Account, error) {
	// Accounts never move, so one whose slot existed was open then.
	if now.Open && r.rows.Row(ledger.AccountsTable, now.Slot) != nil {
		account, err := ledger.Rows(r.read).Account(now.Slot)
		if err == nil && account.Number != number {
			err = errNoRowOf(number)
		}
		return proofpb.FromAccount(account), err
	}
	return nil, r.absence(number, now, newest)
}

func errNoRowOf(number uint64) error {
	return fmt.Errorf("this node cannot find the row of account %d", number)
}

// absence reads the row that shows it. The newest state is not confirmed, so even an absence that needs no proof must have one.
func (r *rowReader) absence(number uint64, now ledger.Location, newest *replica.Replica) error {
	tables := []string{ledger.GapsTable, ledger.NumbersTable}
	if now.Slot == math.MaxUint32 {
		slices.Reverse(tables)
	}
	for _, table := range tables {
		hint := now.Slot
		if table == ledger.NumbersTable {
			answer, _, _ := newest.Query(machine.Caller{}, ledger.NumbersQuery(number)) // With no hint, the search only takes longer.
			list, _ := ledger.ParseAnswer[ledger.Place](answer)
			hint = list.Slot
		}
		if at, found := r.rows.Find(table, hint, func(row []byte) bool { return ledger.ShowsAbsent(table, row, number) }); found {
			_, err := r.read(table, at)
			return err
		}
	}
	return fmt.Errorf("this node cannot find the gap of account %d", number)
}

// place finds the row of a hold or a mandate, or else the gap that its key lay in.
func (r *rowReader) place(key ledger.Key, now ledger.Place) (ledger.Place, error) {
	for _, present := range []bool{now.Present, !now.Present} {
		at, match := ledger.Place{Present: present}, key.InGap
		if present {
			match = key.Is
		}
		var found bool
		if at.Slot, found = r.rows.Find(at.Table(), now.Slot, match); found {
			return at, nil
		}
	}
	return ledger.Place{}, fmt.Errorf("this node can find neither the row of the key %x nor its gap", key)
}
