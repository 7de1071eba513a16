package roster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tally/internal/feed/stripe"
)

const (
	// Silence is how long a learner may go without reporting, which it does every second, before it counts as absent.
	Silence = 5 * time.Second
	// For staleReports after a silence, a learner's reports may be those that waited in its sockets, and hide its lag.
	staleReports = 3 * time.Second
	// penalty is how long a learner stays a leaf before it is tried as a relay again, and how long a complaint counts.
	penalty = 10 * time.Minute
	// forgotten is how long a learner that is away keeps its row, and so its place and its line in status.
	forgotten = 7 * 24 * time.Hour
	// longestProbe is all that a handshake and the hellos may take.
	longestProbe = 20 * time.Second
	// accusers must agree before a relay becomes a leaf, unless the roster is too small to have as many.
	accusers = 3
	// Each name's complaints count against only mostAccused others at a time, so a few that collude can demote only a few.
	mostAccused = 4
	// At most one learner in demotedShare is a leaf for complaints. If more are slow, the fault is no one relay's,
	// and each that is relieved would load the rest further. The rest can carry one in five.
	demotedShare = 4
	// mostChanges in one batch keep its entry small, and spread the handshakes of a thousand new learners over seconds.
	mostChanges = 256
)

// Keeper decides the changes to a roster. Every voter tells its own what it hears, and the one that seals asks it for a Plan.
type Keeper struct {
	started      time.Time
	firstHeardAt time.Time
	plannedAt    time.Time
	learners     map[string]*dossier
	followed     Roster
	usualRoom    float64
	weighedAt    time.Time // when that was worked out
}

// dossier is what a voter has heard of one name.
type dossier struct {
	heardAt    time.Time
	leftAt     time.Time // when its last silence began
	backAt     time.Time // and ended
	excusedAt  time.Time // when a penalty of its last ended early
	asked      Member    // its address and kind, by its own authenticated word
	askedAt    time.Time
	removedAt  time.Time // when its row was last taken out
	strain     strain
	moved      bool   // it has new children as a relay, and has not been called since
	demoted    Member // its last row as a leaf for complaints
	probe      probe
	complaints map[string]complaint // by accuser
	accused    map[string]time.Time
}

type probe struct {
	address   string
	at        time.Time // when it was last started, or about when it ended
	done      bool
	reachable bool
}

type complaint struct {
	at   time.Time
	lied bool
}

// NewKeeper starts with nothing heard, and holds that against nobody.
func NewKeeper(now time.Time) *Keeper { return &Keeper{started: now, learners: map[string]*dossier{}} }

func (k *Keeper) of(name string) *dossier {
	d := k.learners[name]
	if d == nil {
		d = &dossier{heardAt: k.started, complaints: map[string]complaint{}, accused: map[string]time.Time{}}
		k.learners[name] = d
	}
	return d
}

// Heard notes a member's report. Relays pass those on, so they can drop or invent one.
func (k *Keeper) Heard(now time.Time, name string) {
	d := k.of(name)
	if k.firstHeardAt.IsZero() {
		k.firstHeardAt = now
	}
	// A spare hears no learner until it is seated, which says nothing of whether one had stopped.
	if now.Sub(d.heardAt) >= Silence && now.Sub(k.firstHeardAt) >= Silence {
		d.leftAt, d.backAt = d.heardAt, now
	}
	d.heardAt = now
}

// penalised reports whether a demotion still stands. A relay that stops is late too, and complaints may outrun its silence or
// trail it, so such a demotion ends with the silence. That holds once in a penalty's time, or a slow relay could always plead it.
func (d *dossier) penalised(now time.Time, demoted Member) bool {
	since := time.UnixMilli(demoted.Since)
	if demoted.Standing == Slow && d.strain.explains(since) {
		return d.strain.lasts(now, since)
	}
	stopped := demoted.Standing == Slow && !since.Before(d.leftAt) && since.Before(d.backAt.Add(Silence))
	return now.Sub(since) <= penalty && (!stopped || since.Sub(d.excusedAt) <= penalty)
}

// Asked notes that a learner wants a row with this name, address and kind.
func (k *Keeper) Asked(now time.Time, m Member) {
	k.Heard(now, m.Name)
	d := k.of(m.Name)
	d.asked, d.askedAt = m, now
}

// Follow notes who is demoted, and whose rows are gone. A learner that is revoked loses its row, and asks for a new one before
// its connections close, so a name's requests count only from Silence after that.
func (k *Keeper) Follow(now time.Time, r Roster) {
	if r.Version == k.followed.Version {
		return
	}
	listed := map[string]bool{}
	for _, m := range r.Members {
		listed[m.Name] = true
		switch d := k.of(m.Name); {
		case m.Standing == Slow || m.Standing == Liar:
			if d.demoted.Since != m.Since {
				d.strain.noteDemotion(now, m)
			}
			d.demoted = m
		case d.demoted != Member{} && m.Standing != Away && d.strain.explains(time.UnixMilli(d.demoted.Since)):
			d.demoted = Member{}
		case d.demoted != Member{} && m.Standing != Away && m.Since-d.demoted.Since <= penalty.Milliseconds():
			d.demoted, d.excusedAt = Member{}, now
		}
	}
	for _, m := range k.followed.Members {
		if !listed[m.Name] {
			d := k.of(m.Name)
			d.removedAt, d.demoted = now, Member{}
		}
	}
	k.followed = r
}

