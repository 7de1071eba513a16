package audit

import (
	"errors"
	"testing"

	"tally/internal/references"
	"tally/internal/references/referencestest"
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

func TestAnAuditFindsAFalseSearch(t *testing.T) {
	t.Parallel()
	b, again := referencestest.New(), referencestest.Note("ann", 0)
	b.Claim(0)
	b.Drop()
	missed := references.Search{First: 1, Next: 3, Prefixes: b.Catalog().Keys.OfCommand(nil, "ann", again.Command)}
	b.Append(verify.Entry{Kind: verify.KindSearch, Submitter: "a", Command: missed.Append(nil)})
	if code := logtest.Must(ledger.ParseResult(b.Append(again))).Code; code != ledger.OK || firstFault(t, b) != verify.KindSearch { // Only the other voters could have stopped it.
		t.Errorf("the repeat is %v, and the audit blames %v", code, firstFault(t, b))
	}
}

func TestAnAuditFindsARunThatLacksARow(t *testing.T) {
	t.Parallel()
	b := referencestest.New()
	if b.Claim(1); firstFault(t, b) != verify.KindRun {
		t.Errorf("the audit blames %v", firstFault(t, b))
	}
}
