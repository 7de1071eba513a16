// Package books is a branch's copy of one owner's accounts and movements, in one file.
//
// The accounts that it shows are always whole, and all of one verified index. A new copy is built beside them, and takes their
// place once it is whole. Movements are facts, and are kept however they came. Each links to the one before it, and
// every link that leads to a movement which the books lack is listed as wanted.
//
// It takes only what package client has proved, and package hashtree gives back only that.
package books

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"tally/client"
	"tally/internal/branch/hashtree"
	"tally/verify"
)

// File is the name of the books in their folder.
const File = "branch.db"

// ErrDamaged means that the file has changed behind the branch's back.
var ErrDamaged = hashtree.ErrDamaged

// Books is safe for concurrent use, with one caller of Apply, Rewind and StartAfresh.
type Books struct {
	path, owner string
	trust       *client.Trust
	lock        *flock.Flock
	file        atomic.Pointer[file]

	building hashtree.Table // the accounts that updates go to
	folded   uint64         // the index that those reflect
}

// file has no tree if it was too damaged to open.
type file struct {
	tree    *hashtree.File
	damaged context.Context //nolint:containedctx // a signal with a cause
	report  context.CancelCauseFunc
}

// Open opens or starts an owner's books, and has trust follow the memberships that they have seen.
// In a successor it drops what that has not inherited. Damage is no error here: see [Books.Damaged].
func Open(dir, owner string, trust *client.Trust) (*Books, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	b := &Books{path: filepath.Join(dir, File), owner: owner, trust: trust, lock: flock.New(filepath.Join(dir, "branch.lock"))}
	if locked, err := b.lock.TryLock(); !locked {
		return nil, cmp.Or(err, fmt.Errorf("another branch is using %s", b.path))
	}
	if err := b.open(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Books) open() (err error) {
	f := new(file)
	defer b.file.Store(f)
	f.damaged, f.report = context.WithCancelCause(context.Background())
	if f.tree, err = hashtree.Open(b.path); err == nil {
		err = f.transact((*hashtree.File).Update, func(v *View) error { return v.adopt(b.owner, b.trust) })
	}
	if errors.Is(err, ErrDamaged) {
		f.report(err)
		// It has not been adopted, so it may show what a successor has dropped.
		err, f.tree = f.close(), nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", b.path, err)
	}
	return nil
}

// Damaged ends, with the cause, once anything has met damage. What is whole can still be read.
func (b *Books) Damaged() context.Context { return b.file.Load().damaged }

// StartAfresh empties the books. It keeps the old file, which may have movements that no node has any more.
func (b *Books) StartAfresh() (keptAs string, _ error) {
	keptAs = b.path + ".damaged-" + time.Now().UTC().Format("20060102T150405.000")
	if err := errors.Join(b.file.Load().close(), os.Rename(b.path, keptAs)); err != nil {
		return "", err
	}
	return keptAs, b.open()
}

// Close makes the reads that are under way fail.
func (b *Books) Close() error { return errors.Join(b.file.Load().close(), b.lock.Close()) }

func (f *file) close() error {
	if f.tree == nil {
		return nil
	}
	return f.tree.Close()
}

// View is the books at one moment. It is good until the function that was given it returns, and damage ends that function.
type View struct {
	tx *hashtree.Tx
	head
}

// Read calls read with the newest view. What it is told stays good afterwards.
func (b *Books) Read(read func(*View) error) error {
	return b.file.Load().transact((*hashtree.File).View, read)
}

// write syncs before it returns. A crash leaves all of the change or none.
func (b *Books) write(change func(*View) error) error {
	return b.file.Load().transact((*hashtree.File).Update, change)
}

func (f *file) transact(begin func(*hashtree.File, func(*hashtree.Tx) error) error, use func(*View) error) error {
	if f.tree == nil {
		return cmp.Or(context.Cause(f.damaged), os.ErrClosed)
	}
	err := begin(f.tree, func(tx *hashtree.Tx) (err error) {
		v := &View{tx: tx}
		if len(tx.Note) > 0 {
			if v.head, err = decodeHead(tx.Note); err != nil {
				return err
			}
		}
		return use(v)
	})
	if errors.Is(err, ErrDamaged) {
		f.report(err)
	}
	return err
}

// Verified is the prefix of the log that the accounts are of. Its index is zero until the first copy is whole.
func (v *View) Verified() client.Verified { return v.verified }

func (v *View) saveHead() { v.tx.Note = v.encode() }

func (v *View) adopt(owner string, trust *client.Trust) error {
	cluster := trust.History().Cluster()
	if len(v.tx.Note) == 0 {
		v.head = head{cluster: cluster, owner: owner}
	}
	shared, related := trust.History().SharedWith(v.cluster)
	switch {
	case !related:
		return fmt.Errorf("it is of cluster %v, which is neither this one nor an ancestor of it", v.cluster)
	case v.owner != owner:
		return fmt.Errorf("it holds the accounts of %q, and the credential is that of %q", v.owner, owner)
	case v.cluster != cluster:
		v.head = head{cluster: cluster, owner: owner}
		v.dropFrom(shared)
		v.tx.Clear(v.shown)
		v.tx.Clear(handoverTable)
	}
	v.saveHead()
	return v.recallHandovers(trust)
}

// dropFrom forgets the entries from an index on.
func (v *View) dropFrom(index uint64) {
	for _, table := range []hashtree.Table{lineTable, entryTable, wantedTable} {
		for k, _ := v.tx.First(table, key(index)); k != nil; k, _ = v.tx.First(table, k) {
			v.tx.Delete(table, k)
		}
	}
}

// recallHandovers keeps a restart from giving retired voters their say back.
func (v *View) recallHandovers(trust *client.Trust) error {
	for _, value := range v.tx.From(handoverTable, nil) {
		handover, err := verify.ParseHandover(value)
		if err == nil {
			err = trust.Advance(handover)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *View) keepHandovers(history *verify.History) {
	if handovers := history.Handovers(); len(handovers) > v.tx.Len(handoverTable) {
		for _, handover := range handovers {
			v.tx.Put(handoverTable, key(uint64(handover.Membership.Epoch)), handover.Append(nil))
		}
	}
}
