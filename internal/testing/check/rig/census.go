package rig

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

// The census looks in files for each command that has a receipt. It knows no format: most commands' attachments repeat their ids, as text.

const idLength = 36

// receipts has the index of each saved command, by its id.
type receipts map[string]uint64

// census is the receipts so far.
type census struct {
	sync.Mutex
	saved     receipts
	read      int // of the record's calls
	suspended bool
	due       chan string // what has just happened
}

// recount has the copies counted soon. Steps that come during a count share the next.
func (r *Rig) recount(after string) {
	select {
	case r.census.due <- after:
	default:
	}
}

// takeCensuses demands that every saved command has a copy after each start of a process and each command of the operator.
func (r *Rig) takeCensuses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case after := <-r.census.due:
			began := time.Now()
			if err := r.countCopies(); err != nil {
				r.must(fmt.Errorf("after %s: %w", after, err))
				return
			}
			sleep(ctx, min(4*time.Since(began), 2*time.Second)) // The network runs in this process too.
		}
	}
}

func (r *Rig) countCopies() error {
	missing := r.receipts()
	if r.strikeCopies(missing, r.present()...); len(missing) > 0 {
		r.outage.Lock() // A fault of the archive may have hidden them, or they were on the move.
		defer r.outage.Unlock()
		r.strikeCopies(missing, slices.Repeat(r.present(), 3)...)
	}
	owed := r.receipts() // A disaster may have begun meanwhile.
	maps.DeleteFunc(missing, func(id string, _ uint64) bool { _, is := owed[id]; return !is })
	r.record.Step("count of copies")
	return missing.err("no node and no archive has")
}

func (missing receipts) err(who string) error {
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%s %d saved entries, from index %d", who, len(missing), slices.Min(slices.Collect(maps.Values(missing))))
}

// receipts returns the commands that must have a copy now.
func (r *Rig) receipts() receipts {
	c := &r.census
	c.Lock()
	defer c.Unlock()
	var calls []*record.Call
	r.record.Update(func() { calls = r.record.Calls[c.read:] })
	c.read += len(calls)
	for _, call := range calls {
		if command := call.Request.Command; call.Method == record.Submit && call.Answer.Entry != nil && bytes.HasPrefix(command.Attachment, twice(command.ID)) {
			c.saved[command.ID] = call.Answer.Entry.Index
		}
	}
	if c.suspended {
		return receipts{}
	}
	return maps.Clone(c.saved)
}

func twice(id string) []byte { return []byte(id + id) }

// suspendCensus is for a disaster, which may take last copies.
func (r *Rig) suspendCensus() {
	r.census.Lock()
	defer r.census.Unlock()
	r.census.suspended = true
}

// resumeCensus goes on with the entries that a successor has inherited whole.
func (r *Rig) resumeCensus(inherited uint64) {
	r.receipts()
	r.census.Lock()
	defer r.census.Unlock()
	maps.DeleteFunc(r.census.saved, func(_ string, index uint64) bool { return index >= inherited })
	r.census.suspended = false
}

// strikeCopies deletes what these nodes or the archive hold. That comes last, since entries move there.
func (r *Rig) strikeCopies(missing receipts, nodes ...*node) {
	for _, n := range nodes {
		missing.strike(n.data())
	}
	missing.strike(r.bank("packs"))
}

// strike deletes the commands that a folder holds.
func (missing receipts) strike(dir string) {
	starts := map[string]bool{} // An id starts with the time.
	for id := range missing {
		starts[id[:4]] = true
	}
	for _, content := range filesIn(dir) {
		if len(missing) == 0 {
			return
		}
		for start := range starts {
			missing.strikeIn(content, []byte(start))
		}
	}
}

func (missing receipts) strikeIn(content, start []byte) {
	for at := bytes.Index(content, start); at >= 0 && at+2*idLength <= len(content); at = bytes.Index(content, start) {
		id, rest := content[at:at+idLength], content[at+idLength:]
		if content = content[at+1:]; bytes.HasPrefix(rest, id) {
			delete(missing, string(id))
			for content = rest; bytes.HasPrefix(content, id); {
				content = content[idLength:]
			}
		}
	}
}

// filesIn yields the path and content of each file under a folder, while a node may be changing that.
func filesIn(dir string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // What cannot be read is no copy.
			if content, err := os.ReadFile(path); err == nil && !yield(path, content) {
				return filepath.SkipAll
			}
			return nil
		})
	}
}
