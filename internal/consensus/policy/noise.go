package policy

import "time"

// Noise is what a voter has learned of the short silences that a peer ends by itself. It takes two to make noise:
// one hiccup must not make the next real fault slower to find.
type Noise struct{ once, twice fading }

// Note learns from a harmless silence, unless that is only the wait for the next Status.
func (n *Noise) Note(t Timing, silence, now time.Duration) {
	if silence <= t.Status+t.Status/2 {
		return
	}
	n.twice.raise(min(silence, n.once.left(now, t.NoiseLife())), now, t.NoiseLife())
	n.once.raise(silence, now, t.NoiseLife())
}

// Jitter is how late a healthy peer may be: half as much again as the silence that it has lately repeated. No short timeout on that peer
// is shorter. On a starved host or a jittery link they would otherwise move the lead in circles, and send batches twice.
func (t Timing) Jitter(peer Noise, now time.Duration) time.Duration {
	return peer.twice.left(now, t.NoiseLife()) * 3 / 2
}

// Margin is the silence or extra delay that is taken as a peer's fault. It grows with the quickest round trip
// to any peer, since a takeover costs more than one of those however soon it starts.
func (t Timing) Margin(jitter, quickest time.Duration) time.Duration {
	return max(t.Silence, t.Absence(jitter, quickest))
}

// Absence is the silence after which a leader is taken to be gone. It is the margin, or a little less for one whose
// messages have come without a hiccup, since each millisecond of it is added to a takeover.
func (t Timing) Absence(jitter, quickest time.Duration) time.Duration {
	return max(t.Silence*3/4, min(max(quickest/2, quickest-t.Jump()), t.Fresh()), jitter)
}

// fading is the longest of some recent durations. It halves with every life that passes.
type fading struct{ length, at time.Duration }

func (f fading) left(now, life time.Duration) time.Duration {
	return f.length >> min((now-f.at)/life, 63)
}

// raise takes a length that is longer, or so nearly as long that it confirms the old one.
func (f *fading) raise(length, now, life time.Duration) {
	if left := f.left(now, life); length > left*3/4 {
		*f = fading{max(length, left), now}
	}
}
