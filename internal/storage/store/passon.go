package store

import (
	"errors"

	"tally/internal/storage/disk"
	"tally/verify"
)

// PassOn durably gives the folder to another cluster. The caller knows that cluster's log to continue this one.
func (s *Store) PassOn(cluster verify.ClusterID) error {
	s.head.adopt(cluster)
	s.head.settling.Lock()
	defer s.head.settling.Unlock()
	for i := range int64(headCopies) { // One at a time, so that a crash cannot tear all three.
		_, err := s.head.file.WriteAt(s.head.current().sector(), i*disk.SectorSize)
		if err = errors.Join(err, s.head.file.Sync()); err != nil {
			return err
		}
	}
	return nil
}
