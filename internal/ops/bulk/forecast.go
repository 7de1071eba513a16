package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
)

// readsAtOnce hides the round trips of a file with many accounts, and stays far below a name's share of a node.
const readsAtOnce = 32

// Problem is a line that the ledger would refuse as it stands now.
type Problem struct {
	Line   int
	Code   ledger.Code
	Detail string
}

// Forecast says which lines of a file name an account that cannot be used, or would overdraw one. It sends nothing.
//
// It knows only what the caller may read. Of another owner's account it learns that it is open, and no more. A post, a void,
// a return or a settlement has effects that the file does not show, so later lines' funds are not judged.
// A payment that will wait for an approver counts as paid, since it needs its funds then.
func Forecast(ctx context.Context, reader *client.Reader, file *bulkfile.File, patience time.Duration) ([]Problem, error) {
	f := forecast{reader: reader, file: file, patience: patience}
	asking, cancel := reader.WithPatience(ctx, patience)
	defer cancel()
	var err error
	if f.fresh, err = reader.Barrier(asking); err != nil {
		return nil, err
	}
	if err := f.readAccounts(ctx); err != nil {
		return nil, err
	}
	// Most files have no problem, and need no look-up of each line's reference.
	if problems := f.walk(nil); len(problems) == 0 {
		return nil, nil
	}
	booked, err := f.findBooked(ctx)
	if err != nil {
		return nil, err
	}
	return f.walk(booked), nil
}

type forecast struct {
	reader   *client.Reader
	file     *bulkfile.File
	patience time.Duration
	fresh    client.Freshness

	numbers  []uint64   // every account that the file's payments name, in order
	accounts []prospect // of each of those
}

// prospect is what the forecast knows of an account.
type prospect struct {
	refusal       ledger.Code // OK if the account can pay and be paid
	limited       bool        // whether funds limits what it can pay
	funds, credit int64       // The first includes the second.
}

// paymentsOf returns what a command moves or reserves. It reports false for a command whose effect the file does not show.
func paymentsOf(command ledger.Command) (_ []ledger.Transfer, known bool) {
	switch c := command.(type) {
	case ledger.Transfer:
		return []ledger.Transfer{c}, true
	case ledger.Legs:
		return c, true
	case ledger.Hold:
		return []ledger.Transfer{{From: c.From, To: c.To, Amount: c.Amount}}, true
	case ledger.Open:
		if c.Amount == 0 {
			return nil, true
		}
		count := int64(max(c.Count, 1))
		return []ledger.Transfer{{From: c.From, To: c.Account, Amount: min(c.Amount, math.MaxInt64/count) * count}}, true
	case ledger.Post, ledger.Void, ledger.Return, ledger.Settle:
		return nil, false
	}
	return nil, true
}

// patient is a client or a reader.
type patient interface {
	WithPatience(context.Context, time.Duration) (context.Context, context.CancelFunc)
}

