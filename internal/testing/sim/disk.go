package sim

import (
	"slices"

	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// disk is a data folder with the store's contract: one order of writes, of which a crash keeps a prefix
// that holds all that was synced. Copies share memory, which nobody overwrites.
type disk struct {
	writes  []write
	synced  int
	keys    []verify.PublicKey
	first   notary.Binding // of those keys that were made with none
	home    *rollback.Home
	trail   rollback.Trail
	left    rollback.Left
	damaged bool
}

// write is a journal record, a block or a release.
type write struct {
	record  consensus.Record
	block   *ending
	release int // the journal records before this write are given up
}

func (d disk) copy() disk {
	d.writes, d.keys = slices.Clip(d.writes), slices.Clip(d.keys)
	return d
}

// torn returns the disk after a crash.
func (d disk) torn(w *world) disk {
	d.synced += pick(w, 0, w.rand.IntN(len(d.writes)-d.synced+1))
	d.writes = d.writes[:d.synced]
	return d.copy()
}

// damage returns what the store makes of lost synced data: a prefix of the blocks, and no journal.
func (d disk) damage(w *world) disk {
	kept := slices.DeleteFunc(slices.Clone(d.writes[:w.rand.IntN(len(d.writes)+1)]), func(x write) bool { return x.block == nil })
	return disk{writes: kept, synced: len(kept), keys: slices.Clip(d.keys), damaged: true}
}

// read returns the blocks, and the unreleased records with their places.
func (d disk) read() (blocks []ending, records []consensus.Record, places []int) {
	from := 0
	for _, x := range d.writes {
		from = max(from, x.release)
	}
	for i, x := range d.writes {
		if x.block != nil {
			blocks = append(blocks, *x.block)
		}
		if x.record != nil && i >= from {
			records, places = append(records, x.record), append(places, i)
		}
	}
	return blocks, records, places
}

func last(blocks []ending) ending {
	if len(blocks) == 0 {
		return ending{}
	}
	return blocks[len(blocks)-1]
}

// ahead returns the ending of a stretch of blocks that follows from, within one epoch.
func ahead(w *world, blocks []ending, from ending) (ending, bool) {
	i := slices.IndexFunc(blocks, func(e ending) bool { return from.order == nil || e.After(from.Tail) })
	if i < 0 {
		return ending{}, false
	}
	for n := pick(w, 3, 1000, 1000); n > 0 && i+1 < len(blocks) && blocks[i+1].Epoch == blocks[i].Epoch; n-- {
		i++
	}
	return blocks[i], true
}
