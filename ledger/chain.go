package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"tally/internal/base/cacheline"
	"tally/internal/base/manysha"
	"tally/machine"
	"tally/verify"
)

// Sight says how much of an entry an owner may see, besides its own lines.
type Sight uint8

// Their numbers are hashed.
const (
	// Shown is a command that the owner sees whole, with its result.
	Shown Sight = iota
	// Withheld is another name's legs.
	Withheld
	// Expiry is an entry that logged the time, and so ended holds.
	Expiry
)

// SightOf says how an owner sees an entry that touched its accounts.
func SightOf(e verify.Entry, owner string) Sight {
	switch {
	case e.Kind != verify.KindCommand:
		return Expiry
	case SenderOf(e) != owner && IsLegs(e.Command):
		return Withheld
	}
	return Shown
}

// Hides reports whether a caller gets only the lines. One that may read everything sees any command.
func (s Sight) Hides(readsAll bool) bool { return s == Expiry || s == Withheld && !readsAll }

// Link is what one entry did to one owner's accounts.
type Link struct {
	Index uint64
	Time  int64
	Sight Sight
	// Source is the [SourceOf] the entry.
	Source verify.Hash
	// Lines are in the order of their accounts.
	Lines []machine.Line
}

// SourceOf stands for an entry and its result, and shows neither. An expiry's result counts as empty.
func SourceOf(leaf verify.Hash, result []byte) verify.Hash {
	var room [len(leaf) + maxResultSize]byte
	return sha256.Sum256(appendSource(room[:0], &leaf, result))
}

func appendSource(dst []byte, leaf *verify.Hash, result []byte) []byte {
	return append(append(dst, leaf[:]...), result...)
}

// Extend gives an owner's chain after this link.
func (l *Link) Extend(chain verify.Hash) verify.Hash {
	var room [256]byte
	return sha256.Sum256(l.Append(append(room[:0], chain[:]...)))
}

// Append appends the link as it is hashed. With varints, a chain and a link of one line are two blocks of SHA-256, not three.
func (l *Link) Append(dst []byte) []byte {
	dst = append(append(dst, l.Source[:]...), byte(l.Sight))
	dst = binary.AppendVarint(binary.AppendUvarint(dst, l.Index), l.Time)
	for _, line := range l.Lines {
		dst = line.Append(dst)
	}
	return dst
}

var errNoLink = errors.New("not a link of an owner's chain")

// ParseLink decodes what Append wrote.
func ParseLink(raw []byte) (l Link, _ error) {
	if len(raw) <= len(l.Source) {
		return l, errNoLink
	}
	l.Source, l.Sight, raw = verify.Hash(raw), Sight(raw[len(l.Source)]), raw[len(l.Source)+1:]
	var n, m int
	if l.Index, n = binary.Uvarint(raw); n > 0 {
		l.Time, m = binary.Varint(raw[n:])
	}
	if m <= 0 || l.Sight > Expiry {
		return Link{}, errNoLink
	}
	if l.Lines = verify.ParseLines(raw[n+m:]); l.Lines == nil {
		return Link{}, errNoLink
	}
	return l, nil
}

const (
	// linesPerTurn is how many are hashed at a time. A snapshot waits for about so many.
	linesPerTurn = 1024
	// maxTurns is how many may wait for a processor before commands wait too.
	maxTurns = 32
)

// chains keeps the owners' chains. The goroutine that applies commands only copies their lines, and others hash them.
// The owners' rows catch up at each snapshot, which is therefore the same whenever earlier ones were taken.
type chains struct {
	noted  *turn
	legs   bool    // the present entry is legs,
	sender slot    // from this owner or noSlot
	queue  []*turn // handed off, oldest first

	_ [64]byte // The rest is written on another processor.

	// Only one turn at a time touches these.
	heads []head // by the owner's slot
	moved []slot // since the last snapshot
	// The present turn's links, counted from 1; each owner's first; and their bytes.
	links   []encodedLink
	firsts  []int
	encoded []byte
}

// encodedLink is a link as it is hashed. It starts with its owner's chain, which the link before writes there.
type encodedLink struct {
	owner    slot
	from, to int
	next     int // of that owner, or zero
}

type head struct {
	chain  verify.Hash
	last   uint64 // the index of its newest link, or zero if the row has that
	newest int    // among the present turn's links, or zero
}

// turn is some consecutive entries that have lines.
type turn struct {
	entries []notedEntry
	lines   []machine.Line
	owners  []slot // of those lines, and of the present entry's
	done    chan struct{}
}

type notedEntry struct {
	index      uint64
	time       int64
	leaf       verify.Hash
	result     [maxResultSize]byte
	resultSize uint8
	sight      Sight // for any owner but the sender
	sender     slot
	lines      uint32
}

type notedLine struct {
	machine.Line
	owner slot
}

// withholdLegs keeps the present entry from all owners but its sender.
func (b *book) withholdLegs(submitter string) {
	sender, owns := b.ownerSlots[submitter]
	if !owns {
		sender = noSlot
	}
	b.chains.legs, b.chains.sender = b.version >= 6, sender
}

