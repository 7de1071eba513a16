package archivist

import (
	"time"

	"tally/internal/base/wire"
	"tally/internal/retention"
	"tally/internal/state"
	"tally/verify"
)

// The facts of type archive are the place, as text, and a finding for each seat.
const (
	seatKeyPrefix  = "seat/"
	findingVersion = 1
)

// finding is what one seat's voter says of the archive that it keeps.
type finding struct {
	place      string
	configured bool   // the place is the voter's own setting
	size       uint64 // the archive holds all before this index
	incomplete bool
}

func (f finding) encode() []byte {
	w := wire.Writer{findingVersion}
	w.Text(f.place)
	w.Bool(f.configured)
	w.U64(f.size)
	w.Bool(f.incomplete)
	return w
}

// parseFinding gives the zero value for anything else.
func parseFinding(raw []byte) finding {
	r := wire.NewReader(raw)
	r.Version("a finding of the archive", findingVersion)
	f := finding{r.Text(), r.Bool(), r.U64(), r.Bool()}
	if r.Done() != nil {
		return finding{}
	}
	return f
}

// record is what the cluster has logged of its archive.
type record struct {
	facts    *state.Facts
	place    string
	findings map[string]finding // by seat
}

func readRecord(facts *state.Facts, m verify.Membership) record {
	r := record{facts: facts, place: facts.ArchivePlace(), findings: map[string]finding{}}
	for _, seat := range m.Seats {
		r.findings[seat.Name] = parseFinding(facts.Get(verify.FactArchive, seatKeyPrefix+seat.Name).Value)
	}
	return r
}

// checked is how far some voter has found the cluster's archive whole, and whether any misses objects.
func (r record) checked() (size uint64, doubted bool) {
	for _, f := range r.findings {
		if f.place == r.place {
			size, doubted = max(size, f.size), doubted || f.incomplete
		}
	}
	return size, doubted
}

// changes returns what a seat's voter has to log, given the place that it keeps and what it has found there.
func (r record) changes(seat, place string, configured bool, found retention.Report) (changes []verify.Change) {
	was, own := r.findings[seat], finding{place, configured, found.Size, found.Incomplete}
	if !found.Identified {
		if !was.configured || configured && was.place == place {
			return nil
		}
		was.configured = false // It can say nothing of its place, but it no longer holds the cluster to the old one.
		return []verify.Change{r.facts.Get(verify.FactArchive, seatKeyPrefix+seat).Set(was.encode())}
	}
	if was.incomplete && was.place == place && place == r.place && !found.Settled { // It may have been restarted or wiped since.
		own.incomplete = true
	}
	checked, _ := r.checked()
	ahead := place == r.place && own.size > checked
	was.size = own.size
	if ahead || was != own {
		changes = append(changes, r.facts.Get(verify.FactArchive, seatKeyPrefix+seat).Set(own.encode()))
	}
	if configured && place != r.place && !found.Incomplete && !r.heldByAnother(seat) {
		changes = append(changes, r.facts.Get(verify.FactArchive, state.ArchivePlaceKey).Set([]byte(place)))
	}
	return changes
}

// lapses takes back the loss that a silent seat has logged, once this voter has been through the whole archive since it fell silent.
// Otherwise no learner would prune until that seat's voter is back. It then logs again what it still misses.
func (r record) lapses(silentSince map[string]time.Time, found retention.Report) (changes []verify.Change) {
	for seat, since := range silentSince {
		f := r.findings[seat]
		if f.incomplete && f.place == r.place && found.Identified && found.Settled && !found.Incomplete && found.Size >= f.size && found.WholeAt.After(since) {
			f.incomplete = false
			changes = append(changes, r.facts.Get(verify.FactArchive, seatKeyPrefix+seat).Set(f.encode()))
		}
	}
	return changes
}

// heldByAnother reports whether the logged place is another voter's own setting. It moves only once none names it.
func (r record) heldByAnother(seat string) bool {
	for name, f := range r.findings {
		if name != seat && f.configured && f.place == r.place {
			return true
		}
	}
	return false
}
