package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
)

func TestTheCommandsOfVersion6AreMalformedBeforeItAndChangeNothing(t *testing.T) {
	t.Parallel()
	_, commands := inAsset("EUR")
	commands = append(commands, after(1, ref("R", pay(10, 20, 5))), ledger.RunLine{Run: 1, Turn: 1, Command: commands[1]},
		ledger.FileLine{Round: 1, Number: 1, Command: commands[1]}, ledger.Define{Decimals: 2}, ref("D", ledger.Define{}),
		ledger.Spend{Owner: "ann", Last: true}, ref("O", ledger.Open{Account: 7, ToBeInvited: true}))
	for version := uint64(2); version <= 5; version++ {
		b := newBankOf(t, version, nil)
		b.step.IDTime = b.step.Time
		before := stateOf(t, b.Ledger)
		for _, c := range commands {
			b.want(ledger.Malformed, issuer, c)
			b.Deny(&b.step, issuer, c.Encode())
		}
		if !bytes.Equal(before, stateOf(t, b.Ledger)) {
			t.Errorf("under version %d they change the state", version)
		}
	}
}

func (b *bank) wantLost(after string, want ...string) {
	b.t.Helper()
	got := logtest.Must(ledger.ParseOwners(logtest.Must(b.Query(machine.Caller{ReadsAll: true}, ledger.LostTextsQuery(after)))))
	if !slices.Equal(got, want) {
		b.t.Errorf("the owners after %q with lost texts are %q, want %q", after, got, want)
	}
}

func TestAReferenceThatAnEarlierVersionForgotIsNotBookedAgain(t *testing.T) {
	t.Parallel()
	for _, versions := range [][]uint64{{2}, {3}, {4}, {4, 5}} {
		b := newBankOf(t, versions[0], nil)
		b.want(ledger.OK, "bob", ref("B", pay(20, 10, 5)))
		b.want(ledger.OK, "ann", ref("R", pay(10, 20, 5)))
		b.pass(ledger.Remembered + time.Hour)
		now := time.UnixMilli(b.step.Time)
		b.want(ledger.OK, "ann", dated("kept", now, pay(10, 20, 5)))
		b.upgradeTo(versions[len(versions)-1])
		b.wantLost("", "ann", "bob")
		b.upgrade()
		b.wantLost("ann", "bob")
		b.want(ledger.TooOld, "ann", dated("R", now, pay(10, 20, 5)))
		b.want(ledger.Duplicate, "ann", dated("kept", now, pay(10, 20, 5)))
		b.want(ledger.OK, "house", dated("R", now, pay(30, 20, 5)))
		if got := ask[ledger.ReferenceState](b, "ann", ledger.ReferenceQuery("ann", "R")); got.Forgotten != ledger.AnyDate {
			t.Errorf("a lost text passes for not booked: %+v", got)
		}

		b.want(ledger.Denied, "ann", ledger.Spend{Owner: "ann", Last: true})
		b.want(ledger.OK, issuer, ledger.Spend{Owner: "ann", Texts: []string{"R", "kept", "R"}})
		b = b.restored()
		b.want(ledger.TooOld, "ann", dated("S", now, pay(10, 20, 5)))
		b.want(ledger.OK, issuer, ledger.Spend{Owner: "ann", Texts: []string{"R"}, Last: true})
		b.want(ledger.OK, issuer, ledger.Spend{Owner: "ann", Texts: []string{"S"}}) // It has lost none by now.
		b = b.restored()
		b.wantLost("", "bob")
		b.want(ledger.TooOld, "ann", dated("R", now, pay(10, 20, 5)))
		b.want(ledger.TooOld, "ann", dated("R", time.Time{}, pay(10, 20, 5)))
		b.want(ledger.Duplicate, "ann", dated("kept", now, pay(10, 20, 5)))
		b.want(ledger.OK, "ann", dated("S", time.Time{}, pay(10, 20, 5)))
	}
}

func TestALedgerThatKeepsNoSpentTextsMarksNobody(t *testing.T) {
	t.Parallel()
	for version := uint64(4); version <= 6; version++ {
		b := newBankOf(t, version, map[string]uint64{"dated": 0})
		b.want(ledger.OK, "ann", ref("R", pay(10, 20, 5)))
		b.pass(ledger.Remembered + time.Hour)
		b.wantLost("")
		b.upgrade()
		b.wantLost("")
		b.want(ledger.TooOld, "ann", ref("R", pay(10, 20, 5)))
		b.want(ledger.OK, "ann", dated("S", time.UnixMilli(b.step.Time), pay(10, 20, 5)))
	}
}

