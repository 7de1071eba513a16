package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const forkedBoot = 7

// twoLives returns two branches of four batches, which share the first. Each batch has one command: the life's letter, and its number.
func twoLives() (x, y []*Batch) {
	grow := func(branch []*Batch, life byte) []*Batch {
		number, after := byte(len(branch)+1), Name{}
		if len(branch) > 0 {
			after = branch[len(branch)-1].Name
		}
		entry := verify.Entry{ID: verify.NewID(8000, [10]byte{life, number}), Kind: verify.KindOpaque, Command: []byte{life, '0' + number}}
		return append(slices.Clip(branch), batchOf(forkedBoot, uint64(number), entry).after(after))
	}
	x = grow(nil, 'x')
	y = x
	for range 3 {
		x, y = grow(x, 'x'), grow(y, 'y')
	}
	return x, y
}

func upTo(b *Batch) *Value {
	return &Value{Now: 8000, Cut: [seats]uint64{1: b.Number}, Last: [seats]Name{1: b.Name}}
}

func coreOfAForkedLane(batches ...*Batch) *Core {
	c, _ := unproven(logtest.New("forked lane"))
	c.base.order.plan.Boots[1] = forkedBoot
	c.term.plan = c.base.order.plan
	for _, b := range batches {
		c.takeBatchFrom("peer", b)
	}
	return c
}

func commandsOf(runs []verify.Run) (commands string) {
	for _, run := range runs {
		for i := range run.Len() {
			commands += string(run.Command(i))
		}
	}
	return commands
}

func TestASlotTakesOnlyABranchThatContinuesTheLog(t *testing.T) {
	x, y := twoLives()
	arrivals, random := slices.Concat(x, y), rand.New(rand.NewPCG(1, 1))
	for range 200 {
		random.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		c := coreOfAForkedLane(arrivals...)
		top := c.base
		for _, slot := range []struct {
			last *Batch
			want string
		}{{y[1], "x1y2"}, {x[1], ""}, {x[3], ""}, {y[2], "y3"}} {
			if !c.holdsValue(c.term.plan.Boots, upTo(slot.last), "") {
				t.Fatalf("it lacks the branch up to %s", slot.last.Run.Command(0))
			}
			if top = c.expand(top, *upTo(slot.last)); commandsOf(top.runs) != slot.want {
				t.Fatalf("a cut at %s appends %q", slot.last.Run.Command(0), commandsOf(top.runs))
			}
			if random.IntN(2) == 0 {
				c.settle(forkedBoot, top.cut[1], top.last[1])
			}
		}
		if c.settle(forkedBoot, top.cut[1], top.last[1]); c.cutAt(Value{Now: 8000}, c.have()) != *upTo(y[3]) {
			t.Fatalf("its next cut is %+v", c.cutAt(Value{}, c.have()))
		}
	}
}

func TestAJournalKeepsEveryBranchThatASlotNames(t *testing.T) {
	x, y := twoLives()
	c := coreOfAForkedLane(slices.Concat(x, y)...)
	first := c.journal.written + 1
	for i, last := range []*Batch{y[2], x[1]} {
		c.journalBatches(upTo(last))
		c.decide(c.slot(c.open().Plus(i)), *upTo(last))
	}
	c.now.Mono += time.Hour
	if oldest := c.collectLanes(); oldest != first || !c.holdsValue(c.term.plan.Boots, upTo(y[2]), "") || !c.holdsValue(c.term.plan.Boots, upTo(x[1]), "") {
		t.Errorf("it keeps its journal from record %d, and the first batch is record %d", oldest, first)
	}
	if c.holdsValue(c.term.plan.Boots, upTo(y[3]), "") {
		t.Error("it keeps a stray that nothing names")
	}
}

// The log has one life's second batch. A slot then named the other life's, and the votes after that are lost.
func TestASalvageGoesPastABranchThatTheLogHasLeft(t *testing.T) {
	x, y := twoLives()
	records := []Record{x[0], x[1], y[1], y[2], y[3], x[2], x[3]}
	c := coreOfAForkedLane()
	for _, r := range records {
		c.replay(r)
	}
	top := c.expand(c.base, *upTo(x[1]))
	if got := commandsOf(c.unslotted(top, records).Runs); got != "x3x4" {
		t.Errorf("it salvages %q", got)
	}
	if left := c.countLeft(top.order); left < 2 {
		t.Errorf("it counts %d entries that may have been signed", left)
	}
}