// endEntry follows every entry that may have lines.
func (c *chains) endEntry(step *machine.Step, sight Sight, result []byte) {
	t := c.noted
	count := len(t.owners) - len(t.lines)
	if count == 0 {
		return
	}
	t.lines = append(t.lines, step.Lines[len(step.Lines)-count:]...)
	t.entries = slices.Grow(t.entries, 1)[:len(t.entries)+1]
	e := &t.entries[len(t.entries)-1]
	e.index, e.time, e.leaf, e.lines = step.Index, step.Time, step.Leaf, uint32(count)
	e.resultSize, e.sight, e.sender = uint8(copy(e.result[:], result)), sight, noSlot
	if c.legs {
		e.sight, e.sender, c.legs = Withheld, c.sender, false
	}
	cacheline.Claim(t.entries, 4, 1)
	cacheline.Claim(t.lines, 8, 2)
	cacheline.Claim(t.owners, 32, 1)
	if len(t.lines) >= linesPerTurn {
		c.handOff()
	}
}

// handOff starts a goroutine for one turn, so that a ledger which is dropped leaves none behind.
func (c *chains) handOff() {
	t, before, done := c.noted, c.newestDone(), make(chan struct{})
	t.done, c.queue = done, append(c.queue, t)
	go func() {
		<-before
		c.hash(t)
		close(done)
	}()
	oldest := c.queue[0]
	if len(c.queue) == maxTurns {
		<-oldest.done
	}
	select {
	case <-oldest.done: // Using it again keeps the turns few, and so in the processor's cache.
		c.noted, c.queue = oldest, slices.Delete(c.queue, 0, 1)
	default:
		c.noted = new(turn)
	}
}

// newestDone is closed once all turns that were handed off are hashed.
func (c *chains) newestDone() <-chan struct{} {
	if len(c.queue) > 0 {
		return c.queue[len(c.queue)-1].done
	}
	none := make(chan struct{})
	close(none)
	return none
}

// hash extends the chains by a turn, and empties it. It hashes the sources side by side, and then the links of different owners.
func (c *chains) hash(t *turn) {
	sums := manysha.Get()
	defer sums.Done()
	for i := range t.entries {
		e := &t.entries[i]
		sums.Add((*[sha256.Size]byte)(&e.leaf), appendSource(sums.Room(), &e.leaf, e.result[:e.resultSize]))
	}
	sums.Flush()
	c.encodeLinks(t)
	for due := c.firsts; len(due) > 0; sums.Flush() {
		later := due[:0]
		for _, i := range due {
			l := &c.links[i]
			sum := c.heads[l.owner].chain[:]
			if l.next != 0 {
				sum, later = c.encoded[c.links[l.next].from:], append(later, l.next)
			} else {
				c.heads[l.owner].newest = 0
			}
			sums.Add((*[sha256.Size]byte)(sum), c.encoded[l.from:l.to])
		}
		due = later
	}
	t.entries, t.lines, t.owners = t.entries[:0], t.lines[:0], t.owners[:0]
}

// encodeLinks needs each entry's source in the place of its leaf.
func (c *chains) encodeLinks(t *turn) {
	c.links, c.firsts, c.encoded = append(c.links[:0], encodedLink{}), c.firsts[:0], c.encoded[:0]
	var link Link
	lines, owners := t.lines, t.owners
	for i := range t.entries {
		e := &t.entries[i]
		link.Index, link.Time, link.Source = e.index, e.time, e.leaf
		sortByOwner(lines[:e.lines], owners)
		for left := int(e.lines); left > 0; {
			owner, n := owners[0], 1
			for n < left && owners[n] == owner {
				n++
			}
			if link.Sight, link.Lines = e.sight, lines[:n]; owner == e.sender {
				link.Sight = Shown
			}
			c.addLink(owner, &link)
			lines, owners, left = lines[n:], owners[n:], left-n
		}
	}
}

// sortByOwner orders an entry's lines, with their owners, by owner and then by account.
func sortByOwner(lines []machine.Line, owners []slot) {
	if len(lines) == 2 { // as for nearly every entry
		if owners[0] > owners[1] || owners[0] == owners[1] && lines[0].Account > lines[1].Account {
			lines[0], lines[1], owners[0], owners[1] = lines[1], lines[0], owners[1], owners[0]
		}
		return
	}
	owned := make([]notedLine, len(lines))
	for i := range owned {
		owned[i] = notedLine{lines[i], owners[i]}
	}
	slices.SortFunc(owned, func(a, b notedLine) int {
		return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.Account, b.Account))
	})
	for i := range owned {
		lines[i], owners[i] = owned[i].Line, owned[i].owner
	}
}

func (c *chains) addLink(owner slot, link *Link) {
	for int(owner) >= len(c.heads) {
		c.heads = append(c.heads, head{})
	}
	h, from := &c.heads[owner], len(c.encoded)
	if h.last == 0 {
		c.moved = append(c.moved, owner)
	}
	if h.newest == 0 {
		c.firsts = append(c.firsts, len(c.links))
	} else {
		c.links[h.newest].next = len(c.links)
	}
	h.last, h.newest = link.Index, len(c.links)
	c.encoded = link.Append(append(c.encoded, h.chain[:]...))
	c.links = append(c.links, encodedLink{owner: owner, from: from, to: len(c.encoded)})
}

// settle brings the owners' rows up to date.
func (c *chains) settle(owners *machine.Table) {
	<-c.newestDone()
	c.hash(c.noted)
	for _, owner := range c.moved {
		h, r := &c.heads[owner], row(owners.Write(owner))
		r.setU64(changedAt, h.last)
		copy(r[ownerChainAt:], h.chain[:])
		h.last = 0
	}
	c.moved = c.moved[:0]
}
