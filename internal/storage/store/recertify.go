package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// certifyEvery is the bytes of entries between the certificates that a mended file gets back.
const certifyEvery = 1 << 20

// recertifier puts certificates back into a file whose entries have been mended. A peer can use a range only up to a certificate.
// Each goes where a lost block record lay, as one with no entries, which is shorter.
type recertifier struct {
	store    *Store
	start    Position
	bytes    int // since the last certificate that can be read
	failures int // in a row
}

// tile goes through tile n of level 0. It gives up when no peer helps, since the entries are safe without it.
func (c *recertifier) tile(n uint64) {
	s, v := c.store, c.store.view.Load()
	r := s.log.reader()
	defer r.close()
	_ = s.eachTile(v, max(n*tileWidth, v.first()), min((n+1)*tileWidth, v.size), func(_ *tile, first uint64, slots []slot) error {
		for i, entry := range slots {
			c.bytes += int(entry.bytes.length)
			if entry.ends < c.start || entry.ends >= c.start+s.log.length || entry.ends == 0 || c.bytes < min(certifyEvery, int(s.log.length/4)) {
				continue
			}
			_, err := r.block(entry.ends)
			if errors.Is(err, ErrDamaged) && c.failures < maxCertifyFailures {
				err = c.restore(r, v, first+uint64(i)+1, entry)
			}
			if err == nil {
				c.bytes, c.failures = 0, 0
			}
		}
		return nil
	})
}

// maxCertifyFailures allows for a peer whose blocks end at other places.
const maxCertifyFailures = 64

func (c *recertifier) restore(r *reader, v *view, size uint64, last slot) error {
	s := c.store
	ctx, cancel := context.WithTimeout(s.fetching, fetchTimeout)
	defer cancel()
	certificate, order, err := s.options.FetchEnding(ctx, size)
	if c.failures++; err != nil {
		c.failures += maxCertifyFailures / fetchAttempts
		return err
	}
	history, historyErr := verify.NewHistory(s.options.Genesis, v.handovers...)
	root, rootErr := s.Root(EntryTree, 0, size)
	if err := errors.Join(historyErr, rootErr); err != nil {
		return err
	}
	if certificate.Size != size || certificate.Root != root || certificate.Epoch != last.epoch || certificate.Chain != sha256.Sum256(order) {
		return fmt.Errorf("a peer's certificate is not of the first %d entries", size)
	}
	if err := history.CheckSignatures(certificate); err != nil {
		return err
	}
	data := blockRecord{first: size, ending: Ending{certificate, order}}.encode()
	header := encodeHeader(kindBlock, extent{last.ends, uint32(len(data))}, checksum(data))
	there := make([]byte, headerSize+len(data))
	if err := r.read(there, last.ends-headerSize); err != nil || slices.Max(there) > 0 {
		return errors.Join(errors.New("its place is not empty"), err)
	}
	return s.repairs.patch(s.log, piece{last.ends - headerSize, slices.Concat(header[:], data)})
}
