package rig

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"tally/internal/testing/check/record"
)

// firstNotary is the number of the first notary's address, and lies past those of all voters that a schedule can have.
const firstNotary = 200

func (r *Rig) hasNotaries() bool {
	return r.plan.Notaries || r.plan.Earlier != "" && r.upgraded.Load()
}

func (r *Rig) nextNotary(name string, ahead int) record.Target {
	r.mu.Lock()
	defer r.mu.Unlock()
	return record.Target{Name: name, Address: r.address(firstNotary + len(r.notaries) + ahead)}
}

// planNotaries returns the notaries that a command is to make for some new voters, and its flags for that.
func (r *Rig) planNotaries(voters []string) (notaries []record.Target, flags []string) {
	if !r.hasNotaries() {
		return nil, nil
	}
	for i, voter := range voters {
		notaries = append(notaries, r.nextNotary(voter+"-notary", i))
		flags = append(flags, "--notary", voter+"="+notaries[i].Address)
	}
	return notaries, flags
}

func namesOf(targets []record.Target) (names []string) {
	for _, target := range targets {
		names = append(names, target.Name)
	}
	return names
}

// addNotary is add for the notary of a seat, which serves each of its holders in turn.
func (r *Rig) addNotary(target record.Target, place int) (*node, error) {
	n, err := r.newMachine(target, place)
	if err != nil {
		return nil, err
	}
	n.notary = true
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notaries = append(r.notaries, n)
	return n, nil
}

// issueNotary makes and starts a notary that the cluster has never had.
func (s step) issueNotary(place int) (record.Target, bool) {
	target := s.nextNotary("", 0)
	target.Name = fmt.Sprintf("%c-notary-%d", 'a'+place, s.random.Uint32())
	if !s.must(s.tally(s.ctx, "credentials", "issue", target.Name, "--role", "notary", "--address", target.Address, "--dir", s.bank())) {
		return target, false
	}
	_, err := s.addNotary(target, place)
	return target, s.must(err)
}

// installNotaries starts those that an upgrade is to give the voters, and returns the flags of its last command.
func (s step) installNotaries() (flags []string) {
	if s.plan.Notaries {
		return nil
	}
	for place := range 3 {
		target, _ := s.issueNotary(place) // A failure has failed the schedule.
		flags = append(flags, "--notary", fmt.Sprintf("%c=%s", 'a'+place, target.Address))
	}
	return flags
}

func (r *Rig) presentNotaries() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.notaries), func(n *node) bool { return n.gone.Load() })
}

func (r *Rig) notaryOf(place int) *node {
	notaries := r.presentNotaries()
	return notaries[slices.IndexFunc(notaries, func(n *node) bool { return n.place == place })]
}

func (r *Rig) switchOff(n *node) {
	n.busy.Lock()
	defer release(n)
	n.gone.Store(true)
	r.kill(n)
	r.record.Tell("%s is switched off", n.Name)
}

// joinNotary moves the notary of the seat that has survived a disaster, if any has, to the successor.
func (r *Rig) joinNotary(ctx context.Context, place int) error {
	if !r.hasNotaries() || place < 0 {
		return nil
	}
	n := r.notaryOf(place)
	n.busy.Lock()
	defer release(n)
	r.terminate(n)
	return r.join(ctx, n)
}

// onNotary makes a fault of some notary, which does nothing in a cluster that has none.
func onNotary(do func(step, *node) bool) func(step) bool {
	return func(s step) bool {
		notaries := s.shuffled(s.presentNotaries())
		return len(notaries) > 0 && do(s, notaries[0])
	}
}

// loseNotary harms a notary's data. That costs its voter a key, so it waits its turn among the voters' losses.
func (s step) loseNotary(n *node, do func(step, *node)) bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	if !claim(n) {
		return false
	}
	s.begin(n)
	defer s.bereave(n)()
	do(s, n)
	s.must(n.disk.Reset())
	s.start(n)
	release(n)
	// A voter that has had a few answers knows of the loss.
	s.await(n, func(status *record.Status) bool { return status.Notary.Requests > 8 })
	s.awaitVouched(n.place)
	return true
}

func (s step) resetNotary(n *node) {
	s.kill(n)
	s.must(os.RemoveAll(n.data()))
	sleep(s.ctx, s.hold/2)
	s.must(s.tally(context.WithoutCancel(s.ctx), "notary", "reset", "--config", n.folder))
}

func (s step) rollBackNotary(n *node) {
	s.copyDisk(n)
	sleep(s.ctx, s.hold/2)
	s.kill(n)
	s.must(copyTree(n.data(), n.copyDir))
}

// replaceNotary follows the runbook "Replace a notary". The old one dies first, or once the command has ended.
func (s step) replaceNotary(old *node) bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	if old.gone.Load() {
		return false
	}
	s.begin(old)
	if s.coin() {
		defer s.bereave(old)()
		s.switchOff(old)
	}
	if next, issued := s.issueNotary(old.place); issued {
		remedy := func(refusal error) { s.leaveOut(refusal, old) }
		_ = s.insistWith(s.ctx, remedy, "notary", "replace", old.seat(), "--with", next.Address) // it fails only once the schedule has
	}
	s.switchOff(old)
	return true
}

// leaveOut is that runbook's step for a seat whose notary is gone for good, while another's was rebooted, or restarted as its voter was.
// Any other refusal must end by itself. The word is true, since the caller holds back every other loss.
func (s step) leaveOut(refusal error, old *node) {
	if !old.gone.Load() || !says(refusal, "both other voters must be voting") {
		return
	}
	s.word.Lock()
	defer s.word.Unlock()
	others := slices.DeleteFunc(s.ofRole(false), func(n *node) bool { return n.place == old.place })
	inDoubt := s.countWaiting(s.ctx, others) > 0 && s.secondInDoubt(s.ctx, old.place)
	if !s.stopped.Load() && (inDoubt || s.notaryAwaits(s.ctx, "seat "+old.seat())) {
		s.resume(s.ctx, "--without", old.seat())
	}
}

func (s step) awaitVouched(place int) {
	for _, n := range s.ofRole(false) {
		if n.place == place {
			s.await(n, func(status *record.Status) bool { return status.Voting() && status.Voter.Notary.Vouches })
		}
	}
}

func (s step) await(n *node, holds func(*record.Status) bool) {
	for ; s.ctx.Err() == nil; sleep(s.ctx, 30*time.Millisecond) {
		if status, err := s.status(s.ctx, n); err == nil && holds(status) {
			return
		}
	}
}
