package operator

import (
	"path/filepath"
	"time"

	"tally/internal/base/jsonfile"
	"tally/verify"
)

const outageFile = "outage.json"

// outage is the standstill that the last permit ended. Log time leaps over it, and a learner that lacks only that leap has missed nothing.
type outage struct {
	Version int              `json:"version"`
	Cluster verify.ClusterID `json:"cluster"`
	FromMS  int64            `json:"from_ms"` // log time
	ToMS    int64            `json:"to_ms"`   // by this host's clock
}

// witnessTip is the time that a witness must have come near, for disks whose log ends at tip.
// If the log has stopped again right after a permit, that is where it had stopped before.
func (f Folder) witnessTip(cluster verify.ClusterID, tip int64) (int64, error) {
	var o outage
	err := f.read(outageFile, &o, &o.Version)
	if ran := time.Duration(tip-o.ToMS) * time.Millisecond; o.Cluster == cluster && o.FromMS > 0 && ran.Abs() <= nearTip {
		tip = min(tip, o.FromMS)
	}
	return tip, err
}

func (f Folder) saveOutage(cluster verify.ClusterID, from int64, to time.Time) error {
	return jsonfile.Write(filepath.Join(string(f), outageFile), outage{folderVersion, cluster, from, to.UnixMilli()}, 0o644)
}
