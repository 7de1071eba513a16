package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/ops/convert"
	"tally/ledger"
	"tally/verify"
)

// NamelessHold is a hold that keeps an upgrade from finishing.
type NamelessHold struct {
	Index   uint64    `json:"index"`
	From    uint64    `json:"from"`
	To      uint64    `json:"to"`
	Amount  int64     `json:"amount"`
	Expires time.Time `json:"expires"`
}

// Conversion is the part of an upgrade that concerns old references and holds.
type Conversion struct {
	NamelessHolds []NamelessHold `json:"nameless_holds,omitempty"`
	Forgotten     *convert.Texts `json:"forgotten_references,omitempty"`
}

// Unconverted reports whether some owner was found to have forgotten references that are not logged as spent.
func (c Conversion) Unconverted() bool { return c.Forgotten != nil && len(c.Forgotten.Owners) > 0 }

// Holes lists the entries that no node could serve, as --without-entries takes them.
func (c Conversion) Holes() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(c.Forgotten.Holes), "[]"), " ", ",")
}

// LedgerError marks a failure of the conversion, whose causes are the client's errors and not the operator's.
type LedgerError struct{ error }

func (e LedgerError) Unwrap() error { return e.error }

// errUnconverted means that the ledger holds something that its next version could not deal with.
var errUnconverted = errors.New("the upgrade cannot be finished yet")

// checkLedger finds what stands in the way, and reads the forgotten references.
func (r *run) checkLedger(ctx context.Context) error {
	admin, settings, err := r.Admin()
	if err != nil || admin.Genesis.Machine != ledger.Name || r.InForce.Machine < 2 || r.Newest.Machine < 6 {
		return err // Version 1 has neither holds nor references.
	}
	if r.reader, err = client.NewReader(settings); err != nil {
		return err
	}
	options := convert.Options{Reader: r.reader, Patience: r.Timeout, Waived: r.Waived, Progress: r.Progress}
	r.Forgotten = convert.NewTexts(options)
	if r.InForce.Machine < 6 {
		err = cmp.Or(r.checkHolds(ctx, options), r.step(ctx, r.checkForgetting))
	}
	if err == nil {
		err = r.readForgotten(ctx)
	}
	if err == nil && r.Unconverted() {
		err = r.asIssuer(func(issuer *client.Client) error {
			return r.step(ctx, func(ctx context.Context) error {
				_, err := issuer.Certificate(ctx, client.Freshness{}) // A revoked key must not come to light only after the switch.
				return err
			})
		})
	}
	if err != nil {
		return LedgerError{err}
	}
	return nil
}

func (r *run) closeReader() {
	if r.reader != nil {
		r.Forgotten.Close()
		r.reader.Close()
	}
}

func (r *run) checkHolds(ctx context.Context, options convert.Options) error {
	holds, err := convert.NamelessHolds(ctx, options)
	for _, h := range holds {
		r.NamelessHolds = append(r.NamelessHolds, NamelessHold{h.Entry, h.From, h.To, h.Amount, time.UnixMilli(h.Expires).UTC()})
	}
	if len(holds) > 0 {
		return fmt.Errorf("%w: the holds listed have no reference, and the new ledger ends no hold by its index; post or void them, or wait until they expire", errUnconverted)
	}
	return err
}

// checkForgetting keeps the switch from ending a protection unasked. With the bound dated at 0, an earlier ledger refuses a
// forgotten reference that comes again with no date. Version 6 books it, unless the bound lets the texts be kept.
func (r *run) checkForgetting(ctx context.Context) error {
	bounds, err := r.Cluster.Bounds(ctx)
	if dated, set := bounds["dated"]; err == nil && set && dated == 0 && !r.KeepForgetting {
		return fmt.Errorf("%w: the bound dated is 0, so the new ledger would pay a forgotten reference again when it comes with no date, which this one refuses; "+
			"run tally bounds dated=268435456 first, and the upgrade reads those references from the log. To give that protection up, add --keep-forgetting", errUnconverted)
	}
	return err
}

func (r *run) readForgotten(ctx context.Context) error {
	err := r.Forgotten.Read(ctx)
	if errors.Is(err, convert.ErrHole) {
		return fmt.Errorf("%w: %w, which may have forgotten references; put them back in the archive, or add --without-entries %s, and those references can be paid again under a later date or none",
			errUnconverted, err, r.Holes())
	}
	return err
}

func (r *run) asIssuer(use func(*client.Client) error) error {
	admin, _, err := r.Admin()
	if err != nil {
		return err
	}
	issuer, settings, err := r.Issuer()
	if err != nil {
		return err
	}
	id := issuer.Credentials.Identity()
	if issuer.Genesis.ID() != admin.Genesis.ID() || verify.Owner(id.Name) != admin.Genesis.Issuer || id.Require(pki.Client) != nil {
		return fmt.Errorf("%w: only this cluster's issuer, %s, may log forgotten references; give its connection settings with --issuer", errUnconverted, admin.Genesis.Issuer)
	}
	c, err := client.New(settings)
	if err != nil {
		return err
	}
	defer c.Close()
	return use(c)
}

// convertLedger follows the switch, up to which any owner may have forgotten more.
func (r *run) convertLedger(ctx context.Context) error {
	if r.Forgotten == nil {
		return nil
	}
	err := r.readForgotten(ctx)
	if err == nil && r.Unconverted() {
		err = r.asIssuer(func(issuer *client.Client) error { return r.Forgotten.Spend(ctx, issuer) })
		r.Verdict += " The forgotten references are logged as spent."
	}
	if err != nil {
		return LedgerError{fmt.Errorf("%w\nThe new rules are in force, but owners that have forgotten references can book no new ones yet. Run this command again", err)}
	}
	return nil
}
