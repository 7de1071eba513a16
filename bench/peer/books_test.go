package peer

import (
	"testing"

	"tally/internal/testing/lab/load"
	"tally/ledger"
)

func TestAPeersLedgerBooksEachTransferOfABatch(t *testing.T) {
	b := openBooks(10)
	var batch []byte
	for i, amount := range []int64{5, 1 << 50, 7} {
		batch = appendOffer(batch, load.Offer{Command: ledger.Transfer{From: 1, To: 2, Amount: amount}.Encode(), Attachment: make([]byte, 500*i)})
	}
	b.apply(batch)
	payer, _ := b.ledger.Account(1)
	payee, _ := b.ledger.Account(2)
	if moved := (payee.Balance - payer.Balance) / 2; moved != 12 {
		t.Errorf("the transfers moved %d", moved)
	}
}
