package appointment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tally/internal/notary"
	"tally/internal/storage/disk"
)

const identityFile = "notary-name"

// ErrStranger means that another notary than the appointed one is at its address. The voter takes that as silence.
var ErrStranger = errors.New("is not this voter's notary")

// Identity is who an appointed notary is. An address proves nothing, and a stranger's "unknown" would cost the voter its key,
// and the record that could show that its disk has gone back. It is not safe for concurrent use, but is apart from its Book.
type Identity struct {
	fs   disk.FS
	path string

	number  int64
	address string
	name    string // in its certificate, or "" until that is learned
}

// Vet fails unless a request may go to the notary that has answered at the address. That is the one which keeps the request's record,
// or else the one of the appointed name, which may have been reset. A voter that knows no name takes any that is not another's.
func (id *Identity) Vet(name string, i notary.Introduction, r notary.Request) error {
	keeps := i.Notary == r.Binding.Notary
	switch {
	case keeps && id.name == "":
		id.name = name
		_ = id.save() // A full disk must not silence the notary. The next start learns the name again.
	case keeps, name == id.name:
	case id.name != "":
		return fmt.Errorf("%s answers at %s, and %w, which is %s", name, id.address, ErrStranger, id.name)
	case i.Taken:
		return fmt.Errorf("%s answers at %s, and %w, since it serves another", name, id.address, ErrStranger)
	}
	return nil
}

func (id *Identity) isOf(a appointment) bool { return id.number == a.number && id.address == a.address }

func (b *Book) identity(a appointment, name string) *Identity {
	return &Identity{b.fs, filepath.Join(filepath.Dir(b.path), identityFile), a.number, a.address, name}
}

// readIdentity takes a damaged file for none.
func (b *Book) readIdentity() error {
	id := b.identity(appointment{}, "")
	raw, err := disk.ReadFile(id.fs, id.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if named := parse(raw); named.number > 0 {
		b.notary = b.identity(named, named.setting)
	}
	return nil
}

// save uses the form of an appointment, with the name in place of the setting.
func (id *Identity) save() error {
	return disk.WriteFile(id.fs, id.path, appointment{id.number, id.address, id.name}.encode())
}
