package route

import (
	"time"

	"tally/verify"
)

// A voter that still waits asks again after askEvery, and each request stands for askLife.
const askEvery, askLife = 100 * time.Millisecond, 300 * time.Millisecond

// Haste decides which voters tell each other their results more often than their rows. One second signature confirms a result,
// so a voter asks only the peer whose statements come first. The other's rows keep coming, and show when it has become the quicker.
type Haste struct {
	newest  verify.Statement
	newsAt  time.Duration
	askFrom [verify.Seats]time.Duration
	wantsTo [verify.Seats]time.Duration
}

// Hear takes a seat's statement, and reports whether to ask that seat for more, given whether anybody here waits for them.
func (h *Haste) Hear(now time.Duration, seat int, s verify.Statement, waits bool) (ask bool) {
	if !s.After(h.newest) && now-h.newsAt < askLife { // One statement that was far ahead must not stand for good.
		return false
	}
	h.newest, h.newsAt = verify.Statement{Epoch: s.Epoch, Size: s.Size}, now
	if !waits || now < h.askFrom[seat] {
		return false
	}
	h.askFrom[seat] = now + askEvery
	return true
}

// Asked takes a seat's request.
func (h *Haste) Asked(now time.Duration, seat int) { h.wantsTo[seat] = now + askLife }

// Wants reports whether a seat's request stands.
func (h *Haste) Wants(now time.Duration, seat int) bool { return now < h.wantsTo[seat] }
