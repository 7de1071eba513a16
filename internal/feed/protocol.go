package feed

import (
	"fmt"
	"math"
	"strings"

	"tally/internal/base/wire"
	"tally/verify"
)

// A connection carries frames, each a tag and one of the messages below. The protocol's version
// is in its ALPN name. The first message is an ask or an introduction.
const (
	tagAsk uint8 = 1 + iota
	tagOffer
	tagRequest
	tagEntries
	tagSeal
	tagEnd
	_ // no longer in use
	tagCensus
	tagSurvey
	tagIntroduction
)

const (
	// pieceBytes is the size of the pieces that a block is sent in, and hashed in side by side.
	pieceBytes = 256 << 10
	// maxFrame holds a piece that ends with the largest entry.
	maxFrame = pieceBytes + verify.MaxPayload + 1024
	// forever is the end of a request that follows the log as it grows.
	forever = math.MaxUint64
)

// ask opens a connection. It is answered by an offer.
type ask struct{}

// survey follows an offer, and asks for learners to fetch from. It is answered by a census of a few.
type survey struct{}

// census lists the addresses of some learners.
type census []string

// censusBlank is the length of the fields after an address, which are no longer in use.
const censusBlank = 4 + 1 + 8 + 4

func (m census) encode(w *wire.Writer) {
	w.U8(tagCensus)
	w.U32(uint32(len(m)))
	for _, address := range m {
		w.Text("")
		w.Text(address)
		w.Raw(make([]byte, censusBlank))
	}
}

func readCensus(r *wire.Reader) census {
	m := make(census, r.Count(4+4+censusBlank))
	for i := range m {
		_, m[i], _ = r.Text(), r.Text(), r.Raw(censusBlank)
	}
	return m
}

// introduction is all that its connection carries. It says that a follower at this address holds more than its source.
type introduction struct{ Address string }

// offer says what a source holds.
type offer struct {
	Oldest, Size uint64
	Time         int64
	Thin, Voter  bool
	Voters       []string
}

// request is answered after the connection's earlier ones. One with From equal to To gets no answer.
type request struct {
	Serial   uint32 // echoed, so that blocks of an earlier request can be told apart
	From, To uint64
	// Of each Stride entries the first Span are wanted, so that several sources can share a range.
	// Zero means all of them. A stretch runs on to the next certificate.
	Span, Stride uint32
	Thin         bool
	Bare         bool // exactly these entries, and no certificate
}

// share is the part of the range that falls to this source.
func (m request) share() float64 {
	if m.Stride == 0 {
		return 1
	}
	return float64(m.Span) / float64(m.Stride)
}

// entries is one piece of a block.
type entries []byte

// seal ends a block: the pieces since the previous seal or end.
type seal struct {
	Serial      uint32
	First       uint64
	Certificate verify.Certificate
	Order       []byte
	SourceSize  uint64
}

// end says that nothing more comes for a request.
type end struct {
	Serial uint32
	Reason endReason
}

type endReason uint8

const (
	endDone    endReason = iota
	endMissing           // the source does not hold the entries, or cannot read them
	endBusy
	endReasons
)

func (e end) Error() string {
	return [...]string{"the source ended its answer early", "the source does not hold those entries", "the source is busy"}[e.Reason]
}

// encode returns the frame of any message but entries, which are not copied.
func encode(m any) []byte {
	var w wire.Writer
	switch m := m.(type) {
	case ask:
		w.U8(tagAsk)
	case survey:
		w.U8(tagSurvey)
	case introduction:
		w.U8(tagIntroduction)
		w.Text(m.Address)
	case offer:
		m.encode(&w)
	case request:
		m.encode(&w)
	case seal:
		m.encode(&w)
	case end:
		w.U8(tagEnd)
		w.U32(m.Serial)
		w.U8(uint8(m.Reason))
	case census:
		m.encode(&w)
	default:
		panic(fmt.Sprintf("feed: %T is no message", m))
	}
	return w
}

// decode reads one frame. The message shares its memory.
func decode(frame []byte) (m any, err error) {
	r := wire.NewReader(frame)
	switch tag := r.U8(); tag {
	case tagAsk:
		m = ask{}
	case tagSurvey:
		m = survey{}
	case tagIntroduction:
		m = introduction{r.Text()}
	case tagOffer:
		m = readOffer(r)
	case tagRequest:
		m = readRequest(r)
	case tagEntries:
		m = entries(r.Rest())
	case tagSeal:
		m = readSeal(r)
	case tagEnd:
		m = end{Serial: r.U32(), Reason: endReason(r.Below(uint8(endReasons)))}
	case tagCensus:
		m = readCensus(r)
	default:
		r.Fail("no message has the tag %d", tag)
	}
	return m, r.Done()
}

func (m offer) encode(w *wire.Writer) {
	w.U8(tagOffer)
	w.U64(m.Oldest)
	w.U64(m.Size)
	w.I64(m.Time)
	w.Bool(m.Thin)
	w.Bool(m.Voter)
	w.U8(uint8(len(m.Voters)))
	for _, address := range m.Voters {
		w.Text(address)
	}
}

func readOffer(r *wire.Reader) offer {
	m := offer{Oldest: r.U64(), Size: r.U64(), Time: r.I64(), Thin: r.Bool(), Voter: r.Bool()}
	for range r.Below(verify.Seats + 1) {
		m.Voters = append(m.Voters, r.Text())
	}
	return m
}

func (m request) encode(w *wire.Writer) {
	w.U8(tagRequest)
	w.U32(m.Serial)
	w.U64(m.From)
	w.U64(m.To)
	w.U32(m.Span)
	w.U32(m.Stride)
	w.Bool(m.Thin)
	w.Bool(m.Bare)
}

func readRequest(r *wire.Reader) request {
	m := request{Serial: r.U32(), From: r.U64(), To: r.U64(), Span: r.U32(), Stride: r.U32(), Thin: r.Bool(), Bare: r.Bool()}
	if m.From > m.To || m.Span > m.Stride || m.Span == 0 && m.Stride > 0 {
		r.Fail("a request for %d of every %d entries from %d to %d", m.Span, m.Stride, m.From, m.To)
	}
	return m
}

func (m seal) encode(w *wire.Writer) {
	w.U8(tagSeal)
	w.U32(m.Serial)
	w.U64(m.First)
	*w = m.Certificate.Append(*w)
	w.Bytes(m.Order)
	w.U64(m.SourceSize)
}

func readSeal(r *wire.Reader) seal {
	m := seal{Serial: r.U32(), First: r.U64()}
	var err error
	if m.Certificate, err = verify.ParseCertificate(r.Raw(verify.CertificateSize)); err != nil {
		r.Fail("%v", err)
	}
	m.Order, m.SourceSize = r.Bytes(), r.U64()
	return m
}

func listed(addresses []string) string { return strings.Join(addresses, ", ") }
