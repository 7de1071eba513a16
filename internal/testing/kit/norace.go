//go:build !race

package testkit

// RaceDetector says whether the detector is built in, which multiplies the time and memory that code takes.
const RaceDetector = false
