package branch

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api"
	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/branch/books"
	"tally/ledger"
)

// ledgerReads is the part of LedgerService that a branch serves. Its answers have no proofs, whatever a request asks for.
type ledgerReads struct {
	tallyv1connect.UnimplementedLedgerServiceHandler
	*branch
}

// logReads is that of LogService.
type logReads struct {
	tallyv1connect.UnimplementedLogServiceHandler
	*branch
}

func verified(v *books.View) *tallyv1.Verified {
	at := v.Verified()
	return &tallyv1.Verified{Index: at.Index, LogTimeMs: at.LogTime.UnixMilli(), Root: at.Root[:]}
}

// Barrier passes a barrier of the branch's own, and answers once the books have got there.
func (s logReads) Barrier(ctx context.Context, _ *tallyv1.BarrierRequest) (response *tallyv1.BarrierResponse, err error) {
	err = s.read(ctx, demand{barrier: true}, func(v *books.View) error {
		response = &tallyv1.BarrierResponse{Verified: verified(v)}
		return nil
	})
	return response, err
}

// readAccount is read for an answer about one of the owner's accounts.
func (b *branch) readAccount(ctx context.Context, d demand, number *uint64, answer func(*books.View, ledger.Account) error) error {
	if number == nil {
		return connect.NewError(connect.CodeInvalidArgument, `"account" is missing or null`)
	}
	return b.read(ctx, d, func(v *books.View) error {
		account, owned, err := v.Account(*number)
		switch {
		case err != nil:
			return err
		case !owned: // A branch cannot tell which, so it must not answer "not open".
			return connect.Errorf(connect.CodePermissionDenied, "account %d is not open or is not %s's, at verified index %d", *number, b.owner, v.Verified().Index)
		}
		return answer(v, account)
	})
}

// GetBalance implements LedgerService.
func (s ledgerReads) GetBalance(ctx context.Context, request *tallyv1.GetBalanceRequest) (response *tallyv1.GetBalanceResponse, err error) {
	err = s.readAccount(ctx, demandOf(request.GetFreshness(), request.GetProvedIndex()), request.Account, func(v *books.View, a ledger.Account) error {
		response = &tallyv1.GetBalanceResponse{Verified: verified(v), Account: proofpb.FromAccount(a)}
		return nil
	})
	return response, err
}

// reaching has a read wait for the entry that it starts at. Behind a barrier, an entry that the books lack does not exist.
func (d demand) reaching(start uint64) demand {
	if !d.barrier {
		d.index = max(d.index, start+1)
	}
	return d
}

// lineOf tells a movement that the books lack from one that never was.
func lineOf(v *books.View, index uint64, account ledger.Account) (books.Line, error) {
	line, found, err := v.Line(index, account.Number)
	if err != nil || found && index <= account.Last {
		return line, err
	}
	if want, lacks := v.WantFrom(index, account.Number); lacks && index <= account.Last {
		return line, gapError{want}
	}
	return line, connect.Errorf(connect.CodeInvalidArgument, "entry %d is not in the history of account %d at verified index %d", index, account.Number, v.Verified().Index)
}

// GetHistory implements LedgerService.
func (s ledgerReads) GetHistory(ctx context.Context, request *tallyv1.GetHistoryRequest) (page *tallyv1.GetHistoryResponse, err error) {
	d := demandOf(request.GetFreshness(), request.GetProvedIndex()).reaching(request.GetStart())
	err = s.readAccount(ctx, d, request.Account, func(v *books.View, a ledger.Account) error {
		lacks := func(index uint64) error {
			if v.Wants(index, a.Number) {
				return gapError{books.Want{Index: index, Account: a.Number}}
			}
			return nil
		}
		page = &tallyv1.GetHistoryResponse{Verified: verified(v), Account: proofpb.FromAccount(a)}
		return api.FillPage(page, request, lacks, func(index uint64) (*tallyv1.Entry, *tallyv1.Movement, ledger.Step, error) {
			line, err := lineOf(v, index, a)
			if err != nil {
				return nil, nil, ledger.Step{}, err
			}
			movement := &tallyv1.Movement{Hidden: line.Hidden}
			if line.Lined {
				movement.Proof = &tallyv1.LineProof{Line: proofpb.FromLine(line.Line), TimeMs: line.Time}
			}
			entry, err := entryOf(ctx, v, line, request.GetAttachments())
			return entry, movement, line.Step(), err
		})
	})
	return page, err
}

func entryOf(ctx context.Context, v *books.View, line books.Line, attachment bool) (*tallyv1.Entry, error) {
	if line.Hidden {
		return &tallyv1.Entry{Index: line.Index}, nil
	}
	entry, result, err := v.Entry(line.Index)
	if err != nil {
		return nil, err
	}
	return proofpb.FromEntry(line.Index, entry, result, attachment), gate.Spend(ctx, len(entry.Command)+len(entry.Attachment))
}

// SeekHistory implements LedgerService.
func (s ledgerReads) SeekHistory(ctx context.Context, request *tallyv1.SeekHistoryRequest) (seek *tallyv1.SeekHistoryResponse, err error) {
	err = s.readAccount(ctx, demandOf(request.GetFreshness(), 0).reaching(request.GetStart()), request.Account, func(v *books.View, a ledger.Account) (err error) {
		back := func(index uint64) (ledger.Step, bool, error) {
			line, err := lineOf(v, index, a)
			return line.Step(), line.Lined, err
		}
		seek, err = api.Seek(ctx, request, verified(v), back, func(*tallyv1.SeekHistoryResponse) error { return nil })
		return err
	})
	return seek, err
}

// FindTime gives the index after the last of the owner's entries that the books have from before a time.
func (s ledgerReads) FindTime(ctx context.Context, request *tallyv1.FindTimeRequest) (response *tallyv1.FindTimeResponse, err error) {
	ms := request.GetTimeMs()
	if now := time.Now().UnixMilli(); ms <= 0 {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "%v is no time of the log's", time.UnixMilli(ms).UTC())
	} else if ms > now+maxWait.Milliseconds() {
		return nil, api.NotYet(ms, now)
	}
	err = s.readAccount(ctx, demand{time: ms}, request.Account, func(v *books.View, a ledger.Account) error {
		last, found, err := v.LastBefore(ms)
		if response = (&tallyv1.FindTimeResponse{Verified: verified(v)}); found {
			response.Index = last.Index + 1
		}
		switch want, lacks := v.WantFrom(response.GetIndex(), a.Number); {
		case found && !last.Lined:
			return connect.Errorf(connect.CodeOutOfRange, "entry %d is from before the switch and has no time; ask a learner, or give an index", last.Index)
		case err == nil && lacks:
			return gapError{want}
		}
		return err
	})
	return response, err
}
