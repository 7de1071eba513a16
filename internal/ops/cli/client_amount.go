package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/wait"
	"tally/ledger"
)

// An amount is typed with exactly its asset's decimal places, so the ledger gets the very digits that were typed.
// Nothing is ever multiplied: a script that gives 250 for 2.50 cannot pay 250.00, and a resend has the same bytes whatever is read.

// typedAmount is an amount that is yet to be compared with its asset.
type typedAmount struct {
	what, text string
	named      string // the asset that the command names, if any
	units      int64
	places     int
	of         assetFinder
}

// assetFinder reads the asset that an amount is in.
type assetFinder func(context.Context, *client.Reader) (ledger.Asset, error)

var afterBarrier = client.Freshness{Barrier: true}

func assetNamed(code string) assetFinder {
	return func(ctx context.Context, r *client.Reader) (ledger.Asset, error) {
		asset, _, err := r.Asset(ctx, code, afterBarrier)
		return asset, err
	}
}

func assetOfAccount(number uint64) assetFinder {
	return func(ctx context.Context, r *client.Reader) (ledger.Asset, error) {
		asset, _, err := r.AssetOf(ctx, number, afterBarrier)
		return asset, err
	}
}

func assetOfHold(id ledger.HoldID) assetFinder {
	return func(ctx context.Context, r *client.Reader) (ledger.Asset, error) {
		hold, _, err := client.AskLedger[ledger.HoldState](ctx, r, ledger.HoldQuery(id), afterBarrier)
		if err != nil {
			return ledger.Asset{}, err
		}
		return assetOfAccount(hold.From)(ctx, r)
	}
}

const minorUnitsFlag = "minor-units"

func addMinorUnitsFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(minorUnitsFlag, false, "the amount is a whole number of the asset's smallest unit, such as cents")
	return command
}

// addAmountFlags is for a command that names money in accounts which are open already.
func addAmountFlags(command *cobra.Command, asset *string) *cobra.Command {
	command.Flags().StringVar(asset, "asset", "", "refuse unless the amount is in the asset with this `code`, such as EUR")
	return addMinorUnitsFlag(command)
}

var amountPattern = regexp.MustCompile(`^\+?([0-9]+)(?:\.([0-9]+))?$`)

// amount reads an amount, and keeps it to be compared with the asset that is found.
func (p *arguments) amount(text, what, named string, found assetFinder) int64 {
	if parts := amountPattern.FindStringSubmatch(text); parts != nil {
		if units, err := strconv.ParseInt(parts[1]+parts[2], 10, 64); err == nil {
			p.typed = typedAmount{what, text, named, units, len(parts[2]), found}
			return units
		}
	}
	p.err = cmp.Or(p.err, usageError("%s must be digits only, with a point before any decimal places, and at most %d of the smallest unit, not %q", what, int64(math.MaxInt64), text))
	return 0
}

// checkAmount refuses an amount that may mean more or less than its digits do in the ledger.
func (a *app) checkAmount(ctx context.Context, r *client.Reader, t typedAmount, isResend func() (bool, error)) error {
	asset, err := t.of.read(ctx, r)
	if errors.Is(err, client.ErrNotFound) && t.places > 0 {
		if resent, unknown := isResend(); resent || unknown != nil {
			return unknown // The ledger may know it from its first try, which may have ended its hold.
		}
	}
	switch {
	case errors.Is(err, client.ErrNotFound) && t.places == 0:
		return nil // The ledger will refuse it, or knows it from its first try.
	case errors.Is(err, errNoDecimalsYet) && t.places == 0:
		return nil
	case errors.Is(err, errNoDecimalsYet):
		return usageError("%s must be a whole number of the smallest unit, not %q, since %w", t.what, t.text, err)
	case err == nil && t.named != "" && t.named != asset.Code:
		return nil // The ledger will refuse it.
	case err != nil:
		return fmt.Errorf("nothing was sent, since the asset of %s cannot be read: %w", t.what, err)
	}
	if err := t.fits(asset); err != nil {
		return err
	}
	if t.places > 0 && !a.json {
		fmt.Fprintf(a.stderr, "The ledger counts %s as %d of its smallest unit\n", inAsset(asset, t.units), t.units)
	}
	return nil
}

// isSaved reports that the log already has a command under this id, or a booking under its reference. Sending it again then pays nothing.
func isSaved(ctx context.Context, r *client.Reader, id string, c ledger.Command) (bool, error) {
	byID, byReference := client.ErrNotFound, client.ErrNotFound
	if parsed, err := parseID(id); err == nil {
		_, byID = r.Lookup(ctx, parsed, afterBarrier)
	}
	if referenced, is := c.(ledger.Referenced); is && byID != nil {
		_, byReference = r.FindReference(ctx, "", referenced.Reference, afterBarrier)
	}
	if byID == nil || byReference == nil {
		return true, nil
	}
	return false, cmp.Or(unlessAbsent(byID), unlessAbsent(byReference))
}

// unlessAbsent takes the error of a search for an earlier try. Only one that was ruled out may be reported as a refusal.
func unlessAbsent(err error) error {
	if err == nil || errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnknown) {
		return nil
	}
	// Not wrapped, so that the cause does not choose the exit code.
	return withExit(exitUnknown, fmt.Errorf("nothing was sent now, but an earlier try may have been booked, and cannot be looked up: %v", err)) //nolint:errorlint
}

func (t typedAmount) fits(asset ledger.Asset) error {
	lacking := int(asset.Decimals) - t.places
	padded := t.text + strings.Repeat("0", max(0, lacking))
	switch {
	case lacking == 0:
		return nil
	case !asset.Defined:
		return usageError("%s must be a whole number of the smallest unit, not %q, since the issuer has not given %s its decimal places with tally asset", t.what, t.text, nameOfAsset(asset))
	case t.places == 0:
		return usageError("%s has %d decimal places, so %s %s may mean two amounts, and nothing was sent. Write %[4]s.%[5]s for so many whole units. For %[6]s, write that or add --minor-units",
			nameOfAsset(asset), asset.Decimals, t.what, t.text, padded[len(t.text):], asset.Format(t.units))
	case lacking > 0:
		return usageError("%s has %d decimal places, so write %s as %s", nameOfAsset(asset), asset.Decimals, t.what, padded)
	}
	return usageError("%s has %d decimal places, and %s %s has more; nothing is rounded", nameOfAsset(asset), asset.Decimals, t.what, t.text)
}

func nameOfAsset(asset ledger.Asset) string { return cmp.Or(asset.Code, "the unnamed asset") }

func inAsset(asset ledger.Asset, units int64) string {
	return strings.TrimSpace(asset.Format(units) + " " + asset.Code)
}

var errNoDecimalsYet = errors.New("assets have no decimal places until tally upgrade finish has been run")

// read waits for nodes that are down or busy until the context ends, as the sending that follows it would.
func (find assetFinder) read(ctx context.Context, r *client.Reader) (ledger.Asset, error) {
	asset, err := find(ctx, r)
	for isAny(err, client.ErrUnavailable, client.ErrFull) && !errors.Is(err, client.ErrUnverified) && wait.Sleep(ctx, 200*time.Millisecond) {
		asset, err = find(ctx, r)
	}
	if errors.Is(err, client.ErrInvalid) && r.Trust().History().Genesis().Machine == ledger.Name {
		err = errNoDecimalsYet
	}
	return asset, err
}
