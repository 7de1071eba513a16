package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

// Credentials is a TLS key and certificate with the authorities to trust. Its files are read again
// when they change, so they rotate with no restart. A client also learns the revocations and CAs that
// the cluster logs, and renews its certificate where the voters issue them, so their folder should be writable. Clients may share one.
type Credentials = pki.Credentials

// LoadCredentials reads a credential file and the cluster's CA file.
func LoadCredentials(credentialPath, caPath string) (*Credentials, error) {
	return pki.Load(credentialPath, caPath)
}

// Config says who a client is and where the cluster is.
type Config struct {
	// Trust is the cluster. Clients that share one check each certificate only once.
	Trust       *Trust
	Credentials *Credentials
	// Nodes are the host:port addresses to read from, best first. Empty means the voters.
	// If one of them is a voter that has left, the present voters are added.
	// A Client also asks them for the membership when it can reach no voter that it knows.
	Nodes []string
	// Branches are the addresses of the owner's own branches, which are asked before Nodes. A branch sends no proofs, so the reader takes
	// the word of whoever holds a valid key of that owner there, and [Verified] names it. At no other address is a branch believed.
	Branches []string
	// Alone keeps reads from turning to the voters when Nodes lack old entries or refuse, and keeps them to Branches if there are any. Voters still confirm what no proof covers.
	// It gains answers that are those nodes' own; no gain in speed was measured. It is off because a read then fails where a voter could have
	// served it. Turn it on, with Unproved, to check those nodes. See journal/bugs/reports-4.md.
	Alone bool
	// Unproved takes one node's word where a read would otherwise need a proof or two voters. [Verified] then names that node.
	// It gains the node's newest state, some milliseconds sooner, and queries that leave the voters alone. It is off because a lying or
	// faulty node is then believed. Turn it on where an answer is only shown, and nothing is paid on it. See journal/believing-an-answer.md.
	Unproved bool
	// Unconfirmed, if set, lets a read take a node's word only after it has got neither a proof nor two voters' answer.
	// It is told of each such word, perhaps from several goroutines. Nil fails the read with [ErrUnavailable].
	// It gains answers while no two voters are in reach, each after up to 5 s; how often that helps was not measured. It is off for the same
	// reason as Unproved. See journal/bugs/readers-2.md.
	Unconfirmed func(word string)
	// Dial opens every connection. Nil means plain TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// MaxPending is the most commands that may wait for a receipt. Zero means 65,536.
	// They may hold 64 MiB between them.
	MaxPending int
	// InOrder has commands reach the log in the order in which they were submitted, also when the leader changes or a voter fails.
	// One can still be overtaken if a voter runs an earlier release, and one that ends with an error holds up no others.
	// So a program that depends on the order must have its state machine check it.
	// It gains a pipeline that seldom has to go back. It is off because such a client does not return to a nearer voter that it has left.
	// Turn it on for one long sequence, such as a batch's lines. See journal/lines-in-order.md.
	InOrder bool
	// Patience is how long [Reader.Tail] and [Reader.Movements] go on while no node answers. Zero means ten seconds.
	// If it is over a minute, they also wait that long for a log that stands still.
	Patience time.Duration
}

// targets lists where reads go first.
func (c Config) targets() (listed []target) {
	for _, address := range c.Branches {
		listed = append(listed, target{address: address, branch: true})
	}
	if c.Alone && len(listed) > 0 {
		return listed
	}
	for _, address := range c.Nodes {
		listed = append(listed, target{address: address})
	}
	return listed
}

func (c Config) transport() (*transport.Transport, *enrol.Keeper, error) {
	if c.Trust == nil || c.Credentials == nil {
		return nil, nil, errors.New("a client's Config needs a Trust and Credentials")
	}
	keeper := &enrol.Keeper{
		Credentials: c.Credentials, Genesis: c.Trust.History().Genesis(), Dial: c.Dial, Seeds: slices.Clone(c.Nodes),
		Borrowed: c.Credentials.Identity().Roles.Has(pki.Node),
	}
	keeper.AskForListings()
	return transport.New(transport.Config{
		Credentials: c.Credentials,
		Cluster:     c.Trust.History().Cluster().String(),
		Dial:        c.Dial,
		CatchUp:     keeper.CatchUp,
		Confirm:     keeper.Confirm,
	}), keeper, nil
}
