package store

import (
	"errors"
	"fmt"
	"time"
)

// The operator is warned when less than a twentieth of the disk is free, or when it would be full within warningTime.
const (
	warningTime = 30 * time.Minute
	trendWindow = time.Minute
)

// spaceWatch follows the free space, whoever uses it up.
type spaceWatch struct {
	since    time.Time
	freeThen uint64
	rate     float64 // bytes a second that went in the last window
}

const (
	freeSpace  = "Free space or enlarge the disk, or turn retention on with an archive."
	freeInodes = "Delete small files that others have left on that file system; df -i shows the inodes."
)

func (w *spaceWatch) check(s *Store, upkeepErr error, now time.Time) {
	const resumes = " The node then carries on by itself."
	alarms, dir := s.options.Alarms, s.options.Dir
	space, err := s.options.FS.Space(dir)
	switch {
	case !errors.Is(upkeepErr, ErrFull) && !s.log.progress().full && !s.reserve.holding.Load():
		alarms.Clear("disk_full")
	case space.TotalInodes > 0 && space.FreeInodes == 0:
		alarms.Raise("disk_full", "The disk of "+dir+" has run out of inodes, so this node can make no new file.", freeInodes+resumes)
	default:
		alarms.Raise("disk_full", "The disk of "+dir+" is full, so this node saves nothing.", freeSpace+resumes)
	}
	if err != nil {
		return
	}
	if elapsed := now.Sub(w.since); elapsed >= trendWindow {
		w.rate = (float64(w.freeThen) - float64(space.Free)) / elapsed.Seconds()
		w.since, w.freeThen = now, space.Free
	}
	detail := fmt.Sprintf("The disk of %s has %d MiB free of %d MiB", dir, space.Free>>20, space.Total>>20)
	switch {
	case space.FreeInodes < space.TotalInodes/20:
		alarms.Raise("disk_filling", fmt.Sprintf("The disk of %s has %d inodes free of %d.", dir, space.FreeInodes, space.TotalInodes), freeInodes)
	case w.rate*warningTime.Seconds() > float64(space.Free):
		left := time.Duration(float64(space.Free)/w.rate) * time.Second
		alarms.Raise("disk_filling", fmt.Sprintf("%s, and at this rate is full in %v.", detail, left), freeSpace)
	case space.Free < space.Total/20:
		alarms.Raise("disk_filling", detail+".", freeSpace)
	default:
		alarms.Clear("disk_filling")
	}
}

// Full reports that the last write or upkeep found no room, or that the log waits for some.
func (s *Store) Full() bool {
	upkept := s.upkept.Load()
	return s.log.progress().full || s.reserve.holding.Load() || upkept != nil && errors.Is(*upkept, ErrFull)
}
