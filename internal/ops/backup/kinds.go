package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tally/internal/references/runs"
	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// kind is one kind of file in a data folder or a backup.
type kind struct {
	is func(name string) bool
	// extra says that a backup copies such a file as it is, once it has opened them all.
	extra bool
	// check reads a file. It is nil for the log and the snapshots, which whoever takes stock has verified from the genesis.
	check func(ctx context.Context, log *store.Store, name string) (damaged bool, _ error)
}

// kinds are all that a backup copies, and that its check and an audit go through. The first that matches counts.
var kinds = []kind{
	{isSnapshot, true, nil},
	{inFolder(snapshot.Dir, snapshot.DeltaSuffix), true, checkDelta},
	{inFolder(snapshot.Dir, snapshot.CoveredSuffix), true, nil}, // It says all by its name.
	{isRoots, true, checkRoots},
	{inFolder(evidenceDir, ""), true, checkEvidence},
	{isRun, false, checkRun},
	{isOfStore, false, nil},
}

func kindOf(name string) (k kind, known bool) {
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.is(name) })
	if i < 0 {
		return k, false
	}
	return kinds[i], true
}

func inFolder(dir, suffix string) func(string) bool {
	return func(name string) bool { return path.Dir(name) == dir && strings.HasSuffix(name, suffix) }
}

func isSnapshot(name string) bool { return inFolder(snapshot.Dir, ".snap")(name) }

func isRoots(name string) bool {
	return path.Dir(name) == store.RootsDir && roots.IsFile(path.Base(name))
}

func isRun(name string) bool {
	_, named := runs.ParseID(path.Base(name))
	return named && path.Dir(name) == runs.Dir
}

func isOfStore(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return slices.Contains(store.Names(), top)
}

func medium(log *store.Store) disk.FS { return disk.Uncached{FS: log.Options().FS} }

func checkDelta(_ context.Context, log *store.Store, name string) (bool, error) {
	err := snapshot.CheckDelta(medium(log), filepath.Join(log.Options().Dir, name))
	if errors.Is(err, snapshot.ErrDamaged) {
		return true, nil
	}
	return false, err
}

func checkRoots(_ context.Context, log *store.Store, name string) (bool, error) {
	return store.RootFiles(medium(log), log.Options().Dir).CheckFile(path.Base(name), log.First()/archive.PackSize)
}

// checkEvidence only decodes a successor's, which may be of a fork that its genesis has settled.
func checkEvidence(_ context.Context, log *store.Store, name string) (bool, error) {
	text, err := disk.ReadFile(medium(log), filepath.Join(log.Options().Dir, name))
	var c verify.Conflict
	genesis := log.Options().Genesis
	return err == nil && (json.Unmarshal(text, &c) != nil || genesis.Base == nil && c.Check(genesis) != nil), err
}

func checkRun(ctx context.Context, log *store.Store, name string) (bool, error) {
	id, _ := runs.ParseID(path.Base(name))
	_, err := runs.NewFolder(log.Options().FS, filepath.Join(log.Options().Dir, runs.Dir)).Read(ctx, id, math.MaxInt32)
	if runs.IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return false, err
}

// Stock is what is wrong with a folder's files, apart from its log and its snapshots.
type Stock struct {
	// Damaged names the files that are false. Gaps say what the folder lacks, or has and cannot be checked.
	Damaged, Gaps []string
}

// TakeStock reads every other file of a data folder or a backup, whose log is open. A node may be running there.
func TakeStock(ctx context.Context, log *store.Store) (s Stock, _ error) {
	o := log.Options()
	files, err := listFiles(o.FS, o.Dir)
	if err != nil {
		return s, err
	}
	finished := Holds(o.FS, o.Dir) && !Unfinished(o.FS, o.Dir)
	for _, f := range files {
		k, known := kindOf(f.Name)
		if !known && finished { // A node has unfinished files of its own there.
			s.Gaps = append(s.Gaps, f.Name+", which is no file that this build knows")
		} else if k.check != nil {
			if damaged, err := k.check(ctx, log, f.Name); damaged {
				s.Damaged = append(s.Damaged, f.Name)
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // What it may not lack is found below.
				return s, err
			}
		}
	}
	if m, err := readManifest(o.FS, o.Dir); err == nil && len(m.Lacks) > 0 {
		s.Gaps = append(s.Gaps, m.Lacks...)
		return s, nil
	}
	needs, err := needsOf(log)
	if err != nil {
		return s, err
	}
	lacks, err := needs.unmet(ctx, log)
	s.Gaps = append(s.Gaps, lacks...)
	return s, err
}

// needs is what a voter must have beside its log.
type needs struct {
	runs  runs.Needed
	roots bool
}

// needsOf is empty for a learner and for a backup.
func needsOf(log *store.Store) (n needs, err error) {
	o := log.Options()
	if n.runs, err = runs.ReadNeeded(o.FS, o.Dir); err != nil || log.First() == 0 || !voter.HasKeys(o.FS, o.Dir) {
		return n, err
	}
	folder := snapshot.ReadFolder(o.FS, o.Dir)
	sizes, err := folder.List()
	for _, size := range sizes {
		if file, unread := folder.Open(size); unread == nil { // Under earlier rules a build may have run that kept no roots.
			n.roots = state.NewFacts(file.Manifest.Facts).Rules() >= verify.SixthRules
			return n, file.Close()
		}
	}
	return n, err
}

// unmet says what a folder lacks of them. Runs are numbered without a break, so it needs those between any two of its own too.
func (n needs) unmet(ctx context.Context, log *store.Store) (lacks []string, _ error) {
	o := log.Options()
	held, err := runs.NewFolder(o.FS, filepath.Join(o.Dir, runs.Dir)).List()
	if err != nil {
		return nil, err
	}
	needed := n.runs
	if needed.End == 0 && len(held) > 0 {
		needed = runs.Needed{First: held[0].Number, End: held[len(held)-1].Number}
	}
	var lacked []uint64
	for number := needed.First; number < needed.End; number++ {
		if _, has := slices.BinarySearchFunc(held, number, func(id runs.ID, number uint64) int { return cmp.Compare(id.Number, number) }); !has {
			lacked = append(lacked, number)
		}
	}
	if len(lacked) > 0 {
		lacks = append(lacks, LackedRuns(lacked))
	}
	if !n.roots {
		return lacks, nil
	}
	base := log.Base()
	holes, err := store.RootFiles(o.FS, o.Dir).Lacks(ctx, base.Entries, base.Results)
	if len(holes) > 0 {
		lacks = append(lacks, fmt.Sprintf("the roots that prove the archive's packs, which this copy lacks, first for %v", holes[0]))
	}
	return lacks, err
}

// LackedRuns names some runs that a copy should have, in order.
func LackedRuns(numbers []uint64) string {
	const most = 20
	list := strings.Trim(fmt.Sprint(numbers[:min(len(numbers), most)]), "[]")
	if len(numbers) > most {
		list += fmt.Sprintf(" and %d more", len(numbers)-most)
	}
	return "the runs of old references that this copy lacks: " + list
}
