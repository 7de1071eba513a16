package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/verify"
)

// draftFirstList opens the operator's folder and drafts the first list of keys, if the cluster needs one. It keeps a list that is in doubt too.
func (r *run) draftFirstList(ctx context.Context) error {
	admin, _, err := r.Admin()
	if err != nil || r.Newest.Rules < verify.FifthRules || admin.Genesis.BirthRules() >= verify.FifthRules {
		return err
	}
	logged, err := site.Holders(ctx, r.Cluster)
	if logged.GetListing() || err != nil && !errors.Is(err, operator.ErrCannotLog) {
		return err
	}
	inUse, err := r.Cluster.UnlistedKeys(ctx, r.Upgrade)
	if err != nil {
		return err
	}
	if r.folder, err = site.Open(r.Dir); err != nil {
		return fmt.Errorf("the root key signs the first list of keys, so this upgrade needs --dir: %w", err)
	}
	r.FirstList = new(site.FirstList)
	admin.Keeper.RefreshBriefly()
	if err = r.folder.CheckLineage(admin.Credentials); err == nil {
		err = r.folder.Learn(admin.Credentials.Logged())
	}
	if err == nil {
		*r.FirstList, err = r.folder.DraftFirstList(logged, inUse)
	}
	if err == nil {
		err = r.FirstList.Decide(r.Keep, r.Drop)
	}
	for _, key := range r.FirstList.Dropped {
		err = cmp.Or(err, pki.CheckNotOwn(key.Serial, admin.Credentials.Certificate()))
	}
	return err
}

func (r *run) closeFolder() {
	if r.folder != nil {
		r.folder.Close()
		r.folder = nil
	}
}
