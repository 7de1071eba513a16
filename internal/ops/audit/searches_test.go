package audit

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"

	"tally/internal/base/alarm"
	"tally/internal/net/transport"
	"tally/internal/references"
	"tally/internal/references/keeper"
	"tally/internal/references/referencestest"
	"tally/internal/replica"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// firstFault replays the books, and gives the kind of the entry that is blamed.
func firstFault(t *testing.T, b *referencestest.Books) verify.Kind {
	r := newReplay(Options{Genesis: logtest.New("runs").Genesis, Machine: ledger.Factory, Runs: t.TempDir()})
	for i, e := range b.Entries {
		err := r.apply(uint64(i), &record{entry: e, leaf: e.Leaf(), result: b.Outcomes[i]})
		if _, isFault := errors.AsType[*Fault](err); isFault {
			return e.Kind
		} else if err != nil {
			t.Fatal(err)
		}
	}
	return 0
}

// signer is a voter's check of searches. Unless it is wiped, it has the runs that the books hold in memory now.
func signer(t *testing.T, b *referencestest.Books, wiped bool) *keeper.Keeper {
	view := &replica.View{Trust: verify.NewTrust(logtest.New("runs").History()), Time: b.Time(), Runs: b.Catalog()}
	logger := slog.New(slog.DiscardHandler)
	k := logtest.Must(keeper.New(keeper.Config{
		FS: disk.NewMem(), Dir: "/data", Voter: true, Alarms: alarm.NewBoard(logger), Logger: logger,
		View:    func() *replica.View { return view },
		Dial:    func(context.Context, string) (*transport.Conn, error) { return nil, net.ErrClosed },
		Archive: func() *archive.Archive { return nil },
	}))
	if !wiped {
		k.Keep(b.Runs())
		go func() { _ = k.Run(t.Context()) }() // It returns no error.
		synctest.Wait()
	}
	return k
}

func TestAnAuditFindsAFalseSearch(t *testing.T) {
	t.Parallel()
	b, again := referencestest.New(), referencestest.Note("ann", 0)
	b.Claim(0)
	missed := references.Search{First: 1, Next: 3, Prefixes: b.Catalog().Keys.OfCommand(nil, "ann", again.Command)}
	search := verify.Entry{Kind: verify.KindSearch, Submitter: "a", Command: missed.Append(nil)}
	synctest.Test(t, func(t *testing.T) {
		signers := []*keeper.Keeper{signer(t, b, false), signer(t, b, true)}
		b.Drop()
		for _, k := range signers {
			if k.Check(search) == references.Passed || k.CheckLate(t.Context(), search) == references.Passed {
				b.Append(search)
			}
			if code := logtest.Must(ledger.ParseResult(b.Append(again))).Code; code != ledger.TooOld {
				t.Errorf("the repeat is %v", code)
			}
		}
	})
	b.Append(search) // as by two voters with the same fault
	if b.Append(again); firstFault(t, b) != verify.KindSearch {
		t.Errorf("the audit blames %v", firstFault(t, b))
	}
}

func TestAnAuditFindsARunThatLacksARow(t *testing.T) {
	t.Parallel()
	b := referencestest.New()
	if b.Claim(1); firstFault(t, b) != verify.KindRun {
		t.Errorf("the audit blames %v", firstFault(t, b))
	}
}
