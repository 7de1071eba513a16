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

// claimAccount is the number that stands for one submitter's file. It lies in the upper half, far from numbers that people choose.
func claimAccount(submitter string, commands verify.Hash) uint64 {
	sum := sha256.Sum256(slices.Concat([]byte("tally bulk\n"), commands[:], []byte(submitter)))
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
}

// checkUnclaimed refuses a file that a run by ids has sent, as the second release's command does even after the switch.
// The ledger knows none of that run's lines.
func (j *Job) checkUnclaimed(ctx context.Context) error {
	if _, hasAnonymous := j.find(line.anonymous); !hasAnonymous {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	claim, err := j.Client.Balance(ctx, claimAccount(j.Client.Name(), digest(j.File.lines)), client.Freshness{Barrier: true})
	switch {
	case errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) || err == nil && claim.Owner != j.Client.Name():
		return nil
	case err != nil:
		return fmt.Errorf("find out whether %s was sent before: %w", j.File.path, err)
	}
	return fmt.Errorf("%s %w, by a run that kept a progress file, and this run has sent none of its lines. "+
		"To finish the earlier run, give that file with --progress. To book every line a second time, add --again", j.File.path, ErrSentBefore)
}

// claim makes sure that no other run has sent the file, on whatever machine. It opens an empty account whose number
// follows from the commands, which the ledger allows only once. The memo tells a resumed run that it was the one.
func (j *Job) claim(ctx context.Context, progress *progressFile, commands verify.Hash) error {
	if progress.token == "" {
		if err := progress.writeToken(rand.Text()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	account, memo := claimAccount(j.Client.Name(), commands), "tally bulk run "+progress.token
	receipt, err := j.Client.Submit(ctx, client.LedgerCommand(ledger.Open{Account: account}, memo))
	if err != nil {
		return fmt.Errorf("claim %s: %w", j.File.path, err)
	}
	switch result, err := ledger.ParseResult(receipt.Result); {
	case err != nil:
		return err
	case result.Code == ledger.OK || j.Choice == ledger.PayAgain:
		return nil
	case result.Code != ledger.Exists:
		return fmt.Errorf("claim %s: the ledger answered %v", j.File.path, result.Code)
	}
	history, err := j.Client.History(ctx, client.HistoryQuery{Account: account, Memos: true}, receipt.Fresh())
	if err != nil {
		return fmt.Errorf("find out which run claimed %s: %w", j.File.path, err)
	}
	var opening client.Movement
	for _, opening = range history.Movements {
		if opening.Entry.Submitter == j.Client.Name() && string(opening.Entry.Attachment) == memo {
			return nil
		}
	}
	progress.abandon()
	return fmt.Errorf("%s %w, from entry %d on, and this run has sent none of its lines. "+
		"To finish the earlier run, give its progress file with --progress. To book every line a second time, add --again", j.File.path, ErrSentBefore, opening.Index)
}
