package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/network"
)

// These traps invite a second history. Old disks run for a while, and must save nothing. Then the true ones are put back.

// The names of the copies that traps go back to.
const earlier, firstDay = "earlier", "first-day"

// relapseTime is several times what voters need to go on by themselves.
const relapseTime = 6 * time.Second

// transfer applies do to what a restore of a machine brings back: the files of a node's or user's folder, and its data.
func transfer(from, to string, do func(from, to string) error) error {
	entries, err := os.ReadDir(from)
	err = errors.Join(err, os.RemoveAll(filepath.Join(to, "data")), os.MkdirAll(to, 0o700))
	for _, e := range entries {
		if e.Type().IsRegular() || e.Name() == "data" {
			if failed := do(filepath.Join(from, e.Name()), filepath.Join(to, e.Name())); !errors.Is(failed, fs.ErrNotExist) { // A command may be running.
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// keepDisk copies those to a folder among them.
func keepDisk(folder, as string) error {
	return transfer(folder, filepath.Join(folder, as), func(from, to string) error {
		if filepath.Base(from) == "data" {
			return copyTree(to, from)
		}
		content, err := os.ReadFile(from)
		if err != nil {
			return err
		}
		return os.WriteFile(to, content, 0o600)
	})
}

// exchange moves them to one such folder, and brings another's in.
func exchange(folder, out, in string) error {
	return errors.Join(transfer(folder, filepath.Join(folder, out), os.Rename), transfer(filepath.Join(folder, in), folder, os.Rename))
}

// adminFolder keeps certificates too, so it goes back with the nodes.
func (r *Rig) adminFolder() string { return r.bank("users", "admin") }

// copyTogether copies the disks as they are at one moment, and then makes the copies out of date.
func (s step) copyTogether(nodes []*node, users Users) error {
	free := seize(nodes...)
	for _, n := range nodes {
		s.kill(n)
	}
	for _, n := range nodes {
		s.must(keepDisk(n.folder, earlier))
	}
	s.must(keepDisk(s.adminFolder(), earlier))
	free() // The supervisor starts them.
	return s.moveOn(users)
}

// moveOn saves commands, and waits until every learner has them.
func (s step) moveOn(users Users) error {
	if err := users.Save(); err != nil {
		return err
	}
	saved := time.Now().UnixMilli()
	for _, n := range s.present() {
		s.await(n, func(status *record.Status) bool { return status.LogTimeMs > saved+1000 })
	}
	return s.ctx.Err()
}

// relapse stops all the nodes, gives the restored ones their kept disks, and has play start those that it wants.
// It then puts the true disks back, and leaves all to the supervisor.
func (s step) relapse(kept string, restored, others []*node, play func() error) error {
	s.word.Lock()
	s.stopped.Store(true)
	s.word.Unlock()
	defer s.stopped.Store(false)
	all := slices.Concat(restored, others)
	defer seize(all...)()
	change := func(out, in string) {
		for _, n := range all {
			s.kill(n)
		}
		s.must(exchange(s.adminFolder(), out, in))
		for _, n := range restored {
			s.record.Tell("%s gets its %s disk", n.Name, in)
			s.must(errors.Join(exchange(n.folder, out, in), n.disk.Reset()))
			s.reboot(n)
		}
	}
	s.outage.Lock() // No census may miss the true disks.
	defer s.outage.Unlock()
	change("true", kept)
	defer change(kept+"-used", "true")
	return play()
}

func (s step) startAll(nodes ...[]*node) {
	for _, n := range slices.Concat(nodes...) {
		s.start(n)
	}
}

// giveFalseWord has the operator say that no disk was restored, and do without every witness that can be left out.
func (s step) giveFalseWord(voters []*node, flags ...string) error {
	sleep(s.ctx, time.Second)
	word := []string{"resume", "--never-restored", "--old-host-off", "--no-witnesses", "--without-archive", "--timeout", "4s"}
	refusal := s.operate(s.ctx, slices.Concat(word, flags)...)
	if says(refusal, "--without-learner") {
		for _, n := range s.ofRole(true) {
			flags = append(flags, "--without-learner", n.Name)
		}
		refusal = s.operate(s.ctx, slices.Concat(word, flags)...)
	}
	s.record.Tell("a false word %v: %v", flags, refusal)
	if refusal == nil {
		return errors.New("tally resume started the log on restored disks")
	}
	return s.demandStandstill(voters, relapseTime/2)
}

func (s step) demandStandstill(voters []*node, length time.Duration) error {
	for end := time.Now().Add(length); s.ctx.Err() == nil && time.Now().Before(end); sleep(s.ctx, 100*time.Millisecond) {
		for _, n := range voters {
			if s.Admin.Call(s.ctx, 500*time.Millisecond, n.Target, record.GetCertificate, record.Request{Freshness: record.Freshness{Barrier: true}}).Err() == nil {
				return fmt.Errorf("%s goes on with the log on a restored disk", n.Name)
			}
		}
	}
	return s.ctx.Err()
}

// crossNotaries restores all voters while each notary's address leads to another's.
func (s step) crossNotaries(users Users) error {
	voters, notaries := s.ofRole(false), s.shuffled(s.presentNotaries())
	if err := s.copyTogether(voters, users); err != nil {
		return err
	}
	rotate := func(by int) {
		for i, n := range notaries {
			host := notaries[(i+by)%len(notaries)]
			s.kill(n)
			n.service.Start = host.host.Start
			s.must(editSettings(n, func(settings map[string]any) { settings["listen"] = host.Address }))
		}
	}
	return s.relapse(earlier, voters, slices.Concat(notaries, s.ofRole(true)), func() error {
		rotate(1)
		defer rotate(0)
		s.startAll(notaries, voters)
		err := s.giveFalseWord(voters)
		for _, n := range voters {
			if call := s.Admin.Call(s.ctx, 2*time.Second, n.Target, record.GetStatus, record.Request{}); call.Err() == nil && call.Answer.Node.Voter.Notary.Problem == "" {
				err = errors.Join(err, fmt.Errorf("%s takes another's notary for its own", n.Name))
			}
		}
		return err
	})
}

// lateNetwork restores all voters and notaries, so that only the learners know better, and keeps everybody apart at first.
func (s step) lateNetwork(users Users) error {
	voters, notaries := s.ofRole(false), s.presentNotaries()
	if err := s.copyTogether(slices.Concat(voters, notaries), users); err != nil {
		return err
	}
	return s.relapse(earlier, slices.Concat(voters, notaries), nil, func() error {
		heal := s.cut(func(_, _ *network.Host) bool { return true })
		s.startAll(notaries, voters)
		sleep(s.ctx, time.Duration(3000+s.random.IntN(4000))*time.Millisecond)
		heal()
		return s.demandStandstill(voters, relapseTime)
	})
}

// oldNotariesReturn loses two notaries, replaces them, and brings them back with their voters' disks of that day. Only the third notary knows better.
func (s step) oldNotariesReturn(users Users) error {
	voters := s.shuffled(s.ofRole(false))
	old := []*node{s.notaryOf(voters[0].place), s.notaryOf(voters[1].place)}
	replacement := []string{"resume", "--never-restored", "--no-witnesses"}
	for _, n := range old {
		next, _ := s.issueNotary(n.place) // A failure has failed the schedule.
		replacement = append(replacement, "--notary", n.seat()+"="+next.Address)
	}
	for _, n := range old {
		s.switchOff(n)
	}
	sleep(s.ctx, time.Second)
	s.must(keepDisk(s.adminFolder(), earlier))
	for _, n := range voters {
		free := seize(n)
		thaw := n.service.Freeze()
		s.must(keepDisk(n.folder, earlier))
		thaw()
		free()
	}
	if err := s.insist(s.ctx, replacement...); err != nil { // the runbook "Lose two notaries"
		return err
	}
	for _, n := range voters {
		s.awaitVouched(n.place)
	}
	if err := s.moveOn(users); err != nil {
		return err
	}
	return s.relapse(earlier, voters, slices.Concat(old, s.presentNotaries(), s.ofRole(true)), func() error {
		s.startAll(old, []*node{s.notaryOf(voters[2].place)}, voters)
		if err := s.demandStandstill(voters, relapseTime); err != nil {
			return err
		}
		s.kill(voters[2])
		return s.giveFalseWord(voters[:2], "--without", voters[2].seat())
	})
}

// backToTheFirstDay gives a successor's first voters the disks that they had before its first start.
// One that has been swapped out since then returns, and the present holder of its seat stays down with the learners.
func (s step) backToTheFirstDay(users Users) error {
	voters := s.founders
	others := slices.DeleteFunc(s.present(), func(n *node) bool { return slices.Contains(voters, n) })
	if err := s.moveOn(users); err != nil {
		return err
	}
	return s.relapse(firstDay, voters, others, func() error {
		for _, n := range voters {
			if n.place == s.record.Disaster.Survivor { // It would not start, having been rebooted since it joined.
				s.must(s.tally(s.ctx, "successor", "join", s.bank("genesis.json"), "--config", n.folder, "--override"))
			}
		}
		s.startAll(voters)
		sleep(s.ctx, 2*time.Second) // in which the newcomers copy the inherited log
		return s.giveFalseWord(voters)
	})
}
