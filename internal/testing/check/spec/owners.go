package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"tally/internal/testing/check/record"
)

// Owner is what an owner's row says.
type Owner struct {
	Name     string
	Accounts uint64
	Chain    [sha256.Size]byte
}

// link is one step of an owner's chain.
type link struct {
	bytes []byte
	chain [sha256.Size]byte // after it
}

// Hidden reports whether an owner may see only its own lines of an entry.
func Hidden(e record.Entry, owner string) bool { return sight(e, owner) != 0 }

func sight(e record.Entry, owner string) byte {
	switch c, _ := Decode(e.Command); {
	case e.Kind != record.KindCommand:
		return 2
	case c.Op == OpLegs && Sender(e) != owner:
		return 1
	}
	return 0
}

func (l *Ledger) extendChains(e record.Entry, o Outcome) {
	if l.version < 6 || len(o.Lines) == 0 {
		return
	}
	if e.Kind != record.KindCommand {
		o.Result = nil
	}
	leaf, links := Leaf(e), map[string][]byte{}
	source := sha256.Sum256(slices.Concat(leaf[:], o.Result))
	for _, line := range o.Lines {
		owner := l.now(line.Account).Owner
		b := links[owner]
		if b == nil {
			b = binary.AppendVarint(binary.AppendUvarint(slices.Concat(source[:], []byte{sight(e, owner)}), e.Index), l.time)
		}
		for _, n := range []uint64{line.Account, uint64(line.More), line.Previous} {
			b = binary.AppendUvarint(b, n)
		}
		for _, n := range []int64{line.Change, line.Balance, line.Held} {
			b = binary.AppendVarint(b, n)
		}
		links[owner] = b
	}
	for owner, b := range links {
		before := l.chains[owner].at(latest).chain
		l.chains[owner] = l.chains[owner].with(e.Index, link{b, sha256.Sum256(slices.Concat(before[:], b))})
	}
}

// Owner is an owner's row after size entries.
func (l *Ledger) Owner(name string, size uint64) Owner {
	o := Owner{Name: name, Chain: l.chains[name].at(size).chain}
	for number := range l.accounts {
		if a := l.Account(number, size); a != nil && a.Owner == name {
			o.Accounts++
		}
	}
	return o
}

// Touched reports whether the entry at an index is in the history of one of an owner's accounts.
func (l *Ledger) Touched(name string, index uint64) bool {
	for number := range l.accounts {
		if a := l.Account(number, index+1); a != nil && a.Owner == name && a.Last == index {
			return true
		}
	}
	return false
}

// Links is an owner's links from one size to another, as an update of that owner alone has them.
func (l *Ledger) Links(name string, from, to uint64) (links []byte) {
	for _, step := range l.chains[name].within(to)[len(l.chains[name].within(min(from, to))):] {
		links = appendBytes(be.AppendUint32(links, 0), step.value.bytes)
	}
	return links
}

// ProvedOwner is the owner that a row proves under a layout.
func ProvedOwner(layout *record.Layout, row record.Row) (Owner, error) {
	if layout == nil || row.Table != "owners" || len(row.Row) != 128 {
		return Owner{}, errors.New("it is no owner's row")
	}
	c := &cursor{rest: row.Row[16:]}
	return Owner{Accounts: c.u64(), Chain: [sha256.Size]byte(c.take(sha256.Size)), Name: string(c.take(int(c.u8())))}, checkRow(layout, row)
}
