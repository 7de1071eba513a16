package enrolment

import (
	"crypto/x509"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/verify"
)

// callers are the certificates that this node has let in, and that are still valid.
type callers struct {
	mu   sync.RWMutex
	all  map[string]*caller // by what their CA has signed
	news chan struct{}      // one has been added
}

func newCallers() callers { return callers{all: map[string]*caller{}, news: make(chan struct{}, 1)} }

type caller struct {
	certificate *x509.Certificate
	claim       enrol.Claim
	since       time.Time
	verdict     atomic.Pointer[verdict]
}

// verdict holds for as long as its grounds stay the same.
type verdict struct {
	grounds
	standing   enrol.Standing
	replacedAt int64 // see [enrol.Former]
	early      bool  // this node's log lacks the row so far, so it cannot vouch for its commands
	replaces   bool  // the row still has keys that this one's use ends
}

type grounds struct {
	own, row, trust uint64 // the indexes at which those last changed
	listing         bool
}

// find returns the caller with a certificate, or a new one.
func (c *callers) find(certificate *x509.Certificate) (_ *caller, known bool) {
	c.mu.RLock()
	found := c.all[string(certificate.RawTBSCertificate)]
	c.mu.RUnlock()
	if found != nil {
		return found, true
	}
	return &caller{certificate: certificate, claim: enrol.ClaimOf(certificate), since: time.Now()}, false
}

func (c *callers) add(newcomer *caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all[string(newcomer.certificate.RawTBSCertificate)] = newcomer
	select {
	case c.news <- struct{}{}:
	default:
	}
}

func (c *callers) remove(old *caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.all, string(old.certificate.RawTBSCertificate))
}

func (c *callers) list() []*caller {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Values(c.all))
}

// listing also holds before the first entry of a cluster that lists its keys from that entry on.
func (s *Service) listing(facts *state.Facts) bool {
	return facts.Listing() || !facts.Switched() && s.Keeper.Genesis.BirthRules() >= verify.FifthRules
}

// judge is [enrol.Judge] on the newest that this node knows. It waits for nothing, and is cheap while that stays the same.
func (s *Service) judge(c *caller) *verdict {
	facts := s.Replica.Facts()
	own := facts.Get(verify.FactHolder, c.claim.Name)
	row := s.Keeper.Newest(own)
	now := grounds{own.Index, row.Index, facts.Changed(verify.FactTrust), s.listing(facts)}
	if v := c.verdict.Load(); v != nil && v.grounds == now {
		return v
	}
	s.learn(facts)
	holder, _ := enrol.ParseHolder(row)
	v := &verdict{grounds: now, standing: enrol.Judge(c.claim, row, s.credentials.Trust().Revoked, now.listing), replacedAt: holder.ReplacedAt(c.claim.Fingerprint)}
	_, v.replaces = holder.AfterUse(c.claim.Key, 0)
	v.early = v.standing == enrol.Listed && holder.Doubt != nil && own.Index < row.Index
	c.verdict.Store(v)
	return v
}

// Standing is that of a caller who has passed a handshake. For a replaced key it also gives the log's time of that.
func (s *Service) Standing(certificate *x509.Certificate) (_ enrol.Standing, replacedAt int64) {
	c, _ := s.callers.find(certificate)
	v := s.judge(c)
	if v.early {
		return enrol.Applicant, 0
	}
	return v.standing, v.replacedAt
}

// letsIn decides a handshake, whose certificate a trusted CA has signed.
func (s *Service) letsIn(certificate *x509.Certificate) bool {
	c, known := s.callers.find(certificate)
	if s.judge(c).standing == enrol.Unlisted {
		if certificate.Equal(s.credentials.Certificate()) {
			return true
		}
		s.Keeper.AskForRow(certificate)
	}
	if !s.judge(c).standing.MayConnect() {
		if id, err := pki.IdentityOf(certificate); err == nil && s.Unlisted != nil {
			s.Unlisted(id)
		}
		return false
	}
	if !known {
		s.callers.add(c)
	}
	return true
}

// unlistedCallers are those that the first list would shut out, unless it has them.
func (s *Service) unlistedCallers() (certificates [][]byte) {
	facts, trust := s.Replica.Facts(), s.credentials.Trust()
	own, _ := s.callers.find(s.credentials.Certificate())
	for _, c := range append(s.callers.list(), own) {
		if !enrol.Lists(facts.Get(verify.FactHolder, c.claim.Name), c.claim.Fingerprint) && !trust.Revoked.Covers(c.certificate) {
			certificates = append(certificates, c.certificate.Raw)
		}
	}
	return certificates
}
