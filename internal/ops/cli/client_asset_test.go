package cli_test

import (
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
)

// says is want for a command line with no quoted words.
func (s session) says(code int, text, line string) {
	s.t.Helper()
	s.want(code, text, strings.Fields(line)...)
}

func (s session) hasBalance(account, want string) {
	s.t.Helper()
	if got := s.field("balance", "balance", account); got != want {
		s.t.Fatalf("account %s has %s, want %s", account, got, want)
	}
}

func TestAnAmountIsNeverTakenForAHundredthOrAHundredTimesItself(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"alice"}})
	alice := " --connection " + s.UserDir("alice")
	s.says(2, "EUR is a new asset", "open 2 --issuing --asset EUR")
	s.says(4, "denied", "open 2 --issuing --asset EUR --decimals 3"+alice)
	s.says(0, "open 2 in EUR", "open 2 --issuing --asset EUR --decimals 2")
	s.says(4, "never change", "open 9 --issuing --asset EUR --decimals 3")
	s.says(2, "Write 100.00 for so many whole units. For 1.00,", "open 3 --asset EUR --owner alice --amount 100 --from 2")
	s.says(0, "100.00 EUR as 10000", "open 3 --asset EUR --owner alice --amount 100.00 --from 2")
	s.says(0, "EUR: 2.", "asset --of 2"+alice)

	for _, line := range []string{
		"hold 3 2 AMOUNT --for 1h --reference H" + alice, "post H AMOUNT" + alice, "transfer 3 2 AMOUNT --reference R" + alice,
		"mandate 3 admin AMOUNT" + alice, "limit 3 AMOUNT", "return 2 R AMOUNT --submitter alice",
	} {
		with := func(amount string) string { return strings.Replace(line, "AMOUNT", amount, 1) }
		s.says(2, "--minor-units", with("250"))
		s.says(2, "as 2.50", with("2.5"))
		s.says(2, "nothing is rounded", with("2.500"))
		s.says(2, "with a point", with("2,50"))
		s.says(2, "whole number", with("2.50 --minor-units"))
		s.says(4, "wrong_asset", strings.Replace(with("2.50 --asset USD"), "--reference ", "--reference other-", 1))
		id := " --id " + client.NewID().String()
		s.says(0, "250 minor units of EUR", with("2.50 --asset EUR"+id))
		s.says(0, "250 minor units of EUR", with("250 --minor-units --asset EUR"+id))
	}
	s.hasBalance("3", "9750")

	s.says(0, "", "hold 3 2 1.00 --for 1h --reference again"+alice)
	post := "post again 1.00 --id " + client.NewID().String() + alice
	s.says(0, "post 100", post)
	s.says(0, "post 100", post)
	s.says(0, "", "hold 3 2 1.00 --for 1h --reference last"+alice)
	s.says(0, "post 100", "post last 1.00 --reference settled"+alice)
	s.says(0, "", "post last 1.00 --reference settled"+alice)
	for _, name := range []string{"", " --reference early", " --id " + client.NewID().String()} { // The account could be opened before it is judged.
		s.says(4, "nothing was sent", "transfer 77 2 1.0"+name)
	}
	s.says(0, "", "limit 3 0")
	s.hasBalance("3", "9550")
}

func TestAnAssetThatHasAccountsGetsItsDecimalPlacesOnlyOnceTheyAreConfirmed(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.says(0, "", "open 2 --amount 250 --from 1")
	s.says(0, "not set", "asset --unnamed")
	s.says(2, "tally asset", "transfer 1 2 2.50")
	s.says(2, "CODE", "asset --decimals 2 --confirm")
	s.says(2, "at most 18", "asset --unnamed --decimals 19 --confirm")
	s.says(2, "123456 would mean 1234.56", "asset --unnamed --decimals 2")
	s.says(0, "", "transfer 1 2 250")
	s.says(0, "is 1234.56", "asset --unnamed --decimals 2 --confirm")
	s.says(0, `"decimals": 2`, "asset --unnamed --decimals 2 --json")
	s.says(2, "may mean two amounts", "transfer 1 2 250")
	s.says(0, "", "transfer 1 2 2.50")
	s.hasBalance("2", "750")
}

func TestARefusalSaysHowToTryItsReferenceAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.says(0, "", "open 2")
	refused := func(code, line string) string {
		t.Helper()
		out := s.Run(strings.Fields(line)...)
		_, advice, _ := strings.Cut(out.Stderr, " with --after ")
		if out.Code != 4 || !strings.Contains(out.Stderr, code) || advice == "" {
			t.Fatalf("%s: exit code %d, want %s and advice in:\n%s", line, out.Code, code, out.Stderr)
		}
		return " --after " + strings.Fields(advice)[0]
	}
	const pay = "transfer 2 1 5 --reference R"
	first := refused("overdraft", pay)
	s.says(0, "", "transfer 1 2 10")
	refused("displaced", pay)
	last := refused("displaced", pay+first)
	s.says(2, "needs --reference", "transfer 2 1 5"+last)
	s.says(0, "after its refusal", pay+last)
	s.says(0, "duplicate", pay)
	s.hasBalance("2", "5")
}

func TestNoAccountIsOpenedForAMistypedOwner(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"alice", "bank+payroll"}})
	s.says(4, "--to-be-invited", "open 2 --owner alise --amount 100 --from 1")
	s.says(4, "unknown_owner", "open 2 --owner ban --asset EUR")
	s.says(4, "not open", "balance 2")
	s.says(0, "", "open 2 --owner alice")
	s.says(0, "", "open 3 --owner bank")
	s.says(0, "for carol (to be invited)", "open 4 --owner carol --to-be-invited --amount 100 --from 1")
	s.MustRun("credentials", "delegate", "--dir", s.Dir)
	s.MustRun("credentials", "invite", "dave", "--role", "client")
	s.says(0, "", "open 5 --owner dave")
}

func TestAmountsAreWholeNumbersUntilTheUpgradeIsFinished(t *testing.T) {
	s := startSession(t, testcluster.Options{ThirdRules: true})
	s.says(0, "", "open 2 --issuing --asset EUR")
	s.says(0, "", "open 3 --asset EUR --amount 250 --from 2")
	s.says(2, "upgrade finish", "transfer 2 3 2.50")
	s.says(1, "upgrade finish", "asset EUR --decimals 2 --confirm")
	s.hasBalance("3", "250")
}

func TestAPaymentWaitsForVotersThatAreRestartingThoughItReadsItsAssetFirst(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	for _, voter := range s.Voters {
		voter.Stop()
	}
	code := make(chan int, 1)
	go func() { code <- s.Run("transfer", "1", "2", "5", "--timeout", "2m").Code }()
	s.says(3, "nothing was sent", "transfer 1 2 7 --timeout 1s")
	for _, voter := range s.Voters {
		voter.Start()
	}
	if got := <-code; got != 0 {
		t.Fatalf("the transfer exits %d, though the voters were back within its timeout", got)
	}
	for _, voter := range s.Voters {
		voter.AwaitReady()
	}
	s.hasBalance("2", "5")
}

func TestAnOpenThatStopsOnItsArgumentsFixesNoDecimalPlaces(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	open := []string{"open", "7", "--issuing", "--asset", "USD", "--decimals", "3"}
	for _, slip := range [][]string{{"--id", "INV-17"}, {"--receipt", s.write("other.json", "other")}, {"--attach", "missing.pdf"}, {"--amount", "1.5", "--from", "1"}} {
		if out := s.Run(append(open, slip...)...); out.Code != 1 && out.Code != 2 {
			t.Errorf("with %s: %+v", slip, out)
		}
		s.want(0, "not set", "asset", "USD")
	}
	s.want(4, "USD was given 2 decimal places", "open", "1", "--issuing", "--asset", "USD", "--decimals", "2")
}
