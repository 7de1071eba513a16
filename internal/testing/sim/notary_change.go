package sim

import (
	"slices"

	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// former is the notary that a voter goes on calling, for one record, after another is appointed.
type former struct {
	notary  *notaryHost
	binding notary.Binding
}

// keeper is the notary that gets the requests for a record.
func (m *machine) keeper(binding notary.Binding) *notaryHost {
	if m.former.notary != nil && m.former.binding == binding {
		return m.former.notary
	}
	return m.notary
}

// changeNotary is tally notary replace beside a notary that answers, or for a voter that has none. It takes no turn, and waits for no peer.
func (w *world) changeNotary(m *machine) {
	if m.twin || !m.running() || m.former.notary != nil && m.former.binding == m.binding {
		return
	}
	if m.notary != nil && !slices.ContainsFunc(m.disk.keys, func(key verify.PublicKey) bool { return rollback.Lists(m.core.Membership(), key) }) {
		w.replaceNotary(m) // A folder without the listed key keeps no former notary.
		return
	}
	w.note("notaries changed", m.identity)
	first := m.notary == nil
	m.former, m.notary = former{m.notary, m.binding}, w.newNotary()
	next := m.notary
	if first && !m.bindFirst() {
		return
	}
	w.every(10*ms, func() bool {
		if m.running() && m.notary == next && m.binding == m.former.binding {
			m.askForNextKey()
		}
		return !w.calm || m.notary == next && (m.process == nil || m.binding == m.former.binding)
	})
}

// bindFirst ends the core of a voter that is given its first notary, and reports whether it keeps its key. It may die before it has bound that.
func (m *machine) bindFirst() bool {
	keeps := m.core.Disk().Proven && (m.w.calm || !m.w.oneIn(4))
	if keeps {
		m.disk.first = m.openRecord()
		m.former = former{m.notary, m.disk.first}
	}
	m.crash()
	return keeps
}

// askForNextKey takes the first two steps of a change of notary.
func (m *machine) askForNextKey() {
	w := m.w
	if !m.core.MayRekey() || !m.notary.up(w) {
		return
	}
	key := m.pendingKey()
	untouched := notary.Request{Cluster: w.truth.genesis.ID(), Binding: key.Binding}
	if key.Public == (verify.PublicKey{}) || key.Binding != m.binding && m.notary.decide(m.identity, untouched).Verdict == notary.Unknown {
		key = m.makeKey(m.openRecord())
	}
	if !w.calm && w.oneIn(10) {
		w.note("crashes before the next key is asked for", m.identity)
		m.crash()
		return
	}
	m.step(func(consensus.Clock) { must(0, m.core.AskKey(key)) })
}

func (m *machine) pendingKey() rollback.Key {
	key := m.core.PendingKey()
	return rollback.Key{Public: key, Binding: m.ring().BindingOf(key)}
}

func (m *machine) makeKey(binding notary.Binding) rollback.Key {
	key := m.w.truth.newKey()
	m.w.bindings[key] = binding
	m.disk.keys, m.whole = append(slices.Clip(m.disk.keys), key), append(m.whole, key)
	return rollback.Key{Public: key, Binding: binding}
}

// takeNextNotary is the third step. While faults last, a crash may take the listing from the disk again.
func (m *machine) takeNextNotary() {
	m.later(0, func() {
		m.w.note("next notaries taken", m.identity)
		if m.apply(); m.w.calm || !m.w.oneIn(4) {
			m.disk.synced = len(m.disk.writes)
		}
		m.crash()
	})
}
