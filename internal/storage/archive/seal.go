package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"tally/internal/base/wire"
	"tally/internal/storage/archive/bucket"
	"tally/verify"
)

const (
	sealMagic   = "tally seal\n"
	maxSealSize = 64 << 20
)

// errForeignSeal is an intact seal of an unknown cluster. That may be a successor which has left this node behind.
var errForeignSeal = errors.New("it is of another cluster")

// Seal proves from the genesis that a prefix of the log is certified. Nodes hold different
// certificates, so their seals of one size differ, and any of them will do.
type Seal struct {
	Certificate verify.Certificate
	Consistency []verify.Hash     // from the prefix to the certificate
	Handovers   []verify.Handover // from the genesis to the certificate's epoch
}

// check proves the prefix, starting from what is known of the memberships, and returns what is known then.
func (s Seal) check(known *verify.History, prefix verify.Frontier) (*verify.History, error) {
	history, err := known.Advance(s.Handovers...)
	if err != nil {
		return nil, err
	}
	// Seals written before a membership change stay valid within their own epoch.
	if err := history.CheckSignatures(s.Certificate); err != nil {
		return nil, err
	}
	return history, verify.CheckConsistency(prefix.Size(), prefix.Root(), s.Consistency, s.Certificate.Size, s.Certificate.Root)
}

func (s Seal) encode() []byte {
	w := wire.Writer(sealMagic)
	w.U8(formatVersion)
	w = s.Certificate.Append(w)
	w.U32(uint32(len(s.Consistency)))
	for _, hash := range s.Consistency {
		w.Raw(hash[:])
	}
	for _, h := range s.Handovers {
		w.Bytes(h.Append(nil))
	}
	return closeSection(w)
}

func parseSeal(raw []byte) (s Seal, err error) {
	r := openSection(raw)
	readMagic(r, sealMagic)
	if s.Certificate, err = verify.ParseCertificate(r.Raw(verify.CertificateSize)); err != nil {
		r.Fail("%v", err)
	}
	for range r.Count(len(verify.Hash{})) {
		s.Consistency = append(s.Consistency, verify.Hash(r.Raw(len(verify.Hash{}))))
	}
	for r.Len() > 0 {
		h, err := verify.ParseHandover(r.Bytes())
		if err != nil {
			r.Fail("%v", err)
		}
		s.Handovers = append(s.Handovers, h)
	}
	return s, r.Done()
}

// readSeal returns the seal of a prefix, checked.
func (a *Archive) readSeal(ctx context.Context, known *verify.History, prefix verify.Frontier) (Seal, *verify.History, error) {
	name := a.name("seals", prefix.Size())
	raw, err := a.objects.Get(ctx, name, 0, maxSealSize)
	if err != nil {
		return Seal{}, nil, err
	}
	s, err := parseSeal(raw)
	if err == nil {
		if known, err = s.check(known, prefix); err != nil && !a.history.Descends(s.Certificate.Cluster) && !a.isPassedOver(s) {
			err = fmt.Errorf("%w: %w", errForeignSeal, err)
		}
	}
	if err != nil {
		return Seal{}, nil, damaged(name, err)
	}
	return s, known, nil
}

func (a *Archive) saveSeal(ctx context.Context, source Source, anchor Anchor) error {
	name := a.name("seals", anchor.Size())
	s, _, found := a.readSeal(ctx, a.history, anchor.Entries)
	if found == nil {
		return a.ensure(ctx, name, s.encode(), nil) // Its writer may not have made it durable yet.
	} else if !unusable(found) {
		return found
	}
	s, err := source.Seal(anchor.Size())
	if err != nil {
		return err
	}
	if _, err = s.check(a.history, anchor.Entries); err != nil {
		return fmt.Errorf("this node's own seal of size %d: %w", anchor.Size(), err)
	}
	if errors.Is(found, ErrMissing) {
		if err := a.write(ctx, a.objects.Create, name, s.encode()); !errors.Is(err, bucket.ErrExists) {
			return err
		}
		var theirs Seal
		if theirs, _, found = a.readSeal(ctx, a.history, anchor.Entries); found == nil {
			s = theirs
		}
	}
	if errors.Is(found, errForeignSeal) {
		return fmt.Errorf("%w in %s, which another cluster has sealed; if that is no successor which this node must join, move it away", ErrConflict, name)
	}
	return a.ensure(ctx, name, s.encode(), nil)
}

// Reseal seals the packs before a size again, which were saved before, if their seal is damaged or none covers them any more.
func (a *Archive) Reseal(ctx context.Context, source Source, size uint64) error {
	if err := a.checkSealSum(ctx, size); !unusable(err) {
		return err
	} else if errors.Is(err, ErrMissing) {
		if newest, err := a.Newest(ctx); err == nil && newest.Anchor.Size() >= size {
			return nil
		}
	}
	return a.sealAgain(ctx, source, size)
}

// ResealInTurn looks at one seal before a size, in the group of an index, and writes it again if it is damaged. A later seal covers
// the same packs, so one that is gone matters only before a gap, across which no later one may prove anything.
func (a *Archive) ResealInTurn(ctx context.Context, source Source, index, size uint64, gaps []Gap) error {
	names, err := a.objects.List(ctx, path.Dir(a.name("seals", index)))
	var sizes []uint64
	for _, name := range names {
		if sealed, stray := strconv.ParseUint(name, 10, 64); stray == nil && sealed%PackSize == 0 {
			sizes = append(sizes, sealed)
		}
	}
	for _, gap := range gaps {
		sizes = append(sizes, gap.First)
	}
	if sizes = slices.DeleteFunc(sizes, func(sealed uint64) bool { return sealed == 0 || sealed >= size }); err != nil || len(sizes) == 0 {
		return err
	}
	turn := a.packInTurn(sizes)
	if err := a.checkSealSum(ctx, turn); !unusable(err) {
		return err
	}
	return a.sealAgain(ctx, source, turn)
}

// checkSealSum finds damage, and leaves what is well formed but false, or of a later release, as evidence.
func (a *Archive) checkSealSum(ctx context.Context, size uint64) error {
	name := a.name("seals", size)
	raw, err := a.objects.Get(ctx, name, 0, maxSealSize)
	if err != nil {
		return err
	} else if err := openSection(raw).Err(); err != nil {
		return damaged(name, err)
	}
	return nil
}

func (a *Archive) sealAgain(ctx context.Context, source Source, size uint64) error {
	anchor, err := source.Anchor(size)
	if err != nil {
		return err
	}
	if _, err := a.confirm(ctx, anchor); unusable(err) { // A check reports that, unless the pack was given up.
		return nil
	} else if err != nil {
		return err
	}
	return a.saveSeal(ctx, source, anchor)
}
