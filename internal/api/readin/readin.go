// Package readin judges an index by the cluster that it was read in. A successor gives new entries the indexes of
// those that it has lost, so the number alone does not say which entry is meant.
package readin

import (
	"cmp"
	"fmt"

	"tally/ledger"
	"tally/verify"
)

// Shared says that the entries before an index are those of the cluster that it was read in, by default the first ancestor.
func Shared(history *verify.History, index uint64, readIn verify.ClusterID) bool {
	shared, known := history.SharedWith(cmp.Or(readIn, history.Eras()[0].Cluster))
	return known && index <= shared
}

// HoldIndex gives the entry by which an encoded post or void names its hold, unless it does so by a reference.
func HoldIndex(command []byte) (entry uint64, byIndex bool) {
	parsed, _ := ledger.ParseCommand(command)
	switch plain, _ := ledger.Unwrap(parsed); c := plain.(type) {
	case ledger.Post:
		return c.Hold.Index, c.Hold.Reference == ""
	case ledger.Void:
		return c.Hold.Index, c.Hold.Reference == ""
	}
	return 0, false
}

// CheckHold refuses an encoded post or void by an index that a successor may have given to another hold than the one
// that was placed. The option is where its sender names a cluster.
func CheckHold(history *verify.History, command []byte, readIn verify.ClusterID, option string) error {
	if history.Genesis().Base == nil && readIn == (verify.ClusterID{}) {
		return nil
	}
	if entry, byIndex := HoldIndex(command); byIndex && !Shared(history, max(entry, entry+1), readIn) {
		return fmt.Errorf("entry %d may be another hold here than where you read it. Name the hold by its reference. Or, if you read the index in this cluster, add %s %v",
			entry, option, history.Cluster())
	}
	return nil
}
