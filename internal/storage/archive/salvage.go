package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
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
		if err := s.load(ctx, s.pack, part); err != nil {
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
	if t, err := s.archive.table(ctx, pack); err == nil { // A listing may lag.
		for _, name := range s.archive.unlisted(pack, t.parts, names) {
			names = append(names, path.Base(name))
		}
	} else if !unusable(err) {
		return err
	}
	parts := map[verify.Hash]string{}
	for _, name := range names {
		if name == head || !strings.HasPrefix(name, strings.TrimSuffix(head, "head")) {
			continue
		}
		if err := s.load(ctx, pack, folder+name); err != nil {
			return err
		}
		for leaf := range s.entries {
			parts[leaf] = s.part
		}
	}
	s.pack, s.parts = pack, parts
	return nil
}

func (s *Salvage) load(ctx context.Context, pack uint64, part string) error {
	raw, err := s.archive.objects.Get(ctx, part, 0, partSize+maxRecord)
	if err != nil && !lost(err) { // A read error may pass, and what is not found now is given up for good.
		return fmt.Errorf("searching %s for attachments (remove it only if it can never be read again): %w", part, err)
	}
	s.part, s.entries = part, map[verify.Hash]verify.Entry{}
	// In a damaged part any length may be false, so none is followed.
	intact := part == s.archive.partName(pack, sha256.Sum256(raw))
	for len(raw) > 0 {
		if intact {
			r := wire.NewReader(raw)
			r.Raw(int(r.U32() &^ stamped))
			raw = r.Rest()
		} else if at := bytes.IndexByte(raw, fullForm); at >= 0 {
			raw = raw[at:]
		} else {
			break
		}
		size := s.keep(raw)
		if intact = intact && size > 0; !intact {
			size = min(1, len(raw))
		}
		raw = raw[size:]
	}
	return nil
}

// fullForm is the first byte of an entry that is not thin.
var fullForm = verify.Entry{}.Append(nil)[0]

// keep notes the entry that raw starts with, and returns its size, or 0 if there is none.
func (s *Salvage) keep(raw []byte) int {
	size, err := verify.EntrySize(raw)
	if err != nil {
		return 0
	}
	if e, err := verify.ParseEntry(raw[:size]); err == nil && len(e.Attachment) > 0 {
		s.entries[e.Leaf()] = e
	}
	return size
}
