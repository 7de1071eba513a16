package mesh

import (
	"math"
	"slices"
	"time"

	"tally/internal/base/wire"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/verify"
)

// A link carries frames, each a tag and one message. Both ends begin with a hello. The end that called asks,
// and the other serves. The protocol's version is in its ALPN name.
const (
	tagHello uint8 = iota
	tagHandover
	tagHolding
	tagSubscribe
	tagChunk
	tagWant
	tagFetch
	tagPart
	tagRefusal
	tagNonce
	tagCensus
	tagEnrol
	tagComplaint
	tagRoster
	tagNotice
	tagCut
	tagShared
	tagAudit
	tagAuditReply
	tagEndorsed // This and those after it wait for rules 4.
	tagAttend
	tagAttestation
	tagSignedCensus // This waits for rules 5.
	tagDelay        // This and those after it wait for rules 6.
	tagExactFetch
	tagAwaitResults
	tags
)

// maxFrame holds the largest payload, and a roster as large as the log allows.
const maxFrame = 9 << 20

// message is one frame's content.
type message interface{ encode(w *wire.Writer) }

type (
	hello struct {
		Address string
		Thin    bool
		Epoch   verify.Epoch // the newest that it knows; the other end sends the handovers after it
	}
	handover  verify.Handover
	holding   route.Holding
	delay     time.Duration // a learner's route.Learner.Delay, for its children
	subscribe route.Subscription
	// chunk is pushed to a subscriber, or else answers a want.
	chunk struct {
		*stripe.Chunk
		Pushed bool
	}
	want struct {
		Block  blockID
		Chunks stripe.Set
	}
	// fetch is a route.Range. It is answered by parts, of which the last has a certificate, or by a refusal.
	// An exact one may end at To instead. The entries past its last certificate then come first, as its tail.
	fetch struct {
		Serial         uint32
		From, To       uint64
		Aligned, Exact bool
	}
	part struct {
		Serial uint32
		First  uint64
		segment
	}
	refusal struct{ Serial uint32 }
	nonce   struct {
		Hops  uint8
		Bytes [16]byte
	}
	census []report
	// enrol asks for a row in the roster. Its Name, and a complaint's Accuser, count only from a voter that passes it on.
	enrol     roster.Member
	complaint struct {
		Accuser, Accused string
		Lied             bool
	}
	// rosterHint is a voter's roster, for a learner whose own log has not got that far.
	rosterHint roster.Roster
	notice     route.Notice
	// cut tells another voter of a block, whose entries it has itself, and which Stripes of it to send. The answer is shared.
	cut struct {
		stripe.Seal
		Stripes     stripe.Set
		Length      uint32 // of the entries
		Certificate verify.Certificate
		Order       []byte
	}
	shared struct {
		Block int64      // the seal's Sent
		Reach stripe.Set // the stripes whose heads the voter hears from
	}
	// audit asks for certificates to compare with a log of a size. Each comes as an auditReply.
	// One also goes unasked just before a part with a certificate of an earlier epoch, and has the proof from there.
	audit      struct{ Size uint64 }
	auditReply struct {
		Certificate verify.Certificate
		Root        verify.Hash
		Proof       []verify.Hash
	}
	// endorsed is one voter's word to another on what the log's entries did.
	endorsed struct {
		Rows bool
		verify.Statement
		By verify.Endorsement
	}
	// awaitResults asks another voter to endorse its results between its rows too, for a while.
	awaitResults struct{}
	// attend asks for the newest attestation and each later one, or for no more.
	attend      bool
	attestation struct{ verify.Attestation }
)

// report is what a learner says of itself. Nothing shows that it is true.
type report struct {
	Name string
	Size uint64
	Lag  time.Duration // its clock minus its log time
	Age  time.Duration // spent on the way
	Late uint8         // stripes

	// Made is when, in Unix milliseconds by its own clock. It and the signature travel only under rules 5.
	Made      int64
	Signature []byte
	doubtful  bool // this voter has no key that made the signature
}

func (m hello) encode(w *wire.Writer) {
	w.U8(tagHello)
	w.Text(m.Address)
	w.Bool(m.Thin)
	w.U64(uint64(m.Epoch))
}

func (m handover) encode(w *wire.Writer) {
	w.U8(tagHandover)
	*w = verify.Handover(m).Append(*w)
}

func (m holding) encode(w *wire.Writer) {
	w.U8(tagHolding)
	w.U64(m.Oldest)
	w.U64(m.Size)
	w.I64(m.Time)
}

func (m delay) encode(w *wire.Writer) {
	w.U8(tagDelay)
	writeMillis(w, time.Duration(m))
}