func TestVersion6EndsNoHoldByItsIndexAndThoseWithNoOtherNameAreListed(t *testing.T) {
	t.Parallel()
	for _, versions := range [][]uint64{{2}, {3}, {2, 5}} {
		b, hold := newBankOf(t, versions[0], nil), ledger.Hold{From: 10, To: 20, Amount: 1, Timeout: time.Hour}
		b.want(ledger.OK, issuer, pay(1, 10, 1000))
		b.want(ledger.OK, "ann", ref("H", hold))
		named := b.step.Index
		for range ledger.MaxListed + 1 {
			b.want(ledger.OK, "ann", hold)
		}
		b.upgradeTo(versions[len(versions)-1])
		list := func(after uint64) []ledger.HoldState {
			return logtest.Must(ledger.ParseHolds(logtest.Must(b.Query(machine.Caller{ReadsAll: true}, ledger.NamelessHoldsQuery(after)))))
		}
		first, want := list(0), ledger.HoldState{Entry: b.step.Index, From: 10, To: 20, Amount: 1, Expires: today.Add(time.Hour).UnixMilli()}
		if rest := list(first[len(first)-1].Entry); len(first) != ledger.MaxListed || first[0].Entry != named+1 || !slices.Equal(rest, []ledger.HoldState{want}) {
			t.Errorf("under the versions %d, %d holds are listed from entry %d, and then %+v", versions, len(first), first[0].Entry, rest)
		}
		b.upgrade()
		for _, index := range []uint64{named, named + 1} {
			b.want(ledger.NoHold, "ann", ledger.Post{Hold: ledger.HoldID{Index: index}, Amount: 1})
			b.want(ledger.NoHold, "ann", ledger.Void{Hold: ledger.HoldID{Index: index}})
		}
		b.want(ledger.OK, "ann", ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 1})
		b.run(time.Hour)
		b.has(10, 1099, 0)
		for _, query := range [][]byte{ledger.NamelessHoldsQuery(0), ledger.LostTextsQuery("")} {
			if _, err := b.Query(machine.Caller{Name: "ann"}, query); !errors.Is(err, machine.ErrDenied) {
				t.Errorf("without the reader role, the query %x gives %v", query, err)
			}
		}
	}
}

func TestTheBytesOfVersion6AreAsDocumented(t *testing.T) {
	t.Parallel()
	const (
		eur, ann, hold = "00000003 455552", "00000003 616e6e", "0000000000000000 00000001 48"
		leg, five      = "000000000000000a 0000000000000014 0000000000000005 00000000", "0000000000000005"
	)
	euros := ledger.Transfer{From: 10, To: 20, Amount: 5, Asset: "EUR"}
	for hex, c := range map[string]ledger.Command{
		"17 0000000000000009 00000001 52 0000000000000001 18 02" + leg + eur: after(9, dated("R", time.UnixMilli(1), euros)),
		"18 02" + leg + eur:                                                             euros,
		"18 03 00000002" + leg + leg + "00000000" + eur:                                 ledger.Legs{pay(10, 20, 5), euros},
		"18 04" + leg + "00000000000003e8" + eur:                                        ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Second, Asset: "EUR"},
		"18 14" + hold + ann + five + eur:                                               ledger.Post{Hold: ledger.HoldID{Reference: "H", Placer: "ann"}, Amount: 5, Asset: "EUR"},
		"18 07 000000000000000a" + ann + five + eur:                                     ledger.Mandate{Account: 10, Name: "ann", Limit: 5, Asset: "EUR"},
		"18 09 000000000000000a" + five + eur:                                           ledger.Limit{Account: 10, Credit: 5, Asset: "EUR"},
		"19" + eur + "02":                                                               ledger.Define{Asset: "EUR", Decimals: 2},
		"1a 000000000000000a 00000001 00 0000000000000000 0000000000000000" + ann + eur: ledger.Open{Account: 10, Count: 1, Owner: "ann", Asset: "EUR", ToBeInvited: true},
		"1b" + ann + "01 00000002 00000001 52" + eur:                                    ledger.Spend{Owner: "ann", Texts: []string{"R", "EUR"}, Last: true},
	} {
		want := unhex(t, "02"+hex)
		if parsed, err := ledger.ParseCommand(want); !bytes.Equal(c.Encode(), want) || err != nil || ledger.Describe(parsed) != ledger.Describe(c) {
			t.Errorf("%s is %x, and %x reads as %v (%v)", ledger.Describe(c), c.Encode(), want, parsed, err)
		}
	}
	for _, hex := range []string{
		"17 0000000000000000 00000001 52 0000000000000001 02" + leg, "18 02" + leg + "00000000", "18 18 02" + leg + eur + eur,
		"18 06" + hold + eur, "18 03 00000000", "12 0000000000000001 00000001 00000001 17 0000000000000009 00000001 52 0000000000000001 02" + leg,
	} {
		if c, err := ledger.ParseCommand(unhex(t, "02"+hex)); err == nil {
			t.Errorf("02 %s reads as %s", hex, ledger.Describe(c))
		}
	}
	if got := fmt.Sprintf("%x", [][]byte{ledger.AssetQuery(""), ledger.AssetOfQuery(1), ledger.LostTextsQuery(""), ledger.NamelessHoldsQuery(1)}); got != "[021a00000000 021b0000000000000001 021c00000000 021d0000000000000001]" {
		t.Errorf("the queries are %s", got)
	}
}

func TestAnAccountIsOpenedOnlyForAnOwnerThatIsKnownOrToBeInvited(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 5, nil)
	b.step.Unknown = func(owner string) bool { return owner != "ann" }
	b.want(ledger.OK, issuer, ledger.Open{Account: 40, Owner: "anne"})
	b.upgrade()
	typo := ledger.Open{Account: 41, Owner: "anne", Amount: 5, From: 1}
	b.want(ledger.Invalid, issuer, typo)
	b.want(ledger.UnknownOwner, issuer, ref("O", typo))
	b.want(ledger.Denied, "bob", ref("O", typo))
	b.want(ledger.OK, issuer, ledger.Open{Account: 42, Owner: "ann"})
	b.want(ledger.OK, "bob", ledger.Open{Account: 43, Owner: "bob"})
	meant := typo
	meant.ToBeInvited = true
	b.want(ledger.OK, issuer, ref("O", meant))
	b.want(ledger.Duplicate, issuer, ref("O", typo))
}
