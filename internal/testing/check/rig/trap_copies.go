package rig

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/tracedisk"
)

// These traps invite a node or an operator's command to destroy a copy.

const packSize = 4096

// passingReadErrors has each voter in turn fail to read one page of its log. It must then hold all that it did.
func (s step) passingReadErrors(Users) error {
	for _, n := range s.shuffled(s.ofRole(false)) {
		if err := s.failReads(n); err != nil {
			return err
		}
		s.awaitReturn(n, nil)
	}
	return s.ctx.Err()
}

func (s step) failReads(n *node) error {
	defer seize(n)()
	id, held, err := s.awaitEntryOn(n)
	if err != nil {
		return err
	}
	s.terminate(n) // It has the end of its log in memory.
	s.start(n)
	s.awaitReturn(n, nil)
	at, _ := placeOf(id, n) // If it has just been pruned, nothing fails.
	s.record.Tell("%s cannot read entry %d, at %+v", n.Name, held[id], at)
	s.must(n.disk.Impose(tracedisk.Unreadable, at))
	s.readEntry(n, held[id])
	sleep(s.ctx, time.Second)
	s.must(n.disk.MakeReadable())
	s.strikeCopies(held, n, n) // Twice, since it may be moving a file.
	return held.err("after a read error that passed, " + n.Name + " lacks")
}

func (s step) readEntry(n *node, index uint64) {
	s.record.Add(s.Admin.Call(s.ctx, 2*time.Second, n.Target, record.GetEntry, record.Request{Index: index, Attachment: true}))
}

// awaitEntryOn draws a recent command that all these nodes hold, and returns all such.
func (s step) awaitEntryOn(nodes ...*node) (id string, held receipts, _ error) {
	for ; s.ctx.Err() == nil; sleep(s.ctx, 100*time.Millisecond) {
		held = s.receipts()
		sleep(s.ctx, time.Second) // so that no node is still writing its page
		for _, n := range nodes {
			lacks := maps.Clone(held)
			lacks.strike(filepath.Join(n.data(), "log"))
			maps.DeleteFunc(held, func(id string, _ uint64) bool { _, is := lacks[id]; return is })
		}
		if ids := slices.Sorted(maps.Keys(held)); len(ids) > 0 {
			return ids[len(ids)-1-s.random.IntN(min(len(ids), 1000))], held, nil
		}
	}
	return "", nil, s.ctx.Err()
}

// placeOf finds the start of a command's attachment in a node's log, and counts how often its id is repeated in that file.
func placeOf(id string, n *node) (at tracedisk.Place, repeats int) {
	for path, content := range filesIn(filepath.Join(n.data(), "log")) {
		if offset := bytes.Index(content, twice(id)); offset >= 0 {
			at, repeats = tracedisk.Place{Path: path, Offset: int64(offset)}, bytes.Count(content, []byte(id))
		}
	}
	return at, repeats
}

// journaledTwice reports that a resent command is in two batches of a node's log. Only one of them is the entry, and rot in the other harms nothing.
func journaledTwice(id string, n *node) bool {
	copies, attachment := 0, regexp.MustCompile("(?:"+regexp.QuoteMeta(id)+"){2,}")
	for _, content := range filesIn(filepath.Join(n.data(), "log")) {
		copies += len(attachment.FindAllIndex(content, 2))
	}
	return copies > 1
}

// rotUnderCaches damages one entry on two voters' media. The third may be released only once both have mended it.
func (s step) rotUnderCaches(Users) error {
	v := s.shuffled(s.ofRole(false))
	id, held, err := s.awaitEntryOn(v...)
	for err == nil && (journaledTwice(id, v[1]) || journaledTwice(id, v[2])) {
		id, held, err = s.awaitEntryOn(v...)
	}
	if err != nil {
		return err
	}
	whole := map[*node]int{}
	for _, n := range v[1:] {
		at, repeats := placeOf(id, n)
		whole[n] = repeats
		s.record.Tell("entry %d rots on %s, at %+v", held[id], n.Name, at)
		s.must(n.disk.Impose(tracedisk.Rotten, at))
	}
	refusal := s.operate(s.ctx, "release", v[0].Address)
	s.record.Tell("release %s: %v", v[0].Name, refusal)
	for _, n := range v[1:] {
		s.must(n.disk.DropCache())
		if _, repeats := placeOf(id, n); refusal == nil && repeats < whole[n] {
			return fmt.Errorf("%s was released, though entry %d is damaged on the disk of %s", v[0].Name, held[id], n.Name)
		}
	}
	return nil
}

// giveUpALastCopy loses a pack that only a learner which is down still holds, and gives it up. The learner must save it before it drops it.
func (s step) giveUpALastCopy(users Users) error {
	defer users.Fill()()
	keeper := s.shuffled(slices.DeleteFunc(s.ofRole(true), func(n *node) bool { return n.Thin }))[0]
	free := seize(keeper)
	first := s.killWithAPack(keeper)
	pruned := func(status *record.Status) bool { return status.Storage.FirstIndex >= first+packSize }
	others := slices.DeleteFunc(s.present(), func(n *node) bool { return n == keeper })
	for _, n := range others {
		if n.prunes {
			s.await(n, pruned)
		}
	}
	for _, n := range others {
		if !n.prunes {
			s.startAfresh(n)
		}
	}
	err := s.ctx.Err()
	if err == nil {
		for _, object := range s.packObjects(fmt.Sprintf("%020d.*", first)) {
			err = errors.Join(err, os.Remove(object))
		}
		s.record.Tell("the pack at %d is lost, and given up", first)
		err = errors.Join(err, s.operate(s.ctx, "archive", "give-up", s.bank("archive"), "--from", fmt.Sprint(first), "--to", fmt.Sprint(first+packSize)))
	}
	s.start(keeper)
	free()
	if err != nil {
		return err
	}
	s.await(keeper, pruned)
	return s.ctx.Err()
}

// killWithAPack kills a node at a moment when it holds a whole pack, and returns where that starts.
func (s step) killWithAPack(n *node) (first uint64) {
	for s.ctx.Err() == nil {
		s.await(n, func(status *record.Status) bool {
			first = (max(status.VerifiedIndex/packSize, 1) - 1) * packSize
			return status.Storage.FirstIndex <= first && first+packSize <= status.VerifiedIndex
		})
		s.terminate(n)
		lacks := s.receipts()
		maps.DeleteFunc(lacks, func(_ string, index uint64) bool { return index/packSize != first/packSize })
		if lacks.strike(n.data()); len(lacks) == 0 {
			break
		}
		s.start(n) // It has pruned just then.
	}
	return first
}

func (s step) startAfresh(n *node) {
	free := seize(n)
	s.kill(n)
	loss := s.harmDisk(n, step.wipe)
	s.start(n)
	free()
	s.awaitReturn(n, loss)
}
