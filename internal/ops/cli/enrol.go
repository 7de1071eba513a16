package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/jsonfile"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

// asAdmin runs use as an admin within the timeout, and gives its error the exit code that fits.
func (a *app) asAdmin(ctx context.Context, use func(context.Context, connection, *operator.Operator) error) error {
	c, err := a.connection()
	if err != nil {
		return err
	}
	if err := c.Credentials.Identity().Require(pki.Admin); err != nil {
		return err
	}
	cluster := c.operator()
	defer cluster.Close()
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	err = use(ctx, c, cluster)
	if folder, missing := a.folder(); missing == nil {
		_ = cluster.SightChanges(ctx, folder) // as for sight
	}
	return orUnavailable(err, exitFailed)
}

func (a *app) inviteCommand() *cobra.Command {
	var request tallyv1.InviteRequest
	var valid, lifetime time.Duration
	command := &cobra.Command{
		Use:   "invite NAME --role ROLE",
		Short: "Print a one-time token with which a new node or user joins",
		Long: `Print a one-time token for tally join. It takes the admin role. A new admin or voter, a name with a +, and one that was used before
also take the root key, in --dir.
Whoever has the token can take the name, so pass it on privately. Inviting a name again replaces its unused token.`,
		Example: `  tally credentials invite branch-7 --role learner --address branch-7.example:7400
  tally credentials invite alice --role client
  tally credentials invite deputy --role admin --dir bank`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			roles, err := pki.ParseRoles(request.GetRoles()...)
			if err == nil {
				err = config.CheckHolder(pki.Identity{Name: args[0], Roles: roles}, request.GetAddress())
			}
			if err == nil && (valid < time.Second || lifetime < time.Second) {
				err = errors.New("--valid and --lifetime must be a second or more")
			}
			if err != nil {
				return withExit(exitUsage, err)
			}
			request.Name, request.ValidMs, request.LifetimeMs = args[0], valid.Milliseconds(), lifetime.Milliseconds()
			return a.invite(command, pki.Identity{Name: args[0], Roles: roles}, &request)
		},
	}
	holderFlags(command, &request.Roles, &request.Address, &request.SameHolder)
	alsoNamedFlag(command, &request.AlsoNamed)
	daysVar(command, &valid, "valid", 24*time.Hour, "how long the token can be used")
	daysVar(command, &lifetime, "lifetime", pki.DefaultLifetime, "under a year, when the credential ends; otherwise it renews itself")
	return command
}

func (a *app) invite(command *cobra.Command, id pki.Identity, request *tallyv1.InviteRequest) error {
	return a.asAdmin(command.Context(), func(ctx context.Context, c connection, cluster *operator.Operator) error {
		token := enrol.NewToken(c.Genesis.ID(), id.Name)
		request.Token = token.Public()
		ask := func(voter operator.Registrar) error {
			response, err := voter.Invite(ctx, request)
			token.Addresses = response.GetVoters()
			if err == nil && len(response.GetAlsoNamed()) < len(request.GetAlsoNamed()) {
				return errors.New("this voter's release knows no --also-named; upgrade it first")
			}
			return err
		}
		err := cluster.AskAVoter(ctx, ask)
		if err != nil && strings.Contains(err.Error(), enrol.ErrTakesRoot.Error()) && hasSite(command) {
			if request.Signatures, err = signInvitation(ctx, cluster, command.Flag("dir").Value.String(), id, token); err == nil {
				err = cluster.AskAVoter(ctx, ask)
			}
		}
		if err != nil {
			return err
		}
		a.enrol(c.Genesis.ID(), id, request.GetAddress())
		return a.print(map[string]any{"name": token.Name, "token": token.Text()}, func(w io.Writer) { fmt.Fprintln(w, token.Text()) })
	})
}

func signInvitation(ctx context.Context, cluster *operator.Operator, dir string, id pki.Identity, token enrol.Token) ([][]byte, error) {
	s, err := site.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	defer s.Close()
	if err := s.Publish(ctx, cluster); err != nil {
		return nil, err
	}
	return s.SignInvitation(id, token.Public())
}

