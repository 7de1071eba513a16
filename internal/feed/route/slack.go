package route

import "time"

const (
	firstSlack = 100 * time.Millisecond
	mostSlack  = 5 * time.Second
	// A quarter of the slack goes in each slackDecay without a false alarm.
	slackDecay = 5 * time.Second
)

// slack is what a learner adds to every wait. In a herd that is short of processors everything is late, and each remedy costs
// handshakes, which make it later. So the slack doubles whenever the learner itself has run late, or stripes that it took for dead
// have gone on by themselves. One outage adds next to nothing.
type slack struct {
	time.Duration
	changedAt time.Duration
}

func (s *slack) falseAlarm(now, lasted time.Duration) {
	s.Duration, s.changedAt = max(s.Duration, min(mostSlack, lasted, 2*s.Duration+firstSlack)), now
}

func (s *slack) decay(now time.Duration) {
	if now-s.changedAt > slackDecay {
		s.Duration, s.changedAt = s.Duration*3/4, now
	}
}

// Slack is what the caller should add to its own waits.
func (l *Learner) Slack() time.Duration { return l.slack.Duration }

// keep is Keep, and longer while a light log's learners are slow to ask. A busy log's blocks would take too much memory.
func (l *Learner) keep() time.Duration {
	if l.appetite.sparse {
		return Keep + 3*l.Slack()
	}
	return Keep
}
