package relay

import "tally/internal/base/wire"

// Bounds on what a peer may send.
const (
	maxDepth     = 250
	maxAddresses = 16
	maxAddress   = 300
	maxWeight    = 1 << 24
)

// Message is one of Join, Welcome, Redirect, Beat, Move and Report.
type Message interface{ encode(w *wire.Writer) }

// Hop is one ancestor.
type Hop struct {
	ID      uint64
	Address string
}

// Join asks for a slot.
type Join struct {
	Hop
	Class    Class
	Weight   uint32 // the asker and all below it
	At       Position
	Late     bool     // it has a parent that is failing it, so only a source well ahead is of use
	Optional bool     // it has a good parent, and wants only a slot here
	Leaving  string   // with Optional: where its move frees a slot
	Failed   []string // sources that let it down
}

// Welcome gives a slot.
type Welcome struct {
	Beat
	At    Position
	Peers []string // the other children, who hold about the same log
}

// Reason says why a Join was not granted.
type Reason uint8

// The reasons.
const (
	NoSlot   Reason = iota // try the addresses given
	Unfit                  // the source is late itself, or lies below the asker
	NotAhead               // the source is on time, and has no more than the asker
	reasons
)

// Redirect refuses a Join, and names better places to ask, best first.
type Redirect struct {
	Reason Reason
	To     []string
}

// Beat tells a child about the nodes above it. It is sent when that changes.
type Beat struct {
	Path      []Hop // from the top down to the sender
	Rooted    bool
	Repairing bool            // the log is late at the sender too
	Culprit   string          // with Repairing: the relay that the fault is laid to
	Lightest  [classes]uint32 // the weight of the sender's lightest child, or 0 if a slot is free
}

// Move sends a child elsewhere. The parent feeds it meanwhile.
type Move struct {
	To       []string
	Optional bool // the slot stays the child's if it finds none higher up
}

// Report tells a parent about the child and the nodes below it.
type Report struct {
	Weight  uint32
	At      Position
	Failing bool
	Starved bool
}

const (
	tagJoin uint8 = iota
	tagWelcome
	tagRedirect
	tagBeat
	tagMove
	tagReport
	tags
)

// Encode appends m to w.
func Encode(w *wire.Writer, m Message) { m.encode(w) }

// Decode reads one message. The caller checks r for an error.
func Decode(r *wire.Reader) Message {
	switch r.Below(tags) {
	case tagJoin:
		return Join{
			Hop: readHop(r), Class: Class(r.Below(uint8(classes))), Weight: readWeight(r), At: readPosition(r),
			Late: r.Bool(), Optional: r.Bool(), Leaving: readAddress(r), Failed: readAddresses(r),
		}
	case tagWelcome:
		return Welcome{Beat: readBeat(r), At: readPosition(r), Peers: readAddresses(r)}
	case tagRedirect:
		return Redirect{Reason: Reason(r.Below(uint8(reasons))), To: readAddresses(r)}
	case tagBeat:
		return readBeat(r)
	case tagMove:
		return Move{To: readAddresses(r), Optional: r.Bool()}
	default:
		return Report{Weight: readWeight(r), At: readPosition(r), Failing: r.Bool(), Starved: r.Bool()}
	}
}

func (m Join) encode(w *wire.Writer) {
	w.U8(tagJoin)
	writeHop(w, m.Hop)
	w.U8(uint8(m.Class))
	w.U32(m.Weight)
	writePosition(w, m.At)
	w.Bool(m.Late)
	w.Bool(m.Optional)
	w.Text(m.Leaving)
	writeAddresses(w, m.Failed)
}

func (m Welcome) encode(w *wire.Writer) {
	w.U8(tagWelcome)
	writeBeat(w, m.Beat)
	writePosition(w, m.At)
	writeAddresses(w, m.Peers)
}

func (m Redirect) encode(w *wire.Writer) {
	w.U8(tagRedirect)
	w.U8(uint8(m.Reason))
	writeAddresses(w, m.To)
}

func (m Beat) encode(w *wire.Writer) {
	w.U8(tagBeat)
	writeBeat(w, m)
}

func (m Move) encode(w *wire.Writer) {
	w.U8(tagMove)
	writeAddresses(w, m.To)
	w.Bool(m.Optional)
}

func (m Report) encode(w *wire.Writer) {
	w.U8(tagReport)
	w.U32(m.Weight)
	writePosition(w, m.At)
	w.Bool(m.Failing)
	w.Bool(m.Starved)
}

func writeBeat(w *wire.Writer, b Beat) {
	w.U8(uint8(len(b.Path)))
	for _, h := range b.Path {
		writeHop(w, h)
	}
	w.Bool(b.Rooted)
	w.Bool(b.Repairing)
	w.Text(b.Culprit)
	for _, weight := range b.Lightest {
		w.U32(weight)
	}
}

func readBeat(r *wire.Reader) (b Beat) {
	for range r.Below(maxDepth + 1) {
		b.Path = append(b.Path, readHop(r))
	}
	if len(b.Path) == 0 {
		r.Fail("a path must name its sender")
	}
	b.Rooted, b.Repairing, b.Culprit = r.Bool(), r.Bool(), readAddress(r)
	for class := range b.Lightest {
		b.Lightest[class] = readWeight(r)
	}
	return b
}

func writeHop(w *wire.Writer, h Hop) {
	w.U64(h.ID)
	w.Text(h.Address)
}

func readHop(r *wire.Reader) Hop { return Hop{ID: r.U64(), Address: readAddress(r)} }

func writePosition(w *wire.Writer, p Position) {
	w.U64(p.Size)
	w.I64(p.Time)
}

func readPosition(r *wire.Reader) Position { return Position{Size: r.U64(), Time: r.I64()} }

func readWeight(r *wire.Reader) uint32 {
	weight := r.U32()
	if weight > maxWeight {
		r.Fail("a subtree of %d nodes is over the limit of %d", weight, maxWeight)
	}
	return weight
}

func readAddress(r *wire.Reader) string {
	address := r.Text()
	if len(address) > maxAddress {
		r.Fail("an address of %d bytes is over the limit of %d", len(address), maxAddress)
	}
	return address
}

func writeAddresses(w *wire.Writer, addresses []string) {
	addresses = addresses[:min(len(addresses), maxAddresses)]
	w.U8(uint8(len(addresses)))
	for _, a := range addresses {
		w.Text(a)
	}
}

func readAddresses(r *wire.Reader) (addresses []string) {
	for range r.Below(maxAddresses + 1) {
		addresses = append(addresses, readAddress(r))
	}
	return addresses
}
