package cli

import (
	"context"
	"errors"
	"fmt"

	"tally/client"
	"tally/internal/ops/backup"
	"tally/internal/ops/operator"
	"tally/internal/storage/archive"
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
	end, err := a.proveEnd(ctx, c, location != "" && isArchive(location))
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
	size, err := archivedSize(ctx, o)
	if err != nil {
		return verify.Tail{}, err
	}
	proved, err := reader.ProveConsistency(ctx, size, client.Freshness{MinIndex: size})
	return verify.Tail{Size: size, Root: proved.OldRoot}, err
}

// archivedSize is how far the voters have archived. If they keep no archive, it is how far any learner has.
func archivedSize(ctx context.Context, o *operator.Operator) (uint64, error) {
	most := func(nodes []operator.Node) (size uint64, answers int) {
		for _, n := range nodes {
			if stored := n.Status.GetStorage(); stored != nil {
				// A node of an earlier release names no archived index, but it has pruned only what is archived.
				size, answers = max(size, stored.GetArchivedIndex()), answers+1
				if stored.ArchiveFoundMs != nil {
					size = max(size, stored.GetFirstIndex()-stored.GetFirstIndex()%archive.PackSize)
				}
			}
		}
		return size, answers
	}
	cluster, err := o.SurveyVoters(ctx)
	if err != nil {
		return 0, err
	}
	size, answers := most(cluster.Voters)
	if answers < 2 {
		return 0, errors.New("fewer than two voters said how far they have archived")
	}
	if size == 0 {
		cluster, err = o.Survey(ctx)
		size, _ = most(cluster.Learners)
	}
	if err == nil && size == 0 {
		err = errors.New("no node has found anything in an archive yet")
	}
	return size, err
}
