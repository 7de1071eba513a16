package conformance_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// goDriver serves requests with the Go client, in the test's own process.
type goDriver struct {
	t       testing.TB
	handles sync.Map
}

type goClient struct {
	*client.Reader
	payer   *client.Client // nil if the credential cannot pay
	timeout time.Duration
}

type goFollower struct {
	cluster verify.ClusterID
	next    func() (client.Posting, error, bool)
	stop    func()
}

func (f goFollower) Close() { f.stop() }

func (d *goDriver) serve(r request) answer {
	held, _ := d.handles.Load(r.Handle)
	c, _ := held.(goClient)
	ctx, cancel := context.WithTimeout(d.t.Context(), c.timeout)
	defer cancel()
	switch r.Op {
	case "check":
		text, err := goCheck(r.check)
		if err != nil {
			return answer{Error: unverified, Message: err.Error()}
		}
		return answer{Text: text}
	case "connect":
		return d.connect(r)
	case "pay":
		return c.book(ctx, r, r.command())
	case "execute":
		var fields tallyv1.LedgerCommand
		testkit.Must(d.t, proto.Unmarshal(r.Command, &fields))
		if text := []byte(r.Fields); len(text) > 0 { // as the JSON API and a file are read
			if err := errors.Join(ledgerfields.CheckDigits(text), protojson.Unmarshal(text, &fields)); err != nil {
				return answer{Error: invalid, Message: err.Error()}
			}
		}
		command, err := ledgerfields.Read(&fields)
		if err != nil {
			return answer{Error: invalid, Message: err.Error()}
		}
		r.Memo = fields.GetMemo()
		return c.book(ctx, r, command)
	case "approve":
		return c.approve(ctx, r)
	case "history":
		return c.history(ctx, r)
	case "balance":
		b, err := c.Balance(ctx, r.Account, client.Freshness{MinIndex: r.MinIndex, Barrier: r.MinIndex == 0})
		if err != nil {
			return failed(err)
		}
		return answer{Index: b.Verified.Index, Text: b.Verified.Branch, Account: account{b.Number, b.Owner, b.Asset, b.Balance, b.Held, b.Credit, b.Issuing, b.Frozen, b.Closed, b.Last}}
	case "asset":
		return c.asset(ctx, r.Account)
	case "follow":
		return d.follow(c, r)
	case "next":
		return held.(goFollower).posting()
	case "load":
		return c.load(ctx, r)
	case "close":
		held.(interface{ Close() }).Close()
		return answer{}
	}
	return answer{Error: bug, Message: "no such operation"}
}

func failed(err error) answer {
	a := answer{Error: retry, Message: err.Error()}
	switch {
	case errors.Is(err, client.ErrUnknown):
		a.Error = unknown
	case errors.Is(err, client.ErrUnverified):
		a.Error = unverified
	case errors.Is(err, client.ErrInvalid):
		a.Error = invalid
	case errors.Is(err, client.ErrDenied):
		a.Error, a.Code = refused, "denied"
	case errors.Is(err, client.ErrNotFound):
		a.Error, a.Code = refused, "no_account"
	}
	return a
}

func meansNotSaved(err error) bool {
	return slices.ContainsFunc([]error{client.ErrUnavailable, client.ErrFull, client.ErrClosed, client.ErrExpired, client.ErrInvalid, client.ErrDenied},
		func(kind error) bool { return errors.Is(err, kind) })
}

func (d *goDriver) connect(r request) answer {
	settings, err := config.ReadConnection(r.Folder)
	var party config.Party
	if err == nil {
		party, err = settings.Load()
	}
	if err != nil {
		return answer{Error: invalid, Message: err.Error()}
	}
	timeout := time.Duration(r.TimeoutMS) * time.Millisecond
	options := client.Config{
		Trust: logtest.Must(client.NewTrust(party.Genesis)), Credentials: party.Credentials, Nodes: settings.Learners, Branches: settings.Branches, Dial: party.Dial, Patience: timeout,
	}
	c := goClient{timeout: timeout}
	if c.payer, err = client.New(options); errors.Is(err, client.ErrDenied) {
		c.Reader = logtest.Must(client.NewReader(options))
	} else {
		c.Reader = logtest.Must(c.payer, err).Reader
	}
	d.t.Cleanup(c.Close)
	d.handles.Store(r.ID, c)
	return answer{}
}

func (c goClient) Close() {
	if c.payer != nil {
		c.payer.Close()
	} else {
		c.Reader.Close()
	}
}

func (p payment) command() ledger.Command {
	reference := ledger.Reference{Text: p.Reference}
	if p.DateMS != 0 {
		reference.Date = time.UnixMilli(p.DateMS)
	}
	return ledger.Referenced{Reference: reference, After: p.After, Command: ledger.Transfer{From: p.From, To: p.To, Amount: p.Amount, Payee: p.Payee, Asset: p.Asset}}
}

