package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tally/internal/testing/check/record"
)

// shake notes that a node that is down may have lost data or changed its build. A voter may then start unproven, and a learner as no witness.
func (n *node) shake() {
	n.shaken.Add(1)
	n.harms.Add(1)
}

// attend plays the operator, who resumes the cluster only when the schedule itself has left two voters unproven.
// After any other fault, and with notaries after any that leaves all three and their notaries running with their data, the voters must recover alone.
// Or else the faults have left no learner that was current, which R17 waits for.
// It also ends a rebooted notary's wait for a seat that the schedule keeps away, or has left with neither a mark nor a record.
// The word is true, since faults keep two disks current,
// and a disaster holds the word back.
func (r *Rig) attend(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		r.word.Lock()
		if !r.stopped.Load() {
			r.lookIn(ctx)
		}
		r.word.Unlock()
	}
}

func (r *Rig) lookIn(ctx context.Context) {
	waiting := r.countWaiting(ctx, r.ofRole(false))
	switch absent := r.absent.Load(); {
	case absent != nil && (waiting > 0 || r.notaryAwaits(ctx, "seat "+absent.seat())):
		r.resume(ctx, "--without", absent.seat())
	case r.bereft.Load() != nil && r.notaryAwaits(ctx, "neither a notary nor a mark"):
		r.resume(ctx)
	case waiting > 0 && r.missesWitness(ctx):
		r.resume(ctx)
	case waiting < 2 || r.unattended.Load() && !r.amidLoss(ctx):
	default:
		r.resume(ctx)
	}
}

// notaryAwaits reports that a voter says that its notary records no vote, for a reason that has these words (R18).
// The caller checks that the schedule has taken the awaited seat away. Whether the lease had to end is left to the operator's own tests.
func (r *Rig) notaryAwaits(ctx context.Context, words string) bool {
	return slices.ContainsFunc(r.ofRole(false), func(n *node) bool {
		if n == r.absent.Load() {
			return false
		}
		status, err := r.status(ctx, n)
		return err == nil && status.Voter.Notary.Away && strings.Contains(status.Voter.Notary.Problem, words)
	})
}

// bereave notes that a fault destroys a node's data, and returns what ends that. For a voter or a notary, the caller holds loss.
func (r *Rig) bereave(n *node) (readmitted func()) {
	if !n.Learner {
		r.bereft.Store(n)
	}
	return func() { r.bereft.CompareAndSwap(n, nil) }
}

// amidLoss reports that the schedule has destroyed the data of a seat's voter or notary, and that its notary answers and does not vouch.
// R17 then asks for the operator, if a second seat is in doubt. If only the voter's disk is lost, that voter must itself have found that the others' do not cover it.
func (r *Rig) amidLoss(ctx context.Context) bool {
	bereft := r.bereft.Load()
	return bereft != nil && r.secondInDoubt(ctx, bereft.place) && slices.ContainsFunc(r.ofRole(false), func(n *node) bool {
		if n.place != bereft.place {
			return false
		}
		status, err := r.status(ctx, n)
		if err != nil || n == bereft && !strings.Contains(fmt.Sprint(status.Alarms), "do not go on by themselves") {
			return false
		}
		return len(status.Voter.Key) > 0 && status.Voter.Notary.Problem == "" && !status.Voter.Notary.Vouches
	})
}

// secondInDoubt reports that the voter of another seat was rebooted and its notary restarted, which looks like a restore of both.
func (r *Rig) secondInDoubt(ctx context.Context, place int) bool {
	return slices.ContainsFunc(r.ofRole(false), func(n *node) bool {
		if n.place == place {
			return false
		}
		status, err := r.status(ctx, n)
		return err == nil && !status.Voter.Proven && status.Voter.Seat != "" && status.Voter.Notary.Vouches && !status.Voter.Notary.Assured
	})
}

