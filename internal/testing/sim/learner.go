package sim

import (
	"bytes"
	"slices"

	"tally/internal/replica/rules"
	"tally/verify"
)

// learner follows the log through relays that may be stale or may tamper, and exposes it through the read gate.
type learner struct {
	w *world

	saved   learnerDisk
	backups []learnerDisk
	mark    *rules.Mark
	standby learnerHost // serves under the same name when the learner fails over
	exposed uint64      // the most that any reader has seen

	at    ending
	trust verify.Trust
	gate  rules.Gate
	nonce rules.Nonce
}

type learnerDisk struct {
	at   ending
	boot rules.BootID
}

type learnerHost struct {
	saved learnerDisk
	mark  *rules.Mark
}

func (w *world) addLearner() {
	l := &learner{w: w}
	w.learners = append(w.learners, l)
	l.start()
	w.every(25*ms, func() bool {
		l.follow()
		return true
	})
	w.every(150*ms, func() bool {
		l.suffer()
		return !w.calm
	})
}

func (l *learner) start() {
	var boot rules.BootID
	l.w.fill(boot[:])
	l.w.fill(l.nonce[:])
	l.at, l.trust, l.gate = l.saved.at, l.w.truth.trust(l.saved.at), rules.NewGate(l.mark, l.saved.boot, boot)
	l.saved.boot = boot
	l.expose()
}

// suffer restarts the learner, perhaps without its mark, on an older or empty disk, or on its other host.
func (l *learner) suffer() {
	w := l.w
	l.backups = append(l.backups, l.saved)
	if w.oneIn(3) {
		l.mark = nil
	}
	if w.oneIn(3) {
		l.saved = pick(w, append(slices.Clone(l.backups), learnerDisk{})...)
	}
	if w.oneIn(3) {
		w.note("learner failovers")
		l.saved, l.mark, l.standby = l.standby.saved, l.standby.mark, learnerHost{l.saved, l.mark}
	}
	w.note("learner restarts")
	l.start()
}

func (l *learner) follow() {
	w := l.w
	if l.gate.NeedsBarrier() {
		w.submit(pick(w, w.machines...), verify.Entry{Kind: verify.KindBarrier, Command: l.nonce[:]})
	}
	if !w.noWitnesses {
		w.reportCertificate(l.at)
	}
	source := pick(w, w.machines...)
	if source.process == nil {
		return
	}
	e, ok := ahead(w, source.blocks[:len(source.blocks)-count(w.oneIn(3))*w.rand.IntN(len(source.blocks)+1)], l.at)
	if !ok {
		return
	}
	b := w.truth.block(l.at.Size, e)
	forged := !w.calm && w.oneIn(4) && l.forge(&b, source.blocks)
	trust, _, err := l.trust.Extend(b)
	switch {
	case forged && err == nil:
		w.fail("P5", "a learner took a forged block at index %d", b.First)
	case forged:
		w.note("forgeries refused")
	case err != nil:
		w.fail("P2", "a learner cannot follow %s: %v", source.identity, err)
	default:
		l.take(b, e, trust)
	}
}

// reportCertificate shows a witness's certificate to each voter whose log lacks it.
func (w *world) reportCertificate(e ending, but ...*machine) {
	for _, m := range w.machines {
		if m.running() && e.After(last(m.blocks).Tail) && !slices.Contains(but, m) {
			m.meet(e.Certificate)
		}
	}
}

// forge changes a block as a relay could.
func (l *learner) forge(b *verify.Block, blocks []ending) bool {
	w, c := l.w, &b.Certificate
	switch how := w.rand.IntN(4); {
	case how == 0:
		c.Signatures[1] = c.Signatures[0]
	case how == 1:
		c.Time++
	case how == 2 && last(blocks).Epoch > c.Epoch: // pass over a change of membership
		*b = w.truth.block(b.First, last(blocks))
	case len(b.Runs) > 0:
		b.Runs[w.rand.IntN(len(b.Runs))] = must(verify.NewRun(verify.Entry{Kind: verify.KindOpaque, Command: []byte("forged")}))
	default:
		return false
	}
	return true
}

func (l *learner) take(b verify.Block, e ending, trust verify.Trust) {
	l.at, l.trust, l.w.truth.trusts[e.Chain] = e, trust, trust
	for _, run := range b.Runs {
		if run.Kind(0) == verify.KindBarrier && bytes.Equal(run.Entry(0).Command, l.nonce[:]) {
			l.w.note("barriers passed")
			l.gate.PassBarrier()
		}
	}
	if l.w.oneIn(3) {
		l.saved.at = e
	}
	l.expose()
}

func (l *learner) expose() {
	size := l.trust.Size()
	if mark, raise := l.gate.Advance(l.trust.History().Cluster(), size, l.trust.Frontier().Root()); raise {
		l.mark = &mark
	}
	if !l.gate.Open() {
		return
	}
	if size < l.exposed {
		l.w.fail("P3", "a learner exposes %d entries after it exposed %d", size, l.exposed)
	}
	l.exposed = size
}
