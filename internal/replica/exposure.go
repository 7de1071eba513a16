package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tally/internal/disk"
	"tally/internal/mark"
	"tally/internal/replica/rules"
	"tally/internal/store"
	"tally/internal/wire"
	"tally/verify"
)

// ErrDropsExposed means that the genesis is of a successor cluster which may lack entries that this node has served.
var ErrDropsExposed = errors.New("the cluster may not extend what this node has served")

// bootName is the file that ties a data folder to the mark of one run.
const bootName = "boot"

type bootRecord struct {
	id      rules.BootID
	cluster verify.ClusterID
}

// readBoot gives the zero record if the file is missing or damaged, which no mark matches.
func readBoot(fsys disk.FS, dir string) (b bootRecord, err error) {
	raw, err := disk.ReadFile(fsys, filepath.Join(dir, bootName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return b, err
	}
	r := wire.NewReader(raw)
	r.Version("the boot record", 1)
	r.Fill(b.id[:])
	r.Fill(b.cluster[:])
	if r.Done() != nil {
		b = bootRecord{}
	}
	return b, nil
}

func (b bootRecord) write(fsys disk.FS, dir string) error {
	w := wire.Writer{1}
	w.Raw(b.id[:])
	w.Raw(b.cluster[:])
	return disk.WriteFile(fsys, filepath.Join(dir, bootName), w)
}

// MarkName names the mark of what a node has exposed. It is the same in a cluster's successors,
// so that the mark can refuse one of them.
func MarkName(g verify.Genesis, identity string) string {
	first := g.ID()
	if g.Base != nil && len(g.Base.Eras) > 0 {
		first = g.Base.Eras[0].Cluster
	}
	return fmt.Sprintf("%v-%s-reads", first, identity)
}

// exposure is R12's gate with its mark.
type exposure struct {
	mark   *mark.Mark
	gate   rules.Gate
	synced bootRecord // as it was found
	buf    []byte
}

// findExposure locks the mark and reads what earlier runs left. It changes nothing.
func findExposure(cfg Config, boot rules.BootID) (e *exposure, err error) {
	if err := mark.CheckApart(cfg.MarkDir, cfg.Dir); err != nil {
		return nil, err
	}
	e = &exposure{}
	if e.synced, err = readBoot(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if e.mark, err = mark.Open(cfg.MarkDir, MarkName(cfg.Genesis, cfg.Name)); err != nil {
		return nil, err
	}
	e.gate = rules.NewGate(rules.ParseMark(e.mark.Read()), e.synced.id, boot)
	return e, nil
}

func openExposure(cfg Config, history *verify.History) (*exposure, error) {
	boot := bootRecord{cluster: history.Cluster()}
	_, _ = rand.Read(boot.id[:]) // It never fails.
	e, err := findExposure(cfg, boot.id)
	if err != nil {
		return nil, err
	}
	if err = e.checkSuccession(history); err == nil {
		// A crash from here until the mark names this boot costs the next start a barrier, and no more.
		err = boot.write(cfg.FS, cfg.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, e.mark.Close())
	}
	return e, nil
}

// checkSuccession refuses a cluster that took over from the one this node served, unless the mark
// shows that all it served was inherited. checkFloor compares the roots once the log is there.
func (e *exposure) checkSuccession(h *verify.History) error {
	if floor := e.gate.Floor(); floor.Size > 0 && floor.Cluster != h.Cluster() {
		if kept := inheritedFrom(h, floor.Cluster); floor.Size > kept {
			return dropsError(h, floor.Size, kept)
		}
	}
	if was := e.synced.cluster; was != h.Cluster() && h.Descends(was) && e.gate.NeedsBarrier() {
		return fmt.Errorf("%w: it followed cluster %v, and has lost the mark of how far (by a reboot or a restore); %s", ErrDropsExposed, was, overrideHint)
	}
	return nil
}

const overrideHint = "to follow the successor regardless, run `tally successor join --override`"

func dropsError(h *verify.History, served, kept uint64) error {
	return fmt.Errorf("%w: the node has verified %d entries, and cluster %v inherits %d of them; %s", ErrDropsExposed, served, h.Cluster(), kept, overrideHint)
}

// inheritedFrom is how many entries of an ancestor's log are in this cluster's.
func inheritedFrom(h *verify.History, ancestor verify.ClusterID) (size uint64) {
	eras := h.Eras()
	for i, era := range eras[:len(eras)-1] {
		if era.Cluster == ancestor {
			size = eras[i+1].Start
		}
	}
	return size
}

// raise writes the mark for a view, and reports whether reads may see the view.
func (e *exposure) raise(v View) (bool, error) {
	if m, due := e.gate.Advance(v.Trust.History().Cluster(), v.Size, v.Certificate.Root); due {
		e.buf = m.Append(e.buf[:0])
		if err := e.mark.Write(e.buf); err != nil {
			return false, err
		}
	}
	return e.gate.Open(), nil
}

// checkFloor compares the log with what an earlier run exposed, when it grows past that from the size from.
func (r *Replica) checkFloor(from uint64, trust verify.Trust) error {
	floor := r.exposure.gate.Floor()
	if floor.Size <= from || floor.Size > trust.Size() || floor.Size < r.store.First() {
		return nil
	}
	root, err := r.store.Root(store.EntryTree, 0, floor.Size)
	if err == nil && root != floor.Root {
		return fmt.Errorf("%w: it served %d entries with root %v, and the certified log has %v there", ErrDropsExposed, floor.Size, floor.Root, root)
	}
	return err
}
