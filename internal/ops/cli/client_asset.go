package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
)

func (a *app) assetCommand() *cobra.Command {
	var define ledger.Define
	var account uint64
	var unnamed, confirmed bool
	command := &cobra.Command{
		Use:   "asset [CODE]",
		Short: "Show an asset's decimal places, or set them once (issuer)",
		Long: `Show an asset's decimal places. With --decimals the issuer sets them, once and for good.
That changes no balance. From then on an amount of the asset is typed with those places, or with --minor-units.`,
		Example: `  tally asset EUR
  tally asset --of 100
  tally asset EUR --decimals 2`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, given := command.Context(), command.Flags().Changed
			if (len(args) == 1) == (unnamed || given("of")) || len(args) == 1 && args[0] == "" {
				return usageError("give the asset's CODE, --unnamed or --of")
			}
			if len(args) == 1 {
				define.Asset = args[0]
			}
			if err := ledger.Check(define); err != nil {
				return withExit(exitUsage, err)
			}
			find := assetNamed(define.Asset)
			if given("of") {
				find = assetOfAccount(account)
			}
			asset, err := a.findAsset(ctx, find)
			if err == nil && given("decimals") {
				asset, err = a.defineAsset(ctx, asset, define.Decimals, confirmed)
			}
			if err != nil {
				return err
			}
			return a.printAsset(asset)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&unnamed, "unnamed", false, "the asset of accounts that were opened with no --asset")
	flags.Uint64Var(&account, "of", 0, "the asset that this `account` holds")
	flags.Uint8Var(&define.Decimals, "decimals", 0, "give it this `number` of decimal places, for good")
	flags.BoolVar(&confirmed, "confirm", false, "set them though the asset has accounts, whose balances are in its smallest unit")
	command.MarkFlagsMutuallyExclusive("unnamed", "of")
	return command
}

func (a *app) printAsset(asset ledger.Asset) error {
	fields := map[string]any{"asset": asset.Code, "decimals": nil, "used": asset.Used}
	if asset.Defined {
		fields["decimals"] = asset.Decimals
	}
	return a.print(fields, func(w io.Writer) {
		if asset.Defined {
			fmt.Fprintf(w, "Decimal places of %s: %d. An amount of %d in the ledger is %s\n", nameOfAsset(asset), asset.Decimals, sampleAmount, inAsset(asset, sampleAmount))
		} else {
			fmt.Fprintf(w, "Decimal places of %s: not set. Its amounts are whole numbers of its smallest unit\n", nameOfAsset(asset))
		}
	})
}

const sampleAmount = 123456

// defineAsset is safe to repeat. Wrong places would misread every balance that there is, so an asset in use has them shown first.
func (a *app) defineAsset(ctx context.Context, was ledger.Asset, decimals uint8, confirmed bool) (ledger.Asset, error) {
	asset := was
	asset.Decimals, asset.Defined = decimals, true
	switch {
	case was == asset:
		return asset, nil
	case was.Defined:
		return was, withExit(exitRefused, fmt.Errorf("%s has %d decimal places, which never change", nameOfAsset(was), was.Decimals))
	case was.Used && !confirmed:
		which := "--unnamed"
		if was.Code != "" {
			which = was.Code
		}
		return was, usageError("%s has accounts, so nothing was sent. Their balances stay as they are, and one of %d would mean %s for good. "+
			"Scripts that give whole numbers would be refused until they add --minor-units. If that is right, run: tally asset %s --decimals %d --confirm",
			nameOfAsset(was), sampleAmount, inAsset(asset, sampleAmount), which, decimals)
	}
	return asset, a.withClient(func(c *client.Client) error {
		ctx, cancel := a.deadline(ctx)
		defer cancel()
		booking, err := c.Book(ctx, ledger.Define{Asset: asset.Code, Decimals: decimals}, "")
		switch code := booking.Outcome.Code; {
		case err != nil:
			return fmt.Errorf("%w\nThe decimal places may not be set yet. It is safe to run the same command again", err)
		case !code.Booked():
			return withExit(exitRefused, fmt.Errorf("the ledger refused the decimal places in entry %d: %v (%s)", booking.Index, code, code.Meaning()))
		}
		return nil
	})
}

// prepareAsset comes before an open. A new asset gets its decimal places with its first issuing account, before it has any money.
func (a *app) prepareAsset(ctx context.Context, open ledger.Open, decimals *uint8) (done string, _ error) {
	if decimals == nil && (!open.Issuing || open.Asset == "") {
		return "", nil
	}
	asset, err := a.findAsset(ctx, assetNamed(open.Asset))
	switch {
	case decimals == nil && errors.Is(err, errNoDecimalsYet):
		return "", nil
	case err == nil && decimals != nil:
		if _, err = a.defineAsset(ctx, asset, *decimals, false); err == nil && !asset.Defined {
			done = fmt.Sprintf("before that, %s was given %d decimal places, for good", nameOfAsset(asset), *decimals)
		}
	case err == nil && !asset.Defined && !asset.Used:
		err = usageError("%s is a new asset, so give its decimal places, which never change: --decimals 2 if the ledger is to count hundredths of it, or --decimals 0 for whole units", asset.Code)
	}
	return done, err
}

func (a *app) findAsset(ctx context.Context, find assetFinder) (asset ledger.Asset, err error) {
	err = a.withReader("", func(r *client.Reader) error {
		ctx, cancel := a.deadline(ctx)
		defer cancel()
		asset, err = find.read(ctx, r)
		return err
	})
	return asset, err
}
