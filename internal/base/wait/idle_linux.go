package wait

import "runtime"

// Idle returns once a thread of this process has nothing else to run, or after about 10 ms if none has.
// Go has no priorities, but that is when it looks at the network, and so it is what a sleep on a [Timer] waits for.
// A mere yield would come before each goroutine whose message has arrived and has not been noticed yet.
func Idle() {
	timer, err := NewTimer(nil)
	if err != nil { // The process is out of descriptors.
		runtime.Gosched()
		return
	}
	defer timer.Close()
	timer.Sleep(0)
}
