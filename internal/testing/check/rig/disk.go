package rig

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/testing/check/record"
)

// keepCopies now and then takes a backup or a raw copy of a running node, for later faults to go back to.
func (s step) keepCopies() {
	n := s.pick()
	if !claim(n) {
		return
	}
	defer release(n)
	if s.random.IntN(4) > 0 || n.Thin {
		if n.copyDir == "" || s.coin() {
			s.copyDisk(n)
		}
		return
	}
	s.backUp(n)
}

func (s step) backUp(n *node) {
	dir, err := os.MkdirTemp(s.bank(), "backup-")
	if !s.must(err) {
		return
	}
	dir = filepath.Join(dir, n.Name)
	// A backup may be refused: the node can be empty, damaged or still starting.
	err = s.run(s.ctx, n.service.Program, "backup", dir, "--config", n.folder)
	s.record.Tell("back up %s: %v", n.Name, err)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.backups = append(s.backups, dir)
	}
}

// copyDisk is a snapshot of the volume, keys included, and of the folder of marks.
func (s step) copyDisk(n *node) {
	defer n.service.Freeze()()
	if _, err := os.Stat(n.data()); err != nil {
		return
	}
	n.copyDir = filepath.Join(n.folder, "copy")
	s.must(copyTree(n.copyDir, n.data()))
	_ = copyTree(n.copyDir+"-marks", n.marks) // a node that has just started has none
	n.copyAt = record.Now()
	s.record.Tell("copy the disk of %s", n.Name)
}

func copyTree(to, from string) error {
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
}

// harm changes a dead node's disk. It returns what the voter's return must show, or nil if it may keep its key.
type harm func(s step, n *node, loss record.Return) *record.Return

// loseData harms one node's disk, with or without a reboot. A voter is next only once the last one votes again.
func (s step) loseData(do harm) bool {
	n := s.pick()
	if !n.Learner {
		if !s.loss.TryLock() {
			return false
		}
		defer s.loss.Unlock()
	}
	if !claim(n) {
		return false
	}
	if s.kind == "restore" && (n.Thin || s.anyBackup() == "") || s.kind == "roll back" && n.copyDir == "" {
		release(n)
		return false
	}
	s.begin(n)
	s.kill(n)
	defer s.bereave(n)()
	loss := s.harmDisk(n, do)
	sleep(s.ctx, s.hold/2)
	s.start(n)
	release(n)
	if !n.Learner {
		s.awaitReturn(n, loss)
	}
	return true
}

func (s step) harmDisk(n *node, do harm) *record.Return {
	loss := s.lossOf(n)
	owed := do(s, n, loss)
	s.must(n.disk.Reset())
	n.shake()
	if s.coin() {
		s.record.Tell("%s is rebooted too", n.Name)
		s.reboot(n)
		return &loss
	}
	return owed
}

func (s step) anyBackup() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.backups) == 0 {
		return ""
	}
	return s.backups[s.random.IntN(len(s.backups))]
}

func (s step) restore(n *node, loss record.Return) *record.Return {
	backup := s.anyBackup()
	s.record.Tell("%s gets %s", n.Name, backup)
	s.setBuild(n, s.plan.Binary) // the backup may be of this build
	// Another voter may be in a fault of its own, and the fault model allows this loss even then.
	err := s.tryRestore(n, backup)
	if refused(err) {
		err = s.tryRestore(n, backup, riskFlag)
	}
	s.must(err)
	return &loss
}

const riskFlag = "--risk-data-loss"

func (s step) tryRestore(n *node, backup string, flags ...string) error {
	return s.tally(s.ctx, append([]string{"restore", backup, "--config", n.folder, "--overwrite", "--timeout", "200ms"}, flags...)...)
}

// refused reports whether a restore failed only because the node may hold the last copy of some entries.
// No node or backup of a true run has another history, so that refusal is never overridden.
func refused(err error) bool { return says(err, riskFlag) && !says(err, "another history") }

func (s step) rollBack(n *node, loss record.Return) *record.Return {
	s.must(copyTree(n.data(), n.copyDir))
	s.record.Tell("%s goes back to its copy", n.Name)
	if s.random.IntN(3) == 0 {
		s.record.Tell("%s gets its old marks too", n.Name)
		_ = copyTree(n.marks, n.copyDir+"-marks") // with none it is a reboot
	}
	loss.Copy = n.copyAt
	return &loss
}

