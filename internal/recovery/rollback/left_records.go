package rollback

import (
	"bytes"
	"hash/crc32"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/notary"
)

// Left holds a disk's last StartRequest for each record that it has left, because a notary called it unknown. That notary may have
// run on the wrong folder. So each start asks again, for as long as it keeps a key of that record, and takes notary.Stale for a loss.
type Left []notary.Request

// With returns what a start must make durable before it leaves the request's record.
func (l Left) With(r notary.Request) Left {
	r.Reach = notary.Reach{} // The fifth release must be able to read it.
	return append(slices.DeleteFunc(slices.Clone(l), func(old notary.Request) bool { return old.Binding == r.Binding }), r)
}

// Open returns those that are still to be asked, given the Kept keys and the record in use.
func (l Left) Open(kept Ring, inUse notary.Binding) Left {
	return slices.DeleteFunc(slices.Clone(l), func(r notary.Request) bool {
		return kept.age(r.Binding.Record) < 0 || r.Binding == inUse
	})
}

const leftVersion = 1

// Encode gives the bytes to keep in the data folder.
func (l Left) Encode() []byte {
	w := wire.Writer{leftVersion}
	w.U32(uint32(len(l)))
	for _, r := range l {
		w.Bytes(r.Append(nil))
	}
	w.U32(crc32.ChecksumIEEE(w))
	return w
}

// ParseLeft reads what Encode gave. Anything else is damage.
func ParseLeft(raw []byte) (l Left, whole bool) {
	in := wire.NewReader(raw)
	in.Version("a list of records", leftVersion)
	for range in.Count(4) {
		r, _ := notary.ParseRequest(in.Bytes()) // The comparison finds any fault.
		l = append(l, r)
	}
	if !bytes.Equal(raw, l.Encode()) {
		return nil, false
	}
	return l, true
}
