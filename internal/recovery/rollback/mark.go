package rollback

import (
	"tally/internal/base/wire"
	"tally/internal/notary"
	"tally/verify"
)

// Write names one sync of one process.
type Write struct{ Run, Count uint64 }

// Stamp is the last journal record of each sync.
type Stamp struct {
	Cluster verify.ClusterID
	Write
	From Write // the marked write that the process found on this disk at its start, if it did
	// AfterLoss is set while the voter knows that it lost data: it is the first key that it made afterwards.
	AfterLoss verify.PublicKey
	Claim     Claim
}

// HasClaim reports whether its voter had a notary.
func (s Stamp) HasClaim() bool { return s.Claim.Record != notary.RecordID{} }

// Mark is the rollback marker (R9): the signing key, and the last write that a message may have relied on.
type Mark struct {
	Key verify.PublicKey
	Write
	// Floor is the last write that a quorum may have relied on, or zero if that is not known. It lags behind Write in
	// a process that began on the wrong folder, so the true one can be told from an older copy. It proves nothing.
	Floor Write
	// Counts is empty until the switch to rules 3, and is then left out, so that earlier builds read the mark.
	Counts Counts
	// NextKey is one that the holder of Key has asked for in a move, or the listed one, if that was given up with its record.
	// It is left out while there is none.
	NextKey verify.PublicKey
}

// No process has run 0, so these writes are free to mean something else.
var (
	unwritten = Write{Count: 1} // only a folder with no journal holds it
	beyondAll = Write{Count: 2} // no folder holds it
)

// FirstMark proves a voter that has never run. The simulator starts clusters with it, as tally init of earlier releases did on loopback.
func FirstMark(key verify.PublicKey) Mark { return Mark{Key: key, Write: unwritten} }

const markVersion = 2

// Encode gives the bytes to keep outside the data folder.
func (m Mark) Encode() []byte {
	w := wire.Writer{markVersion}
	w.Raw(m.Key[:])
	m.put(&w)
	m.Floor.put(&w)
	if m.Counts != (Counts{}) {
		m.Counts.put(&w)
	}
	if m.NextKey != (verify.PublicKey{}) {
		w.Raw(m.NextKey[:])
	}
	return w
}

// ParseMark reads what Encode gave. Anything else is no mark.
func ParseMark(raw []byte) *Mark {
	r := wire.NewReader(raw)
	r.Version("a rollback marker", markVersion)
	m := &Mark{Key: readKey(r), Write: readWrite(r), Floor: readWrite(r)}
	if r.Len() > len(m.NextKey) {
		if m.Counts = readCounts(r); m.Counts == (Counts{}) {
			return nil
		}
	}
	if r.Len() > 0 {
		if m.NextKey = readKey(r); m.NextKey == (verify.PublicKey{}) {
			return nil
		}
	}
	if r.Done() != nil {
		return nil
	}
	return m
}

// marks keeps a running voter's mark.
type marks struct {
	run  uint64 // names this process
	from Write  // the marked write that it found on its disk

	givenUp verify.PublicKey // as in Standing

	floor    Write // as in Mark
	anchored bool  // this is the folder that quorums rely on, so the floor follows its writes

	synced  Mark // what the last sync lets the mark say
	written Mark
}

// Stamp is for the journal record that has a number.
func (g *Guard) Stamp(record uint64) Stamp {
	return Stamp{Cluster: g.cluster, Write: Write{g.marks.run, record}, From: g.marks.from, AfterLoss: g.afterLoss, Claim: g.record.claim()}
}

// BeginSync comes just before the Stamp that ends a sync, and returns what the mark may say once that record is durable.
// Permitted says that the voter holds a permit.
func (g *Guard) BeginSync(record uint64, permitted bool) Mark {
	if g.HasNotary() && (g.record.relied || g.Lost()) {
		g.nextDigest(record)
	}
	g.record.newest.counted = g.proven() || permitted
	m, stamp := &g.marks, Write{g.marks.run, record}
	m.anchored = m.anchored || g.proven() || permitted && !g.Lost()
	if m.anchored {
		m.floor = stamp
	}
	return Mark{Key: g.voter.Key(), Write: stamp, Floor: m.floor, Counts: Counts{Own: g.counts.next.Own}}
}

// Durable takes what BeginSync returned, once the disk and the notary have that record.
func (g *Guard) Durable(mark Mark) {
	assert(mark.Run == g.marks.run && mark.Count > g.marks.synced.Count, "R9: a mark never goes back")
	if g.HasNotary() {
		g.record.answered()
	}
	g.marks.synced, g.counts.marked = mark, mark.Counts.Own
}

// NextMark returns the mark if it has changed. What was heard from peers, and a key that is asked for in a move, say nothing
// of the journal. So they wait for no sync, which a full or hung disk would never finish.
func (g *Guard) NextMark(nextKey verify.PublicKey) *Mark {
	m := &g.marks
	mark := m.synced
	mark.Counts.Heard, mark.Counts.Told = g.counts.next.Heard, g.counts.next.Told
	if !g.proven() && g.Marked() {
		nextKey = m.givenUp
	}
	if nextKey != mark.Key {
		mark.NextKey = nextKey
	}
	if mark.Write == (Write{}) || mark == m.written {
		return nil
	}
	m.written = mark
	return new(mark)
}

// MarkedKey is the key that the mark names.
func (g *Guard) MarkedKey() verify.PublicKey { return g.marks.written.Key }

// Put writes the stamp.
func (s Stamp) Put(w *wire.Writer) {
	w.Raw(s.Cluster[:])
	s.put(w)
	s.From.put(w)
	w.Raw(s.AfterLoss[:])
	if s.HasClaim() {
		s.Claim.put(w)
	}
}

// ReadStamp reads what Put wrote.
func ReadStamp(r *wire.Reader, hasClaim bool) (s Stamp) {
	r.Fill(s.Cluster[:])
	s.Write, s.From, s.AfterLoss = readWrite(r), readWrite(r), readKey(r)
	if hasClaim {
		s.Claim = readClaim(r)
	}
	return s
}

func (x Write) put(w *wire.Writer) {
	w.U64(x.Run)
	w.U64(x.Count)
}

func readWrite(r *wire.Reader) Write { return Write{r.U64(), r.U64()} }

func readKey(r *wire.Reader) (key verify.PublicKey) {
	r.Fill(key[:])
	return key
}
