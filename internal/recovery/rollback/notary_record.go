package rollback

import (
	"crypto/sha256"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/notary"
	"tally/verify"
)

// The order is sync, notary, mark, speak (R16). The notary comes after the sync, or a power cut could leave it ahead of a true disk.
// The next sync does not wait for it, so a disk may be several syncs ahead. Each stamp therefore lists every digest that the notary
// can hold while that stamp is the disk's last. A start is current if and only if the notary holds one of those.

// Notarised is what a start knows once its notary has answered. It is zero for a voter with no notary.
type Notarised struct {
	Binding  notary.Binding
	Digest   notary.Digest      // what the record holds
	Unbroken bool               // as in its answer
	Unbound  []verify.PublicKey // the disk's keys that are bound to another record, or to none
	Reach    notary.Reach       // of this voter's earlier processes, from the notary's introduction
	Later    []verify.PublicKey // those of them whose records are newer
}

// Claim is a stamp's part in this: the record is at one of From or at To, unless another disk has moved it.
type Claim struct {
	Record notary.RecordID // zero with no notary
	From   []notary.Digest
	To     notary.Digest
}

// StartRequest is a start's first call, for one of Ring.Records. The disk must be durable up to its last stamp.
// It moves the record to that stamp, so that a late call of the last process changes nothing.
func StartRequest(cluster verify.ClusterID, binding notary.Binding, last Stamp) notary.Request {
	r := notary.Request{Cluster: cluster, Binding: binding}
	if last.Claim.Record == binding.Record {
		r.From, r.To, r.Reach = last.Claim.From, last.Claim.To, notary.SameReach
	}
	return r
}

// WithVerdict adds the answer to StartRequest to what Assess found. A disk with no bound key counts as notary.Unknown.
// After any verdict but Recorded, the caller binds the new key to a new record. After Stale it first erases the disk's keys,
// so that a crash cannot hide the loss. Unbound is as in Notarised, for the record that was asked.
func (s Standing) WithVerdict(v notary.Verdict, unbound []verify.PublicKey) Standing {
	if v == notary.Recorded && slices.Contains(unbound, s.Key) {
		if s.other != (verify.PublicKey{}) && !slices.Contains(unbound, s.other) { // An earlier start has given it up, and made the next.
			s.Key, s.GivenUp = s.other, s.Key
			return s
		}
		v = notary.Unknown
	}
	switch {
	case v == notary.Stale && !s.Lost:
		return Standing{Cause: CauseStale, Floor: s.Floor, Lost: true}
	case v == notary.Unknown && s.Cause == "":
		return Standing{Cause: CauseNewNotary, From: s.From, Floor: s.Floor, Anchored: s.Anchored, AfterLoss: s.AfterLoss, GivenUp: s.Key}
	}
	return s
}

// record follows a running voter's digests. From recorded to newest, each contains the one before.
type record struct {
	Notarised
	recorded notary.Digest // the last that the notary has confirmed
	asked    []standpoint  // of the calls under way, oldest first
	synced   standpoint    // of the last sync that has finished
	newest   standpoint    // of the last that has begun
	relied   bool          // a quorum may count this core's answers

	certified verify.Certificate // the newest that is journaled
	sum       verify.Hash        // of all that has been journaled
	scratch   []byte
}

// standpoint is what the notary is to record of one sync.
type standpoint struct {
	digest    notary.Digest
	certified verify.Certificate
	reach     notary.Reach
	counted   bool // the sync began while the voter was proven, or held a permit
}

func newRecord(n Notarised) record {
	return record{Notarised: n, recorded: n.Digest, synced: standpoint{digest: n.Digest}, newest: standpoint{digest: n.Digest}, sum: n.Digest.Hash}
}

// HasNotary reports whether this voter's votes wait for one.
func (g *Guard) HasNotary() bool { return g.record.Binding != notary.Binding{} }

// Vouched reports that the notary has recorded all that was ever said under the seat's listed key, and that this disk holds it.
// A voter with a notary says nothing until that has taken its first write.
func (g *Guard) Vouched() bool {
	return g.HasNotary() && g.seated() && !g.Lost() && !slices.Contains(g.record.Unbound, g.listed(g.voter.Seat()))
}

