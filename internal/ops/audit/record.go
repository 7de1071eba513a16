package audit

import (
	"sync"

	"tally/verify"
)

// record is a certified entry with its stored result. Readers hash it, since they work side by side.
type record struct {
	entry            verify.Entry
	result           []byte
	leaf, resultLeaf verify.Hash
	repeat           bool // an earlier record has its id
}

// newRecords copies the commands and results next to each other. Left between their attachments,
// each would cost the replay, which runs on one core, a miss in its cache.
func newRecords(n int, get func(i int) (entry verify.Entry, leaf verify.Hash, result []byte)) []record {
	records, size := make([]record, n), 0
	for i := range records {
		r := &records[i]
		r.entry, r.leaf, r.result = get(i)
		r.resultLeaf = verify.OutcomeLeaf(r.result)
		size += len(r.entry.Command) + len(r.result)
	}
	room := make([]byte, size)
	move := func(b *[]byte) {
		n := copy(room, *b)
		*b, room = room[:n:n], room[n:]
	}
	for i := range records {
		move(&records[i].entry.Command)
		move(&records[i].result)
	}
	return records
}

func recordsOf(run verify.Run, results [][]byte) []record {
	return newRecords(run.Len(), func(i int) (verify.Entry, verify.Hash, []byte) { return run.Entry(i), run.Leaf(i), results[i] })
}

// trees are the log's two Merkle trees at one size.
type trees struct{ entries, results verify.Frontier }

func (t trees) with(records []record) trees {
	var next trees
	var growing sync.WaitGroup
	growing.Go(func() { next.entries = pushed(t.entries, records, func(r *record) verify.Hash { return r.leaf }) })
	next.results = pushed(t.results, records, func(r *record) verify.Hash { return r.resultLeaf })
	growing.Wait()
	return next
}

func pushed(tree verify.Frontier, records []record, leaf func(*record) verify.Hash) verify.Frontier {
	tree = tree.Clone()
	for i := range records {
		tree.Push(leaf(&records[i]))
	}
	return tree
}
