package client_test

import (
	"errors"
	"sync"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// Only the first 65,536 gaps have rows, so the later absences are proved by lists.
func TestAmongManyScatteredAccountsEachBalanceAndAbsenceIsProved(t *testing.T) {
	t.Parallel()
	if testkit.RaceDetector {
		t.Skip("a test of size, which under the detector starves the package's other clusters")
	}
	const count, apart = 70_000, 100
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Client("admin")
	var opening sync.WaitGroup
	for i := range uint64(count) {
		if i%5000 == 0 { // A client refuses more than MaxPending at once.
			opening.Wait()
		}
		opening.Add(1)
		testkit.Must(t, admin.SubmitAsync(t.Context(), client.LedgerCommand(ledger.Open{Account: i * apart}, ""), func(_ client.Receipt, err error) {
			defer opening.Done()
			if err != nil {
				t.Error(err)
			}
		}))
	}
	opening.Wait()
	last := logtest.Must(admin.Submit(t.Context(), client.LedgerCommand(ledger.Open{Account: count * apart}, "")))
	reader := logtest.Must(client.NewReader(c.ClientConfig("admin")))
	defer reader.Close()
	for _, number := range []uint64{0, 30_000 * apart, 69_000 * apart, count * apart} {
		c.Await(func() error { _, err := reader.Balance(t.Context(), number, last.Fresh()); return err })
		if _, err := reader.Balance(t.Context(), number+1, last.Fresh()); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("account %d: %v", number+1, err)
		}
	}
}
