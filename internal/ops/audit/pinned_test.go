package audit_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
)

var pin = flag.String("pin", "", "write what this build stores to a new zip `file`")

// Each file in testdata holds what one version wrote. Every later version must read them all.
func TestWhatEarlierVersionsStoredStillOpens(t *testing.T) {
	if *pin != "" {
		writePinned(t, *pin)
	}
	files := logtest.Must(filepath.Glob("testdata/*.zip"))
	if len(files) == 0 {
		t.Fatal("nothing is pinned")
	}
	for _, file := range files {
		dir, pinned := t.TempDir(), logtest.Must(zip.OpenReader(file))
		if err := errors.Join(os.CopyFS(dir, pinned), pinned.Close()); err != nil {
			t.Fatal(err)
		}
		tally := func(command, name string, flags ...string) []byte {
			var stdout, stderr bytes.Buffer
			args := append([]string{command, filepath.Join(dir, name), "--json", "--genesis", filepath.Join(dir, "genesis.json")}, flags...)
			const unproved = 7 // The first release's receipts leave their results out.
			if code := cli.Main(t.Context(), args, nil, &stdout, &stderr); code != 0 && (command != "verify" || code != unproved) {
				t.Fatalf("%s in %s: %s", name, file, &stderr)
			}
			return stdout.Bytes()
		}
		for _, name := range pinnedCopies {
			var got, want audit.Report
			then := logtest.Must(os.ReadFile(filepath.Join(dir, name+".json")))
			if err := errors.Join(json.Unmarshal(tally("audit", name), &got), json.Unmarshal(then, &want)); err != nil || !sameFindings(got, want) || got.Replayed == 0 {
				t.Errorf("%s in %s gives %+v, and gave %+v: %v", name, file, got, want, err)
			}
		}
		tally("backup", "backup", "--check")
		tally("verify", "receipt.json")
	}
}

// sameFindings compares what every version has reported.
func sameFindings(got, then audit.Report) bool {
	then.CertifiedAt, then.Verdict = got.CertifiedAt, audit.Sound
	return reflect.DeepEqual(got, then)
}

var pinnedCopies = []string{"voter", "learner", "backup", "archive"}

func writePinned(t *testing.T, file string) {
	t.Helper()
	c, dir := openAccounts(t), t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	c.MustRun("transfer", "1", "2", "5", "--memo", "pinned", "--receipt", at("receipt.json"))
	c.MustRun("backup", at("backup"), "--config", c.Voters[0].Dir)
	c.Voters[0].Stop()
	err := errors.Join(os.CopyFS(at("voter"), os.DirFS(c.Voters[0].DataDir)), os.RemoveAll(at("voter/keys")), os.Mkdir(at("archive"), 0o700))
	learner, _ := prune(c, at("archive"), pack+100)
	learner.Stop()
	err = errors.Join(err, os.CopyFS(at("learner"), os.DirFS(learner.DataDir)), os.WriteFile(at("genesis.json"), logtest.Must(json.Marshal(c.Genesis)), 0o600))
	for _, name := range pinnedCopies {
		err = errors.Join(err, os.WriteFile(at(name+".json"), []byte(c.MustRun("audit", "--json", at(name))), 0o600))
	}
	var zipped bytes.Buffer
	w := zip.NewWriter(&zipped)
	if err := errors.Join(err, w.AddFS(os.DirFS(dir)), w.Close()); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(file, zipped.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
}