func (c goClient) book(ctx context.Context, r request, command ledger.Command) answer {
	if c.payer == nil {
		return failed(client.ErrDenied)
	}
	id := client.NewID()
	if r.Under != "" && id.UnmarshalText([]byte(r.Under)) != nil {
		return failed(client.ErrInvalid)
	}
	booking, err := c.payer.BookAs(ctx, id, command, r.Memo)
	switch code := booking.Outcome.Code; {
	case errors.Is(err, client.ErrUnknown) && meansNotSaved(err):
		return answer{Error: bug, Message: "an unknown outcome also says that nothing was saved: " + err.Error()}
	case errors.Is(err, client.ErrUnknown):
		return answer{Error: unknown, Text: booking.ID.String(), Message: err.Error()}
	case errors.Is(err, client.ErrExpired):
		return answer{Error: unknown, Message: err.Error()}
	case err != nil:
		return failed(err)
	case code == ledger.Duplicate:
		return answer{Index: booking.Outcome.Entry, Duplicate: true}
	case code == ledger.Waiting:
		return answer{Error: waiting, Index: booking.Outcome.Entry}
	case code == ledger.TooOld:
		return answer{Error: unknown, Message: code.String()}
	case code != ledger.OK:
		return answer{Error: refused, Code: code.String(), Index: booking.Index}
	case !r.File:
		return answer{Index: booking.Index}
	}
	sent := client.Command{ID: booking.ID, Data: command.Encode(), Attachment: []byte(r.Memo)}
	file := logtest.Must(c.Trust().Evidence(client.Record{Entry: sent.Entry(c.payer.Name()), Receipt: booking.Receipt}))
	return answer{Index: booking.Index, Text: string(logtest.Must(json.Marshal(file)))}
}

func (c goClient) asset(ctx context.Context, account uint64) answer {
	asset, _, err := c.AssetOf(ctx, account, client.Freshness{Barrier: true})
	switch {
	case errors.Is(err, client.ErrInvalid):
		return answer{Error: refused, Code: "invalid", Message: err.Error()}
	case err != nil:
		return failed(err)
	case !asset.Defined:
		return answer{Text: asset.Code}
	}
	return answer{Text: asset.Code, Decimals: fmt.Sprint(asset.Decimals)}
}

func (d *goDriver) follow(c goClient, r request) answer {
	var (
		accounts []uint64
		readIn   verify.ClusterID
		from     uint64
	)
	for _, number := range r.Accounts {
		accounts = append(accounts, logtest.Must(strconv.ParseUint(number, 10, 64)))
	}
	if cluster, index, found := strings.Cut(r.Cursor, ":"); found && readIn.UnmarshalText([]byte(cluster)) == nil {
		var err error
		if from, err = strconv.ParseUint(index, 10, 64); err != nil {
			return answer{Error: invalid, Message: err.Error()}
		}
	}
	ctx, cancel := context.WithTimeout(d.t.Context(), 2*testcluster.Patience)
	next, stop := iter.Pull2(c.ResumeMovements(ctx, accounts, from, readIn))
	d.t.Cleanup(cancel)
	d.handles.Store(r.ID, goFollower{c.Trust().History().Cluster(), next, stop})
	return answer{}
}

func (f goFollower) posting() answer {
	posting, err, more := f.next()
	if !more {
		return answer{Error: bug, Message: "the movements have ended with no error"}
	} else if err != nil {
		return failed(err)
	}
	a := answer{Index: posting.Index, Text: fmt.Sprintf("%v:%d", f.cluster, posting.Index+1)}
	for _, number := range slices.Sorted(maps.Keys(posting.Movements)) {
		a.Movements = append(a.Movements, describe(number, posting.Movements[number]))
	}
	return a
}

func describe(account uint64, m client.Movement) movement {
	_, reference := ledger.Unwrap(m.Step.Command)
	counterparty := ""
	if m.Counterparty != nil {
		counterparty = strconv.FormatUint(*m.Counterparty, 10)
	}
	approval, _ := m.Step.Command.(ledger.Approve)
	return movement{account, m.Time.UnixMilli(), m.Step.Change, m.Balance, m.Held, m.Hidden, m.Entry.Submitter, reference.Text, counterparty, string(m.Entry.Attachment), approval.Submitter}
}

func (c goClient) approve(ctx context.Context, r request) (a answer) {
	list, _, err := c.Approvals(ctx, 0, client.Freshness{Barrier: true})
	if err != nil {
		return failed(err)
	}
	var listed strings.Builder
	for _, w := range list {
		fmt.Fprintf(&listed, "%d %s %s %d;", w.Entry, w.Approval.Submitter, w.Approver, w.Expires.UnixMilli())
		if r.Memo = w.Memo; w.Entry == r.Index {
			a = c.book(ctx, r, w.Approval)
		}
	}
	a.Text = listed.String()
	return a
}

func (c goClient) history(ctx context.Context, r request) (a answer) {
	for query := (client.HistoryQuery{Account: r.Account, Memos: true}); ; {
		page, err := c.History(ctx, query, client.Freshness{MinIndex: r.MinIndex, Barrier: r.MinIndex == 0})
		if err != nil {
			return failed(err)
		}
		for _, m := range page.Movements {
			if m.Index >= r.Index {
				a.Movements = append(a.Movements, describe(r.Account, m))
			}
		}
		if query.Start = page.Next; page.Next == nil {
			slices.Reverse(a.Movements)
			return a
		}
	}
}

func (c goClient) load(ctx context.Context, r request) answer {
	waits, room, start := make([]int, r.Count), make(chan struct{}, r.Window), time.Now()
	for i := range waits {
		due, p := start.Add(time.Duration(int64(i)*r.GapNS)), r.payment
		time.Sleep(time.Until(due))
		room <- struct{}{}
		p.Reference += strconv.Itoa(i)
		command := client.LedgerCommand(p.command(), p.Memo)
		command.Confirm = true
		done := func(receipt client.Receipt, err error) {
			waits[i] = int(time.Since(due).Microseconds())
			if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != ledger.OK {
				waits[i] = -1
			}
			<-room
		}
		if err := c.payer.SubmitAsync(ctx, command, done); err != nil {
			done(client.Receipt{}, err)
		}
	}
	for range r.Window {
		room <- struct{}{}
	}
	return answer{WaitsUS: waits}
}
