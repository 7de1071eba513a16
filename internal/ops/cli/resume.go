package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/notary/lease"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/verify"
)

func (a *app) resumeCommand() *cobra.Command {
	var r operator.Resumption
	var certain, alone bool
	var notaries []string
	command := &cobra.Command{
		Use:   "resume --never-restored",
		Short: "Let the log go on when notaries cannot vouch for the voters' disks",
		Long: `A voter cannot tell a reboot from a disk that was rolled back, so two proven voters must readmit it. When there
are not two, new commands wait for this command. It takes your word that two of the voters' disks are current:
since its key was listed, neither has been restored or copied back, and no copy of it has run.

First it asks the learners, the archive and your own folder for their newest certificates, and refuses if the
disks cannot account for one. If your word is false and no witness can show it, the log forks.

A cluster with notaries goes on by itself once all three voters are back, and one current learner if it has any.
It needs this command only if a voter stays away, no such learner is left, or two notaries are lost. A notary that has
been rebooted waits for both other seats, and --without ends that wait.

Two seats must keep their notaries. One that is destroyed counts as kept once it runs under its name again, after
tally notary reset. The command waits until a replaced notary has been silent for 72 s, as it does for a reset one
unless two others are sound.

It does nothing while the log is going on. Unless given --timeout, it waits for a minute, and longer for an old notary.
The exit code is 4 for a refusal, and 3 if a voter does not answer.`,
		Example: `  tally resume --never-restored
  tally resume --never-restored --without c
  tally resume --never-restored --notary a=fra-3.example:7400 --notary b=par-3.example:7400
  tally resume --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if r.Notaries, err = parseNotaries(notaries); err != nil {
				return err
			}
			if !certain && !r.DryRun {
				return usageError("add --never-restored, if you are certain that two of the voters' disks were never restored or copied back, and that no copy of them has run")
			}
			if r.Witnesses < 1 {
				return usageError("--witnesses must be 1 or more; --no-witnesses does without them")
			}
			if alone {
				r.Witnesses = 0
			}
			given := command.Flags().Changed("timeout")
			if !given {
				a.timeout = time.Minute // each learner that is cut off takes seconds to give up on
				if len(r.Notaries) > 0 {
					a.timeout += 2 * lease.Length
				}
			}
			return a.resume(command.Context(), r, !given)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&certain, "never-restored", false, "your word that two of the named disks are current")
	flags.StringVar(&r.Without, "without", "", "leave out this `seat`; both other disks must then be current")
	flags.BoolVar(&r.OldHostOff, "old-host-off", false, "your word that each host that a disk has left is switched off, or has been rebooted since")
	flags.IntVar(&r.Witnesses, "witnesses", 1, "how many learners must answer from near the end of the log")
	flags.BoolVar(&alone, "no-witnesses", false, "resume even if no learner answers; one that does can still object")
	flags.StringSliceVar(&r.WithoutLearners, "without-learner", nil, "pass over this `learner`, which may be ahead of the disks and cannot show its certificate")
	flags.BoolVar(&r.NoArchive, "without-archive", false, "resume even if the cluster's archive does not answer")
	flags.StringSliceVar(&notaries, "notary", nil, "a running notary to take the place of one that is lost for good, as `SEAT=HOST:PORT`")
	flags.BoolVar(&r.DryRun, "dry-run", false, "make every check, show what was found, and issue no permit")
	command.MarkFlagsMutuallyExclusive("witnesses", "no-witnesses")
	return command
}

// resume may outlast its timeout by the wait for a lease, if that timeout is only the default.
func (a *app) resume(ctx context.Context, r operator.Resumption, mayOutlast bool) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	if r.Folder, err = a.folder(); err != nil {
		return err
	}
	o.Enrol(site.LearnersBeside(string(r.Folder))...)
	attempt := func() (operator.Resumed, error) {
		ctx, cancel := a.deadline(ctx)
		defer cancel()
		return o.Resume(ctx, r)
	}
	var leases time.Duration
	r.Waits = func(left time.Duration) {
		leases = left
		fmt.Fprintf(a.stderr, "Waiting for %v, until the old notaries have been silent for so long that they would ask before they vouch again.\n", left)
	}
	found, err := attempt()
	if mayOutlast && errors.Is(err, operator.ErrLeased) {
		a.timeout += leases
		found, err = attempt()
	}
	if err == nil || found.Disks != nil {
		err = cmp.Or(err, a.print(found, func(w io.Writer) {
			printResumed(w, found, err == nil)
			if err == nil && len(r.Notaries) > 0 && !r.DryRun {
				fmt.Fprintln(w, "Keep the old notaries switched off, and revoke any whose name is no longer in use.")
			}
		}))
	}
	if errors.Is(err, operator.ErrVetoed) {
		return withExit(exitRefused, err)
	}
	return orUnavailable(err, exitFailed)
}

// folder is the one that holds the connection settings in force.
func (a *app) folder() (operator.Folder, error) {
	path, err := a.findConnection()
	if info, failure := os.Stat(path); failure != nil || !info.IsDir() {
		path = filepath.Dir(path)
	}
	return operator.Folder(path), err
}

// sight has the operator's folder keep the cluster's newest certificate, for tally resume. A user whose
// folder is read-only, or who may not ask, has lost nothing by that.
func (a *app) sight(ctx context.Context, o *operator.Operator, cluster operator.Cluster) {
	if folder, err := a.folder(); err == nil {
		_ = o.Sight(ctx, cluster, folder)
	}
}

// enrol has the operator's folder, if it is of this cluster, call a new learner in its roll calls.
func (a *app) enrol(cluster verify.ClusterID, id pki.Identity, address string) {
	path, err := a.findConnection()
	if err != nil || !id.Roles.Has(pki.Learner) {
		return
	}
	if c, err := a.loadConnection(path); err == nil && c.Genesis.ID() == cluster {
		folder, _ := a.folder()                     // It was just found.
		_ = folder.Enrol(cluster, id.Name, address) // as for sight
	}
}

// remember is sight for what an admin's client has verified.
func (a *app) remember(settings client.Config) {
	certificate, seen := settings.Trust.Longest()
	if folder, err := a.folder(); err == nil && seen && settings.Credentials.Identity().Roles.Has(pki.Admin) {
		_ = folder.Remember(certificate, settings.Trust.History())
	}
}

func printResumed(w io.Writer, r operator.Resumed, succeeded bool) {
	if len(r.NewNotaries) > 0 {
		fmt.Fprintln(w, "All three voters and the new notaries answer, and no witness objects. Nothing was changed.")
		return
	}
	if r.Disks == nil {
		fmt.Fprintf(w, "The log is going on in epoch %d. There is nothing to resume.\n", r.Epoch)
		return
	}
	t := newTable(w, "SEAT", "VOTER", "ENTRIES", "DISK")
	for _, d := range r.Disks {
		verdict := "may be current; " + cmp.Or(d.Cause, "its key is not listed")
		if d.Proven {
			verdict = "proven"
		} else if !d.Current {
			verdict = "not current"
		}
		t.row(d.Seat, d.Name, count(d.Size), verdict)
	}
	t.flush()
	fmt.Fprintf(w, "\nWitnesses: %d of %d learners agree from near the end of the log.", r.Agreeing, r.Learners)
	if r.Archive {
		fmt.Fprint(w, " The archive answered too.")
	} else if r.NoArchive != "" {
		fmt.Fprintf(w, " The archive did not answer (%s).", plain(r.NoArchive))
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, " %d did not answer, such as %s.", len(r.Silent), plain(strings.Join(r.Silent[:min(len(r.Silent), 5)], ", ")))
	}
	fmt.Fprintln(w)
	switch {
	case succeeded && (r.Permits > 0 || len(r.Excused) > 0):
		fmt.Fprintf(w, "The log is going on again, in epoch %d.\n", r.Epoch)
	case succeeded:
		fmt.Fprintln(w, "Nothing speaks against resuming. No permit was issued.")
	}
}