// resume follows the runbook's table of what the command says. What its own faults do not explain fails the schedule.
func (r *Rig) resume(ctx context.Context, flags ...string) {
	began, sightings := time.Now(), r.sightings()
	err := r.operate(ctx, slices.Concat([]string{"resume", "--never-restored", "--timeout", "10s"}, flags)...)
	r.record.Tell("resume %v: %v", flags, err)
	r.resumedAt.Store(time.Now().UnixMilli())
	switch {
	case err == nil:
		r.record.Step("resume")
	case says(err, "--old-host-off") && !slices.Contains(flags, "--old-host-off"):
		// Deleting the marks is no reboot, so the voters take it for a move to another host.
		r.resume(ctx, append(flags, "--old-host-off")...)
	case says(err, "--without-learner"):
		r.judgeUnheard(err, began)
	case says(err, "learners answered from near the end"):
		if r.lacksWitnesses(ctx, err, sightings) {
			r.record.Step("resume without witnesses")
			r.resume(ctx, append(flags, "--no-witnesses")...)
		}
	case says(err, "--without-archive") && (says(err, "is not there") || says(err, "has no label") && r.emptied.Load() >= began.UnixMilli()):
		// The archive comes back when its fault ends.
	case says(err, "from a notary that vouches"):
		// A notary comes back when its fault ends. One that never vouches leaves the schedule stuck.
	case says(err, "nothing was resumed"):
		r.must(fmt.Errorf("a true word was refused: %w", err))
	}
}

func says(err error, words string) bool { return err != nil && strings.Contains(err.Error(), words) }

func (r *Rig) countWaiting(ctx context.Context, voters []*node) (waiting int) {
	for _, n := range voters {
		faults := n.shaken.Load()
		// A voter runs on while its notary loses its data, and is proven until it finds that out. So no shake would last.
		if bereft := r.bereft.Load(); faults == 0 && (bereft == nil || !bereft.notary || bereft.place != n.place) {
			continue
		}
		switch status, err := r.status(ctx, n); {
		case err != nil || status.Voter.Seat == "":
		case status.Voter.Proven:
			n.shaken.Add(-faults)
		default:
			waiting++
		}
	}
	return waiting
}

// insist runs a command again until it succeeds, as the runbooks allow for those that it is used for.
func (r *Rig) insist(ctx context.Context, args ...string) error {
	return r.insistWith(ctx, func(error) {}, args...)
}

// insistWith is insist with a remedy, which is shown each failure.
func (r *Rig) insistWith(ctx context.Context, remedy func(error), args ...string) (err error) {
	for err = ctx.Err(); ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
		err = r.operate(ctx, append(args, "--timeout", "5s")...)
		r.record.Tell("%v: %v", args, err)
		if err == nil {
			break
		}
		remedy(err)
	}
	return err
}

// resumeWithout follows the runbook "A rebooted voter waits": one voter stays down, and another is rebooted.
func (s step) resumeWithout() bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	v := s.shuffled(s.ofRole(false))
	absent, rebooted := v[0], v[1]
	if !claim(absent, rebooted) {
		return false
	}
	s.begin(absent, rebooted)
	s.kill(absent)
	s.kill(rebooted)
	loss := s.lossOf(rebooted)
	s.reboot(rebooted)
	s.start(rebooted)
	release(rebooted)
	s.absent.Store(absent) // another fault may take a mark again, so the word may be needed more than once
	s.awaitReturn(rebooted, &loss)
	// A command that still runs says that both disks are current, so no voter may lose data until it has ended.
	s.word.Lock()
	s.absent.Store(nil)
	s.word.Unlock()
	s.start(absent)
	release(absent)
	return true
}

func (n *node) seat() string { return string(rune('a' + n.place)) }

func (s step) swap() bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	s.replace(s.shuffled(s.ofRole(false))[0])
	return true
}

// nextVoter names a machine that the cluster has never had.
func (r *Rig) nextVoter(place, ahead int) record.Target {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := len(r.nodes) + ahead
	return record.Target{Name: fmt.Sprintf("%c%d", 'a'+place, number), Address: r.address(number)}
}

