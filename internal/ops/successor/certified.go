package successor

import (
	"slices"

	"tally/verify"
)

// Ancestor is an earlier cluster, with the number of inherited entries that it is proved to have certified.
type Ancestor struct {
	Cluster   verify.ClusterID `json:"cluster"`
	Certified uint64           `json:"certified"`
}

// certified leaves out the votes that only an earlier founding has certified.
func (e *recoveredLog) certified(continued *verify.History) uint64 {
	eras := slices.DeleteFunc(continued.Eras(), func(era verify.Era) bool { return era.Start >= e.proved })
	if len(eras) == 0 || !eras[len(eras)-1].Cluster.Carried() {
		return e.proved
	}
	clusters := clustersOf(eras)
	shared, _ := continued.SharedWith(clusters[len(clusters)-1]) // The first era is no founding's.
	return min(shared, e.proved)
}

// earlier lists the ancestors of a successor, but for its parent, that share fewer entries with it than some count.
func earlier(successor *verify.History, certified uint64) (ancestors []Ancestor) {
	clusters := clustersOf(successor.Genesis().Base.Eras)
	for _, cluster := range clusters[:len(clusters)-1] {
		if shared, _ := successor.SharedWith(cluster); shared < certified {
			ancestors = append(ancestors, Ancestor{cluster, shared})
		}
	}
	return ancestors
}

// clustersOf leaves out the eras of foundings.
func clustersOf(eras []verify.Era) (clusters []verify.ClusterID) {
	for _, era := range eras {
		if !era.Cluster.Carried() {
			clusters = append(clusters, era.Cluster)
		}
	}
	return slices.Compact(clusters)
}

// Command names a client's entry.
type Command struct {
	Index     uint64    `json:"index"`
	ID        verify.ID `json:"id"`
	Submitter string    `json:"submitter"`
}

func (e *recoveredLog) uncertified() (commands []Command) {
	for _, entry := range e.extra {
		if entry.index >= e.proved && entry.Kind.FromClient() {
			commands = append(commands, Command{entry.index, entry.ID, entry.Submitter})
		}
	}
	return commands
}
