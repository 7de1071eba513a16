package mesh

import (
	"log/slog"
	"time"
)

// loggedBacklog is the shortest backlog that a voter logs.
const loggedBacklog = time.Second

// backlogAccount is where the time of one backlog has gone. What the sealer did not pause for by itself, it waited for the heads.
type backlogAccount struct {
	since            time.Duration // zero if there is none
	bytes, resent    int
	paused, budgeted time.Duration
}

// note takes each block that is sealed, and logs a backlog once it has ended.
func (a *backlogAccount) note(now time.Duration, backlog, again bool, bytes int, logger *slog.Logger) {
	if !backlog {
		if took := now - a.since; a.since != 0 && took >= loggedBacklog {
			logger.Info("sent the learners a backlog", "took", took.Round(time.Millisecond), "kb", a.bytes/1000, "resent_kb", a.resent/1000,
				"paused", a.paused.Round(time.Millisecond), "for_commands", a.budgeted.Round(time.Millisecond))
		}
		*a = backlogAccount{}
		return
	}
	if a.since == 0 {
		a.since = now
	}
	if a.bytes += bytes; again {
		a.resent += bytes
	}
}
