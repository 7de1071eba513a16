package policy

import "time"

// Noise is what a voter has learned of the short silences that a peer ends by itself. It takes two to make noise:
// one hiccup must not make the next real fault slower to find.
type Noise struct{ once, twice fading }

// Note learns from a harmless silence.
func (n *Noise) Note(t Timing, silence, now time.Duration) {
	n.twice.raise(min(silence, n.once.left(now, t.NoiseLife())), now, t.NoiseLife())
	n.once.raise(silence, now, t.NoiseLife())
}

// Margin is the silence or extra delay that is taken as a leader's fault. It grows for a leader on a starved
// host or a jittery link, since hedging there would only move the lead in circles. It also grows with the
// quickest round trip to any peer, since a takeover costs two of those however soon it starts.
func (t Timing) Margin(leader Noise, quickest, now time.Duration) time.Duration {
	return max(t.Silence, min(quickest/2, t.Patience), leader.twice.left(now, t.NoiseLife())*3/2)
}

// Absence is the silence after which a peer is taken to be gone. It is the margin, or a little less for a peer whose
// messages have come without a hiccup, since each millisecond of it is added to a takeover.
func (t Timing) Absence(peer Noise, quickest, now time.Duration) time.Duration {
	steady := max(t.Silence*3/4, quickest/2, peer.twice.left(now, t.NoiseLife())+t.Silence/2)
	return min(steady, t.Margin(peer, quickest, now))
}

// fading is the longest of some recent durations. It halves with every life that passes.
type fading struct{ length, at time.Duration }

func (f fading) left(now, life time.Duration) time.Duration {
	return f.length >> min((now-f.at)/life, 63)
}

// raise takes a length that is longer, or so nearly as long that it confirms the old one.
func (f *fading) raise(length, now, life time.Duration) {
	if length > f.left(now, life)*3/4 {
		*f = fading{length, now}
	}
}
