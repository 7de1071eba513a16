package admin

import "tally/internal/api/gen/tallyv1"

func (m sink) state(s *tallyv1.StateStatus) {
	m.gauge("rules", "The rules in force.", float64(s.GetRules()))
	m.gauge("machine_version", "The state machine's version in force.", float64(s.GetMachineVersion()))
	m.gauge("state_hash_index", "The index of the newest agreed state hash.", float64(s.GetStateHashIndex()))
	for _, t := range s.GetMachineTimes() {
		m.counter("machine_seconds_total", "Time spent on the state machine. Commands wait for apply and freeze.", t.GetSeconds(), "work", t.GetWork())
		m.counter("machine_calls_total", "Blocks applied, queries answered, and states frozen, hashed and written.", float64(t.GetCount()), "work", t.GetWork())
	}
}
