package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"tally/machine"
)

// From version 4 on each hold and mandate has a row in [KeyedTable], under a key that a reader can compute.
// A row of [KeyGapsTable] spans the keys between two neighbours, and so proves their absence without showing either's contents.
const (
	KeyedTable   = "keyed"
	KeyGapsTable = "key_gaps"
)

// Key is a kind, and a hash of what names one hold or mandate. It is long enough that nobody can find two that are equal.
type Key [24]byte

const (
	keyOfIndexedHold = 1 + iota
	keyOfNamedHold
	keyOfMandate
	keyOfOlderHolds
)

// In both tables the index of the last change stands inside the key, so that the first 16 bytes choose a salt.
const (
	keyRestAt = 16

	keyedWidth     = 128
	keyedAmountAt  = 32 // what a hold reserves, or what is left of a mandate
	keyedFromAt    = 40
	keyedToAt      = 48
	keyedExpiresAt = 56
	keyedNameAt    = 64 // the hold's placer or the mandate's holder, padded with zeros

	keyGapWidth  = 64
	keyGapNextAt = 32
)

func (r row) key() (k Key) {
	copy(k[copy(k[:], r[:changedAt]):], r[keyRestAt:])
	return k
}

func (r row) setKey(k Key) {
	copy(r[keyRestAt:], k[copy(r[:changedAt], k[:]):])
}

func (r row) keyedName() string { return string(bytes.TrimRight(r[keyedNameAt:], "\x00")) }

func newKey(kind byte, number uint64, name, text string) (k Key) {
	var room [256]byte
	b := binary.BigEndian.AppendUint64(append(room[:0], kind), number)
	sum := sha256.Sum256(append(append(binary.BigEndian.AppendUint32(b, uint32(len(name))), name...), text...))
	k[0] = kind
	copy(k[1:], sum[:])
	return k
}

// HoldKey is the key of a hold. One that is named by a reference needs its Placer filled in.
func HoldKey(id HoldID) Key {
	if id.Reference == "" {
		return newKey(keyOfIndexedHold, id.Index, "", "")
	}
	return newKey(keyOfNamedHold, 0, id.Placer, id.Reference)
}

// MandateKey is the key of a name's mandate on an account.
func MandateKey(account uint64, name string) Key { return newKey(keyOfMandate, account, name, "") }

// OlderHoldsKey has a row while a name has holds with references from before version 4.
// Their rows are under their indexes, since the ledger did not keep the references' texts.
func OlderHoldsKey(placer string) Key { return newKey(keyOfOlderHolds, 0, placer, "") }

// Is says whether a row of [KeyedTable] is this key's.
func (k Key) Is(keyed []byte) bool { return len(keyed) == keyedWidth && row(keyed).key() == k }

// InGap says whether a row of [KeyGapsTable] shows that this key has no row.
func (k Key) InGap(gap []byte) bool {
	if len(gap) != keyGapWidth {
		return false
	}
	previous := row(gap).key()
	return bytes.Compare(previous[:], k[:]) < 0 && bytes.Compare(k[:], gap[keyGapNextAt:][:len(k)]) < 0
}

// Place is where one state shows a key: in its own row, or in the gap that it lies in.
type Place struct {
	Present bool
	Slot    machine.Slot
}

// Table is the table of the place's slot.
func (p Place) Table() string {
	if p.Present {
		return KeyedTable
	}
	return KeyGapsTable
}

// HoldPlaces are those of a hold's key and, if it is named by a reference, of its placer's [OlderHoldsKey].
// Older is needed only if Own is not present.
type HoldPlaces struct{ Own, Older Place }

// ErrOlderHolds says that no hold was placed under a reference since version 4, and that rows cannot show whether one
// from before has it. A [HoldQuery] knows.
var ErrOlderHolds = errors.New("the placer has holds from before version 4, whose references have no rows")

// keyed gives a key's row, or nil if the place shows that it has none.
func (rows Rows) keyed(k Key, at Place) (row, error) {
	r, err := rows(at.Table(), at.Slot)
	switch {
	case err != nil:
		return nil, err
	case at.Present && k.Is(r):
		return r, nil
	case !at.Present && k.InGap(r):
		return nil, nil
	}
	return nil, fmt.Errorf("row %d of the table %s is about another hold or mandate", at.Slot, at.Table())
}

// Hold reads a hold, or that there is none. It fails unless the rows show one or the other of exactly this id,
// whose Placer must be filled in if it has a reference.
func (rows Rows) Hold(id HoldID, at HoldPlaces) (_ HoldState, found bool, _ error) {
	r, err := rows.keyed(HoldKey(id), at.Own)
	if r != nil {
		return HoldState{Entry: r.u64(changedAt), From: r.u64(keyedFromAt), To: r.u64(keyedToAt), Amount: r.i64(keyedAmountAt), Expires: r.i64(keyedExpiresAt)}, true, nil
	}
	if err == nil && id.Reference != "" {
		if r, err = rows.keyed(OlderHoldsKey(id.Placer), at.Older); r != nil {
			err = ErrOlderHolds
		}
	}
	return HoldState{}, false, err
}

// Mandate reads a name's mandate on an account, or that there is none. It fails unless the rows show one or the other.
func (rows Rows) Mandate(account uint64, name string, at Place) (_ MandateState, found bool, _ error) {
	r, err := rows.keyed(MandateKey(account, name), at)
	if r == nil {
		return MandateState{}, false, err
	}
	return MandateState{Left: r.i64(keyedAmountAt)}, true, nil
}

// HoldPlacesQuery asks for a hold's HoldPlaces in the present state. It is denied where a [HoldQuery] is.
func HoldPlacesQuery(hold HoldID) []byte { return holdQuery(queryHoldPlaces, hold) }

// MandatePlaceQuery asks for a mandate's Place in the present state. It is denied where a [MandateQuery] is.
func MandatePlaceQuery(account uint64, name string) []byte {
	return mandateQuery(queryMandatePlace, account, name)
}

// MaySeeQuery asks whether the caller may see a row of [KeyedTable], of this state or an earlier one. The answer is a bool.
// Ask it before showing a hold that has ended since, which a HoldPlacesQuery denies to nobody.
func MaySeeQuery(keyed []byte) []byte { return append(newQuery(queryMaySee), keyed...) }
