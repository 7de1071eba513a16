package books

import (
	"encoding/binary"
	"fmt"
	"time"

	"tally/client"
	"tally/internal/base/wire"
	"tally/internal/branch/hashtree"
	"tally/ledger"
	"tally/verify"
)

// spec/storage-formats.md describes these.
const formatVersion = 1

const (
	// Tables 0 and 1 have accounts, by number.
	lineTable     hashtree.Table = 2 + iota // by index, and the last account that the line covers
	entryTable                              // by index
	wantedTable                             // by index and account
	handoverTable                           // by epoch
)

func key(numbers ...uint64) []byte {
	k := make([]byte, 0, 8*len(numbers))
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// head says whose books these are, and how far they have got.
type head struct {
	cluster  verify.ClusterID
	owner    string
	verified client.Verified
	chain    verify.Hash
	shown    hashtree.Table // the table of accounts that is whole
}

func (h head) encode() []byte {
	w := wire.Writer{formatVersion}
	w.Raw(h.cluster[:])
	w.Text(h.owner)
	w.U64(h.verified.Index)
	w.I64(h.verified.LogTime.UnixMilli())
	w.Raw(h.verified.Root[:])
	w.Raw(h.chain[:])
	w.U8(uint8(h.shown))
	return w
}

func decodeHead(value []byte) (h head, _ error) {
	r := wire.NewReader(value)
	if version := r.U8(); r.Err() == nil && version != formatVersion {
		return h, fmt.Errorf("it has format version %d, and this build reads version %d", version, formatVersion)
	}
	r.Fill(h.cluster[:])
	h.owner, h.verified.Index, h.verified.LogTime = r.Text(), r.U64(), time.UnixMilli(r.I64()).UTC()
	r.Fill(h.verified.Root[:])
	r.Fill(h.chain[:])
	h.shown = hashtree.Table(r.Below(2))
	return h, r.Done()
}

func encodeAccount(a ledger.Account) (k, value []byte) {
	k, w := key(a.Number), make(wire.Writer, 0, 56)
	w.U64(a.Last)
	w.I64(a.Balance)
	w.I64(a.Held)
	w.I64(a.Credit)
	w.Bool(a.Issuing)
	w.Bool(a.Frozen)
	w.Bool(a.Closed)
	w.Text(a.Asset)
	return k, w
}

func decodeAccount(number uint64, owner string, value []byte) (ledger.Account, error) {
	r := wire.NewReader(value)
	a := ledger.Account{
		Number: number, Owner: owner, Last: r.U64(), Balance: r.I64(), Held: r.I64(), Credit: r.I64(),
		Issuing: r.Bool(), Frozen: r.Bool(), Closed: r.Bool(), Asset: r.Text(),
	}
	return a, r.Done()
}

// Line is what one entry did to some accounts.
type Line struct {
	verify.Line
	Index uint64
	Time  int64
	// Hidden says that the owner may not see the entry.
	Hidden bool
	// Lined is false for an entry from before the switch, which has no time, balance or held amount.
	Lined bool
}

// Step is the line's place in a history.
func (l Line) Step() ledger.Step {
	if l.Previous == l.Index {
		return ledger.Step{Change: l.Change, Opened: true}
	}
	return ledger.Step{Change: l.Change, Previous: l.Previous}
}

func (l Line) encode() (k, value []byte) {
	k, w := key(l.Index, l.Account+uint64(l.More)), make(wire.Writer, 0, 50)
	w.U32(l.More)
	w.U64(l.Previous)
	w.I64(l.Change)
	w.I64(l.Balance)
	w.I64(l.Held)
	w.I64(l.Time)
	w.Bool(l.Hidden)
	w.Bool(l.Lined)
	return k, w
}

func decodeLine(k, value []byte) (l Line, _ error) {
	r, place := wire.NewReader(value), wire.NewReader(k)
	l.More, l.Previous, l.Change, l.Balance, l.Held = r.U32(), r.U64(), r.I64(), r.I64(), r.I64()
	l.Index, l.Account, l.Time, l.Hidden, l.Lined = place.U64(), place.U64()-uint64(l.More), r.I64(), r.Bool(), r.Bool()
	return l, r.Done()
}
