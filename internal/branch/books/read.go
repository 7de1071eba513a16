package books

import (
	"encoding/binary"
	"errors"
	"math"

	"tally/internal/base/wire"
	"tally/internal/branch/hashtree"
	"tally/ledger"
	"tally/verify"
)

// Account looks up one of the owner's accounts.
func (v *View) Account(number uint64) (_ ledger.Account, owned bool, _ error) {
	return v.accountIn(v.shown, number)
}

func (v *View) accountIn(table hashtree.Table, number uint64) (_ ledger.Account, found bool, _ error) {
	value, found := v.tx.Get(table, key(number))
	if !found {
		return ledger.Account{}, false, nil
	}
	account, err := decodeAccount(number, v.owner, value)
	return account, err == nil, err
}

// Line looks up what an entry did to an account.
func (v *View) Line(index, account uint64) (_ Line, found bool, _ error) {
	line, found, err := v.lineFrom(key(index, account))
	return line, found && line.Index == index && line.Covers(account), err
}

func (v *View) lineFrom(place []byte) (_ Line, found bool, _ error) {
	k, value := v.tx.First(lineTable, place)
	if k == nil {
		return Line{}, false, nil
	}
	line, err := decodeLine(k, value)
	return line, err == nil, err
}

// Entry gives the entry of a line that is not hidden, and its result.
func (v *View) Entry(index uint64) (_ verify.Entry, result []byte, _ error) {
	value, _ := v.tx.Get(entryTable, key(index))
	r := wire.NewReader(value)
	result = r.Bytes()
	entry, err := verify.ParseEntry(r.Rest())
	return entry, result, errors.Join(r.Done(), err)
}

// Want is a movement that the books lack, though they have a link to it.
type Want struct {
	Index, Account uint64
	// Run is how many movements are likely to be missing from it back. It grows by those fetched on the way to it.
	Run int
}

// Wants reports whether the books lack a movement that they have a link to.
func (v *View) Wants(index, account uint64) bool {
	_, wanted := v.tx.Get(wantedTable, key(index, account))
	return wanted
}

// WantFrom gives an account's first want at or after an index. Without one, the books lack none of its movements from there on.
func (v *View) WantFrom(index, account uint64) (_ Want, found bool) {
	for k, run := range v.tx.From(wantedTable, key(index)) {
		if binary.BigEndian.Uint64(k[8:]) == account {
			return decodeWant(k, run), true
		}
	}
	return Want{}, false
}

func decodeWant(k, run []byte) Want {
	return Want{binary.BigEndian.Uint64(k), binary.BigEndian.Uint64(k[8:]), int(binary.BigEndian.Uint64(run))}
}

// Gaps is the number of stretches that are missing from histories.
func (v *View) Gaps() int { return v.tx.Len(wantedTable) }

// WantedBefore lists at most so many wants, newest first. It starts before the given one, unless that is nil.
func (v *View) WantedBefore(start *Want, most int) (wants []Want) {
	from := Want{Index: math.MaxUint64}
	if start != nil {
		from = *start
	}
	for k, run := range v.tx.Before(wantedTable, key(from.Index, from.Account)) {
		if wants = append(wants, decodeWant(k, run)); len(wants) == most {
			break
		}
	}
	return wants
}

// LastBefore gives the newest line that the books have of those before a time. A line from before the switch counts as earlier than any.
func (v *View) LastBefore(ms int64) (last Line, found bool, _ error) {
	for low, high := uint64(0), v.verified.Index; low < high; {
		middle := low + (high-low)/2
		line, any, err := v.lineFrom(key(middle))
		switch {
		case err != nil:
			return Line{}, false, err
		case any && line.Index < high && line.Time < ms:
			last, found, low = line, true, line.Index+1
		default:
			high = middle
		}
	}
	return last, found, nil
}
