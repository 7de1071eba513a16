//go:build race

package gate_test

// The race detector multiplies a process's memory.
const raceDetector = true
