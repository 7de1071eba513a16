// Package appointment decides which notary a voter calls.
//
// The log says which notary a voter has, and its settings only name the first. An operator can appoint another while it runs,
// even if the log stands still. The newest appointment is kept in the data folder too, so the voter finds it again if either goes back.
// Nothing dismisses a notary without appointing another.
package appointment

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"time"

	"tally/internal/base/wire"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	version  = 1
	fileName = "notary"
	// turnKey is a row that the fifth release wrote, and that names no voter.
	turnKey = ""
)

// appointment is the value of a [verify.FactNotary] under its voter's name, and the contents of the file.
type appointment struct {
	number  int64 // orders one voter's appointments, and is zero for none
	address string
	// setting is what the voter's settings said then. Only the fifth release reads it.
	setting string
}

// parse takes what it cannot read for no appointment. The other copy then stands, or else the settings.
func parse(raw []byte) appointment {
	in := wire.NewReader(raw)
	in.Version("the appointment of a notary", version)
	a := appointment{in.I64(), in.Text(), in.Text()}
	if !bytes.Equal(raw, a.encode()) {
		return appointment{}
	}
	return a
}

func (a appointment) encode() []byte {
	w := wire.Writer{version}
	w.I64(a.number)
	w.Text(a.address)
	w.Text(a.setting)
	w.U32(crc32.ChecksumIEEE(w))
	return w
}

// Logged returns the addresses of the notaries that the log lists, by their voters' names.
func Logged(facts *state.Facts) map[string]string {
	addresses := map[string]string{}
	for row := range facts.Of(verify.FactNotary) {
		addresses[row.Key] = parse(row.Value).address
	}
	delete(addresses, turnKey)
	return addresses
}

// Book holds one voter's newest appointment. One that its settings do not give is durable before it shows. It is not safe for concurrent use.
type Book struct {
	fs                   disk.FS
	path, voter, setting string
	newest               appointment
	stored               bool // newest is more than the settings' word
	told                 bool // a peer has named newest
	notary               *Identity
	former               Former
}

// Open reads the appointment in a voter's data folder. The setting is the address in its settings, if they have one.
func Open(fsys disk.FS, dir, voter, setting string) (*Book, error) {
	b := &Book{fs: fsys, path: filepath.Join(dir, fileName), voter: voter, setting: setting}
	raw, err := disk.ReadFile(fsys, b.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored := parse(raw); stored.number > 0 {
		b.newest, b.stored = stored, true
	}
	return b, errors.Join(b.readIdentity(), b.readFormer())
}

// HeedSetting makes the notary in the settings the voter's, if it has none. It waits for this call, since not every cluster can have notaries.
func (b *Book) HeedSetting() {
	if b.newest.number == 0 && b.setting != "" {
		b.newest = appointment{1, b.setting, b.setting}
	}
}

// Address returns the notary's address, or "" if the voter has none.
func (b *Book) Address() string { return b.newest.address }

// Notary says who the appointed notary is, or is nil if the voter has none. It changes with each appointment.
func (b *Book) Notary() *Identity {
	if b.newest.number == 0 {
		return nil
	}
	if b.notary == nil || !b.notary.isOf(b.newest) {
		b.notary = b.identity(b.newest, "")
	}
	return b.notary
}

// Appoint makes the notary that has a name, at an address, the voter's.
func (b *Book) Appoint(address, name string, now time.Time) error {
	// The clock puts it after the appointments in a stretch of the log that this voter has yet to copy.
	a := appointment{max(b.newest.number+1, now.UnixMilli()), address, b.setting}
	if err := b.replace(a); err != nil {
		return err
	}
	b.notary = b.identity(a, name) // A crash here leaves a notary whose name is yet to be learned.
	return b.notary.save()
}

// Learn takes up the appointment in a peer's log, unless it is older. The fifth release logged an edit of the settings
// under the number of the last appointment, so two can tie.
func (b *Book) Learn(logged []byte) error {
	a := parse(logged)
	err := b.takeUp(a, true)
	b.told = b.told || a.number > 0 && a == b.newest
	return err
}

func (b *Book) takeUp(a appointment, winsTie bool) error {
	if a.number >= max(b.newest.number, 1) { // A voter logs an appointment only once it has left its former notary.
		if err := b.KeepFormer(Former{}); err != nil {
			return err
		}
	}
	tie := a.number == b.newest.number && a.address != b.newest.address
	if a.number > b.newest.number || a.number > 0 && (!b.stored || tie && winsTie) {
		return b.replace(a)
	}
	return nil
}

// Reconcile is Learn for the voter's own log. It returns the change that the log needs, if that has an older appointment.
// That log may be far behind, so it wins a tie only if the settings agree with it, and no peer has said otherwise.
func (b *Book) Reconcile(facts *state.Facts) ([]verify.Change, error) {
	row := facts.Get(verify.FactNotary, b.voter)
	a := parse(row.Value)
	if err := b.takeUp(a, a.address == b.setting && !b.told); err != nil || a == b.newest {
		return nil, err
	}
	return []verify.Change{row.Set(b.newest.encode())}, nil
}

func (b *Book) replace(a appointment) error {
	if err := disk.WriteFile(b.fs, b.path, a.encode()); err != nil {
		return fmt.Errorf("noting the notary's address: %w", err)
	}
	b.newest, b.stored = a, true
	return nil
}
