package state

import "tally/verify"

// ArchivePlaceKey is the key, among the facts of type archive, of the archive's place.
const ArchivePlaceKey = "place"

// ArchivePlace is the archive that the cluster has logged, or "".
func (f *Facts) ArchivePlace() string {
	return string(f.Get(verify.FactArchive, ArchivePlaceKey).Value)
}
