package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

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

func TestALostPackHidesNothingBeforeOrAfterIt(t *testing.T) {
	t.Parallel()
	const pack = 4096
	c, archive := startPruningAfter(t, 10*time.Second) // A node's index answers for as long as it has the ids.
	admin := c.Client("admin")
	book := func(command ledger.Command) uint64 { return logtest.Must(admin.Book(c.Context(), command, "")).Index }
	book(ledger.Open{Account: 1, Issuing: true})
	book(ledger.Open{Account: 2, Amount: 5, From: 1})
	until := time.Now().Add(time.Second)
	logtest.Must(admin.BalanceAt(c.Context(), 2, client.Point{Time: until})) // It waits until the log is past that time.
	next := book(ledger.Transfer{From: 1, To: 2, Amount: 1})
	c.Fill(pack, 0)
	lost := book(ledger.Transfer{From: 1, To: 2, Amount: 1}) / pack * pack
	for range 35 { // The index goes in large parts.
		c.Fill(2000, 0)
	}
	filled := logtest.Must(admin.Certificate(c.Context(), client.Freshness{Barrier: true}))
	c.Await(func() error {
		if c.Fill(1, 0); logtest.Must(admin.Certificate(c.Context(), client.Freshness{})).Forgotten <= filled.Time {
			return errors.New("the voters still have the ids")
		}
		return nil
	})
	c.Prune(filled.Size+pack, c.Voters...)
	for _, n := range c.Voters {
		n.Stop()
	}
	for _, path := range logtest.Must(filepath.Glob(filepath.Join(archive, "*", "packs", "*", fmt.Sprintf("%020d.*", lost)))) {
		testkit.Must(t, os.Remove(path))
	}
	for _, n := range c.Voters {
		n.Start()
	}
	c.Fill(1, 0)
	if _, err := admin.Entry(c.Context(), lost, client.Freshness{}); err == nil {
		t.Fatal("the pack is not lost")
	}
	for _, end := range []client.Point{{Index: next}, {Time: until}} {
		if s, err := admin.Statement(c.Context(), client.StatementQuery{Account: 2, Until: &end}, client.Freshness{}, nil); err != nil || s.Closing != 5 {
			t.Errorf("until %v: %+v, %v", end, s, err)
		}
	}
	later := book(ledger.Transfer{From: 1, To: 2, Amount: 1})
	if page, err := admin.History(c.Context(), client.HistoryQuery{Account: 2}, client.Freshness{Barrier: true}); err != nil || page.Movements[0].Index != later || page.Next == nil {
		t.Errorf("the history's first page: %+v, %v", page, err)
	}
	settings, reached := c.ClientConfig("admin"), uint64(0)
	settings.Patience = time.Millisecond
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	for batch, err := range reader.Tail(c.Context(), client.TailQuery{Until: &later}) {
		if err != nil && !errors.Is(err, client.ErrPruned) {
			t.Errorf("a tail does not name the loss: %v", err)
		}
		reached += uint64(len(batch.Results))
	}
	if reached != lost {
		t.Errorf("a tail ends at %d, and the loss begins at %d", reached, lost)
	}
}

func TestCancelledReadsOfAnArchiveThatHangsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	c, archive := startPruning(t)
	c.Prune(100, c.Voters[0])
	reader := c.Client("admin", c.Voters[0])
	logtest.Must(reader.Certificate(c.Context(), client.Freshness{}))
	defer hangParts(t, archive)()
	for range 30 {
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
				defer cancel()
				_, _ = reader.Entry(ctx, 50, client.Freshness{})
			})
		}
		reads.Wait()
	}
	ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	if _, err := reader.Certificate(ctx, client.Freshness{}); err != nil {
		t.Errorf("a read that needs no archive: %v", err)
	}
}
