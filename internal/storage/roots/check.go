package roots

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

// CheckFile reports whether one of the Files has a record that fails its checksum, of the packs before some number. Zeros are no record.
func (f Files) CheckFile(name string, packs uint64) (damaged bool, _ error) {
	raw, err := disk.ReadFile(f.FS, filepath.Join(f.Dir, name))
	if err != nil {
		return false, err
	}
	if name == holesName {
		for r := wire.NewReader(raw); r.Len() > 0 && !damaged; {
			_, sound := ParseRecord(Subtree{int(r.U8()), r.U64()}, r.Raw(RecordSize))
			damaged = !sound
		}
		return damaged, nil
	}
	height, err := strconv.Atoi(strings.TrimPrefix(name, namePrefix))
	if err != nil {
		return false, fmt.Errorf("%s is no file of roots: %w", name, err)
	}
	s, none := Subtree{Height: height}, make([]byte, RecordSize)
	for record := range slices.Chunk(raw, RecordSize) {
		if _, sound := ParseRecord(s, record); !sound && s.End() <= packs && !bytes.HasPrefix(none, record) {
			return true, nil
		}
		s = s.After(1)
	}
	return false, nil
}

// Lacks lists the subtrees below some trees whose packs' roots the Files do not prove, but for those that no source had when they were filled.
func (f Files) Lacks(ctx context.Context, entries, results verify.Frontier) ([]Subtree, error) {
	known, unread := f.holes()
	if unread != nil {
		return nil, unread
	}
	holes, err := (&Filler{Files: f, dry: true}).Fill(ctx, entries, results, nil)
	return slices.DeleteFunc(holes, func(s Subtree) bool {
		_, noted := known[s]
		return noted
	}), err
}
