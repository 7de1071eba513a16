package wait

// deepStack is enough for a write through TLS, with the work that leads up to it.
const deepStack = 12 << 10

var stackNeeded bool // It stays false, which the compiler cannot tell.

// GrowStack is for the start of a goroutine that is made for every block, and whose calls go deep. The runtime would otherwise
// double its stack several times, and each time read the tables of all the functions on it.
//
//go:noinline
func GrowStack() {
	if stackNeeded {
		var frame [deepStack]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