// replace follows the runbook "Replace a voter". The outgoing voter goes as soon as that allows, or a little later.
// Its credential is not revoked, so only the membership keeps it out when it returns.
func (s step) replace(outgoing *node) {
	target := s.nextVoter(outgoing.place, 0)
	if !s.must(s.tally(s.ctx, "credentials", "issue", target.Name, "--role", "voter", "--address", target.Address, "--dir", s.bank())) {
		return
	}
	newcomer, err := s.add(target, outgoing.place)
	if !s.must(err) {
		return
	}
	s.begin(outgoing, newcomer)
	_ = s.insist(s.ctx, "replace", outgoing.seat(), "--with", target.Address) // it fails only once the schedule has
	s.tellLearners(outgoing, newcomer)
	if s.coin() {
		sleep(s.ctx, s.hold)
	}
	outgoing.busy.Lock()
	outgoing.gone.Store(true)
	s.kill(outgoing)
	release(outgoing)
	s.record.Tell("%s is switched off", outgoing.Name)
	s.awaitReturn(newcomer, nil)
}

// Age makes an old cluster of one that is under load: every node prunes, every voter is replaced by one that
// starts from a snapshot, and so does a learner. The first voters' disks are copied, for their return.
func (r *Rig) Age(ctx context.Context, pruned func()) error {
	s := r.newStep(ctx, 5, "swap")
	for _, n := range r.present() {
		if !n.Learner {
			n.busy.Lock()
			s.copyDisk(n)
			release(n)
		}
	}
	for _, n := range r.present() {
		for status, err := r.status(ctx, n); !n.Thin && (err != nil || status.Storage.FirstIndex == 0); status, err = r.status(ctx, n) {
			if sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("%s has pruned nothing: %+v, %w", n.Name, status, ctx.Err())
			}
		}
	}
	pruned()
	for _, n := range r.ofRole(false) {
		s.replace(n)
	}
	learner := r.ofRole(true)[0]
	learner.busy.Lock()
	defer release(learner)
	r.kill(learner)
	s.harmDisk(learner, step.wipe)
	r.start(learner)
	return ctx.Err()
}

// HasBatches is false until an upgrade is finished, since this build's tally bulk needs that.
func (r *Rig) HasBatches() bool { return r.upgraded.Load() }

// LowerBatchBounds makes the ledger forget payments within seconds. No name is cut below 21 blocks of closed batches, so the clerk's last two files and a copy stay.
func (r *Rig) LowerBatchBounds(ctx context.Context) error {
	return r.insist(ctx, "bounds", "payments=1024", "closed_lines=4096")
}

// CloseBatch closes one of the clerk's batches, or fails to.
func (r *Rig) CloseBatch(ctx context.Context, name string) {
	err := r.tally(ctx, "batch", "close", name, "--connection", r.bank("users", record.Clerk), "--timeout", "5s")
	r.record.Tell("batch close %s: %.400v", name, err)
}

// Bulk runs tally bulk as the clerk, and kills it when ctx ends.
func (r *Rig) Bulk(ctx context.Context, contents []byte, flags ...string) (exit int, said string) {
	path := filepath.Join(r.Dir, fmt.Sprintf("file-%d.csv", r.files.Add(1)))
	if !r.must(os.WriteFile(path, contents, 0o600)) {
		return -1, ""
	}
	err := r.tally(ctx, append([]string{"bulk", path, "--connection", r.bank("users", record.Clerk)}, flags...)...)
	r.record.Tell("bulk %s %v: %.400v", filepath.Base(path), flags, err)
	if err == nil {
		return 0, ""
	}
	if ended, ok := errors.AsType[*exec.ExitError](err); ok {
		return ended.ExitCode(), fmt.Sprintf("%.1000v", err)
	}
	return -1, err.Error()
}

// LowerBounds makes the ledger's limits small enough for the load to reach them.
func (r *Rig) LowerBounds(ctx context.Context) error {
	args := []string{"bounds", "holds=6", "mandates=8", "accounts=30", "ranges=4"}
	if !r.plan.Runs {
		args = append(args, forgetting(512)...)
	}
	return r.insist(ctx, args...)
}
