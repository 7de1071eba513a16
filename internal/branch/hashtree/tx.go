package hashtree

import (
	"bytes"
	"iter"
	"slices"
)

// Table is a number below Tables.
type Table uint8

const (
	// longestKey lets an inner node hold many.
	longestKey  = 256
	cachedNodes = 64
)

// Tx is the tables at one moment. It is good, in one goroutine, until the function that was given it returns.
// A method that meets damage ends that function, so nothing is ever made of a failed read.
// Keys and values stay good afterwards, and nobody may change them. A table must not change while it is being listed.
type Tx struct {
	// Note is up to 3 KiB of the caller's, which are committed with the tables and kept in memory.
	Note []byte

	file    *File
	tables  [Tables]table
	cache   map[uint64]*node
	dropped []pointer
}

// node has its items in the order of their keys. A stored one is never empty.
type node struct {
	leaf  bool
	items []item
}

// item is a leaf's key and value, or an inner node's child with the least key that it had when it was stored.
type item struct {
	key, value []byte
	stored     pointer
	changed    *node // replaces stored
}

// failure is the panic that ends a transaction.
type failure struct{ error }

func (f *File) begin(c *commit) *Tx {
	return &Tx{Note: c.note, file: f, tables: c.tables, cache: map[uint64]*node{}}
}

func (tx *Tx) run(use func(*Tx) error) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failure:
			err = p.error
		default:
			panic(p)
		}
	}()
	return use(tx)
}

func (tx *Tx) child(parent item) *node {
	switch {
	case parent.changed != nil:
		return parent.changed
	case parent.stored == pointer{}:
		return &node{leaf: true}
	}
	if n := tx.cache[parent.stored.page]; n != nil {
		return n
	}
	stored, err := tx.file.read(parent.stored)
	if err != nil {
		panic(failure{err})
	}
	if len(tx.cache) == cachedNodes {
		clear(tx.cache)
	}
	n := decodeNode(stored)
	tx.cache[parent.stored.page] = n
	return n
}

// find gives a key's place in a leaf, or the child of an inner node that it belongs in.
func (n *node) find(key []byte) (i int, found bool) {
	i, found = slices.BinarySearchFunc(n.items, key, func(it item, key []byte) int { return bytes.Compare(it.key, key) })
	if !n.leaf && !found {
		i = max(i-1, 0)
	}
	return i, found
}

// Len is the number of a table's keys.
func (tx *Tx) Len(t Table) int { return tx.tables[t].keys }

// Get looks up a key.
func (tx *Tx) Get(t Table, key []byte) (value []byte, found bool) {
	if k, value := tx.First(t, key); k != nil && bytes.Equal(k, key) {
		return value, true
	}
	return nil, false
}

// First gives a table's first key from a place on, or nil.
func (tx *Tx) First(t Table, place []byte) (key, value []byte) {
	for key, value := range tx.From(t, place) {
		return key, value
	}
	return nil, nil
}

// From lists a table from a key on.
func (tx *Tx) From(t Table, key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) { tx.walk(tx.tables[t].root, key, 1, yield) }
}

// Before lists a table backwards, from the last key that is less than the given one.
func (tx *Tx) Before(t Table, key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) { tx.walk(tx.tables[t].root, key, -1, yield) }
}

func (tx *Tx) walk(parent item, key []byte, step int, yield func(k, v []byte) bool) bool {
	n := tx.child(parent)
	i, _ := n.find(key)
	if n.leaf && step < 0 {
		i--
	}
	for ; 0 <= i && i < len(n.items); i += step {
		if it := n.items[i]; n.leaf && !yield(it.key, it.value) || !n.leaf && !tx.walk(it, key, step, yield) {
			return false
		}
	}
	return true
}

// leafToChange marks the path to a key's leaf as changed. Nodes are split, and empty ones dropped, only by the commit.
func (tx *Tx) leafToChange(t Table, key []byte) (_ *node, i int, found bool) {
	for parent := &tx.tables[t].root; ; parent = &parent.changed.items[i] {
		if parent.changed == nil {
			parent.changed, tx.dropped = tx.child(*parent), append(tx.dropped, parent.stored)
		}
		if i, found = parent.changed.find(key); parent.changed.leaf {
			return parent.changed, i, found
		}
	}
}

// Put adds a key of up to 256 bytes, or replaces its value.
func (tx *Tx) Put(t Table, key, value []byte) {
	if len(key) > longestKey {
		panic("hashtree: a key is too long")
	}
	n, i, found := tx.leafToChange(t, key)
	if !found {
		n.items = slices.Insert(n.items, i, item{key: key})
		tx.tables[t].keys++
	}
	n.items[i].value = value
}

// Delete removes a key, if it is there.
func (tx *Tx) Delete(t Table, key []byte) {
	if _, found := tx.Get(t, key); found {
		n, i, _ := tx.leafToChange(t, key)
		n.items = slices.Delete(n.items, i, i+1)
		tx.tables[t].keys--
	}
}

// Clear empties a table.
func (tx *Tx) Clear(t Table) {
	tx.drop(tx.tables[t].root)
	tx.tables[t] = table{}
}

func (tx *Tx) drop(parent item) {
	if n := tx.child(parent); !n.leaf {
		for _, child := range n.items {
			tx.drop(child)
		}
	}
	if parent.changed == nil {
		tx.dropped = append(tx.dropped, parent.stored)
	}
}
