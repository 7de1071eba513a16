package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/verify"
)

// keyFlags are the operator's word on the first list of keys.
type keyFlags struct {
	dir        string
	keep, drop []string
}

func (f *keyFlags) bind(command *cobra.Command) {
	command.Flags().StringVar(&f.dir, "dir", "", "the folder that tally init made (default: the one around your own folder, or else the current one)")
	command.Flags().StringSliceVar(&f.keep, "keep", nil, "the `NAME|SERIAL` of a key to list although the folder has no record of it")
	command.Flags().StringSliceVar(&f.drop, "drop", nil, "the `NAME|SERIAL` of a key to leave off the list")
}

// firstList is one that the operator's folder, which is open, has drafted.
type firstList struct {
	site.FirstList
	folder *site.Site
}

// draftFirstList returns nil if the cluster needs none. It also returns a list that is in doubt. The caller closes the folder.
func (a *app) draftFirstList(ctx context.Context, o *operator.Operator, plan operator.Upgrade, flags keyFlags) (*firstList, error) {
	c, err := a.connection()
	if err != nil || plan.Newest.Rules < verify.FifthRules || c.Genesis.BirthRules() >= verify.FifthRules {
		return nil, err
	}
	logged, err := site.Holders(ctx, o)
	if logged.GetListing() || err != nil && !errors.Is(err, operator.ErrCannotLog) {
		return nil, err
	}
	inUse, err := o.UnlistedKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	s, err := site.Open(flags.dir)
	if err != nil {
		return nil, fmt.Errorf("the root key signs the first list of keys, so this upgrade needs --dir: %w", err)
	}
	list := &firstList{folder: s}
	c.Keeper.RefreshBriefly()
	if err = s.CheckLineage(c.Credentials); err == nil {
		err = s.Learn(c.Credentials.Logged())
	}
	if err == nil {
		list.FirstList, err = s.DraftFirstList(logged, inUse)
	}
	if err == nil {
		err = list.Decide(flags.keep, flags.drop)
	}
	for _, key := range list.Dropped {
		err = cmp.Or(err, pki.CheckNotOwn(key.Serial, c.Credentials.Certificate()))
	}
	return list, err
}

func printKeys(w io.Writer, heading string, keys []site.ListedKey) {
	if len(keys) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s\n", heading)
	t := newTable(w, "NAME", "ROLES", "SERIAL", "KNOWN FROM")
	for _, key := range keys {
		t.row(key.Name, strings.Join(key.Roles, ","), cmp.Or(key.Serial, "-"), key.Source)
	}
	t.flush()
}
