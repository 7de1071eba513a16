package cli

import (
	"context"
	"errors"
	"fmt"

	"tally/client"
	"tally/internal/ops/audit"
	"tally/internal/ops/backup"
	"tally/internal/storage/disk"
	"tally/verify"
)

// askEnd has the cluster say how far a copy should reach. The answer is proved from the auditor's own genesis. An empty location is a node.
func (a *app) askEnd(ctx context.Context, location string, genesis verify.Genesis) (*verify.Tail, error) {
	if location != "" && backup.Holds(disk.OS{}, location) {
		return nil, errors.New("the cluster cannot say where a backup should end")
	}
	c, err := a.connection()
	if err != nil {
		return nil, errors.New("there are no connection settings to ask the cluster with")
	} else if c.Genesis.ID() != genesis.ID() {
		return nil, errors.New("the connection settings are of another cluster")
	}
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	end, err := a.proveEnd(ctx, c, location != "" && audit.IsArchive(location))
	if err != nil {
		return nil, fmt.Errorf("the cluster gave no end (%w)", err)
	}
	return &end, nil
}

func (a *app) proveEnd(ctx context.Context, c connection, ofArchive bool) (verify.Tail, error) {
	settings, err := a.clientConfig("")
	if err != nil {
		return verify.Tail{}, err
	}
	reader, err := client.NewReader(settings)
	if err != nil {
		return verify.Tail{}, err
	}
	defer reader.Close()
	// The barrier comes first for an archive too. It shows that these voters are the ones at work, and not two that were left behind.
	now, err := reader.Certificate(ctx, client.Freshness{Barrier: true})
	if err != nil {
		return verify.Tail{}, err
	} else if !ofArchive {
		return now.Tail, nil
	}
	o := c.operator()
	defer o.Close()
	size, err := o.ArchivedSize(ctx)
	if err != nil {
		return verify.Tail{}, err
	}
	proved, err := reader.ProveConsistency(ctx, size, client.Freshness{MinIndex: size})
	return verify.Tail{Size: size, Root: proved.OldRoot}, err
}
