package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"tally/internal/consensus"
	"tally/verify"
)

// TestStories plays the scripts in testdata. Each paragraph does some things, and then shows the voters two seconds
// later. Run it with -rewrite to bring the expected output up to date, and review the difference.
func TestStories(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newStory()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.said = nil
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				verb, known := verbs[words[0]]
				if !known {
					d.Fatalf(t, "nobody can %q", words[0])
				}
				verb(s, words[1:])
			}
			s.runUntil(s.now+2*time.Second, nil)
			s.truth.checkCertificates()
			if s.result.Promise != "" {
				d.Fatalf(t, "%s is broken %s", s.result.Promise, s.result.Detail)
			}
			return strings.Join(append(s.said, s.voters()...), "\n")
		})
	})
}

type story struct {
	*world
	copies  map[*machine]disk
	witness verify.Certificate
	said    []string
}

func newStory() *story {
	s := &story{world: newWorld(1, nil), copies: map[*machine]disk{}}
	s.timing, s.calm = consensus.DefaultTiming(), true
	s.net.heal(s.world)
	for _, m := range s.machines {
		m.syncTime, m.off = ms, true
	}
	return s
}

var verbs = map[string]func(*story, []string){
	"start":     eachMachine(func(_ *story, m *machine) { m.off = false; m.start() }),
	"kill":      eachMachine(func(_ *story, m *machine) { m.off = true; m.crash() }),
	"restart":   eachMachine(func(_ *story, m *machine) { m.crash() }),
	"reboot":    eachMachine(func(_ *story, m *machine) { m.crash(); m.reboot() }),
	"copy":      eachMachine(func(s *story, m *machine) { s.copies[m] = m.disk.torn(s.world) }),
	"put-back":  eachMachine(func(s *story, m *machine) { m.crash(); m.disk = s.copies[m].copy() }),
	"wipe":      eachMachine(func(_ *story, m *machine) { m.crash(); m.disk = disk{} }),
	"unmount":   eachMachine(func(s *story, m *machine) { m.crash(); s.copies[m], m.disk = m.disk, disk{} }),
	"witness":   eachMachine(func(s *story, m *machine) { s.witness = last(m.blocks).Certificate }),
	"intrude":   eachMachine((*story).keepIntruding),
	"isolate":   eachMachine((*story).isolate),
	"heal":      func(s *story, _ []string) { s.net.heal(s.world) },
	"submit":    (*story).submit,
	"resume":    (*story).resume,
	"replace":   (*story).replace,
	"roll-call": (*story).rollCall,
}

func eachMachine(do func(*story, *machine)) func(*story, []string) {
	return func(s *story, names []string) {
		for _, name := range names {
			do(s, s.named(name))
		}
	}
}

func (s *story) named(name string) *machine {
	if i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.identity == name }); i >= 0 {
		return s.machines[i]
	}
	return s.addMachine(name)
}

func (s *story) tell(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf(format, args...))
}

// submit gives a voter one command: VOTER TEXT.
func (s *story) submit(words []string) {
	var random [10]byte
	s.fill(random[:])
	s.world.submit(s.named(words[0]), verify.Entry{ID: verify.NewID(s.trueTime(), random), Kind: verify.KindOpaque, Command: []byte(words[1])})
}

// resume gives the named voters one permit, whether or not the word is true.
func (s *story) resume(names []string) {
	members := s.named(names[0]).core.Membership()
	permit := consensus.Permit{ID: consensus.PermitID(s.rand.Uint64() | 1), Epoch: members.Epoch}
	for _, name := range names {
		seat, _ := members.SeatOf(name)
		permit.Keys[seat] = s.named(name).core.Disk().Key
	}
	eachMachine(func(_ *story, m *machine) {
		m.step(func(consensus.Clock) { must(0, m.core.Resume(permit)) })
	})(s, names)
}

// replace has a voter ask for a swap: VOTER OUTGOING CANDIDATE.
func (s *story) replace(names []string) {
	asked, key := s.named(names[0]), s.named(names[2]).core.Disk().Key
	asked.step(func(consensus.Clock) {
		if err := asked.core.AskSwap(&consensus.Swap{Seat: names[1][:1], Outgoing: names[1], Identity: names[2], Address: names[2], Key: key}); err != nil {
			s.tell("%v", err)
		}
	})
}

func (s *story) rollCall(names []string) {
	accounting := slices.DeleteFunc(names, func(name string) bool { return !s.named(name).core.Accounts(s.witness.Tail) })
	s.tell("the witness's certificate is accounted for by %v", accounting)
}

func (s *story) isolate(m *machine) {
	for other := range s.net.delay {
		s.net.delay[m.place][other], s.net.delay[other][m.place] = cut, cut
	}
}

func (s *story) keepIntruding(m *machine) {
	s.every(10*ms, func() bool {
		s.intrude(m)
		return true
	})
}

// voters shows each machine's state and the commands in its log.
func (s *story) voters() (lines []string) {
	for _, m := range s.machines {
		if m.process == nil {
			lines = append(lines, m.identity+": down")
			continue
		}
		state, commands := string(m.core.Report().State), []string{}
		if m.core.Disk().Lost && m.core.Disk().Voting {
			state += ", lost data"
		}
		for _, entry := range s.truth.log[:last(m.blocks).Size] {
			if entry.Kind(0) == verify.KindOpaque {
				commands = append(commands, string(entry.Command(0)))
			}
		}
		lines = append(lines, fmt.Sprintf("%s: %s %v", m.identity, state, commands))
	}
	return lines
}
