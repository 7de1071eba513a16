package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/node/config"
	"tally/verify"
)

// clientConfig reads from node if it is given, and otherwise from the learners and then the voters.
func (a *app) clientConfig(node string) (client.Config, error) {
	c, err := a.connection()
	if err != nil {
		return client.Config{}, err
	}
	return a.clientConfigOf(c, node)
}

func (a *app) clientConfigOf(c connection, node string) (client.Config, error) {
	nodes := slices.Concat(c.Settings.Learners, c.Settings.Voters)
	for _, seat := range c.Genesis.Membership.Seats {
		if !slices.Contains(nodes, seat.Address) {
			nodes = append(nodes, seat.Address)
		}
	}
	if node != "" {
		if err := config.CheckAddress(node); err != nil {
			return client.Config{}, usageError("--node: %v", err)
		}
		nodes = []string{node}
	}
	trust, err := client.NewTrust(c.Genesis)
	return client.Config{Trust: trust, Credentials: c.Credentials, Nodes: nodes, Alone: node != "", Dial: c.Dial, Patience: a.timeout}, err
}

// withClient runs use with a client, and gives its error the exit code that fits.
func (a *app) withClient(use func(*client.Client) error) error {
	settings, err := a.clientConfig("")
	if err != nil {
		return err
	}
	c, err := client.New(settings)
	if err != nil {
		return err
	}
	defer c.Close()
	defer a.remember(settings)
	return clientExit(keepConflict(c.Trust(), use(c)))
}

func (a *app) withReader(node string, use func(*client.Reader) error) error {
	return a.withReaderFor(&readFlags{node: node}, use)
}

func (a *app) withReaderFor(f *readFlags, use func(*client.Reader) error) error {
	if f.limit.MaxStaleness < 0 {
		return usageError("--max-staleness cannot be negative")
	}
	c, err := a.connection()
	if err != nil {
		return err
	}
	settings, err := a.clientConfigOf(c, f.node)
	if err != nil {
		return err
	}
	switch settings.Unproved = f.unproved; {
	case f.branch != "":
		if err := config.CheckAddress(f.branch); err != nil {
			return usageError("--branch: %v", err)
		}
		settings.Branches, settings.Alone = []string{f.branch}, true
	case f.onlyShown && f.node == "":
		settings.Branches = c.Settings.Branches
	}
	r, err := client.NewReader(settings)
	if err != nil {
		return err
	}
	defer r.Close()
	defer a.remember(settings)
	return clientExit(keepConflict(r.Trust(), use(r)))
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

func clientExit(err error) error {
	is := func(kinds ...error) bool { return isAny(err, kinds...) }
	switch {
	case is(client.ErrUnknown):
		return withExit(exitUnknown, err)
	case is(client.ErrNotFound):
		return withExit(exitRefused, err)
	case is(client.ErrUnverified):
		return withExit(exitUnhealthy, err)
	case is(client.ErrUnavailable, client.ErrFull, client.ErrUnproved, context.Canceled, context.DeadlineExceeded):
		return withExit(exitUnavailable, err)
	default:
		return err
	}
}

// readFlags say where a read goes and how new it must be.
type readFlags struct {
	node     string
	branch   string
	stale    bool
	unproved bool
	limit    client.Freshness
	// onlyShown says that the command does no more than print the answer. No command pays, or exports, on a branch's word.
	onlyShown bool
}

func (f *readFlags) addNode(command *cobra.Command) {
	command.Flags().StringVar(&f.node, "node", "", "ask only the node at this `host:port`")
}

// addUnproved adds a flag that saves the wait for two voters' agreement, some milliseconds (journal/believing-an-answer.md), and needs none of them.
// It is off because a lying or faulty node is then believed. Turn it on to check a node, or where nothing is paid on the answer.
func (f *readFlags) addUnproved(command *cobra.Command) {
	command.Flags().BoolVar(&f.unproved, "unproved", false, "take one node's word, without a proof or two voters' agreement")
}

func (f *readFlags) add(command *cobra.Command) *cobra.Command {
	f.addNode(command)
	f.onlyShown = true
	flags := command.Flags()
	flags.StringVar(&f.branch, "branch", "", "ask only your own branch at this `host:port`, and take its word")
	command.MarkFlagsMutuallyExclusive("node", "branch")
	// This saves a barrier, about 25 ms (journal/proved-statements.md), and needs no quorum. It is off because the
	// answer may miss saved commands. Turn it on while no two voters are up, or where an old answer does no harm.
	flags.BoolVar(&f.stale, "stale", false, "take what the node can prove now, without the barrier that makes a read see every saved command")
	f.addUnproved(command)
	flags.Uint64Var(&f.limit.MinIndex, "min-index", 0, "in place of the barrier, wait until the node has verified this many entries")
	flags.DurationVar(&f.limit.MaxStaleness, "max-staleness", 0, "in place of the barrier, refuse a node that is further behind than this")
	return command
}

func (f *readFlags) freshness() client.Freshness {
	fresh := f.limit
	fresh.Barrier = !f.stale && fresh == client.Freshness{}
	return fresh
}

type readFunc func(context.Context, *client.Reader, client.Freshness) error

// read runs one read within the timeout, and prints its answer.
func (a *app) read(command *cobra.Command, f *readFlags, get readFunc) error {
	return a.withReaderFor(f, func(r *client.Reader) error {
		ctx, cancel := a.deadline(command.Context())
		defer cancel()
		return f.advise(get(ctx, r, f.freshness()))
	})
}

// advise adds to a read's error the flag that may get an answer.
func (f *readFlags) advise(err error) error {
	switch {
	case !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrPruned):
	case f.freshness().Barrier:
		return fmt.Errorf("%w\nIf two voters are down, no barrier can pass; --stale reads what a node can prove", err)
	case !f.unproved:
		return fmt.Errorf("%w\nIf two voters are down, nothing new can be confirmed; --unproved takes a node's word", err)
	}
	return err
}

func parseNumber(what, text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, usageError("%s must be a whole number from 0, not %q", what, text)
	}
	return n, nil
}

func parseID(text string) (id verify.ID, err error) {
	if id.UnmarshalText([]byte(text)) != nil || !id.Valid() {
		return id, usageError("a command's id is a UUID of version 7, such as tally id prints, not %q", text)
	}
	return id, nil
}
