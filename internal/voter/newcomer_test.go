package voter

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"

	"tally/internal/base/alarm"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
	"tally/verify"
)

// seatedLinks are those of voter a, on a network where nobody answers.
func seatedLinks(t *testing.T) (ls *links, members verify.Membership) {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	ls = newLinks(Config{Logger: logger, Alarms: alarm.NewBoard(logger), Transport: transport.New(transport.Config{
		Credentials: pkitest.New(t, "early").Credentials("a", pki.Voter),
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})})
	t.Cleanup(ls.close)
	for i, name := range []string{"a", "b", "c"} {
		members.Seats[i] = verify.Seat{Name: name, Identity: name, Address: name + ":7400"}
	}
	ls.connect(members, "a")
	return ls, members
}

func helloFrom(candidate string) []byte {
	return []byte("a:7400\nb:7400\nc:7400\n" + candidate + ":7400")
}

func TestASwapTakesUpTheLinkThatWasOpenedForIt(t *testing.T) {
	t.Parallel()
	for _, calls := range []bool{false, true} {
		ls, members := seatedLinks(t)
		swap := Swap{Seat: "b", Identity: "d", Address: "d:7400"}
		if calls {
			ls.welcome("d", helloFrom("d"))
		} else {
			ls.expect(swap)
		}
		early := ls.early["d"]
		if early == nil || ls.expect(swap) != early || ls.expect(Swap{Seat: "x"}) != nil || ls.expect(Swap{Seat: "b", Identity: "b"}) != nil {
			t.Fatal("there is no early link, or a repeated or void request opened one")
		}
		members.Seats[1] = verify.Seat{Name: "b", Identity: "d", Address: "d:7400", Generation: 1}
		if ls.connect(members, "a"); ls.out["d"] != early.peerLink || early.seatName() != "b" || len(ls.early) > 0 {
			t.Error("the swap did not take the early link for its own")
		}
	}
}

func TestEarlyLinksAreFewAndEndWithTheirCandidates(t *testing.T) {
	t.Parallel()
	ls, _ := seatedLinks(t)
	callers := map[string]*caller{}
	for i := range 2 * maxEarlyLinks {
		name := fmt.Sprint("d", i)
		callers[name] = ls.welcome(name, helloFrom(name))
	}
	for name, c := range callers {
		if want := min(len(callers), maxEarlyLinks); len(ls.early) != want {
			t.Errorf("%d candidates have %d links", len(callers), len(ls.early))
		}
		ls.part(name, c)
		delete(callers, name)
	}
	if len(ls.early) > 0 {
		t.Error("a link has outlived its candidate")
	}
}

// A candidate's connections outlast its swap, and their hello has the outgoing voter's address for the seat.
func TestANewcomerThatIsDownIsNotSoughtWhereItsPredecessorIs(t *testing.T) {
	t.Parallel()
	ls, members := seatedLinks(t)
	ls.welcome("d", helloFrom("d"))
	members.Seats[1] = verify.Seat{Name: "b", Identity: "d", Address: "d:7400", Generation: 1}
	ls.connect(members, "a")
	where := &ls.out["d"].where
	if where.dialled("d:7400", false); where.address() != "d:7400" {
		t.Errorf("it is dialled at %s", where.address())
	}
}
