package successor

import (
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

func anyCertifiedBy(survivors []Survivor, cluster verify.ClusterID) bool {
	return slices.ContainsFunc(survivors, func(s Survivor) bool { return s.certifiedBy(cluster) })
}

// hasStalled reports whether the folder's cluster is a successor of which no survivor holds a certificate.
func hasStalled(present verify.Genesis, survivors []Survivor) bool {
	return present.Base != nil && !anyCertifiedBy(survivors, present.ID())
}

// checkFiles refuses files that are not of the folder's cluster. If that has stalled, they may be of an earlier one.
func checkFiles(dir string, present verify.Genesis, r Request) error {
	stalled := hasStalled(present, r.Survivors)
	for i, s := range r.Survivors {
		_, unknown := os.Stat(keptGenesis(dir, s.Cluster))
		switch {
		case s.Version != survivorVersion:
			return fmt.Errorf("the file of %s has version %d, and this build reads version %d; fence the node again with this build", s.Name, s.Version, survivorVersion)
		case s.Cluster != present.ID() && (!stalled || unknown != nil):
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

// lastToCertify passes over the successors of which no survivor holds anything, so that one which is ahead of them still counts.
func lastToCertify(dir string, g verify.Genesis, survivors []Survivor) (verify.Genesis, error) {
	if !hasStalled(g, survivors) {
		return g, nil
	}
	for _, era := range slices.Backward(g.Base.Eras) {
		if era.Cluster.Carried() {
			if anyCertifiedBy(survivors, era.Cluster) {
				break
			}
			continue
		}
		parent, err := config.ReadGenesis(keptGenesis(dir, era.Cluster))
		if err == nil && parent.ID() != era.Cluster {
			err = errors.New("it is of another cluster")
		}
		if err != nil {
			return g, fmt.Errorf("the genesis of cluster %v is needed: %w", era.Cluster, err)
		}
		return lastToCertify(dir, parent, survivors)
	}
	return g, nil
}
