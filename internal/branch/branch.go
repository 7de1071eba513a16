// Package branch keeps one owner's accounts and movements near their readers, with only a viewer's credential.
//
// It follows the owner's chain from any node (follow.go), fetches whatever history it lacks (backfill.go),
// and answers the ledger's reads from its own books (reads.go). It stores nothing that package client has not proved,
// and copies everything again if its disk does not give that back (keep.go).
package branch

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tally/client"
	"tally/internal/branch/books"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// Config describes a branch.
type Config struct {
	// Cluster has the owner's credential, and the nodes to follow.
	Cluster  client.Config
	Data     string
	Listener net.Listener
	// NoMemos keeps only the size and hash of each memo. With memos of 1 KB it saves five sixths of the line and the disk.
	// It is off because histories and statements then lack them. Turn it on for a thin line. See journal/branches.md.
	NoMemos bool
	// TrustDisk answers after a start without first reaching the voters, which gains reads through a restart while the line is down.
	// It is off because a branch whose disk was restored then shows less than it has shown before.
	// Turn it on where the folder is never restored or copied. See journal/branches.md.
	TrustDisk bool
	Logger    *slog.Logger
}

type branch struct {
	Config
	owner  string
	reader *client.Reader
	books  *books.Books
	age    age

	// floor is the least index that it may show. Whatever any earlier run has shown was saved before this run's first barrier.
	floor    atomic.Uint64
	raising  sync.Mutex                    // so that an older barrier never replaces a newer
	changed  atomic.Pointer[chan struct{}] // closed when the books or the floor have moved
	problem  atomic.Pointer[error]         // why it last failed to follow, until it has an update again
	warnings rate.Sometimes
	gaps     chan struct{} // says that histories may now be worth another try
}

// Run runs a branch until ctx ends or its disk fails. It closes the listener.
func Run(ctx context.Context, config Config) (err error) {
	defer func() { _ = config.Listener.Close() }()
	id := config.Cluster.Credentials.Identity()
	if err := id.Require(pki.OfOwner); err != nil {
		return err
	}
	b := &branch{Config: config, owner: verify.Owner(id.Name), gaps: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: time.Minute}}
	if b.books, err = books.Open(config.Data, b.owner, config.Cluster.Trust); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.books.Close()) }()
	b.Cluster.Branches, b.Cluster.Unproved, b.Cluster.Unconfirmed = nil, false, nil
	if b.reader, err = client.NewReader(b.Cluster); err != nil {
		return err
	}
	defer b.reader.Close()
	b.changed.Store(new(make(chan struct{})))
	tasks, ctx := errgroup.WithContext(ctx)
	if !config.TrustDisk {
		b.floor.Store(math.MaxUint64)
	}
	review := b.judgeCallers(ctx)
	tasks.Go(func() error { review(); return nil })
	tasks.Go(func() error { return b.getReady(ctx) })
	tasks.Go(func() error { return b.keep(ctx) })
	tasks.Go(func() error { return b.serve(ctx) })
	return tasks.Wait()
}

func (b *branch) announce() { close(*b.changed.Swap(new(make(chan struct{})))) }
