package api

import "cmp"

// schedule has a response sent if there is something to say. A stream that has no commands here hears only when
// the voter is fit again, not when it stops being so. The caller holds mu.
func (n *session) schedule() {
	if n.flushing || n.err != nil {
		return
	}
	fit := n.fit()
	news := fit == n.toldUnfit && (fit || n.unanswered > 0)
	if !news && !n.pong && len(n.ready) == 0 {
		return
	}
	n.flushing = true
	if n.socket != nil {
		n.writers.add(n)
	} else {
		go n.flush() // its Send waits for as long as the client does not read
	}
}

// flush sends one response. The next follows only once the kernel has taken all of it.
func (n *session) flush() {
	answers, pong, fit := n.takeReady()
	r := replies.Get().(*reply)
	err := n.stream.Send(n.respond(r, answers, pong, fit))
	replies.Put(r)
	if err != nil || n.socket == nil || n.socket.Backlog() == 0 {
		n.endFlush(answers, err)
		return
	}
	backlog := int64(n.socket.Backlog())
	n.mu.Lock()
	n.charge(backlog)
	n.mu.Unlock()
	go func() {
		err := n.socket.Drain()
		n.memory.Release(backlog)
		n.endFlush(answers, err)
	}()
}

func (n *session) endFlush(answers []answer, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if cap(answers) <= keptAnswers {
		n.spare = answers[:0]
	}
	n.addUnanswered(-len(answers))
	n.flushing, n.err = false, cmp.Or(n.err, err)
	n.schedule()
	n.flushed.Signal()
}

func (n *session) takeReady() (answers []answer, pong, fit bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pong, fit = n.pong, n.fit()
	n.pong, n.toldUnfit = false, !fit
	if len(n.ready) > maxOutcomes {
		answers, n.ready = n.ready[:maxOutcomes:maxOutcomes], n.ready[maxOutcomes:]
	} else {
		answers, n.ready, n.spare = n.ready, n.spare, nil
	}
	return answers, pong, fit
}