// readEach does some reads side by side, each with its own patience.
func readEach(ctx context.Context, reader patient, patience time.Duration, count int, read func(context.Context, int) error) error {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := 0; i < count && reading.Err() == nil; i++ {
		group.Go(func() error {
			ctx, cancel := reader.WithPatience(reading, patience)
			defer cancel()
			return read(ctx, i)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (f *forecast) readAccounts(ctx context.Context) error {
	for place := range f.file.Len() {
		command, _ := ledger.Unwrap(f.file.Line(place).Command())
		payments, _ := paymentsOf(command)
		for _, p := range payments {
			f.numbers = append(f.numbers, p.From, p.To)
		}
	}
	slices.Sort(f.numbers)
	f.numbers = slices.Compact(f.numbers)
	f.accounts = make([]prospect, len(f.numbers))
	return readEach(ctx, f.reader, f.patience, len(f.numbers), func(ctx context.Context, i int) error {
		switch a, err := f.reader.Balance(ctx, f.numbers[i], f.fresh); {
		case errors.Is(err, client.ErrNotFound):
			f.accounts[i].refusal = ledger.NoAccount
		case errors.Is(err, client.ErrDenied):
		case err != nil:
			return err
		case a.Closed:
			f.accounts[i].refusal = ledger.Closed
		case a.Frozen:
			f.accounts[i].refusal = ledger.Frozen
		default:
			f.accounts[i] = prospect{limited: !a.Issuing, funds: add(a.Balance-a.Held, a.Credit), credit: a.Credit}
		}
		return nil
	})
}

// findBooked marks the lines whose references are booked already, since a run passes over those.
func (f *forecast) findBooked(ctx context.Context) ([]bool, error) {
	booked := make([]bool, f.file.Len())
	return booked, readEach(ctx, f.reader, f.patience, len(booked), func(ctx context.Context, place int) error {
		_, reference := ledger.Unwrap(f.file.Line(place).Command())
		_, err := f.reader.FindReference(ctx, "", reference, f.fresh)
		if booked[place] = err == nil || errors.Is(err, client.ErrForgotten); booked[place] || errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}

// walk plays the file's lines in order. A line that would be refused moves nothing, as in the ledger.
// While booked is nil, any line may have been paid and its money spent, so no line counts on an earlier one's.
func (f *forecast) walk(booked []bool) (problems []Problem) {
	accounts, judgeFunds := slices.Clone(f.accounts), true
	for place := range f.file.Len() {
		if booked != nil && booked[place] {
			continue
		}
		line := f.file.Line(place)
		command, _ := ledger.Unwrap(line.Command())
		var opened []*prospect
		switch c := command.(type) {
		case ledger.Open:
			opened = f.open(accounts, c)
		case ledger.Limit:
			if i, named := slices.BinarySearch(f.numbers, c.Account); named {
				accounts[i].funds, accounts[i].credit = add(accounts[i].funds, c.Credit-accounts[i].credit), c.Credit
			}
		}
		payments, known := paymentsOf(command)
		_, held := command.(ledger.Hold)
		if code, detail := f.pay(accounts, payments, !held && booked != nil, judgeFunds); code != ledger.OK {
			problems = append(problems, Problem{line.Row, code, detail})
		} else if booked != nil {
			for _, a := range opened {
				a.funds = command.(ledger.Open).Amount // Its one payment stood for those to all its accounts.
			}
		}
		judgeFunds = judgeFunds && known
	}
	return problems
}

func (f *forecast) open(accounts []prospect, open ledger.Open) (opened []*prospect) {
	first, _ := slices.BinarySearch(f.numbers, open.Account)
	for i := first; i < len(f.numbers) && f.numbers[i]-open.Account < uint64(max(open.Count, 1)); i++ {
		if accounts[i].refusal == ledger.NoAccount {
			accounts[i], opened = prospect{limited: !open.Issuing}, append(opened, &accounts[i])
		}
	}
	return opened
}

// pay books one command's payments together or not at all, on each account's net change. Unless credits is set, no account gains.
func (f *forecast) pay(accounts []prospect, payments []ledger.Transfer, credits, judgeFunds bool) (_ ledger.Code, detail string) {
	changes := map[int]int64{}
	var payers []int
	for _, p := range payments {
		from, _ := slices.BinarySearch(f.numbers, p.From)
		to, _ := slices.BinarySearch(f.numbers, p.To)
		for _, i := range []int{from, to} {
			if code := accounts[i].refusal; code != ledger.OK {
				return code, fmt.Sprintf("account %d", f.numbers[i])
			}
		}
		payers, changes[from] = append(payers, from), add(changes[from], -p.Amount)
		changes[to] = add(changes[to], p.Amount)
	}
	for _, i := range payers {
		if a := accounts[i]; judgeFunds && a.limited && changes[i] < 0 && add(a.funds, changes[i]) < 0 {
			return ledger.Overdraft, fmt.Sprintf("account %d would have %d to spend, and is to pay %d", f.numbers[i], a.funds, -changes[i])
		}
	}
	for i, change := range changes {
		if change < 0 || credits {
			accounts[i].funds = add(accounts[i].funds, change)
		}
	}
	return ledger.OK, ""
}

// add saturates, so that an absurd amount cannot wrap round into funds.
func add(a, b int64) int64 {
	switch sum := a + b; {
	case b > 0 && sum < a:
		return math.MaxInt64
	case b < 0 && sum > a:
		return -math.MaxInt64
	default:
		return sum
	}
}
