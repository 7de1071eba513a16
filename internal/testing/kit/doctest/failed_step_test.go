package doctest

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// An operator's shell does not end at an error.
func TestNoLoopOfTheRunbooksUsesAFileThatAFailedStepLeft(t *testing.T) {
	loops := regexp.MustCompile(`(?ms)^for [^\n]*; do\n.*?^done$`)
	for failing, harmful := range map[string]string{"scp tally root": "mv /usr/local/bin", "successor fence": "a.json"} {
		script := `declare -A host=([a]=fra.example)
step() { echo "$*"; [[ $* != *"` + failing + `"* ]]; }
scp() { step scp "$@"; }; ssh() { step ssh "$@"; }; tally() { step tally "$@"; }
`
		for _, b := range blocksOf(t, "docs/runbooks.md") {
			for _, loop := range loops.FindAllString(b.text, -1) {
				if strings.Contains(strings.ReplaceAll(loop, `"`, ""), failing) {
					script += loop + "\n"
				}
			}
		}
		if said, _ := exec.CommandContext(t.Context(), "bash", "-c", script).CombinedOutput(); !strings.Contains(string(said), failing) || strings.Contains(string(said), harmful) {
			t.Errorf("after %q has failed:\n%s", failing, said)
		}
	}
}
