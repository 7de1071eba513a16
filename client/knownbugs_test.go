//go:build knownbugs

package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

func TestALearnerCannotForgeTheAnswerToAQueryWithNoBarrier(t *testing.T) {
	b := startBank(t)
	query := ledger.LocationQuery(10)
	before := logtest.Must(readerAt(t, b.Cluster, "admin", b.Voters[0].Address).Query(b.Context(), query, barrier))
	paid := logtest.Must(b.admin.Book(b.Context(), ledger.Transfer{From: 1, To: 10, Amount: 5}, ""))
	l := &liar{edit: func(m proto.Message) {
		if answer, ok := m.(*tallyv1.QueryResponse); ok {
			answer.Answer = before.Data
		}
	}}
	after, err := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address).Query(b.Context(), query, paid.Fresh())
	if err == nil && bytes.Equal(after.Data, before.Data) {
		knownbugs.Show(t, "the reader gave the account as it was before a payment, as the word of %q", after.Verified.Unconfirmed)
	}
}

func TestAnAccountIsFollowedPastAHiddenEntryWhileNoVoterAnswers(t *testing.T) {
	b := startBank(t)
	r, hidden, _ := cutOffAfterHiddenEntry(b)
	for _, err := range r.Movements(b.Context(), []uint64{10}, hidden) {
		if errors.Is(err, client.ErrUnavailable) {
			knownbugs.Show(t, "the stream ends at the hidden entry: %v", err)
			return
		}
		testkit.Must(t, err)
		break
	}
}

func TestAnEntryPastTheLastStateHashIsReadWhileNoVoterAnswers(t *testing.T) {
	b := startBank(t)
	r, index := cutOffBeforeStateHash(b)
	_, err := r.Entry(b.Context(), index, client.Freshness{MinIndex: index + 1})
	if errors.Is(err, client.ErrUnavailable) {
		knownbugs.Show(t, "the learner has verified the entry, and the read fails: %v", err)
		return
	}
	testkit.Must(t, err)
}

func TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll(t *testing.T) {
	const accounts, rounds = 100, 30
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 100, Count: accounts}, "")
	var followed []uint64
	var legs ledger.Legs
	for account := uint64(100); account < 100+accounts; account++ {
		followed, legs = append(followed, account), append(legs, ledger.Transfer{From: 1, To: account, Amount: 1})
	}
	for range rounds {
		b.book(b.admin, legs, "")
	}
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 100, barrier))
	var read atomic.Int64
	l := &liar{edit: func(m proto.Message) {
		page, _ := m.(*tallyv1.GetHistoryResponse)
		read.Add(int64(len(page.GetEntries())))
	}}
	for _, err := range readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "learner").address).Movements(b.Context(), followed, 0) {
		testkit.Must(t, err)
		break
	}
	if read.Load() >= accounts*rounds {
		knownbugs.Show(t, "it holds %d movements at its first posting", read.Load())
	}
}

func TestALookUpOutlastsTheAbsenceOfTheVotersThatHoldAll(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Horizon: 5 * time.Second, Args: []string{"--archive", place}})
	c.MustRun("archive", "init", place, "--genesis", filepath.Join(c.Dir, config.GenesisFile))
	unsent, a := note("never sent"), c.Voters[0]
	a.Stop()
	a.Start("--retain", "1MiB")
	a.AwaitReady()
	admin := c.Client("admin")
	c.Await(func() error {
		c.Run("submit", "The boundary moves only past ids in the log.")
		if now, err := admin.Certificate(c.Context(), client.Freshness{}); err != nil || now.Forgotten <= unsent.ID.Time() {
			return errors.New("the id is still taken")
		}
		return nil
	})
	c.Prune(logtest.Must(admin.Submit(c.Context(), note("later"))).Index+1, a)
	a.Stop()
	a.Start("--retain", "1MiB")
	a.AwaitReady()
	var mended atomic.Bool
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != a.Address && !mended.Load() {
			return nil, errors.New("it is restarting")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	sender := logtest.Must(client.New(settings))
	defer sender.Close()
	defer time.AfterFunc(5*time.Second, func() { mended.Store(true) }).Stop()
	if _, err := sender.Submit(c.Context(), unsent); errors.Is(err, client.ErrUnknown) {
		knownbugs.Show(t, "it took the pruned voter's word for the last: %v", err)
	} else {
		testkit.WantError(t, err, client.ErrExpired)
	}
}
