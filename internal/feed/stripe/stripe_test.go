package stripe

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/base/wire"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func sealed(l *logtest.Log, code Code, payload []byte) *Block {
	b := Split(Seal{Epoch: l.Membership.Epoch, Seat: 1, End: l.Tail.Size + 1, Code: code}, slices.Clone(payload))
	copy(b.Signature[:], ed25519.Sign(l.Keys[1], b.Text(l.Genesis.ID())))
	return b
}

// received is a chunk as the far end has it.
func received(t *testing.T, c *Chunk) *Chunk {
	var w wire.Writer
	c.Append(&w)
	r := wire.NewReader(w)
	c = ReadChunk(r)
	if r.Done() != nil || !c.Genuine() {
		t.Fatalf("chunk %d is not genuine, or does not decode: %v", c.Index, r.Done())
	}
	return c
}

func join(chunks ...*Chunk) *Block {
	a := NewAssembly(chunks[0].Seal)
	for _, c := range chunks {
		a.Add(c)
	}
	return a.Join()
}

func TestNoChunkIsMadeFromAPayloadThatAnUncheckedOneHasSpoilt(t *testing.T) {
	b := sealed(logtest.New("stripe"), Code{4, 6, 0}, []byte("forty bytes of entries, more or less...."))
	for spoilt := range 4 {
		chunks := []*Chunk{b.Chunk(0), b.Chunk(2), b.Chunk(3), b.Chunk(5)}
		for i, c := range chunks {
			if i != spoilt {
				chunks[i] = received(t, c)
			}
		}
		chunks[spoilt].Bytes = []byte("false text")
		if c := join(chunks...).Chunk(1); c != nil {
			t.Errorf("a relay would pass on %q, and be blamed for it", c.Bytes)
		}
	}
}

func TestAnyDataChunksRebuildTheBlockAndEveryOtherChunk(t *testing.T) {
	random, log := rand.New(rand.NewPCG(1, 2)), logtest.New("stripe")
	for _, code := range []Code{{1, 3, 19}, {4, 5, 0}, {8, 10, 3}, {16, 17, 7}, {16, 20, 1}} {
		for range 40 {
			payload := make([]byte, 1+random.IntN(5000))
			for i := range payload {
				payload[i] = byte(random.Uint32())
			}
			block := sealed(log, code, payload)
			var some []*Chunk
			for _, i := range random.Perm(int(code.Total))[:code.Data] {
				some = append(some, received(t, block.Chunk(i)))
			}
			rebuilt := join(some...)
			if !bytes.Equal(rebuilt.Payload(), payload) {
				t.Fatalf("%v: %d bytes came back changed", code, len(payload))
			}
			for i := range code.Chunks().Each {
				received(t, rebuilt.Chunk(i))
			}
			if code.Data > 1 && rebuilt.chunks != nil {
				t.Fatalf("%v: the whole block was coded again", code)
			}
		}
	}
}

func TestAFalsePathBesideTrueBytesCostsNoChunk(t *testing.T) {
	b := sealed(logtest.New("stripe"), Code{4, 6, 0}, []byte("forty bytes of entries, more or less...."))
	chunks := []*Chunk{b.Chunk(0), b.Chunk(2), b.Chunk(3), b.Chunk(5)}
	for _, c := range chunks {
		clear(c.Path)
	}
	for i := range b.Chunks().Each {
		received(t, join(chunks...).Chunk(i))
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	log := logtest.New("stripe")
	var w wire.Writer
	sealed(log, Code{4, 6, 2}, []byte("forty bytes of entries, more or less....")).Chunk(3).Append(&w)
	for bit := range 8 * len(w) {
		spoilt := slices.Clone(w)
		spoilt[bit/8] ^= 1 << (bit % 8)
		r := wire.NewReader(spoilt)
		if c := ReadChunk(r); r.Done() == nil && c.Genuine() && c.Check(log.History()) == nil {
			t.Errorf("bit %d of %d can be flipped", bit, 8*len(w))
		}
	}
}

func TestARetiredKeySealsNothingPastItsEpoch(t *testing.T) {
	log := logtest.New("stripe")
	log.Fill(5)
	before, then := sealed(log, Code{1, 3, 0}, []byte("the change itself")), log.Fork()
	log.Readmit(1)
	then.Fill(1)
	for name, tc := range map[string]struct {
		block   *Block
		history *verify.History
		want    error
	}{
		"its own epoch's last entry": {before, log.History(), nil},
		"an entry after the change":  {sealed(then, Code{1, 3, 0}, []byte("more")), log.History(), ErrRetired},
		"an epoch that is not known": {sealed(log, Code{1, 3, 0}, []byte("more")), then.History(), ErrForged},
		"another cluster":            {before, logtest.New("other").History(), ErrForged},
	} {
		if err := tc.block.Check(tc.history); !errors.Is(err, tc.want) {
			t.Errorf("%s: got %v, want %v", name, err, tc.want)
		}
	}
}

func TestChunksOfNoOnePayloadAreNotRemade(t *testing.T) {
	b := sealed(logtest.New("stripe"), Code{1, 2, 0}, []byte("one"))
	b.chunks[1], b.tree[3] = []byte("two"), leafOf([]byte("two"))
	b.tree[1] = nodeOf(b.tree[2], b.tree[3])
	b.Root = b.tree[1]
	if c := join(received(t, b.Chunk(0))).Chunk(1); c != nil {
		t.Errorf("a relay would pass on %q, and be blamed for it", c.Bytes)
	}
}

func TestTheSignedTextIsPinned(t *testing.T) {
	s := Seal{Epoch: 1, Seat: 2, Thin: true, First: 3, End: 4, Time: 5, Sent: 6, Length: 7, Code: Code{8, 10, 9}, Root: Digest{0xaa}}
	want := "tally seal v1\n" + string(logtest.Must(hex.DecodeString("bb"+strings.Repeat("00", 31)+"0000000000000001"+"020100"+
		"0000000000000003"+"0000000000000004"+"0000000000000005"+"0000000000000006"+"00000007"+"080a09"+"aa"+strings.Repeat("00", 15))))
	if got := string(s.Text(verify.ClusterID{0xbb})); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestSmallBlocksLoadAllStripesAlike(t *testing.T) {
	for _, length := range []int{300, 30 << 10, 60 << 10, 600 << 10} {
		var load [Count]int
		var code Code
		for range 10 * Count {
			code = code.Next(length, 16*time.Millisecond, false)
			for i := range code.Chunks().Each {
				load[code.Stripe(i)]++
			}
		}
		if slices.Min(load[:]) != slices.Max(load[:]) {
			t.Errorf("blocks of %d bytes load the stripes %v", length, load)
		}
	}
}

func TestWhereAPayloadIsCutIntoPiecesMakesNoDifference(t *testing.T) {
	t.Parallel()
	payload := []byte("a payload that does not fill its last chunk")
	for _, code := range []Code{{Data: 1, Total: 3}, {Data: 4, Total: 5}, {Data: 16, Total: 20}} {
		want := Split(Seal{Code: code}, payload).Seal
		for j := range len(payload) + 1 {
			for i := range j + 1 {
				if b := Split(Seal{Code: code}, payload[:i], payload[i:j], payload[j:]); b.Seal != want || !bytes.Equal(b.Payload(), payload) {
					t.Fatalf("%+v, cut at %d and %d, is another block", code, i, j)
				}
			}
		}
	}
}
