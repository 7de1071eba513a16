package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestOnlyTheReturnOfAPrunedPaymentNeedsTheArchive(t *testing.T) {
	archive, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
	s := startSession(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	s.MustRun("open", "2", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "1", "2", "5", "--reference", "old")
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	s.MustRun("transfer", "1", "2", "7", "--reference", "new")
	testkit.Must(t, os.Rename(archive, away))
	s.MustRun("return", "2", "new", "7", "--submitter", "admin")
	testkit.Must(t, os.Rename(away, archive))
	s.MustRun("return", "2", "old", "5", "--submitter", "admin")
	s.wantBalance(2, 100)
}

func TestAReturnTakesNoPaddedReferenceForAnIndex(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	index := s.field("index", "transfer", "1", "2", "5", "--reference", "another")
	s.want(2, "--submitter", "return", "2", "000"+index, "5")
	s.wantBalance(2, 5)
}

func TestAReturnTakesNoInvoiceNumberForAnIndex(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	index := s.field("index", "transfer", "1", "2", "5", "--reference", "another")
	s.MustRun("transfer", "1", "2", "7", "--reference", index)
	s.MustFail(2, []string{"return", "2", index, "5"}, "--submitter", "--by-index")
	s.wantBalance(2, 12)
}

func TestANumberThatReadsAsADateIsNotTakenForAnIndex(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	for _, date := range []string{"2027", "202701", "20270101"} {
		for _, read := range [][]string{{"statement", "1", "--since"}, {"balance", "1", "--before"}, {"net", "--until"}} {
			s.MustFail(2, append(read, date), "2027-01-01", "index:"+date)
		}
	}
	for _, index := range []string{"20270", "2027010"} {
		s.want(2, "past the log's end", "balance", "1", "--before", index)
	}
	s.MustRun("open", "2")
	s.want(0, "balance of 0", "balance", "2", "--before", "index:"+s.field("index", "transfer", "1", "2", "5"))
}

func TestAResentPostThatCannotBeLookedUpIsNotCalledRefused(t *testing.T) {
	archive, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
	s := startSession(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	s.MustRun("open", "2", "--issuing", "--asset", "EUR", "--decimals", "2")
	s.MustRun("open", "3", "--asset", "EUR")
	s.MustRun("hold", "2", "3", "5.00", "--for", "1h", "--reference", "ORDER")
	post := []string{"post", "ORDER", "5.00", "--reference", "PAID"}
	s.MustRun(post...)
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	testkit.Must(t, os.Rename(archive, away))
	if out := s.Run(post...); out.Code != 0 && out.Code != 5 {
		t.Errorf("the post has paid: %+v", out)
	}
	s.want(4, "nothing was sent", "post", "ORDER", "5.00", "--reference", "ANOTHER")
}
