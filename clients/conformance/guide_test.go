package conformance_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// The guide names each program's file, and shows its code next.
func TestTheGuidesFirstPaymentRunsOutsideTheCheckout(t *testing.T) {
	guide := string(logtest.Must(os.ReadFile("../../docs/members.md")))
	inEachLanguage(t, func(t *testing.T, d *driver) {
		fence := strings.Replace(d.language, "node", "js", 1)
		found := regexp.MustCompile("(?s)`([\\w.]+)`:\n\n```" + fence + "\n(.*?)```").FindStringSubmatch(guide)
		if found == nil {
			t.Fatal("the guide has no first payment")
		}
		dir, name, code := t.TempDir(), found[1], found[2]
		script := `"$TALLY_CLIENTS/` + d.language + `/run" ` + name
		if d.language == "go" {
			testkit.Slow(t)
			script = regexp.MustCompile("(?s)```sh\n(go mod init.*?)```").FindStringSubmatch(guide)[1]
		} else if lines := strings.Count(code, "\n"); lines >= 10 {
			t.Errorf("it takes %d lines", lines)
		}
		b := startBank(t, testcluster.Options{})
		work := filepath.Join(dir, "payments")
		testkit.Must(t, os.Mkdir(work, 0o700))
		testkit.Must(t, os.WriteFile(filepath.Join(work, name), []byte(code), 0o600))
		testkit.Must(t, os.Symlink(b.UserDir("alice"), filepath.Join(work, "alice")))
		if d.language == "go" {
			testkit.Must(t, os.Symlink(logtest.Must(filepath.Abs("../..")), filepath.Join(dir, "tally")))
			copyFile(t, "go.sum", "../..", work) // or Go would ask the checksum database over the network
		}
		run := exec.CommandContext(t.Context(), "timeout", "20m", "bash", "-ec", script) // Go may have to compile the whole client.
		run.Dir = work
		if output, err := run.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		if got := d.must(b.reference().balance(alices)).Account.Balance; got != funds-25 {
			t.Errorf("it leaves %d", got)
		}
	})
}
