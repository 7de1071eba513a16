package appointment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tally/internal/notary"
	"tally/internal/storage/disk"
)

const formerFile = "notary-former"

// Former is the notary that a voter goes on calling for one record, until the log lists a key under the appointed one.
// The zero Former is none.
type Former struct {
	Address, Name string
	Record        notary.RecordID
}

// Vet fails unless the notary that has answered at the address is this one.
func (f Former) Vet(name string, i notary.Introduction, r notary.Request) error {
	return (&Identity{address: f.Address, name: f.Name}).Vet(name, i, r)
}

// Former returns what KeepFormer last took.
func (b *Book) Former() Former { return b.former }

// KeepFormer comes before Appoint. A crash in between leaves one notary in both parts, until the log is read.
// The file has the form of an appointment, with the record and the name in place of the setting.
func (b *Book) KeepFormer(f Former) error {
	if f == b.former {
		return nil
	}
	if err := disk.WriteFile(b.fs, b.formerPath(), appointment{1, f.Address, string(f.Record[:]) + f.Name}.encode()); err != nil {
		return fmt.Errorf("noting the present notary: %w", err)
	}
	b.former = f
	return nil
}

func (b *Book) formerPath() string { return filepath.Join(filepath.Dir(b.path), formerFile) }

// readFormer takes a damaged file for none.
func (b *Book) readFormer() error {
	raw, err := disk.ReadFile(b.fs, b.formerPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	a := parse(raw)
	n := copy(b.former.Record[:], a.setting)
	b.former.Address, b.former.Name = a.address, a.setting[n:]
	return nil
}
