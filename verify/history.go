package verify

import (
	"fmt"
	"slices"
	"sort"

	"tally/internal/base/wire"
)

// Handover proves one membership change: the old membership's certificate of the tail
// whose last entry installs the new one.
type Handover struct {
	Membership  Membership  `json:"membership"`
	Certificate Certificate `json:"certificate"`
	Proof       []Hash      `json:"proof"`
}

// Append appends the handover's binary form.
func (h Handover) Append(dst []byte) []byte {
	w := wire.Writer(h.Certificate.Append(dst))
	w.Bytes(h.Membership.Append(nil))
	w.U32(uint32(len(h.Proof)))
	for _, p := range h.Proof {
		w.Raw(p[:])
	}
	return w
}

// ParseHandover decodes what Append wrote.
func ParseHandover(raw []byte) (h Handover, err error) {
	r := wire.NewReader(raw)
	certificate, membership := r.Raw(CertificateSize), r.Bytes()
	h.Proof = make([]Hash, r.Count(len(Hash{})))
	for i := range h.Proof {
		r.Fill(h.Proof[i][:])
	}
	if err = r.Done(); err != nil {
		return h, err
	}
	if h.Certificate, err = ParseCertificate(certificate); err != nil {
		return h, err
	}
	h.Membership, err = ParseMembership(membership)
	return h, err
}

// History is every membership from the genesis to the newest one seen. It never changes:
// Advance returns a longer one.
type History struct {
	genesis   Genesis
	eras      []Era // by epoch
	handovers []Handover
}

// NewHistory starts from a genesis, and advances through any handovers.
func NewHistory(g Genesis, handovers ...Handover) (*History, error) {
	if err := g.Check(); err != nil {
		return nil, err
	}
	return (&History{genesis: g, eras: g.eras()}).Advance(handovers...)
}

// Genesis is the trust anchor.
func (h *History) Genesis() Genesis { return h.genesis }

// Cluster is the cluster's id.
func (h *History) Cluster() ClusterID { return h.newest().Cluster }

// Membership is the newest membership.
func (h *History) Membership() Membership { return h.newest().Membership }

// Eras returns every membership, by epoch.
func (h *History) Eras() []Era { return slices.Clone(h.eras) }

// Handovers returns the proofs of the changes since the genesis, oldest first.
func (h *History) Handovers() []Handover { return slices.Clone(h.handovers) }

// Descends reports whether this cluster is the one named, or a successor of it.
func (h *History) Descends(from ClusterID) bool {
	return h.Cluster() == from || slices.ContainsFunc(h.eras, func(e Era) bool { return e.Cluster == from })
}

func (h *History) newest() Era { return h.eras[len(h.eras)-1] }

// eraAt returns the era that certifies the entry at index.
func (h *History) eraAt(index uint64) Era {
	return h.eras[sort.Search(len(h.eras), func(i int) bool { return h.eras[i].Start > index })-1]
}

// Advance follows membership changes (R8). It passes over ones that it knows already.
func (h *History) Advance(handovers ...Handover) (*History, error) {
	next := &History{h.genesis, slices.Clone(h.eras), slices.Clone(h.handovers)}
	for _, o := range handovers {
		if err := next.add(o); err != nil {
			return nil, fmt.Errorf("handover to epoch %d: %w", o.Membership.Epoch, err)
		}
	}
	return next, nil
}

func (h *History) add(o Handover) error {
	c := o.Certificate
	if o.Membership.Epoch <= h.Membership().Epoch {
		known := h.eras[o.Membership.Epoch]
		own := int(o.Membership.Epoch) - (len(h.eras) - len(h.handovers)) // negative if the genesis lists the epoch
		if known.Membership != o.Membership || known.Start != c.Size || own >= 0 && h.handovers[own].Certificate.Root != c.Root {
			return fmt.Errorf("%w: it differs from the known one", ErrMembership)
		}
		return nil
	}
	if err := h.Membership().CheckNext(o.Membership); err != nil {
		return err
	}
	if err := h.Check(c); err != nil {
		return err
	}
	if c.Size == h.newest().Start {
		return fmt.Errorf("%w: its entry lies before epoch %d", ErrMembership, c.Epoch)
	}
	if err := CheckInclusion(o.Membership.Entry().Leaf(), c.Size-1, o.Proof, c.Size, c.Root); err != nil {
		return err
	}
	h.eras = append(h.eras, Era{c.Cluster, c.Size, o.Membership})
	h.handovers = append(h.handovers, o)
	return nil
}

// Check accepts a certificate of the newest membership, and the one that handed over to it. In a successor
// that may be one of the log from which entries were carried over.
// Any other gives ErrUnknownEpoch or ErrOldEpoch.
func (h *History) Check(c Certificate) error {
	if err := h.CheckSignatures(c); err != nil {
		return err
	}
	if c.Epoch == h.Membership().Epoch || c.Tail == h.boundary() || h.carriesFrom(c.Tail) {
		return nil
	}
	return fmt.Errorf("%w: epoch %d has given way to epoch %d", ErrOldEpoch, c.Epoch, h.Membership().Epoch)
}

// boundary is the tail that the newest membership continues from.
func (h *History) boundary() Tail {
	if n := len(h.handovers); n > 0 {
		return h.handovers[n-1].Certificate.Tail
	}
	if h.genesis.Base != nil {
		return h.genesis.Base.Certificate.Tail
	}
	return Tail{}
}

// CheckPrefix accepts a certificate of any known epoch, given a consistency proof from it to
// a certificate that Check accepts (R8).
func (h *History) CheckPrefix(c Certificate, proof []Hash, later Certificate) error {
	if err := h.CheckSignatures(c); err != nil {
		return err
	}
	if err := h.Check(later); err != nil {
		return err
	}
	return CheckConsistency(c.Size, c.Root, proof, later.Size, later.Root)
}

// CheckSignatures checks that two seats of a known epoch signed c, inside that epoch's range
// of indexes, or before it if that is a founding's. That makes c evidence of what they signed. To believe it, use Check or CheckPrefix.
func (h *History) CheckSignatures(c Certificate) error {
	newest := h.Membership().Epoch
	if c.Epoch > newest {
		if c.Cluster != h.Cluster() {
			return c.check(h.Cluster(), h.Membership())
		}
		return fmt.Errorf("%w: %d, and the newest known is %d", ErrUnknownEpoch, c.Epoch, newest)
	}
	era := h.eras[c.Epoch]
	if err := c.check(era.Cluster, era.Membership); err != nil {
		return err
	}
	if c.Size < era.Start && !c.Cluster.Carried() || c.Epoch < newest && c.Size > h.eras[c.Epoch+1].Start {
		return fmt.Errorf("%w: size %d lies outside epoch %d", ErrSignature, c.Size, c.Epoch)
	}
	return nil
}

// Receipt proves that an entry is saved at an index.
type Receipt struct {
	Index       uint64      `json:"index"`
	Certificate Certificate `json:"certificate"`
	Proof       []Hash      `json:"proof"`
}

// Covers checks only the proof, for callers that have already checked the same certificate.
func (r Receipt) Covers(leaf Hash) error {
	return CheckInclusion(leaf, r.Index, r.Proof, r.Certificate.Size, r.Certificate.Root)
}

// CheckReceipt checks that the entry with this leaf hash is saved where the receipt says.
func (h *History) CheckReceipt(r Receipt, leaf Hash) error {
	if err := h.Check(r.Certificate); err != nil {
		return err
	}
	return r.Covers(leaf)
}