func (s step) rollBackLearners() bool {
	learners := s.ofRole(true)
	if !claim(learners...) {
		return false
	}
	defer release(learners...)
	s.begin(learners...)
	for _, n := range learners {
		s.kill(n)
	}
	for _, n := range learners {
		do := step.rollBack
		if n.copyDir == "" {
			do = step.wipe
		}
		s.harmDisk(n, do)
		s.start(n)
	}
	return true
}

func (s step) wipe(n *node, loss record.Return) *record.Return {
	s.must(os.RemoveAll(n.data()))
	s.record.Tell("%s is wiped", n.Name)
	return &loss
}

// corrupt flips a bit in one file, or cuts it short. Half of the time that file is a segment of the log.
func (s step) corrupt(n *node, _ record.Return) *record.Return {
	var files []string
	_ = filepath.WalkDir(n.data(), func(path string, entry fs.DirEntry, err error) error { // a wiped node may have no folder yet
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	})
	if s.coin() {
		files = slices.DeleteFunc(files, func(path string) bool { return filepath.Ext(path) != ".seg" })
	}
	s.random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, path := range files {
		content, err := os.ReadFile(path)
		size := len(content)
		if s.random.IntN(8) > 0 {
			size = len(bytes.TrimRight(content, "\x00")) // most of a voter's newest segments is zeros that wait for records
		}
		if !s.must(err) || size == 0 {
			continue
		}
		at := s.random.IntN(size)
		if s.coin() {
			at = size - 1 - at%4096 // the newest records
		}
		if s.random.IntN(3) == 0 {
			content = content[:at]
		} else {
			content[at] ^= 1 << s.random.IntN(8)
		}
		n.damaged, n.exits = true, 0
		s.must(os.WriteFile(path, content, 0o600))
		s.record.Tell("%s is damaged at byte %d of %d, and has %d left", path, at, size, len(content))
		break
	}
	return nil
}

// ambush is the classic way to lose an entry: two voters save while the third is cut off, one of them
// forgets, and the other is down when the third returns.
func (s step) ambush() bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	v := s.shuffled(s.ofRole(false))
	witness, forgetter, absent := v[0], v[1], v[2]
	if !claim(witness, forgetter) {
		return false
	}
	s.begin(witness, forgetter, absent)
	s.copyDisk(forgetter)
	heal := s.cut(linksOf(absent, true, true))
	sleep(s.ctx, 700*time.Millisecond)
	s.kill(witness)
	s.kill(forgetter)
	s.refusedRestore(forgetter)
	forget := step.rollBack
	if forgetter.copyDir == "" || s.random.IntN(4) == 0 {
		forget = step.wipe
	}
	defer s.bereave(forgetter)()
	loss := s.harmDisk(forgetter, forget)
	heal()
	s.start(forgetter)
	release(forgetter)
	sleep(s.ctx, 700*time.Millisecond+s.hold/2)
	s.start(witness)
	release(witness)
	s.awaitReturn(forgetter, loss)
	return true
}

// refusedRestore demands that a voter's log is left alone while another voter is down.
func (s step) refusedRestore(n *node) {
	s.backUp(n)
	backup := s.anyBackup()
	if backup == "" {
		return
	}
	before := digestTree(n.data())
	err := s.tryRestore(n, backup)
	s.record.Tell("a restore of %s must be refused: %q", n.Name, fmt.Sprint(err))
	if s.ctx.Err() == nil && (!refused(err) || digestTree(n.data()) != before) {
		s.must(errors.Join(fmt.Errorf("a restore of %s was not refused untouched while another voter was down", n.Name), err))
	}
}

// digestTree covers the names and contents of a folder's files.
func digestTree(dir string) string {
	sum := sha256.New()
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error { // an error changes the digest
		content, _ := os.ReadFile(path) // a folder has none
		fmt.Fprintln(sum, path, err, sha256.Sum256(content))
		return nil
	})
	return string(sum.Sum(nil))
}
