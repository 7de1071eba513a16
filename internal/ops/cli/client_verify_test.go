package cli_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// edited writes a copy of a receipt file with a change.
func (s session) edited(path string, change func(*client.Page)) string {
	var evidence client.Evidence
	testkit.Must(s.t, json.Unmarshal([]byte(s.read(path)), &evidence))
	change(&evidence.Pages[0])
	return s.write("edited.json", string(logtest.Must(json.Marshal(evidence))))
}

func TestVerifyShowsOnlyWhatIsProved(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	paid, refused, note := filepath.Join(s.dir, "paid"), filepath.Join(s.dir, "refused"), filepath.Join(s.dir, "note")
	s.MustRun("open", "2", "--amount", "5", "--from", "1", "--receipt", paid)
	s.want(4, "overdraft", "transfer", "2", "1", "6", "--receipt", refused)
	s.MustRun("submit", "end of day", "--receipt", note)
	s.want(0, "ok (proved by a state hash)", "verify", paid)
	s.want(4, "overdraft (proved by a state hash)", "verify", refused)
	s.want(0, "end of day", "verify", note)

	accept := func(p *client.Page) { p.Entries[0].Result = ledger.Result{}.Encode() }
	s.want(6, "does not verify", "verify", s.edited(refused, accept))
	s.want(6, "does not verify", "verify", s.edited(paid, func(p *client.Page) { p.Entries[0].Stamp.Time-- }))
	stripped := s.edited(refused, func(p *client.Page) { accept(p); p.State = nil })
	for _, shown := range []string{s.want(7, "Saved; result not proved", "verify", stripped), s.want(7, `"result_proved": false`, "verify", stripped, "--json")} {
		if strings.Contains(shown, `"outcome"`) || strings.Contains(shown, `"result"`) || strings.Contains(shown, " ok ") || strings.Contains(shown, `"time"`) {
			t.Errorf("the edited result is shown:\n%s", shown)
		}
	}
}

func TestAddingAProofKeepsTheFirstCertificatesTime(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	path := filepath.Join(s.dir, "receipt")
	index := s.field("index", "open", "2", "--receipt", path)
	savedBy := func(path string, code int) string {
		_, rest, _ := strings.Cut(s.want(code, "saved by", "verify", path), "saved by")
		return strings.Join(strings.Fields(rest)[:2], " ")
	}
	first := savedBy(path, 0)
	for _, membershipChanges := range []bool{false, true} {
		bare := s.edited(path, func(p *client.Page) { p.State = nil })
		if membershipChanges {
			s.Voters[0].Kill()
			s.Voters[0].LoseMark()
			s.Voters[0].Start()
			s.Voters[0].AwaitReady()
		}
		savedBy(bare, 7)
		s.MustRun("prove", "result", index, "--receipt", bare, "--node", s.Voters[0].Address)
		if now := savedBy(bare, 0); now != first {
			t.Errorf("it was saved by %s, and now by %s", first, now)
		}
	}
}

func TestBoundsAreLoggedAndHeldTo(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"ann"}})
	s.want(1, `"accounts"`, "bounds", "acounts=1")
	s.want(2, "whole number", "bounds", "accounts")
	s.want(0, "references", "bounds", "accounts=1")
	s.MustRun("open", "2", "--connection", s.UserDir("ann"))
	s.want(4, "full", "open", "3", "--connection", s.UserDir("ann"))
	if tailed := s.MustRun("tail", "--json", "--from", "0", "--until", s.field("index", "submit", "end")); !strings.Contains(tailed, `"command":null,"summary":"set the rules of the log to 7, set the rules of the machine to 7, secret, time, listing, owner"`) {
		t.Errorf("the switch is not shown, or its secret is:\n%.3000s", tailed)
	}
}

func TestAReceiptThatCannotBeMergedIsNotOverwritten(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	path := filepath.Join(s.dir, "receipt")
	index := s.field("index", "open", "2", "--memo", "the signed invoice", "--receipt", path)
	// A successor has the same entry under another cluster's id.
	cluster, ancestor := s.ClientConfig("admin").Trust.History().Cluster(), verify.ClusterID{1}
	earlier := strings.ReplaceAll(s.read(path), cluster.String(), ancestor.String())
	s.want(1, "give --receipt a new file", "entry", index, "--receipt", s.write("receipt", earlier))
	if s.read(path) != earlier {
		t.Error("the earlier cluster's receipt is gone")
	}
}
