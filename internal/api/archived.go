package api

import (
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// archived is a stream's resends whose entries have been pruned. Their proofs come from the archive, which may be slow or hang.
// So one goroutine of the stream makes their responses, and neither a shared writer nor the stream's other answers wait for it.
// The session's mu guards it.
type archived struct {
	waiting []answer // bounded as all unanswered commands are
	working bool
	made    *madeResponse // the next is made only once this one has been taken
}

// madeResponse has its outcomes and its certificate.
type madeResponse struct {
	answers     []answer
	response    *tallyv1.SubmitStreamResponse
	certificate verify.Certificate
}

// setArchivedAside returns the other answers. The caller holds mu.
func (n *session) setArchivedAside(answers []answer) []answer {
	first := n.store.First()
	answers = slices.DeleteFunc(answers, func(a answer) bool {
		pruned := a.Err == nil && a.Index < first
		if pruned {
			n.archived.waiting = append(n.archived.waiting, a)
		}
		return pruned
	})
	if a := &n.archived; len(a.waiting) > 0 && !a.working && a.made == nil {
		count := min(len(a.waiting), maxOutcomes)
		go n.proveArchived(a.waiting[:count:count])
		a.waiting, a.working = a.waiting[count:], true
	}
	return answers
}

func (n *session) proveArchived(answers []answer) {
	made, r := &madeResponse{answers: answers}, new(reply)
	made.response = n.addOutcomes(r, answers, &made.certificate, false)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.archived.made, n.archived.working = made, false
	n.schedule()
}
