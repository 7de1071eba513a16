package archive

import (
	"context"
	"fmt"
	"path"
	"strings"

	"tally/internal/base/wire"
	"tally/verify"
)

// Salvage finds the attachments of thin entries. An entry's leaf proves them, so it needs no head or seal, and passes over damage.
// It holds one part at a time, and is quick for entries in order.
type Salvage struct {
	archive *Archive
	pack    uint64
	parts   map[verify.Hash]string // by leaf, for all of that pack
	part    string
	entries map[verify.Hash]verify.Entry // of that part
}

// Salvage begins a search, which may not see objects that are written later.
func (a *Archive) Salvage() *Salvage { return &Salvage{archive: a} }

// Complete returns the entry at an index with its attachment, or as it is if the archive has no sound copy.
func (s *Salvage) Complete(ctx context.Context, index uint64, e verify.Entry) (verify.Entry, error) {
	if e.Withheld == nil {
		return e, nil
	}
	if pack := index / PackSize; s.parts == nil || pack != s.pack {
		if err := s.survey(ctx, pack); err != nil {
			return e, err
		}
	}
	leaf := e.Leaf()
	if part, found := s.parts[leaf]; found && part != s.part {
		if err := s.load(ctx, part); err != nil {
			return e, err
		}
	}
	if whole, found := s.entries[leaf]; found {
		return whole, nil
	}
	return e, nil
}

// survey reads every part of a pack, also those that its head does not name.
func (s *Salvage) survey(ctx context.Context, pack uint64) error {
	folder, head := path.Split(s.archive.headName(pack))
	names, err := s.archive.objects.List(ctx, path.Clean(folder))
	if err != nil {
		return err
	}
	parts := map[verify.Hash]string{}
	for _, name := range names {
		if name == head || !strings.HasPrefix(name, strings.TrimSuffix(head, "head")) {
			continue
		}
		if err := s.load(ctx, folder+name); err != nil {
			return err
		}
		for leaf := range s.entries {
			parts[leaf] = s.part
		}
	}
	s.pack, s.parts = pack, parts
	return nil
}

func (s *Salvage) load(ctx context.Context, part string) error {
	raw, err := s.archive.objects.Get(ctx, part, 0, partSize+maxRecord)
	if err != nil && !lost(err) { // A read error may pass, and what is not found now is given up for good.
		return fmt.Errorf("searching %s for attachments (remove it only if it can never be read again): %w", part, err)
	}
	s.part, s.entries = part, map[verify.Hash]verify.Entry{}
	for len(raw) > 0 {
		e, rest, sound := nextEntry(raw)
		if !sound {
			rest = raw[1:]
		} else if len(e.Attachment) > 0 {
			s.entries[e.Leaf()] = e
		}
		raw = rest
	}
	return nil
}

// nextEntry decodes the record that raw starts with.
func nextEntry(raw []byte) (e verify.Entry, rest []byte, sound bool) {
	r := wire.NewReader(raw)
	r.Raw(int(r.U32() &^ stamped))
	rest = r.Rest()
	size, err := verify.EntrySize(rest)
	if r.Err() != nil || err != nil {
		return e, nil, false
	}
	e, err = verify.ParseEntry(rest[:size])
	return e, rest[size:], err == nil
}
