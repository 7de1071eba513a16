package spec

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
)

// The types of fact that bear on the ledger.
const (
	factRules = 1 + iota
	factSecret
	factTime
	factBounds
	factHolder  = 6
	factListing = 10
	factVoucher = 11
	factOwner   = 12
)

type fact struct {
	kind byte
	key  string
}

type facts struct {
	holders map[string]bool
	rows    map[fact]uint64 // the index of each
	secret  []byte          // nil before the switch
	time    int64
	version uint64 // of the ledger
	bounds  map[string]uint64
}

// NewestVersion is the ledger's in a new cluster, and after an upgrade.
const NewestVersion = 7

// Version is the one that the log has put in force.
func (l *Ledger) Version() uint64 { return l.version }

var largeBounds = map[string]uint64{"references": 1 << 24, "open_lines": 1 << 25, "closed_lines": 1 << 24, "payments": 1 << 20}

func (f *facts) bound(name string) uint64 { return cmp.Or(f.bounds[name], largeBounds[name], 100_000) }

func (f *facts) blocksUnder(bound string) uint64 { return max(f.bound(bound)/blockSize, 1) }

// change applies a facts entry, and reports whether it logged the time. Voters log none that breaks a rule.
func (f *facts) change(e record.Entry) (result []byte, timed bool) {
	c := cursor{rest: e.Command}
	c.u8()
	c.bytes()
	values, stale := map[fact][]byte{}, false
	for count := c.u32(); count > 0 && !c.short; count-- {
		row, replaces := fact{c.u8(), string(c.bytes())}, c.u64()
		values[row], stale = c.bytes(), stale || row.kind != factTime && row.kind != factVoucher && replaces != f.rows[row]
	}
	switch {
	case f.secret == nil && (values[fact{factRules, "log"}] == nil || values[fact{kind: factSecret}] == nil):
		return nil, false
	case stale:
		return []byte{1}, false
	}
	for row, value := range values {
		f.rows[row] = e.Index + 1
		switch number := (&cursor{rest: value}).u64(); row.kind {
		case factRules:
			if row.key == "machine" {
				f.version = number
			}
		case factSecret:
			f.secret = value
		case factTime:
			f.time, timed = max(f.time, int64(number)), true
		case factHolder:
			f.holders[row.key] = len(value) > 0
		case factBounds:
			f.bounds[row.key] = number
		}
	}
	return []byte{0}, timed
}

// unknown reports whether the log lists all names, and none of them is this owner's.
func (f *facts) unknown(owner string) bool {
	for name, listed := range f.holders {
		if listed && strings.HasPrefix(name+"+", owner+"+") {
			return false
		}
	}
	return f.rows[fact{kind: factListing}] != 0 && f.rows[fact{factOwner, owner}] == 0
}

func (f *facts) stamp(e record.Entry, lines []record.Line) *record.Stamp {
	key := sha256.Sum256(slices.Concat(f.secret, []byte("outcomes")))
	cipher, _ := aes.NewCipher(key[:]) // the key has the right length
	seed := be.AppendUint64(be.AppendUint64(nil, e.Index), 0)
	cipher.Encrypt(seed, seed)
	salt := func(n int) []byte {
		hash := sha256.Sum256(be.AppendUint32(slices.Clone(seed), uint32(n)))
		return hash[:16]
	}
	var tree Tree
	for i, line := range lines {
		leaf := be.AppendUint32(be.AppendUint64(salt(i+1), line.Account), line.More)
		for _, number := range []int64{int64(line.Previous), line.Change, line.Balance, line.Held} {
			leaf = be.AppendUint64(leaf, uint64(number))
		}
		tree.Add(tlog.RecordHash(leaf))
	}
	root, _ := tlog.TreeHash(tree.size, &tree) // a tree in memory cannot fail
	s := &record.Stamp{TimeMs: f.time, Salt: salt(0), Lines: uint32(len(lines)), LinesRoot: root[:]}
	if e.Kind != record.KindCommand && len(lines) == 0 {
		s.Salt = make([]byte, 16)
	}
	return s
}

// LayoutHash is what a state with this layout has as its machine hash.
func LayoutHash(l *record.Layout) []byte {
	b := append(be.AppendUint64([]byte("tally machine v2\n"), uint64(l.TimeMs)), l.Snapshot...)
	b = be.AppendUint32(append(be.AppendUint64(b, l.Facts.Rows), l.Facts.Root...), uint32(len(l.Tables)))
	for _, table := range l.Tables {
		b = append(be.AppendUint64(appendBytes(b, []byte(table.Name)), table.Rows), table.Root...)
	}
	hash := sha256.Sum256(b)
	return hash[:]
}

