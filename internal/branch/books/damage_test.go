package books

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

const firstOfMany = 0x7700

// stock gives the books some pages of accounts, with 11 in each, and a line for each from index 11 on.
func (s *shelf) stock() {
	var copied, paid client.OwnerUpdate
	for i := range uint64(100) {
		copied.Accounts = append(copied.Accounts, ledger.Account{Number: firstOfMany + i, Last: 3, Balance: 10})
		paid.Entries = append(paid.Entries, credit(11+i, firstOfMany+i, 3, 11)...)
	}
	copied.Afresh = true
	s.reach(10, true, copied)
	s.reach(200, true, paid)
}

func (s *shelf) bytes() []byte { return logtest.Must(os.ReadFile(filepath.Join(s.dir, File))) }

// overwrite changes the file under the open books.
func (s *shelf) overwrite(with []byte) {
	file := logtest.Must(os.OpenFile(filepath.Join(s.dir, File), os.O_WRONLY, 0))
	_, err := file.Write(with)
	testkit.Must(s.t, errors.Join(err, file.Close()))
}

func TestADamagedKeyIsNotTakenForAnAbsentOne(t *testing.T) {
	s := newShelf(t)
	s.stock()
	whole := s.bytes()
	for i := range uint64(100) {
		number := firstOfMany + i
		for _, flipped := range []uint64{number ^ 0x100, number ^ 0x800} { // one lower, one higher
			s.overwrite(bytes.ReplaceAll(whole, key(number), key(flipped)))
			ofAccount := s.readAccount(number)
			ofLine := s.Read(func(v *View) error {
				_, _, err := v.Line(11+i, number)
				return err
			})
			if !errors.Is(ofAccount, ErrDamaged) || !errors.Is(ofLine, ErrDamaged) {
				t.Fatalf("with %#x for %#x, the account gives %v and its line %v", flipped, number, ofAccount, ofLine)
			}
		}
	}
}

func (s *shelf) readAccount(number uint64) error {
	return s.Read(func(v *View) error {
		_, _, err := v.Account(number)
		return err
	})
}

func TestAnAccountsOlderValueIsNeverShown(t *testing.T) {
	s := newShelf(t)
	s.stock()
	s.reach(210, true, client.OwnerUpdate{Entries: credit(201, firstOfMany, 11, 12)})
	// That is what a lost write leaves.
	_, older := encodeAccount(ledger.Account{Number: firstOfMany, Last: 11, Balance: 11})
	_, newer := encodeAccount(ledger.Account{Number: firstOfMany, Last: 201, Balance: 12})
	s.overwrite(bytes.ReplaceAll(s.bytes(), newer, older))
	for _, when := range []string{"while it runs", "after a start"} {
		if err := s.readAccount(firstOfMany); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s, a read gives %v", when, err)
		}
		testkit.Must(t, s.Close())
		s.open()
	}
}

func TestAFileThatIsRestoredWhileItIsOpenShowsNothingOlder(t *testing.T) {
	s := newShelf(t)
	s.stock()
	older := s.bytes()
	s.reach(210, true, client.OwnerUpdate{Entries: credit(201, firstOfMany, 11, 12)})
	s.overwrite(older)
	if at := logtest.Must(s.Rewind()); at.Index != 210 {
		t.Errorf("it has gone back to %d", at.Index)
	}
	if err := s.readAccount(firstOfMany); !errors.Is(err, ErrDamaged) {
		t.Errorf("a read gives %v", err)
	}
	next := client.OwnerUpdate{Verified: client.Verified{Index: 220}, Whole: &client.OwnerPosition{Index: 220}}
	if err := s.Apply(next, s.trust.History()); !errors.Is(err, ErrDamaged) {
		t.Errorf("it goes on without the entry that it has lost: %v", err)
	}
}
