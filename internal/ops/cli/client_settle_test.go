package cli_test

import (
	"errors"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestHoldsAndPaymentsAreNamedByTheirReferences(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.want(2, "reference", "hold", "1", "2", "9", "--for", "1h")
	index := s.field("index", "hold", "1", "2", "9", "--for", "1h", "--reference", "ORDER-9")
	s.MustRun("hold", "1", "2", "9", "--for", "1h", "--reference", "000417")
	s.want(0, "reserves 9", "find", "hold", "ORDER-9")
	s.MustFail(4, []string{"post", index, "5", "--by-index"}, "no_hold", "Give the hold's reference")
	for _, guess := range [][]string{{"post", index, "5"}, {"void", index}, {"find", "hold", "417"}} {
		s.MustFail(2, guess, "--by-reference", "--by-index")
	}
	s.want(0, "reserves 9", "find", "hold", "000417")
	s.want(4, "no_hold", "void", "ORDER-9", "--placer", "bob")
	s.MustRun("post", "ORDER-9", "5")
	s.MustRun("void", "000417", "--by-reference")
	s.wantBalance(2, 5)

	s.MustRun("transfer", "1", "2", "30", "--reference", "17")
	index = s.field("index", "transfer", "1", "2", "20", "--reference", "INV-18")
	s.want(2, "--submitter", "return", "2", "INV-18", "1")
	s.want(4, "has no transfer", "return", "2", "INV-18", "1", "--submitter", "bob")
	s.MustRun("return", "2", "17", "25", "--submitter", "admin")
	s.want(4, "over_limit", "return", "2", "17", "6", "--submitter", "admin")
	s.MustRun("return", "2", index, "20", "--by-index")
	s.wantBalance(2, 10)
}

func TestAMandateForAMistypedNameIsRefused(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustFail(4, []string{"mandate", "1", "hosue", "5"}, "unknown_owner", "invite it first")
	s.MustFail(4, []string{"reserve", "10", "19", "--owner", "hosue"}, "unknown_owner", "invite it first")
	s.MustRun("mandate", "1", "house", "5")
}

func TestAProgramOpensAHighNumberWithAMemoAsLongAsAClaims(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.writePayable("pay", transferLine(1, 2, 5)), "--batch", "may")
	open := client.NewCommand(ledger.Open{Account: 1 << 63}.Encode(), []byte(strings.Repeat("m", 41)))
	receipt := logtest.Must(s.Client("admin").Submit(s.Context(), open))
	if code := logtest.Must(ledger.ParseResult(receipt.Result)).Code; code != ledger.OK {
		t.Errorf("the open is %v", code)
	}
	const memo = "tally bulk run ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	s.MustRun("transfer", "1", "2", "1", "--memo", memo)
	s.MustRun("open", "3", "--memo", memo)
	claim := client.NewCommand(ledger.Open{Account: 1<<63 + 1}.Encode(), []byte(memo))
	if _, err := s.Client("admin").Submit(s.Context(), claim); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a claim of an earlier release's file: %v", err)
	}
}