func checkRow(layout *record.Layout, row record.Row) error {
	place := slices.IndexFunc(layout.Tables, func(t record.Table) bool { return t.Name == row.Table })
	if place < 0 {
		return fmt.Errorf("the layout has no table %q", row.Table)
	}
	table, path := layout.Tables[place], Hashes(slices.Collect(slices.Chunk(row.Path, 32)))
	if err := tlog.CheckRecord(path, int64(table.Rows), Hash(table.Root), int64(row.Slot), tlog.RecordHash(slices.Concat(row.Salt, row.Row))); err != nil {
		return fmt.Errorf("the row of %s: %w", row.Table, err)
	}
	return nil
}

// checkUnlisted fails unless a row of numbers shows that a number is not open.
func checkUnlisted(number uint64, row []byte) error {
	if len(row) != 512 || row[24] > 40 || number < be.Uint64(row) || number > be.Uint64(row[16:]) {
		return errors.New("the list is of other numbers")
	}
	for i := range int(row[24]) {
		listed, endsRun := be.Uint64(row[32+8*i:]), row[352+4*i] >= 0x80
		if listed == number || endsRun && number < listed && number > be.Uint64(row[24+8*i:]) {
			return errors.New("the list has the account")
		}
	}
	return nil
}

// ProvedAccount is the account that the rows prove under a layout, or nil if they prove that it is not open.
func ProvedAccount(number uint64, layout *record.Layout, rows []record.Row) (*record.Account, error) {
	slots, fields := map[string]uint64{}, map[string]*cursor{}
	for _, row := range rows {
		if err := checkRow(layout, row); err != nil {
			return nil, err
		}
		slots[row.Table], fields[row.Table] = row.Slot+1, &cursor{rest: row.Row}
	}
	if gap := fields["gaps"]; gap != nil {
		if first, _, last := gap.u64(), gap.u64(), gap.u64(); number < first || number > last || gap.u8() != 1 {
			return nil, errors.New("the gap is of other numbers")
		}
		return nil, nil
	}
	if list := fields["numbers"]; list != nil {
		return nil, checkUnlisted(number, list.rest)
	}
	own, terms, extras := fields["accounts"], fields["terms"], fields["extras"]
	if len(rows) == 0 && !slices.ContainsFunc(layout.Tables, func(t record.Table) bool { return t.Name == "accounts" }) {
		return nil, nil
	}
	if own == nil || terms == nil {
		return nil, errors.New("a row is missing")
	}
	a := &record.Account{Number: own.u64(), Last: own.u64(), Balance: int64(own.u64())}
	if uint64(own.u32()) != slots["terms"] || uint64(own.u32()) != slots["extras"] {
		return nil, errors.New("the account points to other rows")
	}
	head := &cursor{rest: terms.take(32)[16:]}
	a.Issuing, a.Asset, a.Owner = head.u8() == 1, string(head.take(int(head.u8()))), string(terms.take(int(terms.u8())))
	if extras != nil {
		extras.take(16)
		a.Held, a.Credit = int64(extras.u64()), int64(extras.u64())
		status := extras.u8()
		a.Frozen, a.Closed = status == 1, status == 2
	}
	return a, nil
}

// Answers reports whether a barrier's nonces include one that was made from the challenge.
func Answers(challenge []byte, a record.Answer) bool {
	hash, index, last, path := tlog.RecordHash(challenge), a.Place, a.Leaves-1, Hashes(a.Path)
	for ; last > 0 && len(path) > 0; index, last = index/2, last/2 {
		if index%2 == 1 {
			hash, path = tlog.NodeHash(path[0], hash), path[1:]
		} else if index < last {
			hash, path = tlog.NodeHash(hash, path[0]), path[1:]
		}
	}
	return a.Entry != nil && a.Entry.Kind == record.KindBarrier &&
		slices.ContainsFunc(slices.Collect(slices.Chunk(a.Entry.Command, 16)), func(nonce []byte) bool { return bytes.Equal(nonce, hash[:16]) })
}

// Checksum is what guards a command on its way.
func Checksum(e record.Entry) uint64 {
	leaf := Leaf(e)
	return be.Uint64(leaf[:])
}
