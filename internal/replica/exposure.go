package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tally/internal/base/wire"
	"tally/internal/recovery/mark"
	"tally/internal/replica/rules"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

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
	if r.Err() != nil {
		b = bootRecord{}
	}
	return b, nil
}

func (b bootRecord) write(fsys disk.FS, dir string) error {
	w := wire.Writer{1}
	w.Raw(b.id[:])
	w.Raw(b.cluster[:])
	// In place, so that a node can start on a full disk. A torn id matches no mark.
	return disk.Overwrite(fsys, filepath.Join(dir, bootName), w)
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
	raised uint64 // the size that this run last wrote to the mark
}

func openMark(cfg Config) (*mark.Mark, error) {
	if err := mark.CheckApart(cfg.MarkDir, cfg.Dir); err != nil {
		return nil, err
	}
	return mark.Open(cfg.MarkDir, MarkName(cfg.Genesis, cfg.Name))
}

// findExposure locks the mark, and checks what earlier runs left against the genesis. It changes nothing.
func findExposure(cfg Config, history *verify.History, boot rules.BootID) (e *exposure, err error) {
	e = &exposure{}
	if e.synced, err = readBoot(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if e.mark, err = openMark(cfg); err != nil {
		return nil, err
	}
	e.gate = rules.NewGate(rules.ParseMark(e.mark.Read()), e.synced.id, boot)
	if err := e.checkSuccession(cfg, history); err != nil {
		return nil, errors.Join(err, e.mark.Close())
	}
	return e, nil
}

func openExposure(cfg Config) (*exposure, error) {
	history, err := verify.NewHistory(cfg.Genesis)
	if err != nil {
		return nil, err
	}
	boot := bootRecord{cluster: history.Cluster()}
	_, _ = rand.Read(boot.id[:]) // It never fails.
	e, err := findExposure(cfg, history, boot.id)
	if err != nil {
		return nil, err
	}
	// A crash from here until the mark names this boot leaves a mark that bounds nothing, and no more.
	if err := boot.write(cfg.FS, cfg.Dir); err != nil {
		return nil, errors.Join(err, e.mark.Close())
	}
	return e, nil
}

// raise writes the mark for a view, and reports whether reads may see the view.
func (e *exposure) raise(v View) (bool, error) {
	if m, due := e.gate.Advance(v.Trust.History().Cluster(), v.Size, v.Certificate.Root); due {
		e.buf = m.Append(e.buf[:0])
		if err := e.mark.Write(e.buf); err != nil {
			return false, err
		}
		e.raised = m.Size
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

// Mark is the mark of what this node has exposed, for mark.Keep.
func (r *Replica) Mark() *mark.Mark { return r.exposure.mark }
