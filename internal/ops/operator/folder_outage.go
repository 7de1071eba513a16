package operator

import (
	"path/filepath"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

const outageFile = "outage.json"

// outage is the standstill that this folder's last permit ended.
type outage struct {
	Version int              `json:"version"`
	Cluster verify.ClusterID `json:"cluster"`
	rollback.Outage
}

// witnessTip is [rollback.Outage.Tip].
func (f Folder) witnessTip(cluster verify.ClusterID, end int64) (int64, error) {
	var o outage
	if err := f.read(outageFile, &o, &o.Version); err != nil || o.Cluster != cluster {
		return end, err
	}
	return o.Tip(end), nil
}

// saveOutage comes with a permit for disks whose log ends at end. From is what witnessTip gave for that.
func (f Folder) saveOutage(cluster verify.ClusterID, from, end int64, to time.Time) error {
	return jsonfile.Write(filepath.Join(string(f), outageFile), outage{folderVersion, cluster, rollback.NewOutage(from, end, to)}, 0o644)
}
