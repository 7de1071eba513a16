// Package state applies the log's entries, under the rules in force at each. Replicas, audits and
// dry runs all use it, so every rule is written once. It has no I/O or clock.
//
// A log starts under the first rules, which know only the state machine's commands. From the switch
// on it also holds [Facts], each entry has a time, and results are kept as salted outcomes.
package state
