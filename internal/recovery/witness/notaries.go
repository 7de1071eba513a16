package witness

import (
	"errors"
	"fmt"
	"hash/crc32"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

// unprovedFile holds a certificate and its CRC-32. No backup holds it.
const unprovedFile = "keys/notarised"

func encodeUnproved(c verify.Certificate) []byte {
	w := wire.Writer(c.Append(nil))
	w.U32(crc32.ChecksumIEEE(w))
	return w
}

// readUnproved takes a damaged file for none, since the notaries are asked again.
func (g *Register) readUnproved() error {
	raw, err := disk.ReadFile(g.fs, g.path(unprovedFile))
	if err != nil && !disk.IsLost(err) {
		return fmt.Errorf("reading what notaries have shown this voter, which may veto its start: %w", err)
	}
	c, _ := verify.ParseCertificate(raw[:min(len(raw), verify.CertificateSize)]) // The comparison finds any fault.
	if string(raw) == string(encodeUnproved(c)) && c.Cluster == g.replica.Trust().History().Cluster() {
		g.unproved = c
	}
	return nil
}

// HearNotary keeps a notary's certificate that lies beyond the log, so that its veto outlasts that notary and this process.
// A notary has no handovers, so one of a later epoch cannot be verified. It is kept apart.
func (g *Register) HearNotary(c verify.Certificate) {
	view := g.replica.View()
	history := view.Trust.History()
	if kept, _ := g.Newest(); c == kept || c.Cluster != history.Cluster() || c.Cluster == view.Certificate.Cluster && !c.After(view.Certificate.Tail) {
		return
	}
	switch err := history.CheckSignatures(c); {
	case err == nil:
		g.keep(c, history)
	case errors.Is(err, verify.ErrUnknownEpoch):
		g.keeping.Lock()
		defer g.keeping.Unlock()
		if c.After(g.unproved.Tail) {
			g.unproved = c
			g.save(unprovedFile, encodeUnproved(c))
		}
	}
}

// Unproved is the newest certificate that could not be verified when a notary showed it, or zero.
func (g *Register) Unproved() verify.Certificate {
	g.keeping.Lock()
	defer g.keeping.Unlock()
	return g.unproved
}
