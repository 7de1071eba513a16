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
	plant := func(file string, edits ...[2]string) {
		source := logtest.Must(filepath.Abs("../../" + file))
		text := string(logtest.Must(os.ReadFile(source)))
		for _, edit := range edits {
			if !strings.Contains(text, edit[0]) {
				t.Fatalf("%s no longer has %q, where the bug is planted", file, edit[0])
			}
			text = strings.Replace(text, edit[0], edit[1], 1)
		}
		replace[source] = write(t, filepath.Base(file), text)
	}
	for file, check := range map[string]string{"verify/certificate.go": "!valid(", "internal/feed/stripe/seal.go": "!signature.Verify("} {
		plant(file, [2]string{check, `os.Args[1] != "learner" && ` + check}, [2]string{"import (", "import (\n\t\"os\""})
	}
	// A balance comes with the certificate of what two voters have attested, which is never the forged one. So have it take the newest.
	plant("internal/api/exposed.go", [2]string{"r.viewBetween(c.Size, c.Size)", "r.newest"})
	overlay := write(t, "overlay.json", string(logtest.Must(json.Marshal(map[string]any{"Replace": replace}))))
	report := reportOf(t, 1, "run", write(t, "scenario.json", lyingRelays), "--dir", t.TempDir(), "--tally", build(t, "-overlay", overlay))
	if !slices.ContainsFunc(report.Violations, func(v record.Violation) bool { return v.Promise == record.NeverWrong }) {
		t.Errorf("no false answer was found: %v", report.Violations)
	}
}
