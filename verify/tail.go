package verify

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"tally/internal/base/wire"
)

// ClusterID is the SHA-256 of a cluster's genesis. As text it is hex.
type ClusterID [32]byte

func (c ClusterID) String() string { return hex.EncodeToString(c[:]) }

// MarshalText gives the hex form.
func (c ClusterID) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads the hex form.
func (c *ClusterID) UnmarshalText(text []byte) error {
	b, err := hex.DecodeString(string(text))
	if err != nil || len(b) != len(c) {
		return fmt.Errorf("%.80q is not a cluster id of 64 hex digits", text)
	}
	*c = ClusterID(b)
	return nil
}

// Term numbers the stretches of slots that share a leader and lanes.
type Term uint64

// Slot numbers the decisions of one term, from 0.
type Slot uint64

// Tail is the state of the log after one slot. It is what voters sign.
type Tail struct {
	Cluster   ClusterID
	Epoch     Epoch // whose voters certify this tail
	Term      Term
	Slot      Slot
	Chain     Hash  // SHA-256 of the block's Order, which chains every slot's value so far
	Time      int64 // log time; it never goes back
	Forgotten int64 // no id with a timestamp up to this one is appended any more
	Size      uint64
	Root      Hash
}

// TailSize is the length of an encoded tail.
const TailSize = 3*32 + 6*8

// After reports whether t is of a later slot than u.
func (t Tail) After(u Tail) bool {
	if t.Epoch != u.Epoch {
		return t.Epoch > u.Epoch
	}
	return t.Term > u.Term || t.Term == u.Term && t.Slot > u.Slot
}

// Text is the signed form: a C2SP checkpoint whose extension lines hold the other fields.
func (t Tail) Text() []byte {
	b := hex.AppendEncode(append(make([]byte, 0, 320), "tally/v1/"...), t.Cluster[:])
	b = strconv.AppendUint(append(b, '\n'), t.Size, 10)
	b = append(append(b, '\n'), t.Root.String()...)
	b = strconv.AppendUint(append(b, "\nepoch "...), uint64(t.Epoch), 10)
	b = strconv.AppendUint(append(b, "\nterm "...), uint64(t.Term), 10)
	b = strconv.AppendUint(append(b, "\nslot "...), uint64(t.Slot), 10)
	b = append(append(b, "\nchain "...), t.Chain.String()...)
	b = strconv.AppendInt(append(b, "\ntime "...), t.Time, 10)
	b = strconv.AppendInt(append(b, "\nforgotten "...), t.Forgotten, 10)
	return append(b, '\n')
}

// parseTailText accepts only the exact bytes that Text gives.
func parseTailText(text []byte) (Tail, error) {
	var t Tail
	var cluster, root, chain []byte
	_, err := fmt.Sscanf(string(text), "tally/v1/%s\n%d\n%s\nepoch %d\nterm %d\nslot %d\nchain %s\ntime %d\nforgotten %d\n",
		&cluster, &t.Size, &root, &t.Epoch, &t.Term, &t.Slot, &chain, &t.Time, &t.Forgotten)
	if err != nil || t.Cluster.UnmarshalText(cluster) != nil || t.Root.UnmarshalText(root) != nil ||
		t.Chain.UnmarshalText(chain) != nil || !bytes.Equal(t.Text(), text) {
		return Tail{}, fmt.Errorf("%w: not a tally/v1 checkpoint", wire.ErrMalformed)
	}
	return t, nil
}

// Append appends the tail's binary form, of TailSize bytes.
func (t Tail) Append(dst []byte) []byte {
	w := wire.Writer(dst)
	w.Raw(t.Cluster[:])
	w.U64(uint64(t.Epoch))
	w.U64(uint64(t.Term))
	w.U64(uint64(t.Slot))
	w.Raw(t.Chain[:])
	w.I64(t.Time)
	w.I64(t.Forgotten)
	w.U64(t.Size)
	w.Raw(t.Root[:])
	return w
}

func readTail(r *wire.Reader) (t Tail) {
	r.Fill(t.Cluster[:])
	t.Epoch, t.Term, t.Slot = Epoch(r.U64()), Term(r.U64()), Slot(r.U64())
	r.Fill(t.Chain[:])
	t.Time, t.Forgotten, t.Size = r.I64(), r.I64(), r.U64()
	r.Fill(t.Root[:])
	return t
}
