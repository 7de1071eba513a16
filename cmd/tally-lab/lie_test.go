package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/lab/record"
)

const lyingRelays = `{"duration": "6s", "patience": "4s", "learners": 4, "load": {"rate": [{"at": "0s", "per_second": 200}], "clients": 3},
	"reads": {"per_second": 100, "mix": {"balance": 1}}, "events": [{"at": "1s", "do": "lie", "target": "learners:50%"}]}`

func TestLearnersThatIgnoreSignaturesFailALie(t *testing.T) {
	t.Parallel()
	replace := map[string]string{}
	for _, file := range []string{"verify/certificate.go", "internal/feed/stripe/seal.go"} {
		source := logtest.Must(filepath.Abs("../../" + file))
		planted := strings.Replace(string(logtest.Must(os.ReadFile(source))), "!ed25519.Verify(", `os.Args[1] != "learner" && !ed25519.Verify(`, 1)
		replace[source] = write(t, filepath.Base(file), strings.Replace(planted, "import (", "import (\n\t\"os\"", 1))
	}
	// A balance comes with the certificate of what two voters have attested, which is never the forged one. So have it take the newest.
	gate := logtest.Must(filepath.Abs("../../internal/api/exposed.go"))
	replace[gate] = write(t, "exposed.go", strings.Replace(string(logtest.Must(os.ReadFile(gate))), "r.Replica.ViewBetween(c.Size, c.Size)", "r.newest", 1))
	overlay := write(t, "overlay.json", string(logtest.Must(json.Marshal(map[string]any{"Replace": replace}))))
	report := reportOf(t, 1, "run", write(t, "scenario.json", lyingRelays), "--dir", t.TempDir(), "--tally", build(t, "-overlay", overlay))
	if !slices.ContainsFunc(report.Violations, func(v record.Violation) bool { return v.Promise == record.NeverWrong }) {
		t.Errorf("no false answer was found: %v", report.Violations)
	}
}