func (a *app) enrolCommand() *cobra.Command {
	var joiner site.Joiner
	command := &cobra.Command{
		Use:   "join TOKEN FOLDER",
		Short: "Join a cluster with a one-time token, as a node or a user",
		Long: `Make a key on this host, have the cluster certify it, and write a node's or a user's folder.
A TOKEN of - is read from standard input, which keeps it out of the list of processes. If it is interrupted, run it again.`,
		Example: `  tally join tally1-... /var/lib/tally && tally learner --config /var/lib/tally
  tally join - ~/bank < token.txt && tally use ~/bank`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			token, err := a.readToken(args[0])
			for _, address := range joiner.Learners {
				err = errors.Join(err, config.CheckAddress(address))
			}
			if err != nil {
				return withExit(exitUsage, err)
			}
			return a.join(command.Context(), token, args[1], joiner)
		},
	}
	command.Flags().StringVar(&joiner.Proxy, "proxy", "", "socks5://HOST:PORT for every outgoing connection")
	command.Flags().StringVar(&joiner.Listen, "listen", "", "HOST:PORT that a node binds (default: its address)")
	command.Flags().StringSliceVar(&joiner.Learners, "learner", nil, "HOST:PORT of a learner to which a user's reads go (default: the voters)")
	return command
}

func (a *app) readToken(text string) (enrol.Token, error) {
	if text == "-" {
		raw, err := io.ReadAll(jsonfile.Text(io.LimitReader(a.stdin, 64<<10)))
		if err != nil {
			return enrol.Token{}, err
		}
		text = string(raw)
	}
	token, err := enrol.ParseToken(text)
	if info, statErr := os.Stat(text); err != nil && statErr == nil && !info.IsDir() {
		return token, fmt.Errorf("%s is a file, and not a token; run: tally join - FOLDER < %[1]s", text)
	}
	return token, err
}

func (a *app) join(ctx context.Context, token enrol.Token, folder string, joiner site.Joiner) error {
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	joiner.Network = a.program.Network
	id, err := site.Join(ctx, token, folder, joiner)
	if err != nil && ctx.Err() != nil {
		return withExit(exitUnavailable, err)
	}
	if err != nil {
		return err
	}
	next := "tally use " + folder
	if id.Roles.Has(pki.Server) {
		next = fmt.Sprintf("tally %s --config %s", id.Roles, folder)
	}
	return a.print(map[string]any{"name": id.Name, "roles": id.Roles.Names(), "cluster": token.Cluster, "folder": folder}, func(w io.Writer) {
		fmt.Fprintf(w, "Joined cluster %.12s as %s. Next:\n  %s\n", token.Cluster, id, plain(next))
	})
}

func (a *app) holdersCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "holders",
		Short:   "List the names and keys in the log, with the issuing CA that each has reached",
		Example: "  tally credentials holders",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.asAdmin(command.Context(), func(ctx context.Context, _ connection, cluster *operator.Operator) error {
				listing, err := site.Holders(ctx, cluster)
				if err != nil {
					return err
				}
				return a.print(listing, func(w io.Writer) { printHolders(w, listing) })
			})
		},
	}
}

func printHolders(w io.Writer, listing *tallyv1.ListHoldersResponse) {
	t := newTable(w, "NAME", "ROLES", "STATE", "EXPIRES", "ISSUING CA", "SERIAL")
	for _, holder := range listing.GetHolders() {
		keys := holder.GetKeys()
		if len(keys) == 0 {
			keys = []*tallyv1.HolderKey{{Serial: holder.GetSerial(), ExpiresMs: holder.GetExpiresMs(), Generation: holder.GetGeneration()}}
		}
		for _, key := range keys {
			expires, ca, serial := "-", "-", cmp.Or(key.GetSerial(), "-")
			if key.GetExpiresMs() > 0 {
				expires = time.UnixMilli(key.GetExpiresMs()).UTC().Format(time.DateOnly)
			}
			if key.GetGeneration() > 0 {
				ca = fmt.Sprint(key.GetGeneration())
			}
			if key.GetGeneration() > 0 && key.GetGeneration() < listing.GetGeneration() {
				ca += ", behind"
			}
			t.row(holder.GetName(), strings.Join(holder.GetRoles(), ","), holder.GetState(), expires, ca, serial)
		}
	}
	t.flush()
}

func (a *app) refreshCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "refresh",
		Short: "Bring your own folder's CA files and certificate up to date",
		Long: `Learn the logged revocations and CAs, and renew the certificate if that is due. Nodes, the Go client and this
command do so by themselves. Run it regularly for a folder that only other tools use, such as curl or Prometheus.`,
		Example: "  tally credentials refresh --connection /etc/prometheus/tally",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := a.connection()
			if err != nil {
				return err
			}
			ctx, cancel := a.deadline(command.Context())
			defer cancel()
			if err := c.Keeper.Refresh(ctx); err != nil {
				return withExit(exitUnavailable, err)
			}
			if err := c.Credentials.Trust().Revoked.Check(c.Credentials.Certificate()); err != nil {
				return err
			}
			expires := c.Credentials.Status().Expires.UTC()
			return a.print(map[string]any{"expires": expires}, func(w io.Writer) {
				fmt.Fprintln(w, "Up to date. The certificate is valid until", expires.Format(time.DateOnly))
			})
		},
	}
}
