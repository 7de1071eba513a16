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
	// AgainMS is where the log had stopped again, if the last permit was given there. That permit may have ended nothing.
	AgainMS int64 `json:"again_ms,omitempty"`
}

// witnessTip is the time that a witness must have come near, for disks whose log ends at tip.
// If the log has stopped again right after a permit, that is where it had stopped before.
func (f Folder) witnessTip(cluster verify.ClusterID, tip int64) (int64, error) {
	var o outage
	err := f.read(outageFile, &o, &o.Version)
	near := func(ms int64) bool { return (time.Duration(tip-ms) * time.Millisecond).Abs() <= nearTip }
	if o.Cluster == cluster && o.FromMS > 0 && (near(o.ToMS) || near(o.AgainMS)) {
		tip = min(tip, o.FromMS)
	}
	return tip, err
}

// saveOutage comes with a permit for disks whose log ends at end. From is what witnessTip gave for that.
func (f Folder) saveOutage(cluster verify.ClusterID, from, end int64, to time.Time) error {
	o := outage{Version: folderVersion, Cluster: cluster, FromMS: from, ToMS: to.UnixMilli()}
	if end != from {
		o.AgainMS = end
	}
	return jsonfile.Write(filepath.Join(string(f), outageFile), o, 0o644)
}
