package cluster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/lab/scenario"
)

func swapScenario() *scenario.Scenario {
	return logtest.Must(scenario.Parse([]byte(`{"duration": "9s", "learners": 2, "thin_learners": 1,
		"load": {"rate": [{"at": "0s", "per_second": 1}]},
		"events": [{"at": "2s", "do": "replace", "target": "voter:b"}, {"at": "1s", "do": "kill", "target": "voters"}]}`)))
}

func layoutOf(hosts string) (Layout, error) {
	parsed, err := ParseHosts(strings.NewReader(hosts))
	if err != nil {
		return Layout{}, err
	}
	return OnHosts(swapScenario(), parsed)
}

func TestNodesAreDealtToHostsInTurn(t *testing.T) {
	layout := logtest.Must(layoutOf("\ufeffone voter  # two seats\r\n\r\ntwo:9000 voter,spare\r\nthree clients learner\nfour learner\nfive notary"))
	var got []string
	for _, m := range layout.Members {
		got = append(got, fmt.Sprint(m.Name, " ", m.Machine, " ", m.Address, " ", m.Region, " ", m.Thin, " ", m.Event))
	}
	want := []string{
		"a 0 one:7400 a false 0", "b 1 two:9000 b false 0", "c 0 one:7401 c false 0", "spare-1 1 two:9001 b false 1",
		"learner-1 2 three:7400  false 0", "learner-2 3 four:7400  false 0", "learner-3 2 three:7401  true 0",
		"a-notary 4 five:7400 a false 0", "b-notary 4 five:7401 b false 0", "c-notary 4 five:7402 c false 0",
	}
	if !slices.Equal(got, want) || layout.Clients[0] != 2 || layout.Machines != 5 {
		t.Errorf("got %q, with the clients on %d of %d", got, layout.Clients, layout.Machines)
	}
}

func TestMistakesInHostsAreNamed(t *testing.T) {
	for hosts, want := range map[string]string{
		"one voter spare learner":                   `role "clients"`,
		"one voter learner clients":                 `role "spare"`,
		"one voter spare learner clients":           `role "notary"`,
		"one voter\ntwo voters":                     `line 2: unknown role "voters"`,
		"one":                                       "and then its roles",
		"one:99999 voter":                           "not an address",
		"one voter clients\none:7401 spare learner": "would listen at one:7401",
	} {
		if _, err := layoutOf(hosts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", hosts, err, want)
		}
	}
}

func TestLabsOnOneMachineShareNoAddress(t *testing.T) {
	used := map[string]bool{}
	for range 4 {
		layout, claim, err := OnOneMachine(t.Context(), swapScenario())
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		for _, member := range layout.Members {
			if used[member.Address] || !strings.HasPrefix(member.Address, "127.") {
				t.Errorf("%s is used twice, or is not on the loopback network", member.Address)
			}
			used[member.Address] = true
		}
	}
}

func TestCorruptionHitsDataAndSparesTheCopy(t *testing.T) {
	data := append(bytes.Repeat([]byte("log"), 1000), make([]byte, 3*copyStep)...)
	for seed := range uint64(5) {
		dir, rawCopy := t.TempDir(), filepath.Join(t.TempDir(), "raw")
		err := os.Mkdir(filepath.Join(dir, "log"), 0o700)
		logtest.Must(0, err)
		logtest.Must(0, os.WriteFile(filepath.Join(dir, "log", "segment"), data, 0o600))
		logtest.Must(0, copyFolder(t.Context(), dir, rawCopy))
		logtest.Must(corruptFolder(dir, rand.New(rand.NewPCG(seed, 0))))
		damaged := logtest.Must(os.ReadFile(filepath.Join(dir, "log", "segment")))
		if bytes.Equal(damaged[:3000], data[:3000]) || !bytes.Equal(damaged[3000:], data[3000:]) {
			t.Errorf("seed %d: the flips missed the data", seed)
		}
		if !bytes.Equal(logtest.Must(os.ReadFile(filepath.Join(rawCopy, "log", "segment"))), data) {
			t.Errorf("seed %d: the copy differs", seed)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("[::1]:7400 voter,spare learner clients # all\n")
	f.Fuzz(func(t *testing.T, hosts string) {
		layout, err := layoutOf(hosts)
		if err == nil && slices.ContainsFunc(layout.Members, func(m Member) bool { return m.Machine >= layout.Machines }) {
			t.Errorf("%q puts a node on no machine", hosts)
		}
	})
}

func TestARangeOfHostsIsSpeltOut(t *testing.T) {
	layout := logtest.Must(layoutOf("h{9..11}.x:8000 voter spare learner\nother clients notary"))
	if got := layout.Members[2].Address; got != "h11.x:8000" || layout.Machines != 4 {
		t.Errorf("voter c is at %s, on one of %d machines", got, layout.Machines)
	}
}
