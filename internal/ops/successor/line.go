package successor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/verify"
)

// keptGenesis is where a genesis stays once it is replaced, since the receipts of its time are checked against it.
func keptGenesis(dir string, cluster verify.ClusterID) string {
	return filepath.Join(dir, fmt.Sprintf("genesis-%.16s.json", cluster))
}

func replaceGenesis(path string, old, genesis verify.Genesis) error {
	if old.ID() != genesis.ID() {
		if err := jsonfile.Write(keptGenesis(filepath.Dir(path), old.ID()), old, 0o644); err != nil {
			return err
		}
	}
	return jsonfile.Write(path, genesis, 0o644)
}

// readKept reads the genesis of an earlier cluster.
func readKept(dir string, cluster verify.ClusterID) (verify.Genesis, error) {
	g, err := config.ReadGenesis(keptGenesis(dir, cluster))
	if err == nil && g.ID() != cluster {
		err = errors.New("it is of another cluster")
	}
	if err != nil {
		return g, fmt.Errorf("the genesis of cluster %v is needed: %w", cluster, err)
	}
	return g, nil
}

// ancestorOf is the history of an earlier cluster, as far as a later one's genesis lists it.
// A node that has taken a snapshot in the later one no longer has the earlier one's handovers.
func ancestorOf(later, earlier verify.Genesis) (*verify.History, error) {
	history, err := verify.NewHistory(later)
	if err != nil {
		return nil, err
	}
	return history.Ancestor(earlier)
}

func anyCertifiedBy(survivors []Survivor, cluster verify.ClusterID) bool {
	return slices.ContainsFunc(survivors, func(s Survivor) bool { return s.certifiedBy(cluster) })
}

// hasStalled reports whether a cluster is a successor of which neither a survivor nor the archive holds a certificate.
func hasStalled(ctx context.Context, g verify.Genesis, r Request) bool {
	return g.Base != nil && !anyCertifiedBy(r.Survivors, g.ID()) && !isSealedBy(ctx, g, r)
}

// checkFiles refuses files that are not of the folder's cluster. If no survivor has a certificate of that, they may be of an earlier one.
func checkFiles(dir string, present verify.Genesis, r Request) error {
	early := present.Base != nil && !anyCertifiedBy(r.Survivors, present.ID())
	for i, s := range r.Survivors {
		_, unknown := os.Stat(keptGenesis(dir, s.Cluster))
		switch {
		case s.Version != survivorVersion && !s.isWholeInSecondVersion():
			return fmt.Errorf("the file of %s has version %d, and this build reads version %d; fence the node again with this build", s.Name, s.Version, survivorVersion)
		case s.Cluster != present.ID() && (!early || unknown != nil):
			return fmt.Errorf("the file of %s: %w: it is of cluster %v, and the operator's folder of cluster %v", s.Name, verify.ErrCluster, s.Cluster, present.ID())
		case slices.ContainsFunc(r.Survivors[:i], func(other Survivor) bool { return other.Name == s.Name }):
			return fmt.Errorf("there are two files of %s; give only its latest", s.Name)
		}
	}
	// Files from before the last founding may be an old command, run again beside a successor that is at work.
	if !r.LastVotersOff && !slices.ContainsFunc(r.Survivors, func(s Survivor) bool { return s.Cluster == present.ID() }) {
		return fmt.Errorf("%w, if cluster %v has saved any: it was founded here, and no file is from a node that has joined it. "+
			"To found another in its place, switch its voters off for good, and add --last-voters-off", ErrWouldDrop, present.ID())
	}
	return nil
}

// lastToCertify passes over the successors that have stalled, so that a survivor which is ahead of them still counts.
// One whose carried entries a survivor has stored is passed over only for such a survivor, since a certificate beats a vote.
func lastToCertify(ctx context.Context, dir string, g verify.Genesis, r Request) (verify.Genesis, error) {
	if !hasStalled(ctx, g, r) {
		return g, nil
	}
	end, stored := g.Inherited(), false
	for _, era := range slices.Backward(g.Base.Eras) {
		if era.Cluster.Carried() {
			end, stored = era.Start, stored || anyCertifiedBy(r.Survivors, era.Cluster)
			continue
		}
		if stored && !slices.ContainsFunc(r.Survivors, func(s Survivor) bool { return s.certifiedPast(era.Cluster, end) }) {
			break
		}
		parent, err := readKept(dir, era.Cluster)
		if err != nil {
			return g, err
		}
		return lastToCertify(ctx, dir, parent, r)
	}
	return g, nil
}
