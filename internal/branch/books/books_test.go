package books

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

type shelf struct {
	*Books
	t     *testing.T
	dir   string
	trust *client.Trust
}

func newShelf(t *testing.T) *shelf {
	t.Parallel()
	s := &shelf{t: t, dir: t.TempDir(), trust: logtest.Must(client.NewTrust(logtest.New("books").Genesis))}
	s.open()
	t.Cleanup(func() { testkit.Must(t, s.Close()) })
	return s
}

func (s *shelf) open() client.OwnerPosition {
	s.Books = logtest.Must(Open(s.dir, "ann", s.trust))
	return logtest.Must(s.Rewind())
}

// reach applies an update that ends at an index.
func (s *shelf) reach(index uint64, whole bool, u client.OwnerUpdate) {
	if u.Verified = (client.Verified{Index: index, LogTime: time.UnixMilli(int64(index))}); whole {
		u.Whole = &client.OwnerPosition{Index: index, Chain: verify.Hash{byte(index)}}
	}
	testkit.Must(s.t, s.Apply(u, s.trust.History()))
}

func (s *shelf) shows(index uint64, balances ...int64) {
	s.t.Helper()
	testkit.Must(s.t, s.Read(func(v *View) error {
		for i, want := range balances {
			if a, _, err := v.Account(uint64(i + 1)); err != nil || a.Balance != want || v.Verified().Index != index {
				return fmt.Errorf("at %d it shows %+v, want %d at %d: %w", v.Verified().Index, a, want, index, err)
			}
		}
		return nil
	}))
}

func credit(index, account, previous uint64, balance int64) []client.OwnerEntry {
	line := verify.Line{Account: account, Previous: previous, Change: 1, Balance: balance}
	entry := verify.Entry{Kind: verify.KindCommand, Submitter: "bob", Command: ledger.Transfer{From: 9, To: account, Amount: 1}.Encode()}
	return []client.OwnerEntry{{Link: ledger.Link{Index: index, Time: int64(index), Lines: []verify.Line{line}}, Entry: entry, Result: []byte{1, 0}}}
}

func TestACopyIsShownOnlyOnceItIsWhole(t *testing.T) {
	s := newShelf(t)
	s.reach(10, true, client.OwnerUpdate{Afresh: true, Accounts: []ledger.Account{{Number: 1, Last: 3, Balance: 10}, {Number: 2, Last: 4, Balance: 20}}})
	testkit.Must(t, s.Apply(client.OwnerUpdate{Entries: credit(11, 1, 3, 11)}, s.trust.History()))
	s.shows(10, 10, 20)
	s.reach(20, true, client.OwnerUpdate{Entries: credit(12, 2, 4, 21)})
	s.shows(20, 11, 21)

	half := client.OwnerUpdate{Afresh: true, Accounts: []ledger.Account{{Number: 1, Last: 25, Balance: 100}}}
	s.reach(30, false, half)
	testkit.Must(t, s.Close())
	if at := s.open(); at != (client.OwnerPosition{Index: 20, Chain: verify.Hash{20}}) {
		t.Errorf("after a restart it resumes at %+v", at)
	}
	s.reach(30, false, half)
	s.reach(40, false, client.OwnerUpdate{Entries: slices.Concat(credit(31, 1, 25, 101), credit(32, 2, 26, 201))})
	s.shows(20, 11, 21)
	s.reach(40, true, client.OwnerUpdate{Accounts: []ledger.Account{{Number: 2, Last: 32, Balance: 201}}})
	s.shows(40, 101, 201)
	testkit.Must(t, s.Read(func(v *View) error {
		if got, want := v.WantedBefore(nil, 9), []Want{{26, 2, 0}, {25, 1, 0}, {4, 2, 0}, {3, 1, 0}}; !slices.Equal(got, want) {
			t.Errorf("it wants %v, not %v", got, want)
		}
		return nil
	}))
}

func TestTheStoredBytesArePinned(t *testing.T) {
	s := newShelf(t)
	s.reach(10, true, client.OwnerUpdate{Afresh: true, Accounts: []ledger.Account{{Number: 1, Last: 3, Balance: 10, Held: 2, Credit: 5, Frozen: true, Asset: "EUR"}}})
	s.reach(20, true, client.OwnerUpdate{Entries: credit(11, 1, 3, 11)})
	if got := fmt.Sprintf("%.16x", sha256.Sum256(s.bytes())); got != "adc2272e5e034da71bafe9d0f1c4f5ef" {
		t.Errorf("their digest is %s", got)
	}
}
