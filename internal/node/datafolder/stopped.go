package datafolder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/node/archivist"
	"tally/internal/node/config"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// ErrArchiveUnknown means that nothing says where a stopped node's archive is.
var ErrArchiveUnknown = errors.New("the archive may lie on it, and its note of the archive's place cannot be read")

// Stopped is what a stopped node holds, open for reading.
type Stopped struct {
	retention.Holder
	Name       string
	Membership verify.Membership // the newest in its log

	lock io.Closer // nil on a read-only disk
}

// OpenStopped opens a node's log and archive, and keeps the node from starting until Close.
func OpenStopped(settings config.Node, genesis verify.Genesis) (_ *Stopped, err error) {
	own, unread := pki.ReadCertificate(settings.Credential) // It may have been revoked, or have expired.
	dial, noProxy := transport.Proxy(settings.Proxy)
	if err := errors.Join(unread, noProxy); err != nil {
		return nil, err
	}
	s := &Stopped{Holder: retention.Holder{Places: archivist.Places, Journal: voter.BeyondLog}, Name: own.Subject.CommonName}
	if s.Log, err = store.Open(store.Options{Dir: settings.Data, Genesis: genesis, ReadOnly: true}); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	// A disk that is mounted read-only cannot be locked, and no node runs on it.
	if lock, err := store.Lock(disk.OS{}, settings.Data); errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%[1]s is running; stop it, or ask it with: tally release %[1]s", s.Name)
	} else if err == nil {
		s.lock = lock
	}
	history, err := verify.NewHistory(genesis, s.Log.Handovers()...)
	if err != nil {
		return nil, err
	}
	s.Membership = history.Membership()
	s.NeedsArchive = settings.Archive != "" || slices.ContainsFunc(history.Eras(), func(era verify.Era) bool {
		_, seated := era.Membership.SeatOf(s.Name)
		return seated
	})
	noted, err := archivist.Noted(disk.OS{}, settings.Data)
	if err != nil && settings.Archive == "" {
		return nil, fmt.Errorf(`keep the disk of %s: %w; set "archive" in its node.json: %w`, s.Name, ErrArchiveUnknown, err)
	}
	if place := cmp.Or(settings.Archive, noted); place != "" {
		s.Archive, s.NoArchive = archive.OpenVia(place, genesis, dial)
	}
	return s, nil
}

// Close lets the node start again.
func (s *Stopped) Close() {
	if s.lock != nil {
		_ = s.lock.Close() // The lock ends with the process anyway.
	}
	_ = s.Log.Close() // It was only read.
}
