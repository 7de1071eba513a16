package operator

import (
	"maps"
	"path/filepath"

	"tally/internal/base/jsonfile"
	"tally/verify"
)

const learnersFile = "learners.json"

// learnerFile lists the learners that the folder's commands have come across. The voters' own roster goes back with their disks.
type learnerFile struct {
	Version   int               `json:"version"`
	Cluster   verify.ClusterID  `json:"cluster"`
	Addresses map[string]string `json:"addresses"` // by name
	Unheard   map[string]rumour `json:"unheard"`   // those that have stopped a permit, by name
}

// rumour is why a learner may hold a certificate that it has not shown. It lapses once the voters are past its epoch.
type rumour struct {
	Epoch   uint64 `json:"epoch"`
	Size    uint64 `json:"size"`    // by its own word
	Refused bool   `json:"refused"` // it runs, and the voters do not list its key
}

func (f Folder) learners(cluster verify.ClusterID) (learnerFile, error) {
	var l learnerFile
	err := f.read(learnersFile, &l, &l.Version)
	if l.Cluster != cluster || l.Addresses == nil || l.Unheard == nil {
		l = learnerFile{folderVersion, cluster, map[string]string{}, map[string]rumour{}}
	}
	return l, err
}

func (f Folder) editLearners(cluster verify.ClusterID, edit func(learnerFile)) error {
	l, err := f.learners(cluster)
	if err != nil {
		return err
	}
	addresses, unheard := maps.Clone(l.Addresses), maps.Clone(l.Unheard)
	if edit(l); maps.Equal(addresses, l.Addresses) && maps.Equal(unheard, l.Unheard) {
		return nil
	}
	return jsonfile.Write(filepath.Join(string(f), learnersFile), l, 0o644)
}

// Enrol has every later roll call from this folder ask a learner.
func (f Folder) Enrol(cluster verify.ClusterID, name, address string) error {
	return f.editLearners(cluster, func(l learnerFile) { l.Addresses[name] = address })
}

// Forget undoes Enrol.
func (f Folder) Forget(cluster verify.ClusterID, name string) error {
	return f.editLearners(cluster, func(l learnerFile) { delete(l.Addresses, name) })
}

// enrolSurveyed takes the learners that answered, and those that a voter lists.
func (f Folder) enrolSurveyed(c Cluster) error {
	rows := c.roster()
	return f.editLearners(c.ID, func(l learnerFile) {
		for _, learner := range c.Learners {
			if learner.Status != nil || rows[learner.Name] != nil && l.Addresses[learner.Name] == "" {
				l.Addresses[learner.Name] = learner.Address
			}
		}
	})
}
