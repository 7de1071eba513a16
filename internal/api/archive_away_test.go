package api_test

import (
	"bytes"
	"os"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

func TestADormantAccountIsFollowedWhileTheArchiveIsAway(t *testing.T) {
	t.Parallel()
	c, archive := startPruning(t)
	admin := c.Client("admin")
	book := func(command ledger.Command) uint64 { return logtest.Must(admin.Book(c.Context(), command, "")).Index }
	book(ledger.Open{Account: 1, Issuing: true})
	from := book(ledger.Open{Account: 2, Amount: 5, From: 1}) + 1
	c.Prune(from, c.Voters...)
	testkit.Must(t, os.Rename(archive, archive+".away"))

	paid := book(ledger.Transfer{From: 1, To: 2, Amount: 7})
	for posting, err := range admin.Movements(c.Context(), []uint64{2}, from) {
		if err != nil || posting.Index != paid || posting.Movements[2].Balance != 12 {
			t.Fatalf("%+v: %v", posting, err)
		}
		break
	}
	query := client.StatementQuery{Account: 2, Since: client.Point{Index: from}, Until: &client.Point{Index: paid + 1}}
	summary, err := admin.Statement(c.Context(), query, client.Freshness{}, nil)
	if err != nil || summary.Opening != 5 || summary.Closing != 12 || summary.Movements != 1 || !summary.Open {
		t.Errorf("%+v: %v", summary, err)
	}

	// A saved statement holds the movement before it, and an empty one takes its held amount from that.
	testkit.Must(t, os.Rename(archive+".away", archive))
	var file bytes.Buffer
	query.Proof = &file
	logtest.Must(admin.Statement(c.Context(), query, client.Freshness{}, nil))
	if saved, err := client.CheckStatement(admin.Trust().History().Genesis(), &file, nil); err != nil || saved != summary {
		t.Errorf("%+v: %v", saved, err)
	}
	if past, err := admin.BalanceAt(c.Context(), 2, client.Point{Index: paid}); err != nil || past.Balance != 5 {
		t.Errorf("%+v: %v", past, err)
	}
}
