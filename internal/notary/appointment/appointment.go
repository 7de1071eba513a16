// Package appointment decides which notary a voter calls.
//
// A voter's first notary is in its settings. An operator can appoint another while it runs, even if the log stands still.
// The newest appointment is kept in the data folder and in the log, so the voter finds it again if either goes back.
// Nothing dismisses a notary without appointing another.
//
// None of this bears on safety: a notary vouches only for the keys that were made under it.
package appointment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	version  = 1
	fileName = "notary"
)

// appointment is the value of a [verify.FactNotary] under its voter's name, and the contents of the file.
type appointment struct {
	Version int `json:"version"`
	// Number orders one voter's appointments. It is zero for none.
	Number  int64  `json:"number"`
	Address string `json:"address"`
	// Setting is what the voter's settings said then. If they say something else now, somebody has edited them since.
	Setting string `json:"setting,omitempty"`
}

// parse takes what it cannot read for no appointment. The other copy then stands, or else the settings.
func parse(raw []byte) (a appointment) {
	if json.Unmarshal(raw, &a) != nil || a.Version != version {
		return appointment{}
	}
	return a
}

func (a appointment) encode() []byte {
	raw, _ := json.Marshal(a) // Strings and numbers always encode.
	return raw
}

// Logged returns the addresses of the notaries that the log lists, by their voters' names.
func Logged(facts *state.Facts) map[string]string {
	addresses := map[string]string{}
	for row := range facts.Of(verify.FactNotary) {
		addresses[row.Key] = parse(row.Value).Address
	}
	return addresses
}

// Book holds one voter's newest appointment. One that its settings do not give is durable before it shows. It is not safe for concurrent use.
type Book struct {
	fs                   disk.FS
	path, voter, setting string
	newest               appointment
}

// Open reads the appointment in a voter's data folder. The setting is the address in its settings, if they have one.
func Open(fsys disk.FS, dir, voter, setting string) (*Book, error) {
	b := &Book{fs: fsys, path: filepath.Join(dir, fileName), voter: voter, setting: setting}
	raw, err := disk.ReadFile(fsys, b.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored := parse(raw); stored.Number > 0 {
		b.newest = b.underSetting(stored)
	}
	return b, nil
}

// HeedSetting makes the notary in the settings the voter's first. It waits for this call, since not every cluster can have notaries.
func (b *Book) HeedSetting() {
	b.newest = b.underSetting(b.newest)
}

// underSetting lets an edit of the settings override an appointment. That needs no write, since it comes out the same at each start.
func (b *Book) underSetting(a appointment) appointment {
	if b.setting == "" || b.setting == a.Setting {
		return a
	}
	return appointment{version, a.Number + 1, b.setting, b.setting}
}

// Address returns the notary's address, or "" if the voter has none.
func (b *Book) Address() string { return b.newest.Address }

// Appoint makes the notary at an address the voter's.
func (b *Book) Appoint(address string, now time.Time) error {
	// The clock puts it after the appointments in a stretch of the log that this voter has yet to copy.
	return b.replace(appointment{version, max(b.newest.Number+1, now.UnixMilli()), address, b.setting})
}

// Reconcile takes up a newer appointment from the log. It returns the change that the log needs, if it has an older one.
func (b *Book) Reconcile(facts *state.Facts) ([]verify.Change, error) {
	row := facts.Get(verify.FactNotary, b.voter)
	logged := parse(row.Value)
	a := b.newest
	if logged.Number > a.Number {
		a = b.underSetting(logged)
		if err := b.replace(a); err != nil {
			return nil, err
		}
	}
	if a == logged {
		return nil, nil
	}
	return []verify.Change{row.Set(a.encode())}, nil
}

func (b *Book) replace(a appointment) error {
	if err := disk.WriteFile(b.fs, b.path, a.encode()); err != nil {
		return fmt.Errorf("noting the notary's address: %w", err)
	}
	b.newest = a
	return nil
}