func (m subscribe) encode(w *wire.Writer) {
	w.U8(tagSubscribe)
	w.U32(uint32(m.Stripes))
	w.U32(uint32(m.Lean))
	w.Bool(m.Watch)
}

func (m chunk) encode(w *wire.Writer) {
	w.U8(tagChunk)
	w.Bool(m.Pushed)
	m.Append(w)
}

func (m want) encode(w *wire.Writer) {
	w.U8(tagWant)
	w.U8(m.Block.seat)
	w.I64(m.Block.sent)
	w.Raw(m.Block.root[:])
	w.U32(uint32(m.Chunks))
}

func (m fetch) encode(w *wire.Writer) {
	tag := tagFetch
	if m.Exact {
		tag = tagExactFetch
	}
	w.U8(tag)
	w.U32(m.Serial)
	w.U64(m.From)
	w.U64(m.To)
	if !m.Exact {
		w.Bool(m.Aligned)
	}
}

func (m part) encode(w *wire.Writer) {
	w.U8(tagPart)
	w.U32(m.Serial)
	w.U64(m.First)
	m.append(w)
}

func (m refusal) encode(w *wire.Writer) {
	w.U8(tagRefusal)
	w.U32(m.Serial)
}

func (m nonce) encode(w *wire.Writer) {
	w.U8(tagNonce)
	w.U8(m.Hops)
	w.Raw(m.Bytes[:])
}

const reportBytes = 4 + 8 + 4 + 4 + 1 // without the name

func (m census) encode(w *wire.Writer) {
	signed, tag := slices.ContainsFunc(m, func(r report) bool { return len(r.Signature) > 0 }), tagCensus
	if signed {
		tag = tagSignedCensus
	}
	w.U8(tag)
	w.U32(uint32(len(m)))
	for _, r := range m {
		w.Text(r.Name)
		w.U64(r.Size)
		writeMillis(w, r.Lag)
		writeMillis(w, r.Age)
		w.U8(r.Late)
		if signed {
			w.I64(r.Made)
			w.Bytes(r.Signature)
		}
	}
}

func (m enrol) encode(w *wire.Writer) {
	w.U8(tagEnrol)
	w.Text(m.Name)
	w.Text(m.Address)
	w.Bool(m.Thin)
}

func (m complaint) encode(w *wire.Writer) {
	w.U8(tagComplaint)
	w.Text(m.Accuser)
	w.Text(m.Accused)
	w.Bool(m.Lied)
}

func (m rosterHint) encode(w *wire.Writer) {
	w.U8(tagRoster)
	w.U64(m.Version)
	w.U32(uint32(len(m.Members)))
	for _, member := range m.Members {
		w.Text(member.Name)
		w.Bytes(member.Value())
	}
}

func (m notice) encode(w *wire.Writer) {
	w.U8(tagNotice)
	w.U64(m.Reign)
	w.U8(m.Seat)
	w.U64(m.Serial)
	w.U64(m.Size)
	w.I64(m.Time)
	writeMillis(w, m.Period)
	w.U8(m.Heads)
	w.U64(m.Cursors[0])
	w.U64(m.Cursors[1])
	w.Bool(m.Busy[0])
	w.Bool(m.Busy[1])
}

func (m cut) encode(w *wire.Writer) {
	w.U8(tagCut)
	m.Append(w)
	w.U32(uint32(m.Stripes))
	w.U32(m.Length)
	*w = m.Certificate.Append(*w)
	w.Bytes(m.Order)
}

func (m shared) encode(w *wire.Writer) {
	w.U8(tagShared)
	w.I64(m.Block)
	w.U32(uint32(m.Reach))
}

func (m audit) encode(w *wire.Writer) {
	w.U8(tagAudit)
	w.U64(m.Size)
}

func (m auditReply) encode(w *wire.Writer) {
	w.U8(tagAuditReply)
	*w = m.Certificate.Append(*w)
	w.Raw(m.Root[:])
	w.U32(uint32(len(m.Proof)))
	for _, hash := range m.Proof {
		w.Raw(hash[:])
	}
}

func (m endorsed) encode(w *wire.Writer) {
	w.U8(tagEndorsed)
	w.Bool(m.Rows)
	*w = m.Append(*w, m.By)
}

func (awaitResults) encode(w *wire.Writer) { w.U8(tagAwaitResults) }

func (m attend) encode(w *wire.Writer) {
	w.U8(tagAttend)
	w.Bool(bool(m))
}

func (m attestation) encode(w *wire.Writer) {
	w.U8(tagAttestation)
	*w = m.Append(*w, m.Endorsements[:]...)
}

func writeMillis(w *wire.Writer, d time.Duration) {
	w.U32(uint32(min(d.Milliseconds(), math.MaxUint32)))
}
