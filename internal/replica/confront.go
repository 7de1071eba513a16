package replica

import (
	"tally/internal/storage/store"
	"tally/verify"
)

// ProvePrefix gives the log's root at an old size, and the consistency proof from there to a later size.
func (r *Replica) ProvePrefix(old, size uint64) (verify.Hash, []verify.Hash, error) {
	root, err := r.store.Root(store.EntryTree, 0, old)
	if err != nil {
		return verify.Hash{}, nil, err
	}
	proof, err := r.store.ProveConsistency(store.EntryTree, old, size)
	return root, proof, err
}

// Confront compares another node's certificate with the prefix. If the two cannot be of one history, it keeps the evidence
// and halts (R11). For a certificate that is the longer, root and proof are that node's ProvePrefix from this prefix's size.
func (r *Replica) Confront(c verify.Certificate, root verify.Hash, proof []verify.Hash) {
	r.writing.Lock()
	defer r.writing.Unlock()
	view := r.View()
	switch {
	case view.Trust.History().CheckSignatures(c) != nil:
	case c.Size <= view.Size:
		r.compare(c)
	case root != view.Certificate.Root && verify.CheckConsistency(view.Size, root, proof, c.Size, c.Root) == nil:
		r.convict(verify.Conflict{Shorter: view.Certificate, Longer: c, Root: root, Proof: proof})
	}
}
