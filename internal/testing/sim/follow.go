package sim

import (
	"cmp"
	"slices"
	"time"

	"tally/internal/consensus"
	"tally/internal/feed/source"
	"tally/verify"
)

// follower is a lagging voter's way to the log: the product's own choice of source, among the addresses that it knows.
// A machine's address is its identity.
type follower struct {
	chooser source.Chooser

	source  *machine // nil between streams
	heardAt time.Duration
	gained  bool
}

// fetch takes one stretch of blocks from the stream, or looks for another stream.
func (m *machine) fetch() {
	m.fetching = false
	if m.following && m.source == nil {
		m.search()
	}
	if !m.following || m.source == nil {
		return
	}
	w := m.w
	if m.reaches(m.source) {
		if e, ok := ahead(w, m.source.blocks, last(m.blocks)); ok {
			m.heardAt, m.gained = w.now, true
			m.adopt(e)
			return
		}
	}
	if m.source.process == nil || w.now-m.heardAt > 5*w.timing.Patience {
		m.chooser.Ended(m.source.identity, m.gained)
		if m.reaches(m.source) && last(m.source.blocks).Size < last(m.blocks).Size {
			w.note("introductions", m.identity, m.source.identity)
			m.source.introduced = []string{m.identity}
		}
		m.source = nil
	}
}

func (m *machine) reaches(other *machine) bool { return other.running() && m.w.net.joins(m, other) }

func (m *machine) search() {
	w, own := m.w, last(m.blocks)
	head, asked := source.Head{Size: own.Size, Time: own.Time}, m.chooser.Ask(m.addresses())
	m.introduced = nil
	answering := slices.DeleteFunc(slices.Clone(w.machines), func(o *machine) bool { return !slices.Contains(asked, o.identity) || !m.reaches(o) })
	slices.SortStableFunc(answering, func(a, b *machine) int {
		return cmp.Compare(w.net.delay[a.place][m.place], w.net.delay[b.place][m.place])
	})
	var offers []source.Offer
	for _, o := range answering {
		offer := source.Offer{Address: o.identity, Size: last(o.blocks).Size, Time: last(o.blocks).Time, Voter: true}
		offers = append(offers, offer)
		if offer.Time > head.Time {
			members := w.truth.history(offer.Size).Membership()
			m.hearsay = addressesOf(members)
			m.core.Foresee(members)
		}
		if m.chooser.Settles(head, offer) {
			break
		}
	}
	if place, ok := m.chooser.Choose(head, offers); ok {
		m.source, m.heardAt, m.gained = answering[place], w.now, false
	}
}

// addresses are those of its own last two memberships, of the memberships of the peers that have dialled it,
// of hearsay, of a follower that has introduced itself, and of the voters that its settings named when it was made.
func (m *machine) addresses() (distinct []string) {
	known := slices.Clone(m.introduced)
	eras := m.w.truth.history(last(m.blocks).Size).Eras()
	for _, era := range slices.Backward(eras[max(0, len(eras)-2):]) {
		known = append(known, addressesOf(era.Membership)...)
	}
	for _, peer := range m.w.machines {
		if m.reaches(peer) && slices.Contains(addressesOf(peer.core.Membership()), m.identity) {
			known = append(known, addressesOf(peer.core.Membership())...)
		}
	}
	known = append(known, m.hearsay...)
	for _, earlier := range m.w.machines[:m.place] {
		known = append(known, earlier.identity)
	}
	for _, address := range known {
		if address != m.identity && !slices.Contains(distinct, address) {
			distinct = append(distinct, address)
		}
	}
	return distinct
}

func addressesOf(members verify.Membership) (addresses []string) {
	for _, seat := range members.Seats {
		addresses = append(addresses, seat.Identity)
	}
	return addresses
}

func (m *machine) adopt(e ending) {
	w, from := m.w, last(m.blocks)
	trust, verified, err := w.truth.trust(from).Extend(w.truth.block(from.Size, e))
	if err != nil {
		w.fail("P2", "%s cannot follow %s: %v", m.identity, m.source.identity, err)
		return
	}
	w.truth.trusts[e.Chain] = trust
	w.note("blocks adopted", m.identity, e.Term, e.Slot)
	if cert := verified.Block().Certificate; m.core.Exposes(cert) {
		w.note("losses that a certificate exposed", m.identity)
		m.meet(cert)
		if m.process == nil {
			return
		}
	}
	m.store(e)
	m.step(func(now consensus.Clock) { must(0, m.core.Adopt(now, verified)) })
}
