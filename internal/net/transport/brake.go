package transport

import "time"

// A braked connection is read brakedRead bytes at a time, which may be ten calls.
const (
	brakedRead   = 512
	workPerRead  = 400 * time.Microsecond
	workPerKiB   = 2 * time.Microsecond // written
	brakedWrites = 8 << 10              // shorter ones, such as refusals, are not held up
)

// SetBrake gives the transport the function that slows a caller's HTTP and Read connections. It reports
// whether the name is braked, after waiting until that may cause so much work. Call it before Serve.
func (t *Transport) SetBrake(brake func(name string, work time.Duration) bool) { t.brake = brake }

// brakeRead returns the part of p that may be read.
func (l *link) brakeRead(p []byte) []byte {
	if l.brakes.Load() && l.transport.brake(l.peer.Name, workPerRead) {
		return p[:min(len(p), brakedRead)]
	}
	return p
}

func (l *link) brakeWrite(bytes int) {
	if bytes >= brakedWrites && l.brakes.Load() {
		l.transport.brake(l.peer.Name, time.Duration(bytes>>10)*workPerKiB)
	}
}
