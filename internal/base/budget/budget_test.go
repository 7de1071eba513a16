package budget

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
)

// fill takes one unit at a time until name is refused.
func fill(p *Pool, name string) (held int64) {
	for p.Charge(name, 1) == nil {
		held++
	}
	return held
}

func TestGreedyNamesLeaveRoomForModestOnes(t *testing.T) {
	p := NewPool("tails", 1024)
	if first := fill(p, "greedy"); first < 512 || first > 683 {
		t.Fatalf("the first name got %d of 1024, want between half and two thirds", first)
	}
	for i := range 7 {
		fill(p, fmt.Sprint("greedy", i))
	}
	if _, err := p.Take("modest", 16); err != nil {
		t.Fatalf("eight greedy names left no room: %v", err)
	}
	if status := p.Status(); status.Biggest != "greedy" || status.Refused != 8 {
		t.Fatalf("status is %+v", status)
	}
}

func TestThePoolIsNeverOverdrawn(t *testing.T) {
	p := NewPool("bytes", 1000)
	var total int64
	for i := range 500 {
		total += fill(p, fmt.Sprint(i))
	}
	if total != 1000 {
		t.Fatalf("500 names hold %d of 1000", total)
	}
}

func TestRefusalTakesNothingAndSaysWho(t *testing.T) {
	p := NewPool("bytes", 100)
	_, err := p.Take("alice", 90)
	if !errors.Is(err, ErrExhausted) || !strings.Contains(err.Error(), "alice") || p.Status().Used != 0 {
		t.Fatalf("got %v, with %+v", err, p.Status())
	}
}

func TestEverythingComesBack(t *testing.T) {
	p := NewPool("bytes", 1<<20)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			release, err := p.Take("alice", 100)
			tab := p.Open("bob")
			if err := errors.Join(err, tab.Charge(50), tab.Charge(25)); err != nil {
				t.Error(err)
				return
			}
			release()
			release()
			tab.Release(10)
			tab.Close()
			tab.Release(10)
			_ = tab.Charge(5)
		})
	}
	callers.Wait()
	if p.Status().Used != 0 || len(p.held) != 0 {
		t.Fatalf("left over: %v", p.held)
	}
}

func TestNoPoolMeansNoLimit(t *testing.T) {
	var node Node
	release, err := node.Bytes.Take("alice", 1<<50)
	if err := errors.Join(err, node.Tails.Open("alice").Charge(1<<50)); err != nil {
		t.Fatal(err)
	}
	release()
}

func TestANodeKeepsDescriptorsWhateverTheLimit(t *testing.T) {
	host, err := HostLimits()
	if err != nil || host.Memory <= 0 {
		t.Fatalf("got %+v, %v", host, err)
	}
	for _, limit := range []int64{256, 1024, 4096, 1 << 20, host.Descriptors} {
		if pool := ForNode(Limits{Descriptors: limit}).Descriptors.Status().Size; pool <= 0 || limit-pool < minOwn {
			t.Errorf("with a limit of %d, callers get %d", limit, pool)
		}
	}
}
