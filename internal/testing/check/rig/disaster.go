package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/network"
)

// Disaster takes the data of two or three voters of a healthy cluster at once, and starts them again beside every
// retired machine. The log must then stop. The operator has no true word to give until [Rig.Succeed].
func (r *Rig) Disaster(ctx context.Context, save func() error) error {
	s := r.newStep(ctx, 7, "lose two voters")
	voters := s.shuffled(r.ofRole(false))
	lost, allRolledBack := voters[:2], false
	if s.random.IntN(3) == 0 {
		s.kind, lost, allRolledBack = "lose three voters", voters, s.coin()
	}
	for _, n := range lost {
		n.busy.Lock()
		s.copyDisk(n)
		s.backUp(n)
		release(n)
	}
	sleep(ctx, time.Second)
	handovers := r.Admin.Call(ctx, 5*time.Second, voters[2].Target, record.GetHandovers, record.Request{})
	if err := errors.Join(save(), handovers.Err()); err != nil { // the copies are now out of date
		return err
	}
	r.word.Lock()
	r.stopped.Store(true)
	r.word.Unlock()
	r.suspendCensus()
	disaster := &record.Disaster{Handovers: handovers.Answer.Handovers, Survivor: -1}
	if len(lost) == 2 {
		disaster.Survivor = voters[2].place
	}
	heal := func() {}
	if len(lost) == 2 && s.coin() { // so that the two save entries which no other voter holds
		heal = s.cut(linksOf(voters[2], true, true))
		sleep(ctx, 300*time.Millisecond)
	}
	rejoin := r.outrunFullSurvivors(ctx, lost)
	s.begin(lost...)
	var each sync.WaitGroup
	for _, n := range lost {
		disaster.Lost = append(disaster.Lost, n.Name)
		each.Go(func() {
			n.busy.Lock()
			r.kill(n)
		})
	}
	each.Wait()
	disaster.At = record.Now()
	heal()
	rejoin()
	r.record.Update(func() { r.record.Disaster = disaster })
	for _, n := range lost {
		do := []harm{step.rollBack, step.rollBack, step.wipe, step.restore}[s.random.IntN(4)]
		if allRolledBack || s.anyBackup() == "" {
			do = step.rollBack
		}
		s.harmDisk(n, do)
	}
	for _, n := range lost {
		r.start(n)
		release(n)
	}
	s.kind, s.hold = "retired return", 4*time.Second
	if !s.revive(r.retired()) {
		sleep(ctx, s.hold)
	}
	if len(lost) == 3 && r.operate(ctx, "resume", "--dry-run", "--old-host-off", "--timeout", "3s") == nil {
		return errors.New("tally resume found nothing against three disks that the learners are ahead of")
	}
	return nil
}

// outrunFullSurvivors cuts them all off, one time in three, so that only the thin learner keeps the last entries.
func (r *Rig) outrunFullSurvivors(ctx context.Context, lost []*node) (heal func()) {
	s := r.newStep(ctx, 10, "cut of every full survivor")
	if s.random.IntN(3) != 0 {
		return func() {}
	}
	full := slices.DeleteFunc(r.present(), func(n *node) bool { return n.Thin || slices.Contains(lost, n) })
	s.hold = 2500 * time.Millisecond
	s.begin(full...)
	heal = s.cut(func(from, to *network.Host) bool {
		return slices.ContainsFunc(full, func(n *node) bool { return from == n.host || to == n.host })
	})
	sleep(ctx, s.hold)
	return heal
}

