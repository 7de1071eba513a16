package ledger

import (
	"tally/internal/base/wire"
	"tally/internal/references"
	"tally/machine"
	"tally/verify"
)

// The last search is part of the state, since a checkpoint may stand between it and its commands.
// The table's first row has its length, and the others its bytes.
const searchWidth = 64

func (x *runs) takeSearch(search []byte) {
	_ = x.search.Parse(search) // One that cannot be read lists nothing.
	for int(x.searchRows.Len())*searchWidth < searchWidth+len(search) {
		x.searchRows.Append()
	}
	row(x.searchRows.Write(0)).setU32(0, uint32(len(search)))
	for at := slot(1); len(search) > 0; at++ {
		search = search[copy(x.searchRows.Write(at), search):]
	}
}

func (x *runs) restoreSearch() {
	var rows row
	for at := range x.searchRows.Len() {
		rows = append(rows, x.searchRows.Read(at)...)
	}
	if len(rows) > 0 {
		_ = x.search.Parse(rows[searchWidth:min(len(rows), searchWidth+int(rows.u32(0)))])
	}
}

// covers says whether a search was for a key, and leaves no gap before the runs in memory. Any other counts for nothing.
func (x *runs) covers(s *references.Search, key Digest) bool {
	return s.First <= x.first && s.Next >= x.kept && s.Lists(references.Key(key).Prefix())
}

// find gives a key's newest row in the runs. Only [book.sees] says whether finding none means that there is none.
func (x *runs) find(s *references.Search, key Digest) (references.Found, bool) {
	if f, found := x.resident.find(key, x.kept); found || !x.covers(s, key) {
		return f, found
	}
	f, found := s.Find(references.Key(key))
	return f, found && f.Run >= x.first // What was returned of a forgotten payment may be forgotten too.
}

// sees says whether the ledger has all that is remembered of one of a name's keys before it, in memory or in a search.
// Nothing may be booked for lack of a key unless it does.
func (b *book) sees(s *references.Search, submitter string, key Digest) bool {
	return !b.hasRunBefore(b.namesByText[submitter], b.runs.kept) || b.runs.covers(s, key)
}

// UseRuns is how a node lets the ledger keep old references on the voters' disks. Programs do not call it.
// A ledger inside another state machine keeps all its references in memory.
func (l *Ledger) UseRuns(outermost machine.Machine) references.Ledger {
	if own, _ := outermost.(*Ledger); own != l {
		return nil
	}
	l.hosted = true
	return hostedLedger{l}
}

type hostedLedger struct{ *Ledger }

func (l hostedLedger) hasRuns() bool { return l.book != nil && l.book.version >= 6 }

func (l hostedLedger) TakeSearch(search []byte) {
	if l.hasRuns() {
		x := &l.book.runs
		x.takeSearch(search)
		// The commands that follow will look for these keys in memory too.
		l.book.referenceSlots.prefetchKeys(x.search.Prefixes)
		x.resident.slots.prefetchKeys(x.search.Prefixes)
	}
}

func (l hostedLedger) TakeClaim(step *machine.Step, seat string, claim references.Claim) {
	if l.hasRuns() {
		l.book.runs.claim(step.Time, seat, claim)
	}
}

func (l hostedLedger) ReadRun(rows []references.Row, number uint64) []references.Row {
	if !l.hasRuns() || number < l.book.runs.kept || number >= l.book.runs.open() {
		return rows
	}
	return l.book.runs.resident.read(rows, number)
}

func (l hostedLedger) Catalog() *references.Catalog {
	if !l.hasRuns() || len(l.book.runs.list) == 0 {
		return nil
	}
	b, x := l.book, &l.book.runs
	if x.catalog == nil {
		x.catalog = &references.Catalog{First: x.first, Resident: x.kept, Capacity: x.capacity, Keys: b.searchKeys()}
		for number := x.first; number < x.open(); number++ {
			head := x.head(number)
			x.catalog.Runs = append(x.catalog.Runs, references.Run{
				Number: number, Rows: int(head.u32(runRowsAt)), Root: verify.Hash(head[runRootAt:]), Until: head.i64(runUntilAt),
			})
		}
	}
	return x.catalog
}

// searchKeys implements references.Keys. It is a copy, so that a voter's searches never wait for the log.
type searchKeys struct {
	secret [32]byte
	names  map[string]searchedName // those with rows in sealed runs
}

type searchedName struct {
	padded   uint64 // see [book.notePadding]
	hasLines bool   // see [book.hasOldLines]
}

func (b *book) searchKeys() *searchKeys {
	k := &searchKeys{b.secret, map[string]searchedName{}}
	for _, n := range b.namesBySlot {
		if b.hasRunBefore(n, b.runs.open()) {
			k.names[n.text] = searchedName{b.payer(n).u64(payerPaddedAt), b.hasOldLines(n)}
		}
	}
	return k
}

func (k *searchKeys) OfCommand(to []references.Prefix, owner string, command []byte) []references.Prefix {
	c, err := ParseCommand(command)
	if err != nil {
		return to
	}
	plain, reference := Unwrap(c)
	if r, isReturn := plain.(Return); isReturn {
		to = k.ofReference(to, r.Payment.Submitter, r.Payment.Reference.Text)
	}
	if line, isLine := c.(RunLine); isLine {
		return k.ofLine(to, owner, line.Command)
	}
	return k.ofReference(to, owner, reference.Text)
}

func (k *searchKeys) OfQuery(to []references.Prefix, caller machine.Caller, query []byte) []references.Prefix {
	switch r := wire.NewReader(query); readQueryKind(r) {
	case queryReference:
		if submitter := r.Text(); isAmong(caller, submitter) {
			return k.ofReference(to, submitter, r.Text())
		}
	case queryTries:
		for text := range triedTexts(r) {
			to = k.ofReference(to, caller.Name, text)
		}
	case queryOverlap:
		r.Text()
		for line := range overlapLines(r) {
			if line != nil {
				to = k.ofLine(to, caller.Name, line)
			}
		}
	}
	return to
}

func (k *searchKeys) ofReference(to []references.Prefix, owner, text string) []references.Prefix {
	if _, hasRuns := k.names[owner]; !hasRuns || text == "" {
		return to
	}
	return append(to, references.Key(keyOf(&k.secret, 'r', owner, text)).Prefix())
}

// ofLine gives all that [book.equalPayment] may look for.
func (k *searchKeys) ofLine(to []references.Prefix, owner string, line Command) []references.Prefix {
	plain, reference := Unwrap(line)
	for twin := range spellings(reference.Text, k.names[owner].padded) {
		to = k.ofReference(to, owner, twin)
	}
	if post, posts := plain.(Post); posts {
		for twin := range spellings(post.Hold.Reference, k.names[owner].padded) {
			to = k.ofReference(to, owner, twin)
		}
	}
	if k.names[owner].hasLines {
		contents := ContentsOf(plain)
		to = append(to, references.Key(keyOf(&k.secret, 'l', owner, contents[:])).Prefix())
	}
	return k.ofReference(to, owner, reference.Text)
}

func (*searchKeys) Searched(query []byte, s *references.Search) []byte {
	w := newQuery(querySearched)
	w.Bytes(s.Append(nil))
	return append(w, query...)
}
