package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"

	"tally/internal/ops/site"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/scenario"
)

// firstPort is below the range that the kernel hands out, so a restarted node finds its port free.
const firstPort = 7400

// Role is what a member is at the start of a run.
type Role string

// The roles. A spare is a voter with no seat, which follows the log until a replace gives it one.
// A notary serves each holder of its region's seat in turn.
const (
	Voter   Role = "voter"
	Spare   Role = "spare"
	Learner Role = "learner"
	Notary  Role = "notary"
	Branch  Role = "branch"
)

// Member is one node of a run.
type Member struct {
	Name    string
	Role    Role
	Address string
	Machine int
	// Region is empty for a learner, and for a spare whose seat is not known until its event fires.
	Region scenario.Region
	Thin   bool
	// Event is the place in the timeline of the replace that a spare waits for.
	Event int
}

// Layout says where every node and the clients run. All machines of a run work out the same one.
type Layout struct {
	Members  []Member
	Machines int
	// Clients lists the machines that send the commands, in equal shares.
	Clients []int
}

const learnerPrefix = "learner-"

// IsLearnerName reports whether a text starts with a learner's name.
func IsLearnerName(text string) bool { return strings.HasPrefix(text, learnerPrefix) }

// members lists a scenario's nodes: the three voters, then the spares, the learners and the branches, and last the notaries.
func members(sc *scenario.Scenario) []Member {
	var all []Member
	for _, region := range scenario.Regions {
		all = append(all, Member{Name: string(region), Role: Voter, Region: region})
	}
	for i, event := range sc.Timeline() {
		if event.Do != scenario.Replace {
			continue
		}
		regions := []scenario.Region{event.Target.Region}
		if event.Target.Kind == scenario.Voters {
			regions = scenario.Regions[:]
		}
		for _, region := range regions {
			for range max(sc.Spares, 1) {
				all = append(all, Member{Name: fmt.Sprintf("spare-%d", len(all)-2), Role: Spare, Region: region, Event: i})
			}
		}
	}
	for i := range sc.AllLearners() {
		all = append(all, Member{Name: fmt.Sprint(learnerPrefix, i+1), Role: Learner, Thin: i >= sc.Learners})
	}
	for i := range sc.Branches.Count {
		all = append(all, Member{Name: fmt.Sprint("branch-", i+1), Role: Branch})
	}
	if sc.NoNotaries {
		return all
	}
	for _, region := range scenario.Regions {
		all = append(all, Member{Name: site.NotaryName(string(region)), Role: Notary, Region: region})
	}
	return all
}

// OnOneMachine lays a scenario out on a loopback address that no other lab uses until the claim is closed.
// With real packets, the run's addresses are its own.
func OnOneMachine(ctx context.Context, sc *scenario.Scenario) (_ Layout, claim io.Closer, err error) {
	if sc.NeedsPackets() {
		layout := Layout{Members: members(sc), Machines: 1, Clients: []int{0}}
		for i := range layout.Members {
			layout.Members[i].Address = network.NodeAddress(i, firstPort)
		}
		return layout, io.NopCloser(nil), nil
	}
	for range 10 {
		ip := net.IPv4(127, byte(1+rand.IntN(250)), byte(rand.IntN(256)), 1).String()
		listen := func(port int) (net.Listener, error) {
			return new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(ip, strconv.Itoa(port)))
		}
		port := firstPort + 1000 + rand.IntN(1000)
		if claim, err = listen(firstPort + 999); err != nil {
			continue
		}
		layout := Layout{Members: members(sc), Machines: 1, Clients: []int{0}}
		for i := 0; i < len(layout.Members) && port < 1<<16; port++ {
			if probe, err := listen(port); err == nil { // some other program may listen on all addresses
				layout.Members[i].Address = probe.Addr().String()
				_ = probe.Close()
				i++
			}
		}
		return layout, claim, nil
	}
	return Layout{}, nil, fmt.Errorf("claim a loopback address: %w", err)
}

// OnHosts deals a scenario's nodes out in turn to the hosts that take their role.
func OnHosts(sc *scenario.Scenario, hosts []Host) (Layout, error) {
	if sc.NeedsPackets() {
		return Layout{}, errors.New("the lab makes real packets on one machine only: across machines, set loss and caps on their own links")
	}
	if sc.Branches.Count > 0 {
		return Layout{}, errors.New("the lab runs branches on one machine only")
	}
	byRole := map[Role][]int{}
	for machine, host := range hosts {
		for _, role := range host.Roles {
			byRole[role] = append(byRole[role], machine)
		}
	}
	if n := len(byRole[clients]); n == 0 || n > sc.Load.Clients {
		return Layout{}, fmt.Errorf(`from 1 to %d hosts must have the role "clients"`, sc.Load.Clients)
	}
	layout := Layout{Members: members(sc), Machines: len(hosts), Clients: byRole[clients]}
	dealt, used := map[Role]int{}, make([]int, len(hosts))
	for i := range layout.Members {
		member := &layout.Members[i]
		machines := byRole[member.Role]
		if len(machines) == 0 {
			return Layout{}, fmt.Errorf("the scenario needs a host with the role %q", member.Role)
		}
		member.Machine = machines[dealt[member.Role]%len(machines)]
		host := hosts[member.Machine]
		member.Address = net.JoinHostPort(host.Name, strconv.Itoa(host.Port+used[member.Machine]))
		if slices.ContainsFunc(layout.Members[:i], func(m Member) bool { return m.Address == member.Address }) {
			return Layout{}, fmt.Errorf("two nodes would listen at %s: give those hosts ports further apart", member.Address)
		}
		dealt[member.Role]++
		used[member.Machine]++
	}
	return layout, nil
}

// Describe names a machine by its place and what it runs.
func (l Layout) Describe(place int) string {
	var runs []string
	for _, member := range l.Members {
		if member.Machine == place {
			runs = append(runs, member.Name)
		}
	}
	if slices.Contains(l.Clients, place) {
		runs = append(runs, string(clients))
	}
	return fmt.Sprintf("the machine in place %d (%s)", place, strings.Join(runs, ", "))
}

// CheckDirect fails unless the nodes can do without proxies. A packet filter can then only cut whole machines off.
func (l Layout) CheckDirect(sc *scenario.Scenario) error {
	for _, e := range sc.Events {
		if e.Do == scenario.Slow || e.Do == scenario.Cut || e.Target.Kind == scenario.RegionMembers || e.Do == scenario.Isolate && !e.Target.OnLearners() {
			return fmt.Errorf("%s: a direct run can disturb no links but by cutting learners off", e)
		}
	}
	taken := map[int]bool{}
	for _, member := range l.Members {
		if taken[member.Machine] {
			return fmt.Errorf("a direct run needs a machine for each node, and %s has none", member.Name)
		}
		taken[member.Machine] = true
	}
	return nil
}