// Succeed follows the runbook "Lose two voters".
func (r *Rig) Succeed(ctx context.Context) error {
	disaster := r.record.Disaster
	var survivors []*node
	var newcomers []record.Target
	found := []string{"successor", "found", r.bank()}
	for _, n := range r.present() {
		n.busy.Lock()
		defer release(n)
		if slices.Contains(disaster.Lost, n.Name) {
			r.kill(n)
			n.gone.Store(true)
			newcomers = append(newcomers, r.nextVoter(n.place, len(newcomers)))
			continue
		}
		r.terminate(n)
		survivors = append(survivors, n)
	}
	for _, n := range survivors {
		fenced := filepath.Join(n.folder, "fenced.json")
		if err := r.tally(ctx, "successor", "fence", fenced, "--config", n.folder); err != nil {
			return err
		}
		found = append(found, fenced)
	}
	for _, target := range newcomers {
		found = append(found, "--voter", target.Name+"="+target.Address)
	}
	notaries, flags := r.planNotaries(namesOf(newcomers))
	found = append(found, flags...)
	sealed := r.sealed()
	waived, err := r.found(ctx, found, survivors)
	if err != nil {
		return err
	}
	genesis, err := os.ReadFile(r.bank("genesis.json"))
	var successor struct {
		Membership struct{ Seats []struct{ Identity string } }
	}
	if err = errors.Join(err, json.Unmarshal(genesis, &successor)); err != nil {
		return err
	}
	raw, err := os.ReadFile(r.bank("founded.json"))
	var report struct{ Founded struct{ Certified uint64 } }
	if err = errors.Join(err, json.Unmarshal(raw, &report)); err != nil {
		return err
	}
	r.record.Update(func() {
		disaster.Successor, disaster.Founded = genesis, record.Now()
		disaster.Sealed, disaster.Certified, disaster.Waived = sealed, report.Founded.Certified, waived
	})
	r.record.Step("successor")
	r.restartBranches()
	r.mu.Lock()
	r.backups, r.scrapped = nil, len(r.nodes)
	r.mu.Unlock()
	for _, n := range survivors {
		if err := r.join(ctx, n); err != nil {
			return err
		}
	}
	for _, seat := range successor.Membership.Seats {
		r.must(keepDisk(r.bank("nodes", seat.Identity), firstDay))
	}
	r.must(keepDisk(r.adminFolder(), firstDay))
	if waived {
		r.resumeCensus(0)
	} else {
		r.resumeCensus(disaster.Certified)
	}
	for i, target := range newcomers {
		place := slices.IndexFunc(successor.Membership.Seats, func(s struct{ Identity string }) bool { return s.Identity == target.Name })
		if _, err := r.add(target, place); err != nil {
			return err
		}
		if len(notaries) > 0 {
			r.switchOff(r.notaryOf(place))
			if _, err := r.addNotary(notaries[i], place); err != nil {
				return err
			}
		}
	}
	r.founders = r.ofRole(false)
	if err := r.joinNotary(ctx, disaster.Survivor); err != nil {
		return err
	}
	r.unattended.Store(false) // A successor's first start takes the operator's word.
	r.stopped.Store(false)
	return nil
}

// sealed is the size that the archive's newest seal is named for.
func (r *Rig) sealed() (size uint64) {
	seals, _ := filepath.Glob(r.bank("packs", "*", "seals", "*", "*")) // The pattern is well-formed.
	for _, seal := range seals {
		if n, err := strconv.ParseUint(filepath.Base(seal), 10, 64); err == nil {
			size = max(size, n)
		}
	}
	return size
}

var adviceToFence = regexp.MustCompile(`(\S+) has \d+ entries, but its file .* --from (\d+)`)

// found does as a refusal advises, and reports whether it gave attachments up.
// It never gives entries up, since every schedule has finished its upgrade by now.
func (r *Rig) found(ctx context.Context, args []string, survivors []*node) (waived bool, _ error) {
	err := r.tally(ctx, args...)
	if says(err, "if the cluster had an archive") {
		if r.record.Retention {
			args = append(args, "--archive", r.bank("archive"))
		} else {
			args = append(args, "--without-archive")
		}
		err = r.tally(ctx, args...)
	}
	for range survivors {
		advice := adviceToFence.FindStringSubmatch(fmt.Sprint(err))
		if advice == nil {
			break
		}
		n := survivors[slices.IndexFunc(survivors, func(n *node) bool { return n.Name == advice[1] })]
		if err = r.tally(ctx, "successor", "fence", filepath.Join(n.folder, "fenced.json"), "--config", n.folder, "--from", advice[2]); err == nil {
			err = r.tally(ctx, args...)
		}
	}
	if says(err, "add --without-attachments") {
		r.record.Tell("the operator gives attachments up: %v", err)
		return true, r.tally(ctx, append(args, "--without-attachments")...)
	}
	return false, err
}

func (r *Rig) join(ctx context.Context, n *node) error {
	authority, err := os.ReadFile(r.bank("ca.pem"))
	if err = errors.Join(err, os.WriteFile(filepath.Join(n.folder, "ca.pem"), authority, 0o600)); err != nil {
		return err
	}
	if err := r.tally(ctx, "successor", "join", r.bank("genesis.json"), "--config", n.folder); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	n.copyDir = ""
	n.shake()
	return n.disk.Reset()
}