// Marked reports that the mark proves this disk for the seat's listed key, though that key's record may be gone.
func (g *Guard) Marked() bool {
	return g.proven() || g.seated() && !g.Lost() && g.listed(g.voter.Seat()) == g.marks.givenUp
}

// Disowns reports whether a start must pass over what a stamp covers. A disk that has lost data may hold, from under an earlier record,
// a second batch or proposal that it never got to send. Its peers would take that beside the first, and could then agree on no tail.
func (g *Guard) Disowns(s Stamp) bool {
	return g.HasNotary() && g.afterLoss != verify.PublicKey{} && s.HasClaim() && s.Claim.Record != g.record.Binding.Record
}

// Absorb adds a journal record to the digest. Put must write all that the voter may rely on.
func (g *Guard) Absorb(put func(*wire.Writer)) {
	r := &g.record
	w := wire.Writer(append(r.scratch[:0], r.sum[:]...))
	put(&w)
	r.sum, r.scratch = sha256.Sum256(w), w
}

// BeRelied has every later sync move the record, and reports whether that is news. To move it makes every other disk of this voter
// a lost one. So a disk that no quorum counts on yet, such as a copy in a rehearsal, only has the notary confirm where the record stands.
func (g *Guard) BeRelied() (news bool) {
	news, g.record.relied = !g.record.relied, true
	return news
}

// nextDigest gives the sync that begins now a digest of all that has been absorbed.
func (g *Guard) nextDigest(record uint64) {
	r := &g.record
	assert(r.synced.digest == r.newest.digest, "R16: one sync runs at a time")
	g.Absorb(func(w *wire.Writer) {
		w.U64(g.marks.run)
		w.U64(record)
	})
	r.newest = standpoint{digest: notary.Digest{Syncs: r.newest.digest.Syncs + 1, Hash: r.sum}, certified: r.certified, reach: g.reach()}
}

// NoteCertified follows each certificate that is journaled.
func (g *Guard) NoteCertified(c verify.Certificate) { g.record.certified = c }

// possible lists every digest that the notary may hold now.
func (r *record) possible() []notary.Digest {
	digests := append(make([]notary.Digest, 0, len(r.asked)+2), r.recorded)
	for _, call := range r.asked {
		digests = append(digests, call.digest)
	}
	return slices.Compact(digests)
}

func (r *record) claim() Claim {
	if r.Binding == (notary.Binding{}) {
		return Claim{}
	}
	return Claim{r.Binding.Record, slices.Compact(append(r.possible(), r.synced.digest)), r.newest.digest}
}

// Synced says that the disk has finished the sync in hand.
func (g *Guard) Synced() { g.record.synced = g.record.newest }

// Ask returns the request that has the notary record the last finished sync. It stands for the calls under way too.
func (g *Guard) Ask() notary.Request {
	r := &g.record
	from, to := r.possible(), r.synced
	assert(!to.counted || to.digest.Syncs > from[len(from)-1].Syncs, "R16: a call is for a sync that has finished")
	if last := len(from) - 1; last > 0 && from[last] == to.digest { // Or it would pass for one that releases nothing.
		from = from[:last]
	}
	r.asked = append(r.asked, to)
	return notary.Request{Cluster: g.cluster, Binding: r.Binding, From: from, To: to.digest, Reach: to.reach, Certified: to.certified}
}

// answered follows the notary's record of the oldest call.
func (r *record) answered() {
	assert(len(r.asked) > 0 && (!r.asked[0].counted || r.asked[0].digest != r.recorded), "R16: a mark names only what the notary has recorded")
	r.recorded = r.asked[0].digest
	r.asked = slices.Delete(r.asked, 0, 1)
}

func (c Claim) put(w *wire.Writer) {
	w.Raw(c.Record[:])
	c.To.Put(w)
	w.U8(uint8(len(c.From)))
	for _, d := range c.From {
		d.Put(w)
	}
}

func readClaim(r *wire.Reader) (c Claim) {
	r.Fill(c.Record[:])
	c.To = notary.ReadDigest(r)
	for range r.Below(notary.MaxFrom + 1) {
		c.From = append(c.From, notary.ReadDigest(r))
	}
	if c.Record == (notary.RecordID{}) {
		r.Fail("a stamp names no record of a notary")
	}
	return c
}
