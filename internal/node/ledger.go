package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/net/transport"
	"tally/internal/node/archivist"
	"tally/internal/references"
	"tally/internal/references/keeper"
	"tally/internal/replica"
	"tally/internal/retention"
	"tally/internal/voter"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// openRuns comes before the replica opens, whose replay may pass runs that have no files.
func (n *node) openRuns() (*keeper.Keeper, error) {
	limits, err := n.Settings.Limits()
	if err != nil {
		return nil, err
	}
	return keeper.New(keeper.Config{
		FS: n.FS, Dir: n.Settings.Data, Name: n.name, Voter: n.isVoter(), Memory: limits.Memory,
		View:    func() *replica.View { return n.replica.View() },
		ReadRun: func(rows []references.Row, number uint64) []references.Row { return n.replica.ReadRun(rows, number) },
		Log:     func(kind verify.Kind, command []byte) error { return n.feed.Log(kind, command) },
		Dial: func(ctx context.Context, address string) (*transport.Conn, error) {
			return n.transport.Dial(ctx, address, transport.Runs)
		},
		Locate: func(identity string) string {
			if !n.opened.Load() || n.voter == nil {
				return ""
			}
			return n.voter.Locate(identity)
		},
		Sources: n.sources, Archive: n.keeper.Archive, Alarms: n.alarms, Logger: n.Logger,
	})
}

// holder answers for the data folder, with a voter's runs.
func (n *node) holder() retention.Holder {
	h := n.keeper.Holder()
	h.Places = archivist.Places
	if n.isVoter() {
		h.Journal = voter.BeyondLog
		h.Runs = func() (*references.Catalog, error) {
			if view := n.replica.View(); view.Applied {
				return view.Runs, nil
			}
			return nil, errors.New("it has no state yet, and so does not know which runs of references it needs")
		}
	}
	return h
}

// cutMemory is how long the alarm outlasts the last cut, if the bound stays as it is.
const cutMemory = 24 * time.Hour

func (n *node) checkReferences() {
	if n.replica.Trust().History().Genesis().Machine == ledger.Name {
		n.checkCut()
		n.checkDatedRoom()
		n.checkLostTexts()
	}
}

// checkDatedRoom raises an alarm once an owner has used three quarters of its room for references, in a ledger that bounds them.
func (n *node) checkDatedRoom() {
	const code = "references_nearly_full"
	answer, view, err := n.replica.Query(machine.Caller{ReadsAll: true}, ledger.DatedRoomQuery())
	room, parseErr := ledger.ParseAnswer[ledger.DatedRoom](answer)
	if err != nil || parseErr != nil || 3*room.Left > room.Used {
		n.alarms.Clear(code)
		return
	}
	bound, action := "dated", "Run tally upgrade finish, after which no reference is full. Until then raise the bound with tally bounds dated=N, which costs every node 30 bytes a reference."
	if view.Facts.MachineVersion() >= 6 {
		bound, action = "undated", "Raise the bound with tally bounds undated=N, which costs every node 46 bytes a reference. Or end the forgetting, with any other value of dated than 0."
	}
	n.alarms.Raise(code,
		fmt.Sprintf("%s has booked about %d %s references, and under the bound of %d is refused as full after about %d more",
			bytes.TrimRight(room.Name[:], "\x00"), room.Used, bound, room.Bound, room.Left), action)
}

// checkCut raises an alarm while the ledger's bound makes it forget references before their time.
func (n *node) checkCut() {
	const code = "references_cut_short"
	answer, view, err := n.replica.Query(machine.Caller{ReadsAll: true}, ledger.CutQuery())
	cut, parseErr := ledger.ParseAnswer[ledger.Cut](answer)
	if err != nil || parseErr != nil || view.Time-cut.At > cutMemory.Milliseconds() {
		n.alarms.Clear(code)
		return
	}
	reach := time.Duration(max(0, cut.At-cut.Reach)) * time.Millisecond
	n.alarms.Raise(code,
		fmt.Sprintf("the ledger holds its bound of %d references, so those of %s reach back %v and not 90 days; older dates are refused",
			cut.Bound, bytes.TrimRight(cut.Name[:], "\x00"), reach.Round(time.Second)),
		"Raise the bound with tally bounds references=N. Each further reference takes 38 bytes of every voter's disk, and 3.4 of its memory.")
}
