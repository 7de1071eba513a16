package operator

import (
	"context"
	"errors"

	"tally/internal/storage/archive"
)

// ArchivedSize is how far the voters have archived. If they keep no archive, it is how far any learner has.
func (o *Operator) ArchivedSize(ctx context.Context) (uint64, error) {
	most := func(nodes []Node) (size uint64, answers int) {
		for _, n := range nodes {
			if stored := n.Status.GetStorage(); stored != nil {
				// A node has pruned only what is archived, whatever index it names.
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
