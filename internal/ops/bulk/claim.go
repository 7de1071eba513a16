package bulk

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// claimAccount is the number that stands for one submitter's file or batch. It lies in the upper half, far from numbers that people choose.
func (j *Job) claimAccount() uint64 {
	what := slices.Concat([]byte("tally bulk\n"), j.commands[:])
	if j.Batch != "" {
		what = []byte("tally batch\n" + j.Batch + "\n")
	}
	sum := sha256.Sum256(append(what, j.Client.Name()...))
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
}

// claimMemo tells a resumed run that the claim is its own.
func (j *Job) claimMemo(token string) string {
	if j.Batch != "" {
		return fmt.Sprintf("tally bulk run %s of %v", token, j.commands)
	}
	return "tally bulk run " + token
}

func (j *Job) claimedBefore() error {
	what := j.File.path
	if j.Batch != "" {
		what = "the batch " + j.Batch
	}
	return fmt.Errorf("%s %w, by a run that kept a progress file, and this run has sent none of its lines. "+
		"To finish the earlier run, send the same commands with that file as --progress. %s", what, ErrSentBefore, j.payAgain())
}

// checkUnclaimed refuses a file that a run by ids has sent, as the second release's command does even after the switch.
// The ledger knows none of that run's lines.
func (j *Job) checkUnclaimed(ctx context.Context) error {
	if _, hasAnonymous := find(j.File.lines, line.anonymous); !hasAnonymous {
		return nil
	}
	claimed, err := j.isClaimed(ctx)
	if claimed {
		return j.claimedBefore()
	}
	return err
}

func (j *Job) isClaimed(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	claim, err := j.Client.Balance(ctx, j.claimAccount(), client.Freshness{Barrier: true})
	switch {
	case errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied):
		return false, nil
	case err != nil:
		return false, fmt.Errorf("find out whether %s was sent before: %w", j.File.path, err)
	}
	return claim.Owner == j.Client.Name(), nil
}

// holdsClaim says whether the run of this progress file has claimed the file as it is now, and has lines of it left.
func (j *Job) holdsClaim(ctx context.Context, progress *progressFile) (bool, error) {
	if progress.token == "" || !progress.unfinished() && progress.recorded() >= len(j.File.lines) {
		return false, nil
	}
	if claimed, err := j.isClaimed(ctx); !claimed {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	history, err := j.Client.History(ctx, client.HistoryQuery{Account: j.claimAccount()}, client.Freshness{Barrier: true})
	if err != nil {
		return false, fmt.Errorf("find out which run claimed %s: %w", j.File.path, err)
	}
	memo := verify.Entry{Attachment: []byte(j.claimMemo(progress.token))}.Digest() // A successor may have no more of it than that.
	return slices.ContainsFunc(history.Movements, func(m client.Movement) bool {
		return m.Entry.Submitter == j.Client.Name() && m.Entry.Digest() == memo
	}), nil
}

// claim makes sure that no other run has sent the file, on whatever machine. It opens an empty account whose number
// follows from the commands, which the ledger allows only once.
func (j *Job) claim(ctx context.Context, progress *progressFile) error {
	if progress.token == "" {
		if err := progress.writeToken(rand.Text()); err != nil {
			return err
		}
	}
	opening, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	// With its owner named, the ledger does not take it for a claim of the second release's command.
	booking, err := j.Client.Book(opening, ledger.Open{Account: j.claimAccount(), Owner: j.Client.Name()}, j.claimMemo(progress.token))
	switch code := booking.Outcome.Code; {
	case err != nil:
		return fmt.Errorf("claim %s: %w", j.File.path, err)
	case code == ledger.OK, code == ledger.Exists && j.Again && len(progress.chunks) > 0: // An earlier release paid again under no claim.
		return nil
	case code != ledger.Exists:
		return fmt.Errorf("claim %s: the ledger answered %v", j.File.path, code)
	}
	if holds, err := j.holdsClaim(ctx, progress); holds || err != nil {
		return err // An interrupted run's claim was still on its way.
	}
	progress.abandon()
	return j.claimedBefore()
}
