package client

import "time"

// The durations of the submit path. The rest are multiples of these, or come from measured round trips and receipts.
const (
	// minPause is the finest step of time worth a timer: a crowd of clients that woke more often would spin.
	minPause = 5 * time.Millisecond
	// margin is added to what was measured before anything counts as late or silent. Scheduling and garbage
	// collection stay below it, and the voters need longer than this to replace a leader anyway.
	margin = 15 * time.Millisecond
	// firstGuess stands in for a round trip or a latency that has not been measured yet.
	firstGuess = 50 * time.Millisecond
	// maxPause spaces all that a client repeats during a fault: resends, trials and extra pings. Thousands of clients
	// then add less than the usual load.
	maxPause = 200 * time.Millisecond
	// pingInterval keeps each voter's distance and credit current.
	pingInterval = time.Second
	// idlePings is how many times rarer they are for the voters that a quiet client does not use. Pings are much of what a crowd of those costs.
	idlePings = 10
	// maxStagger bounds what each client adds to pingInterval.
	maxStagger = pingInterval / 2
	// lineFullFor outlasts the pauses between a voter's words that it is receiving a request.
	lineFullFor = 2 * maxPause
	// deadAfter is the silence after which a connection is dialled again. It outlasts several of TCP's retransmissions.
	deadAfter = 3 * time.Second
)
