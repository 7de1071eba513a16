package appointment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"tally/internal/notary"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	identityFile = "notary-name"
	guessMark    = "?" // comes before a guessed name in that file
)

// ErrStranger means that another notary than the appointed one is at its address. The voter takes that as silence.
var ErrStranger = errors.New("is not this voter's notary")

// Identity is who an appointed notary is. An address proves nothing, and a stranger's "unknown" would cost the voter its key,
// and the record that could show that its disk has gone back. It is safe for concurrent use, and is apart from its Book.
type Identity struct {
	mu   sync.Mutex // guards name and guessed
	fs   disk.FS
	path string

	number  int64
	address string
	name    string // in its certificate, or "" until that is learned
	guessed bool   // the name is only that of whoever answered when the voter needed a record
}

// Vet fails unless a request may go to the notary that has answered at the address. That is the one which keeps the request's record,
// or else the one of the appointed name, which may have been reset. A voter that knows no name takes any that is not another's.
// The address may have led astray just then, so that guess gives way to a notary which has served this voter.
func (id *Identity) Vet(name string, i notary.Introduction, r notary.Request) error {
	id.mu.Lock()
	defer id.mu.Unlock()
	keeps := i.Notary == r.Binding.Notary
	switch {
	case keeps && id.name == "":
		id.learn(name, false)
	case keeps, name == id.name:
	case id.name != "" && (!id.guessed || !i.Serves):
		return fmt.Errorf("%s answers at %s, and %w, which is %s", name, id.address, ErrStranger, id.name)
	case i.Taken:
		return fmt.Errorf("%s answers at %s, and %w, since it serves another", name, id.address, ErrStranger)
	case r.Opens():
		id.learn(name, true)
	}
	return nil
}

// Name is the one in the notary's certificate, or "" until that is learned.
func (id *Identity) Name() string {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.name
}

func (id *Identity) learn(name string, guessed bool) {
	id.name, id.guessed = name, guessed
	_ = id.save() // A full disk must not silence the notary. The next start learns the name again.
}

// Replaces reports that a voter's log lists an earlier appointment than this one.
func (id *Identity) Replaces(facts *state.Facts, voter string) bool {
	logged := parse(facts.Get(verify.FactNotary, voter).Value)
	return id.number > max(logged.number, 1) // The first is that of the settings.
}

func (id *Identity) isOf(a appointment) bool { return id.number == a.number && id.address == a.address }

func (b *Book) identity(a appointment, name string) *Identity {
	name, guessed := strings.CutPrefix(name, guessMark)
	return &Identity{fs: b.fs, path: filepath.Join(filepath.Dir(b.path), identityFile), number: a.number, address: a.address, name: name, guessed: guessed}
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
	name := id.name
	if id.guessed {
		name = guessMark + name
	}
	return disk.WriteFile(id.fs, id.path, appointment{id.number, id.address, name}.encode())
}
