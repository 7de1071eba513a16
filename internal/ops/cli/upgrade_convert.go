package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/ops/convert"
	"tally/internal/ops/operator"
	"tally/ledger"
	"tally/verify"
)

// convertFlags are the operator's word on what earlier versions of the ledger have left.
type convertFlags struct {
	issuer string
	waived []string
}

func (f *convertFlags) bind(command *cobra.Command) {
	command.Flags().StringVar(&f.issuer, "issuer", "", "the connection `settings` of the ledger's issuer, who logs forgotten references (default: your own)")
	command.Flags().StringSliceVar(&f.waived, "without-entries", nil, "go on although no node can serve the entries `FIRST-LAST`; a reference in them can then be paid again under a new date")
}

func (f *convertFlags) ranges() (ranges []verify.Range, _ error) {
	for _, text := range f.waived {
		var r verify.Range
		if _, err := fmt.Sscanf(text, "%d-%d", &r.First, &r.Last); err != nil || r.String() != text || r.First > r.Last {
			return nil, usageError("--without-entries takes the first and the last index, such as 0-4095, and not %q", text)
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// namelessHold is a hold that keeps an upgrade from finishing.
type namelessHold struct {
	Index   uint64    `json:"index"`
	From    uint64    `json:"from"`
	To      uint64    `json:"to"`
	Amount  int64     `json:"amount"`
	Expires time.Time `json:"expires"`
}

// conversion is the part of an upgrade that concerns old references and holds.
type conversion struct {
	NamelessHolds []namelessHold `json:"nameless_holds,omitempty"`
	Forgotten     *convert.Texts `json:"forgotten_references,omitempty"`

	reader *client.Reader
}

func (c *conversion) close() {
	if c.reader != nil {
		c.Forgotten.Close()
		c.reader.Close()
	}
}

// errUnconverted means that the ledger holds something that its next version could not deal with.
var errUnconverted = errors.New("the upgrade cannot be finished yet")

// checkLedger finds what stands in the way, and reads the forgotten references. It changes nothing.
func (a *app) checkLedger(ctx context.Context, c *conversion, plan operator.Upgrade, flags convertFlags) error {
	waived, err := flags.ranges()
	if err != nil {
		return err
	}
	settings, err := a.clientConfig("")
	if err != nil || settings.Trust.History().Genesis().Machine != ledger.Name || plan.InForce.Machine < 2 || plan.Newest.Machine < 6 {
		return err // Version 1 has neither holds nor references.
	}
	if c.reader, err = client.NewReader(settings); err != nil {
		return err
	}
	bar := a.progress("reading forgotten references", -1, false)
	defer bar.Finish() //nolint:errcheck // It only clears a line.
	options := convert.Options{Reader: c.reader, Patience: a.timeout, Waived: waived, Progress: func(read, all uint64) {
		bar.ChangeMax64(int64(all))
		_ = bar.Set64(int64(read))
	}}
	c.Forgotten = convert.NewTexts(options)
	if plan.InForce.Machine < 6 {
		err = c.checkHolds(ctx, options)
	}
	if err == nil {
		err = c.read(ctx)
	}
	if err == nil && c.unconverted() {
		err = a.asIssuer(flags, func(issuer *client.Client) error {
			asking, cancel := a.deadline(ctx)
			defer cancel()
			_, err := issuer.Certificate(asking, client.Freshness{}) // A revoked key must not come to light only after the switch.
			return err
		})
	}
	return clientExit(err)
}

func (c *conversion) checkHolds(ctx context.Context, options convert.Options) error {
	holds, err := convert.NamelessHolds(ctx, options)
	for _, h := range holds {
		c.NamelessHolds = append(c.NamelessHolds, namelessHold{h.Entry, h.From, h.To, h.Amount, time.UnixMilli(h.Expires).UTC()})
	}
	if len(holds) > 0 {
		return fmt.Errorf("%w: the holds listed have no reference, and the new ledger ends no hold by its index; post or void them, or wait until they expire", errUnconverted)
	}
	return err
}

func (c *conversion) read(ctx context.Context) error {
	err := c.Forgotten.Read(ctx)
	if errors.Is(err, convert.ErrHole) {
		return fmt.Errorf("%w: %w, which may have forgotten references; put them back in the archive, or add --without-entries %s, and those references can be paid again under a new date",
			errUnconverted, err, joinRanges(c.Forgotten.Holes))
	}
	return err
}

func joinRanges(ranges []verify.Range) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(ranges), "[]"), " ", ",")
}

func (a *app) asIssuer(flags convertFlags, use func(*client.Client) error) error {
	own, err := a.connection()
	issuer := own
	if err == nil && flags.issuer != "" {
		issuer, err = a.loadConnection(flags.issuer)
	}
	if err != nil {
		return err
	}
	id := issuer.Credentials.Identity()
	if issuer.Genesis.ID() != own.Genesis.ID() || verify.Owner(id.Name) != own.Genesis.Issuer || id.Require(pki.Client) != nil {
		return fmt.Errorf("%w: only this cluster's issuer, %s, may log forgotten references; give its connection settings with --issuer", errUnconverted, own.Genesis.Issuer)
	}
	settings, err := a.clientConfigOf(issuer, "")
	if err != nil {
		return err
	}
	c, err := client.New(settings)
	if err != nil {
		return err
	}
	defer c.Close()
	return use(c)
}

// convertLedger follows the switch, up to which any owner may have forgotten more.
func (a *app) convertLedger(ctx context.Context, c *conversion, flags convertFlags) error {
	if c.Forgotten == nil {
		return nil
	}
	err := c.read(ctx)
	if err == nil && c.unconverted() {
		err = a.asIssuer(flags, func(issuer *client.Client) error { return c.Forgotten.Spend(ctx, issuer) })
	}
	if err != nil {
		return fmt.Errorf("%w\nThe new rules are in force, but owners that have forgotten references can book no new ones yet. Run this command again", clientExit(err))
	}
	return nil
}

func (c *conversion) unconverted() bool { return c.Forgotten != nil && len(c.Forgotten.Owners) > 0 }

func (c *conversion) print(w io.Writer) {
	if len(c.NamelessHolds) > 0 {
		fmt.Fprintln(w, "\nHolds with no reference:")
		t := newTable(w, "INDEX", "FROM", "TO", "AMOUNT", "EXPIRES")
		for _, h := range c.NamelessHolds {
			t.row(h.Index, h.From, h.To, h.Amount, h.Expires.Format(time.RFC3339))
		}
		t.flush()
	}
	if !c.unconverted() {
		return
	}
	fmt.Fprintf(w, "Owners that have forgotten references: %s\nTheir dated references in the log: %d\n", strings.Join(c.Forgotten.Owners, ", "), c.Forgotten.Count)
	if len(c.Forgotten.Holes) > 0 {
		fmt.Fprintf(w, "Entries that no node can serve: %s\n", joinRanges(c.Forgotten.Holes))
	}
}
