package successor

import (
	"fmt"

	"tally/verify"
)

// checkFits refuses the end of a log, with its changes of membership, that a history or one of its certificates contradicts.
func checkFits(h *verify.History, known verify.Certificate, handovers []verify.Handover, end verify.Certificate) error {
	if _, found := verify.Contradiction(known, end); found {
		return fmt.Errorf("the certificates of %d and %d entries cannot be of one log", end.Size, known.Size)
	}
	joint, err := h.Advance(handovers...)
	if err != nil {
		return err
	}
	return joint.CheckSignatures(end)
}

// contradicts reports whether c's file proves that the other's log is of another history.
func (c candidate) contradicts(other candidate) bool {
	handovers := other.trust.History().Handovers()
	if checkFits(c.trust.History(), *c.Certificate, handovers, *other.Certificate) != nil {
		return true
	}
	h := c.stretch
	return h != nil && h.First <= other.Size() && other.Size() <= h.last.Size && !h.continues(other.Size(), other.Certificate.Root)
}

// checkOneHistory leaves the choice between two histories to the operator.
func checkOneHistory(a, b candidate) error {
	if a.contradicts(b) || b.contradicts(a) {
		return fmt.Errorf("%w: %s has %d and %s has %d, of two histories; leave out the files of the one to give up", ErrWouldDrop, a.Name, a.Size(), b.Name, b.Size())
	}
	return nil
}
