package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tally/machine"
)

// MaxRecords is the most accounts that a ledger can hold before version 6. Under rules 1 an account takes one record,
// and each distinct owner's name takes one for every 30 bytes.
const MaxRecords = 1 << 28

// Under rules 1 the whole state is one array of 32-byte records, in the order that they were made, and that
// array is also the snapshot. The first byte of a record says what it is:
//
//	header   tag, format version                          (only the first record)
//	account  tag, 3 zeros, owner's slot (4), number (8), balance (8), last index (8)
//	name     tag, bytes of the name from here on (1), up to 30 of them
const (
	recordSize = 32
	nameBytes  = recordSize - 2

	tagHeader  = 'L'
	tagAccount = 'a'
	tagIssuing = 'i'
	tagName    = 'n'
)

type record []byte

func (r record) issuing() bool  { return r[0] == tagIssuing }
func (r record) owner() slot    { return slot(binary.BigEndian.Uint32(r[4:])) }
func (r record) number() uint64 { return binary.BigEndian.Uint64(r[8:]) }
func (r record) balance() int64 { return int64(binary.BigEndian.Uint64(r[16:])) }
func (r record) last() uint64   { return binary.BigEndian.Uint64(r[24:]) }

func (r record) set(balance int64, last uint64) {
	binary.BigEndian.PutUint64(r[16:], uint64(balance))
	binary.BigEndian.PutUint64(r[24:], last)
}

// table is the records, and the look-ups that are derived from them.
type table struct {
	memory   machine.Memory
	index    index
	owners   map[string]slot
	accounts int
}

func newTable() table {
	t := table{index: newIndex(), owners: map[string]slot{}}
	copy(t.memory.Append(recordSize), []byte{tagHeader, firstEncoding})
	return t
}

func (t *table) end() slot                       { return slot(t.memory.Size() / recordSize) }
func (t *table) find(number uint64) (slot, bool) { return t.index.find(number) }
func (t *table) read(at slot) record             { return t.memory.Read(int64(at)*recordSize, recordSize) }

// post adds to a balance at a log index, and returns the account's previous index.
func (t *table) post(at slot, amount int64, index uint64) uint64 {
	r := record(t.memory.Write(int64(at)*recordSize, recordSize))
	previous := r.last()
	r.set(r.balance()+amount, index)
	return previous
}

func nameRecords(length int) slot { return slot((length + nameBytes - 1) / nameBytes) }

func (t *table) hasRoom(o Open) bool {
	return t.end()+slot(o.Count)+nameRecords(len(o.Owner)) <= MaxRecords
}

func (t *table) open(o Open, index uint64) {
	owner, tag := t.intern(o.Owner), byte(tagAccount)
	if o.Issuing {
		tag = tagIssuing
	}
	t.index.add(o.Account, uint64(o.Count), t.end())
	t.accounts += int(o.Count)
	for i := range uint64(o.Count) {
		r := record(t.memory.Append(recordSize))
		r[0] = tag
		binary.BigEndian.PutUint32(r[4:], uint32(owner))
		binary.BigEndian.PutUint64(r[8:], o.Account+i)
		r.set(o.Amount, index)
	}
}

func (t *table) intern(name string) slot {
	at, known := t.owners[name]
	if known {
		return at
	}
	at = t.end()
	t.owners[name] = at
	for name != "" {
		r := t.memory.Append(recordSize)
		r[0], r[1] = tagName, byte(len(name))
		name = name[copy(r[2:], name):]
	}
	return at
}

func (t *table) name(at slot) string {
	var buf [MaxOwner]byte
	length := int(t.read(at)[1])
	for n := 0; n < length; at++ {
		n += copy(buf[n:length], t.read(at)[2:])
	}
	return string(buf[:length])
}

func (t *table) restore(snapshot io.Reader) error {
	*t = table{index: newIndex(), owners: map[string]slot{}}
	if err := t.memory.Restore(io.LimitReader(snapshot, MaxRecords*recordSize+1)); err != nil {
		return err
	}
	if size := t.memory.Size(); size == 0 || size%recordSize != 0 || t.read(0)[0] != tagHeader {
		return errors.New("the snapshot is not a ledger's")
	}
	if got := t.read(0)[1]; got != firstEncoding {
		return fmt.Errorf("the ledger's snapshot has format version %d, and this build reads version %d", got, firstEncoding)
	}
	for at := slot(1); at < t.end(); {
		n := t.reindex(at)
		if n == 0 {
			return fmt.Errorf("record %d of the ledger's snapshot is malformed", at)
		}
		at += n
	}
	return nil
}

// reindex enters the name or the run of accounts that starts at a slot.
// It returns how many records that was, or zero if they are malformed.
func (t *table) reindex(at slot) slot {
	first := t.read(at)
	switch first[0] {
	case tagName:
		n := nameRecords(int(first[1]))
		if at+n > t.end() {
			return 0
		}
		t.owners[t.name(at)] = at
		return n
	case tagAccount, tagIssuing:
		if owner := first.owner(); owner >= at || t.read(owner)[0] != tagName || owner+nameRecords(int(t.read(owner)[1])) > at {
			return 0
		}
		n := slot(1)
		for ; at+n < t.end(); n++ {
			r := t.read(at + n)
			if r[0] != first[0] || r.owner() != first.owner() || r.number() != first.number()+uint64(n) || r.number() == 0 {
				break
			}
		}
		t.index.add(first.number(), uint64(n), at)
		t.accounts += int(n)
		return n
	}
	return 0
}
