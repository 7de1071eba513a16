package mesh

import (
	"slices"
	"time"

	"tally/verify"
)

const (
	// auditTime is the least time between audits, on either side.
	auditTime = time.Second
	// auditedEpochs is how far back a peer's handovers are compared. A second history may have changed its keys since the
	// fork, and then only a certificate from before that change can be checked.
	auditedEpochs = 16
)

// audit asks the voters and seeds that are at hand for their certificates. A second history that is shorter brings no block
// at all, and a longer one only blocks that fail, so neither would prove itself (R11). The caller holds mu.
func (l *learner) audit(now time.Duration) {
	if now < l.auditAt {
		return
	}
	l.auditAt = now + auditTime
	for _, address := range slices.Concat(l.voters, l.cfg.Seeds, l.policy.Upward(true)) {
		if k := l.linkTo(address); k != nil {
			l.askForAudit(k)
		}
	}
}

func (l *learner) askForAudit(k *link) {
	k.audits = 1 + auditedEpochs
	k.send(audit{l.held.Size})
}

func (l *learner) hearAuditReply(k *link, m auditReply) {
	k.auditReply = m
	l.mu.Lock()
	asked := k.audits > 0
	k.audits--
	l.mu.Unlock()
	if asked {
		l.cfg.Log.Confront(m.Certificate, m.Root, m.Proof)
	}
}

// answerAudit answers an audit with the newest certificate, and those that ended the latest epochs.
func (n *Node) answerAudit(l *link, m audit) {
	n.mu.Lock()
	now := n.now()
	soon := l.auditedAt != 0 && now-l.auditedAt < auditTime/2
	if !soon {
		l.auditedAt = now
	}
	n.mu.Unlock()
	if soon {
		return
	}
	if v := n.cfg.Voter; v != nil && v.Starved != nil && !l.voter() {
		v.Starved(l.name(), reachable(l.Address, l.conn.RemoteAddr()), m.Size)
	}
	head := n.cfg.Log.Head()
	certificates, handovers := []verify.Certificate{head.Certificate}, head.Trust.History().Handovers()
	for _, h := range handovers[max(0, len(handovers)-auditedEpochs):] {
		certificates = append(certificates, h.Certificate)
	}
	for _, c := range certificates {
		t := auditReply{Certificate: c}
		var err error
		if c.Size > m.Size && m.Size > 0 {
			t.Root, t.Proof, err = n.cfg.Log.Prove(m.Size, c.Size)
		}
		if err == nil && c.Size > 0 { // What has been pruned cannot be proved.
			l.send(t)
		}
	}
}
