// Package convert brings what earlier versions of the ledger left behind into version 6, once, at the upgrade.
//
// Those versions forgot references and kept nothing of their texts. Under version 6 their owners book no new reference
// until the texts, which only the log still has, are logged as spent. All progress is in the ledger, so a conversion may
// be interrupted and begun again at any point.
package convert

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"tally/client"
	"tally/internal/net/frame"
	"tally/ledger"
	"tally/verify"
)

// Options is what the operator brings.
type Options struct {
	// Reader has the reader role.
	Reader *client.Reader
	// Patience is how long one call may take.
	Patience time.Duration
	// Waived are entries that the conversion may do without, if no node can serve them.
	Waived []verify.Range
	// Progress is told how many entries have been read, and of how many.
	Progress func(read, all uint64)
}

// Texts is the dated references that some owners have booked, as far as the log has been read.
type Texts struct {
	// Owners are those that have lost texts, in order.
	Owners []string `json:"owners"`
	// Count is how many texts were found. The ledger may remember some of them.
	Count uint64 `json:"texts"`
	// Holes are the entries that no node could serve.
	Holes []verify.Range `json:"holes,omitempty"`

	options Options
	next    uint64              // the first entry that has not been read
	pending map[string][]string // by owner; fewer than one command holds
	spool   *os.File            // the full commands, which may be more than fits in memory
}

// NewTexts returns none. The caller closes them.
func NewTexts(o Options) *Texts { return &Texts{options: o} }

// Close deletes what was read.
func (t *Texts) Close() {
	if t.spool != nil {
		_ = t.spool.Close() // Nothing in it is needed any more.
	}
}

// ErrHole means that entries which may have forgotten references are on no node and in no archive.
var ErrHole = errors.New("no node can serve some entries")

// Read catches up with the log, if any owner has lost texts. Most of the reading can so be done before the switch.
func (t *Texts) Read(ctx context.Context) error {
	owners, end, err := t.askOwners(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(owners, func(owner string) bool { return !t.wants(owner) }) {
		if err := t.startOver(owners); err != nil {
			return err
		}
	}
	if t.Owners = owners; len(owners) == 0 {
		return nil
	}
	if err := t.readLog(ctx, end); err != nil {
		return fmt.Errorf("reading forgotten references from entry %d: %w", t.next, err)
	}
	for _, hole := range t.Holes {
		if !slices.ContainsFunc(t.options.Waived, func(r verify.Range) bool { return r.First <= hole.First && hole.Last <= r.Last }) {
			return ErrHole
		}
	}
	return nil
}

// askOwners also gives a size of the log by which they had lost those texts.
func (t *Texts) askOwners(ctx context.Context) (owners []string, size uint64, _ error) {
	for after := ""; ; after = owners[len(owners)-1] {
		answer, err := t.options.ask(ctx, ledger.LostTextsQuery(after))
		if err != nil {
			return nil, 0, err
		}
		page, err := ledger.ParseOwners(answer.Data)
		if owners = append(owners, page...); err != nil || len(page) < ledger.MaxListed {
			return owners, answer.Verified.Index, err
		}
	}
}

func (o Options) ask(ctx context.Context, query []byte) (client.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	return o.Reader.Query(ctx, query, client.Freshness{Barrier: true})
}

func (t *Texts) wants(owner string) bool {
	_, wanted := t.pending[owner]
	return wanted
}

func (t *Texts) startOver(owners []string) (err error) {
	t.Close()
	*t = Texts{options: t.options, pending: map[string][]string{}}
	for _, owner := range owners {
		t.pending[owner] = nil
	}
	if t.spool, err = os.CreateTemp("", "tally-references-"); err != nil {
		return err
	}
	return os.Remove(t.spool.Name()) // So a kill leaves no file.
}

// note keeps an entry's reference if it was booked. A refused one must stay free, and an undated one is never forgotten.
func (t *Texts) note(e verify.Entry, result []byte) error {
	owner := verify.Owner(e.Submitter)
	if e.Kind != verify.KindCommand || !t.wants(owner) {
		return nil
	}
	outcome, err := ledger.ParseResult(result)
	if err != nil || outcome.Code != ledger.OK {
		return err
	}
	command, err := ledger.ParseCommand(e.Command)
	if err != nil {
		return err
	}
	_, reference := ledger.Unwrap(command)
	if reference.Text == "" || reference.Date.IsZero() {
		return nil
	}
	t.Count++
	texts := append(t.pending[owner], reference.Text)
	if len(texts) == ledger.MaxSpend {
		err, texts = frame.Write(t.spool, ledger.Spend{Owner: owner, Texts: texts}.Encode()), nil
	}
	t.pending[owner] = texts
	return err
}

// Spend logs the texts, after the switch and a Read that has followed it. The client is the issuer's.
// An owner's last command frees it, so each waits for the one before.
func (t *Texts) Spend(ctx context.Context, issuer *client.Client) error {
	if len(t.Owners) == 0 {
		return nil
	}
	if _, err := t.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for spool := bufio.NewReader(t.spool); ; {
		encoded, err := frame.Read(spool, nil, verify.MaxPayload)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		command, err := ledger.ParseCommand(encoded)
		if err == nil {
			err = t.book(ctx, issuer, command)
		}
		if err != nil {
			return err
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(t.pending)) {
		if err := t.book(ctx, issuer, ledger.Spend{Owner: owner, Texts: t.pending[owner], Last: true}); err != nil {
			return err
		}
	}
	return nil
}

func (t *Texts) book(ctx context.Context, issuer *client.Client, command ledger.Command) error {
	ctx, cancel := context.WithTimeout(ctx, t.options.Patience)
	defer cancel()
	booking, err := issuer.Book(ctx, command, "")
	if err == nil && booking.Outcome.Code != ledger.OK {
		err = fmt.Errorf("the ledger refused entry %d as %v", booking.Index, booking.Outcome.Code)
	}
	return err
}
