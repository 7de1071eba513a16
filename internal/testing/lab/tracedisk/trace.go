// Package tracedisk lets the lab cut the power to a real process on a real disk, and slow its syncs.
//
// The node runs on an [FS], which does everything that disk.OS does and notes in a trace, before
// each change, how to undo it. After the process is killed, [Control.PowerCut] undoes some or all
// of what no sync covered. What was synced is never touched. The trace spans restarts, because a
// kill leaves unsynced writes unsynced. Its folder must be on the data folder's file system.
package tracedisk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tally/internal/base/wire"
	"tally/internal/net/frame"
)

// The files in a control folder.
const (
	syncDelayFile = "sync-delay"
	traceFolder   = "trace" // the node traces only if this exists
	runPattern    = "run-*" // one trace for each process, named in order
)

const maxRecordBytes = 1 << 30

type operation uint8

const (
	opWrite   operation = iota // to inode, at offset, of length, over old, when the file had size
	opShrink                   // inode to size; taken to be durable at once, as it may be
	opSync                     // of inode, which covers this run's records before offset
	opCreate                   // of path, as inode
	opRename                   // from source to path, whose earlier file is kept as stash
	opRemove                   // of path, whose file is kept as stash
	opSyncDir                  // of path, which covers this run's records before offset
	operations
)

type record struct {
	op                   operation
	inode                uint64
	offset, length, size int64
	old                  []byte // left out if it is all zeros
	path, source, stash  string
}

// frame encodes the record so that one write appends it.
func (r record) frame() []byte {
	w := make(wire.Writer, 0, 64+len(r.old))
	w.U8(uint8(r.op))
	w.U64(r.inode)
	w.I64(r.offset)
	w.I64(r.length)
	w.I64(r.size)
	w.Bytes(r.old)
	w.Text(r.path)
	w.Text(r.source)
	w.Text(r.stash)
	var framed wire.Writer
	framed.Bytes(w)
	return framed
}

func parseRecord(data []byte) (record, error) {
	r := wire.NewReader(data)
	return record{
		op: operation(r.Below(uint8(operations))), inode: r.U64(), offset: r.I64(), length: r.I64(), size: r.I64(),
		old: r.Bytes(), path: r.Text(), source: r.Text(), stash: r.Text(),
	}, r.Done()
}

// change is a record that no sync has covered yet.
type change struct {
	record
	run   int
	place int64
}

// unsynced is what a power cut may undo, oldest first.
type unsynced struct {
	writes map[uint64][]change // by inode
	names  map[string][]change // by folder
}

func readTrace(dir string) (unsynced, error) {
	u := unsynced{writes: map[uint64][]change{}, names: map[string][]change{}}
	runs, err := filepath.Glob(filepath.Join(dir, runPattern))
	for run := 0; run < len(runs) && err == nil; run++ {
		err = u.readRun(runs[run], run)
	}
	return u, err
}

func (u unsynced) readRun(path string, run int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	reader := bufio.NewReaderSize(file, 1<<20)
	for place := int64(0); ; place++ {
		data, err := frame.Read(reader, nil, maxRecordBytes)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil // a record cut short announced a change that was never made
		} else if err != nil {
			return err
		}
		r, err := parseRecord(data)
		if err != nil {
			return fmt.Errorf("record %d of %s: %w", place, path, err)
		}
		u.note(change{r, run, place})
	}
}

func (u unsynced) note(c change) {
	switch c.op {
	case opWrite:
		u.writes[c.inode] = append(u.writes[c.inode], c)
	case opShrink:
		for i := range u.writes[c.inode] {
			write := &u.writes[c.inode][i]
			write.size, write.length = min(write.size, c.size), min(write.length, c.size-write.offset)
		}
	case opSync:
		u.writes[c.inode] = notCovered(u.writes[c.inode], c)
	case opSyncDir:
		u.names[c.path] = notCovered(u.names[c.path], c)
	case opCreate:
		delete(u.writes, c.inode) // the number of a deleted file, used again
		fallthrough
	default:
		u.names[filepath.Dir(c.path)] = append(u.names[filepath.Dir(c.path)], c)
	}
}

// notCovered keeps the changes that were made after the sync began.
func notCovered(changes []change, sync change) []change {
	for len(changes) > 0 && (changes[0].run < sync.run || changes[0].place < sync.offset) {
		changes = changes[1:]
	}
	return changes
}
