//go:build linux

package conformance_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/internal/ops/postgres/pgtest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// besideDev stands for the guide's first terminal, and for a reader who has installed the two clients.
const besideDev = `unset TALLY_CONNECTION
command tally dev --listen %s:7400 >dev.log &
dev=$!
trap 'kill -INT $dev; wait $dev || cat dev.log' EXIT
until grep -q 'Ctrl-C stops it' dev.log; do kill -0 $dev; sleep 0.05; done
tally() { command tally --timeout 2m "$@"; }
python() { "$TALLY_CLIENTS/python/run" "$@"; }
node() { "$TALLY_CLIENTS/node/run" "$@"; }
`

func TestTheSettlementDayRunsAsItsGuideSays(t *testing.T) {
	t.Parallel()
	if have := languages(t); !slices.Contains(have, "python") || !slices.Contains(have, "node") {
		t.Skip("it needs the clients for Python and Node in TALLY_CLIENTS")
	}
	testprogram.Find(t, "psql")
	guide, dir := string(logtest.Must(os.ReadFile("../../docs/settlement.md"))), t.TempDir()
	for _, file := range regexp.MustCompile("(?s)`([\\w.]+)`:\n\n```(?:python|js)\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		testkit.Must(t, os.WriteFile(filepath.Join(dir, file[1]), []byte(file[2]), 0o600))
	}
	script := fmt.Sprintf(besideDev, testcluster.Loopback())
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		script += block[1]
	}
	testkit.Must(t, os.Symlink(logtest.Must(os.Executable()), filepath.Join(dir, "tally")))
	day := exec.CommandContext(t.Context(), "timeout", "10m", "bash", "-eo", "pipefail", "-c", script)
	day.Dir = dir
	day.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "HOME="+dir, "XDG_CONFIG_HOME="+t.TempDir(), "DATABASE_URL="+pgtest.Start(t).URL)
	output, err := day.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, want := range []string{
		`"admin","settle the cycle of EURC`, "that leaves 200000 EUR",
		"ISSUE-1|carol|admin|100|-500000\nISSUE-1|carol|admin|101|500000\n",
		"CYCLE-1|admin||101|-200000\nCYCLE-1|admin||102|200000\nCYCLE-1|admin||201|200000\nCYCLE-1|admin||202|-200000\n",
	} {
		if !strings.Contains(string(output), want) {
			t.Errorf("the output lacks %q:\n%s", want, output)
		}
	}
}
