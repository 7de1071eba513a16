package sim

import (
	"slices"

	"tally/internal/consensus"
	"tally/verify"
)

// The simulator keeps its own account of what each key has said. It must not learn that from the rules that it tests.

// saying is an answer of a recorder, or a signature if it has no step.
type saying struct {
	at           consensus.Position
	step         uint32
	first, prior consensus.Proposal
}

// said is a saying that has left a machine.
type said struct {
	saying
	by  *machine
	key verify.PublicKey // that it was proven under, or zero
}

// noteSaid follows each message that leaves a machine.
func (m *machine) noteSaid(message consensus.Message) {
	s, disk := said{by: m}, m.core.Disk()
	if disk.Proven {
		s.key = disk.Key
	}
	answer := func(at consensus.Position, a consensus.Answer) {
		if s.saying = (saying{at, a.Step, a.First, a.Prior}); a.Proven || a.Permit != 0 && !a.Lost {
			m.w.said = append(m.w.said, s)
		}
	}
	switch x := message.(type) {
	case consensus.Request:
		answer(x.At, x.Own)
	case consensus.Reply:
		answer(x.At, x.Answer)
	case consensus.Signature:
		if s.at = x.At; slices.Contains(m.permitted, x.Chain) {
			s.key = verify.PublicKey{}
		}
		if slices.Contains(m.disk.keys, m.w.truth.signers[x.Signature.KeyID]) && slices.Contains(m.signed, x.Chain) {
			m.w.said = append(m.w.said, s)
		}
	}
}

// forgot reports that the disk lacks something that a proven voter has said under a key.
func (m *machine) forgot(key verify.PublicKey) bool {
	return m.lacks(m.w.said, func(s said) bool { return s.key == key && key != verify.PublicKey{} })
}

// lacks reports that the disk does not hold one of the sayings that matter.
func (m *machine) lacks(all []said, matters func(said) bool) bool {
	held := map[saying]bool{}
	for _, x := range m.disk.writes {
		switch r := x.record.(type) {
		case consensus.Recorder:
			held[saying{r.At, r.Step, r.First, r.Prior}] = true
			if r.Vote != (consensus.Proposal{}) {
				held[saying{at: r.At}] = true
			}
		case consensus.Decided:
			held[saying{at: r.At}] = true
		}
	}
	return slices.ContainsFunc(all, func(s said) bool { return matters(s) && !held[s.saying] })
}

// keepsKey checks the product's word that a disk has lost nothing under a key, though it may have gone back.
func (m *machine) keepsKey(key verify.PublicKey) {
	if key == (verify.PublicKey{}) || slices.Contains(m.whole, key) {
		return
	}
	if slices.ContainsFunc(m.w.said, func(s said) bool { return s.key == key }) {
		m.w.note("keys kept after going back", m.identity)
		if m.forgot(key) {
			m.w.fail("P2", "%s keeps a key, and has forgotten what it said under that", m.identity)
		}
	}
	m.whole = append(m.whole, key)
}
