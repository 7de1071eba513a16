package notary

import (
	"tally/internal/base/wire"
	"tally/internal/consensus/position"
)

// Reach bounds the slots that a voter has helped to decide. Every answer waits for the request that brings it,
// so a record still shows it when its voter has lost its disk (R17). The zero Reach says nothing.
//
// A certificate would not do, since a peer can put together one that this voter has signed and never sees.
type Reach struct {
	KeyID [4]byte // of the seat's listed key, or zero unless the record has followed all that was said under it
	// End is the first slot beyond its log and its votes for a leader's proposals that add entries.
	End position.Position
	// Contested is the first slot beyond all in which it may have gone past the first step, where another value can win.
	Contested position.Position
	// Proven: the voter's mark proved its disk at that write.
	Proven bool
}

// SameReach in a request leaves the record's as it is. It is for a request on which nothing will be said.
var SameReach = Reach{KeyID: [4]byte{1}}

// join covers both. It names the key of the one that has come further, and none if that is in doubt.
func (r Reach) join(q Reach) Reach {
	if r.End.Before(q.End) {
		r, q = q, r
	} else if r.End == q.End && r.KeyID != q.KeyID {
		r.KeyID = [4]byte{}
	}
	r.Contested = position.Latest(r.Contested, q.Contested)
	return r
}

// Put follows PutCertified. The zero Reach takes no bytes.
func (r Reach) Put(w *wire.Writer) {
	if r != (Reach{}) {
		w.Raw(r.KeyID[:])
		r.End.Put(w)
		r.Contested.Put(w)
	}
	putFlag(w, r.Proven)
}

// ReadReach reads what Put wrote.
func ReadReach(in *wire.Reader) (r Reach) {
	if in.Len() == 0 {
		return r
	}
	in.Fill(r.KeyID[:])
	if r.End, r.Contested = position.Read(in), position.Read(in); r == (Reach{}) {
		in.Fail("it ends with a reach that says nothing")
	}
	r.Proven = readFlag(in)
	return r
}