// Probed notes whether a member that Plan listed answered at its address, under its name.
func (k *Keeper) Probed(m Member, reachable bool) {
	if p := &k.of(m.Name).probe; p.address == m.Address {
		p.done, p.reachable, p.at = true, reachable, k.plannedAt
	}
}

// Complain notes one learner's authenticated complaint about another.
func (k *Keeper) Complain(now time.Time, accuser, accused string, lied bool) {
	by := k.of(accuser).accused
	maps.DeleteFunc(by, func(_ string, at time.Time) bool { return now.Sub(at) > penalty })
	if _, again := by[accused]; accuser == accused || !again && len(by) >= mostAccused {
		return
	}
	by[accused] = now
	complaints := k.of(accused).complaints
	complaints[accuser] = complaint{now, lied || complaints[accuser].lied}
}

// Accusers lists who have lately said that a learner forges.
func (k *Keeper) Accusers(now time.Time, name string) (names []string) {
	if d := k.learners[name]; d != nil {
		for accuser, c := range d.complaints {
			if c.lied && now.Sub(c.at) <= penalty {
				names = append(names, accuser)
			}
		}
	}
	slices.Sort(names)
	return names
}

// Plan is one batch of changes to a roster, and what must be found out for the next.
type Plan struct {
	Set    []Member
	Delete []string
	Probe  []Member // to be dialled, and reported to Probed
}

// Plan is called at least once a second, with the newest roster.
func (k *Keeper) Plan(now time.Time, r Roster) Plan {
	k.plannedAt = now
	p := planner{Keeper: k, now: now, taken: map[forestPlace]bool{}}
	listed, absent, far := map[string]bool{}, 0, 0
	for _, m := range r.Members {
		listed[m.Name], p.taken[forestPlace{m.Thin, m.Place}] = true, true
		if m.Standing == Away {
			continue
		}
		if m.Standing == Slow || m.Standing == Liar {
			p.demoted++
		}
		p.present++
		if k.of(m.Name).strain.behind {
			p.behind++
		}
		if p.silent(m) {
			absent++
		} else if d := k.of(m.Name); d.strain.lag > Silence || now.Sub(d.backAt) < staleReports {
			far++
		}
	}
	// If most learners vanish together, the fault is more likely here, or about to pass. Moving them all twice would only add to it.
	// Nor does a change reach a herd that is far behind, whose heads the voters would meanwhile cease to feed.
	p.outage = 2*absent > p.present && absent > accusers || 2*(absent+far) > p.present && far > stripe.Count
	for _, m := range k.worstFirst(r.Members) {
		p.review(m)
	}
	for _, name := range slices.Sorted(maps.Keys(k.learners)) {
		if d := k.learners[name]; !listed[name] && p.asks(d) {
			p.admit(d.asked, false)
		} else if !listed[name] && min(now.Sub(d.heardAt), now.Sub(d.removedAt)) > penalty && len(d.accused) == 0 {
			delete(k.learners, name)
		}
	}
	if !p.outage {
		p.pack(r)
	}
	return p.Plan
}

type forestPlace struct {
	thin  bool
	place uint32
}

type planner struct {
	*Keeper
	Plan
	now     time.Time
	taken   map[forestPlace]bool
	present int
	demoted int
	behind  int // If most are, the fault is the whole forest's.
	outage  bool
}

