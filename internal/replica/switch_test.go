package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tally/internal/replica"
	"tally/internal/state"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

func (w *world) amend(changes ...verify.Change) {
	w.log.Append(verify.Entry{Kind: verify.KindFacts, Submitter: "a", Command: verify.Amendment{Changes: changes}.Append(nil)})
	w.step()
}

// provedBalance checks account 1's row and the fact against the genesis.
func (n *node) provedBalance(fact string) (balance int64) {
	t := n.w.t
	t.Helper()
	p := logtest.Must(n.Proved())
	defer p.Release()
	proved := logtest.Must(n.w.log.History().ProveState(logtest.Must(p.Basis())))
	row := logtest.Must(proved.CheckRow(logtest.Must(p.Prove("accounts", 1))))
	proof := logtest.Must(n.ProveFact(verify.FactTrust, ""))
	_, err := logtest.Must(verify.NewHistory(n.w.log.Genesis)).CheckFact(proof)
	if testkit.Must(t, err); string(proof.Fact.Value) != fact || string(n.Facts().Get(verify.FactTrust, "").Value) != fact {
		t.Errorf("%s proves the fact %q, want %q", n.cfg.Name, proof.Fact.Value, fact)
	}
	return int64(verify.Fact{Value: row[16:24]}.Number())
}

func TestFactsAndTablesComeThroughRestartsAndSnapshots(t *testing.T) {
	w := newWorld(t)
	voters := w.voters(snapshotOften)
	a := voters[0]
	w.openAccounts(2)
	w.snapshot(voters...)
	if _, err := a.ProveFact(verify.FactRules, verify.RulesKey); !errors.Is(err, state.ErrNoRow) || a.Preamble() != nil {
		t.Fatalf("before the switch: %v, and the preamble %x", err, a.Preamble())
	}
	seen := make(chan string, 10)
	go func() {
		for facts := range a.WatchFacts(t.Context(), verify.FactTrust) {
			seen <- string(facts.Get(verify.FactTrust, "").Value)
		}
	}()
	w.amend(a.Upgrade()...)
	w.amend(a.Facts().Get(verify.FactTrust, "").Set([]byte("new")))
	for <-seen != "new" {
	}
	w.log.Readmit(1)
	w.snapshot(voters...)

	late := w.add("learner")
	testkit.Must(t, late.FetchSnapshot(t.Context(), []string{a.address()}))
	if !late.Facts().Switched() {
		t.Error("a fetched snapshot brought no facts")
	}
	a.restart()
	w.submit(ledger.Transfer{From: 1, To: 2, Amount: 1})
	want, size := int64(1000-1), w.size()
	for _, e := range w.log.Entries {
		if string(e.Command) == string(ledger.Transfer{From: 0, To: 1, Amount: 1}.Encode()) {
			want++
		}
	}
	for _, n := range []*node{a, voters[1], late} {
		w.until(n.cfg.Name+" can prove the last transfer", func() bool {
			p, err := n.Proved()
			if errors.Is(err, replica.ErrNoStateHash) {
				return false
			}
			defer p.Release()
			return p.Size >= size
		})
		if got := n.provedBalance("new"); got != want {
			t.Errorf("%s proves a balance of %d, want %d", n.cfg.Name, got, want)
		}
	}
}

// A voter of the release that wrote the genesis would stop at later rules.
func TestANewClustersSwitchGoesNoFurtherThanItsGenesisSays(t *testing.T) {
	var second, third, fourth, fifth, sixth verify.Hash
	copy(sixth[:], "rules 2\nborn in \x06")
	copy(fifth[:], "rules 2\nrules 3\nand 4\n& 5\n")
	copy(fourth[:], "rules 2\nrules 3\nand 4\n")
	copy(third[:], "rules 2\nrules 3\n")
	copy(second[:], "rules 2\n")
	for want, nonce := range map[uint64]verify.Hash{2: second, 3: third, 4: fourth, 5: fifth, 6: sixth, 7: verify.NewNonce(verify.Hash{})} {
		t.Run(fmt.Sprint("rules ", want), func(t *testing.T) {
			w := newWorld(t)
			w.log.Genesis.Nonce = nonce
			preamble := logtest.Must(verify.ParseAmendment(w.add("voter-a").Preamble()))
			facts, _, err := (*state.Facts)(nil).Amend(0, preamble.Changes)
			if err != nil || facts.Rules() != want || facts.MachineVersion() != want || !w.log.Genesis.BornSwitched() {
				t.Errorf("it logs rules %d and ledger version %d: %v", facts.Rules(), facts.MachineVersion(), err)
			}
		})
	}
}

func TestANodeRefusesAClusterThatBeganUnderLaterRules(t *testing.T) {
	genesis := newWorld(t).log.Genesis
	copy(genesis.Nonce[:], append([]byte("rules 2\nborn in "), verify.Rules+1))
	if _, err := replica.Open(t.Context(), replica.Config{Genesis: genesis}); err == nil || !strings.Contains(err.Error(), "run the build that made it") {
		t.Errorf("got %v", err)
	}
}
