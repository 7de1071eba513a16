package appointment

import (
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wire"
	"tally/internal/state"
	"tally/verify"
)

// A voter gives up its key for a new notary, and needs both peers to admit the next. Two that did so together would stop the log,
// and each would have seen the other voting a moment before. So a voter that still votes first takes a turn, which the log hands out.

const (
	// turnKey is the row of a [verify.FactNotary] that holds the turn. No voter has that name.
	turnKey = ""
	// turnTime is far longer than the peers take to see that a key has been given up. It ends a turn that was not used.
	turnTime = 10 * time.Second
)

// ErrNotYourTurn passes by itself.
var ErrNotYourTurn = errors.New("another voter is changing its notary")

// TakeTurn returns the change that gives a voter the turn, at a log's newest epoch and time.
// A turn ends with its epoch, since that is when the voter's next key is listed.
func TakeTurn(facts *state.Facts, voter string, epoch verify.Epoch, logTime int64) (verify.Change, error) {
	row := facts.Get(verify.FactNotary, turnKey)
	in := wire.NewReader(row.Value)
	in.Version("the turn to change a notary", version)
	holder, takenIn, takenAt := in.Text(), verify.Epoch(in.U64()), in.I64()
	if in.Done() == nil && holder != voter && takenIn >= epoch && logTime < takenAt+turnTime.Milliseconds() {
		return verify.Change{}, fmt.Errorf("%w: %s", ErrNotYourTurn, holder)
	}
	w := wire.Writer{version}
	w.Text(voter)
	w.U64(uint64(epoch))
	w.I64(logTime)
	return row.Set(w), nil
}