// pack has each leaf that stands before a relay change places with the last relay. The layout would fill such gaps itself,
// but every new one would then move all the relays that fill the others.
func (p *planner) pack(r Roster) {
	rows := slices.Concat(p.Set, r.Members)
	slices.SortStableFunc(rows, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	rows = slices.CompactFunc(rows, func(a, b Member) bool { return a.Name == b.Name })
	slices.SortStableFunc(rows, func(a, b Member) int { return cmp.Compare(a.Place, b.Place) })
	for _, thin := range []bool{false, true} {
		row := slices.DeleteFunc(slices.Clone(rows), func(m Member) bool {
			passing := m.Standing == Away || m.Standing == Unreachable && p.now.Sub(time.UnixMilli(m.Since)) < 4*Silence
			return m.Thin != thin || passing // Such a learner may soon want its place again.
		})
		for len(row) > 1 && len(p.Set) < mostChanges-1 {
			switch first, last := row[0], row[len(row)-1]; {
			case first.Standing == Relay:
				row = row[1:]
			case last.Standing != Relay:
				row = row[:len(row)-1]
			default:
				first.Place, last.Place = last.Place, first.Place
				p.Set = append(slices.DeleteFunc(p.Set, func(m Member) bool { return m.Name == first.Name || m.Name == last.Name }), first, last)
				row, p.of(last.Name).moved = row[1:len(row)-1], true
			}
		}
	}
}

func (p *planner) silent(m Member) bool { return p.now.Sub(p.of(m.Name).heardAt) > Silence }

func (p *planner) asks(d *dossier) bool {
	return p.now.Sub(d.askedAt) < Silence && d.askedAt.After(d.removedAt.Add(Silence))
}

func (p *planner) review(m Member) {
	d, age := p.of(m.Name), p.now.Sub(time.UnixMilli(m.Since))
	askedSince := d.askedAt.UnixMilli() > m.Since || age < -Silence // A fast clock may have dated the row.
	switch {
	case p.asks(d) && (m.Standing == Away && askedSince || d.asked.Address != m.Address || d.asked.Thin != m.Thin):
		p.move(m, d.asked)
	case m.Standing == Away:
		if age > forgotten && len(p.Delete) < mostChanges {
			p.Delete = append(p.Delete, m.Name)
		}
	case p.outage:
	case p.silent(m): // A relay may have dropped its reports, so it is asked itself.
		if reachable, known := p.reachable(m, Silence); known && !reachable {
			p.set(m, Away)
		}
	case m.Standing == Relay && d.moved && p.verdict(m, d) == Relay: // Its old children may have been about to complain.
		reachable, known := p.reachable(m, Silence)
		if d.moved = !known; known && !reachable {
			p.set(m, Unreachable)
		}
	case m.Standing == Relay:
		p.judge(m, p.verdict(m, d))
	case !d.penalised(p.now, m) || m.Standing == Unreachable: // A probe may have failed by chance, so the first few come quickly.
		if reachable, known := p.reachable(m, min(penalty, Silence+age/2)); reachable {
			p.set(m, Relay)
		} else if known && m.Standing != Unreachable {
			p.set(m, Unreachable)
		}
	}
}

// judge acts on the complaints against a relay. Past the share that they may demote, it still relieves one
// that cannot be called, since that relays nothing anyway.
func (p *planner) judge(m Member, verdict Standing) {
	if verdict == Relay {
		return
	}
	if p.demoted <= p.present/demotedShare {
		p.demoted++
		p.set(m, verdict)
	} else if reachable, known := p.reachable(m, Silence); known && !reachable {
		p.set(m, Unreachable)
	}
}

// move gives a name's row to whoever asks under that name, unless its old address still answers to it.
func (p *planner) move(m, asked Member) {
	if d := p.of(m.Name); m.Standing == Relay && asked.Address != m.Address && d.probe.address != asked.Address {
		if reachable, known := p.reachable(m, Silence); !known || reachable {
			return
		}
	}
	asked.Place = m.Place
	p.admit(asked, asked.Thin == m.Thin)
}

func (p *planner) admit(m Member, placed bool) {
	reachable, known := p.reachable(m, Silence)
	if !known || len(p.Set) >= mostChanges {
		return
	}
	if !placed {
		for m.Place = 0; p.taken[forestPlace{m.Thin, m.Place}]; m.Place++ {
		}
		p.taken[forestPlace{m.Thin, m.Place}] = true
	}
	switch d := p.of(m.Name); {
	case m.Place >= MaxPlaces:
	case d.penalised(p.now, d.demoted): // It is the name's, whatever its address, kind or absences.
		m.Standing, m.Since = d.demoted.Standing, d.demoted.Since
		p.Set = append(p.Set, m)
	case reachable:
		p.set(m, Relay)
	default:
		p.set(m, Unreachable)
	}
}

func (p *planner) verdict(m Member, d *dossier) Standing {
	complaints, lied := 0, 0
	for _, c := range d.complaints {
		if c.at.UnixMilli() > m.Since && p.now.Sub(c.at) <= penalty {
			complaints++
			if c.lied {
				lied++
			}
		}
	}
	switch {
	case complaints < max(1, min(accusers, p.present/2)) && p.needsRelief(&d.strain):
		return Slow
	case complaints < max(1, min(accusers, p.present/2)):
		return Relay
	case 2*lied > complaints:
		return Liar
	}
	return Slow
}

func (p *planner) needsRelief(s *strain) bool {
	return 2*p.behind <= p.present && (s.overwhelmed(p.now) || s.tight() && p.demoted < p.present/sparedShare)
}

// reachable gives the result of a probe that is no older than age, or else asks for one.
func (p *planner) reachable(m Member, age time.Duration) (reachable, known bool) {
	last := &p.of(m.Name).probe
	if !last.done {
		age = max(age, longestProbe)
	}
	if last.address == m.Address && p.now.Sub(last.at) <= age {
		return last.reachable, last.done
	}
	if len(p.Probe) < mostChanges {
		*last, p.Probe = probe{address: m.Address, at: p.now}, append(p.Probe, m)
	}
	return false, false
}

func (p *planner) set(m Member, standing Standing) {
	if len(p.Set) < mostChanges {
		m.Standing, m.Since = standing, p.now.UnixMilli()
		p.Set = append(p.Set, m)
	}
}
