package audit_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tally/internal/base/widejson"
	"tally/internal/credentials/pki"
	"tally/internal/ops/audit"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

var pin = flag.String("pin", "", "write what this build stores to a new zip `file`")

// Each file in testdata holds what one version wrote. Every later version must read them all,
// and replay them to the same results and state hashes. The log in v2-9bca2f6.zip also holds commands
// that version 3 of the ledger decides in another way: a file's later rounds, a line past its file's end,
// and legs that fail both a debit and a credit. The one in v4-e0dc65d7.zip has notaries and an open batch,
// and so have the later ones, which also list their keys.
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
			want := 0
			if command == "audit" || command == "verify" && filepath.Base(file) == "v1.zip" {
				want = 7 // No cluster gives an audit its end, and receipts of version 1 leave their results out.
			}
			if code := cli.Main(t.Context(), args, nil, &stdout, &stderr); code != want {
				t.Fatalf("%s in %s gives exit code %d: %s", name, file, code, &stderr)
			}
			return stdout.Bytes()
		}
		for _, name := range pinnedCopies {
			var got, want audit.Report
			then := logtest.Must(os.ReadFile(filepath.Join(dir, name+".json")))
			if err := errors.Join(widejson.Unmarshal(tally("audit", name), &got), widejson.Unmarshal(then, &want)); err != nil || !sameFindings(got, want) || got.Replayed == 0 {
				t.Errorf("%s in %s gives %+v, and gave %+v: %v", name, file, got, want, err)
			}
		}
		tally("backup", "backup", "--check")
		for _, proof := range logtest.Must(fs.Glob(os.DirFS(dir), "receipt*.json")) {
			tally("verify", proof)
		}
	}
}

// sameFindings compares what every version has reported.
func sameFindings(got, then audit.Report) bool {
	then.CertifiedAt, then.Verdict, then.Gaps = got.CertifiedAt, audit.Incomplete, got.Gaps
	return len(got.Gaps) == 1 && strings.Contains(got.Gaps[0], "cut short") && reflect.DeepEqual(got, then)
}

var pinnedCopies = []string{"voter", "learner", "backup", "archive"}

// settle logs facts of enrolment, and leaves something in each of the ledger's tables.
func settle(c *testcluster.Cluster, at func(name string) string) {
	c.MustRun("credentials", "delegate", "--dir", c.Dir)
	c.JoinUser("alice", pki.Client)
	c.JoinUser("gone", pki.Reader)
	c.MustRun("credentials", "revoke", "gone")
	c.MustRun("bounds", "holds=50")
	c.MustRun("open", "10", "--asset", "EUR", "--issuing", "--decimals", "0")
	c.MustRun("open", "11", "--asset", "EUR", "--count", "3", "--amount", "1000", "--from", "10")
	c.MustRun("reserve", "100", "199", "--owner", "alice")
	c.MustRun("mandate", "11", "alice", "500")
	c.MustRun("limit", "12", "300")
	referenced := func(reference string, args ...string) {
		c.MustRun(append(args, "--reference", reference, "--date", time.Now().UTC().Format(time.DateOnly), "--receipt", at("receipt-"+reference+".json"))...)
	}
	referenced("invoice", "transfer", "11", "12", "250")
	referenced("posted", "hold", "11", "13", "100", "--for", "72h")
	c.MustRun("post", "posted", "60", "--by-reference")
	referenced("held", "hold", "12", "13", "40", "--for", "72h")
	logtest.Must(0, os.WriteFile(at("cycle.csv"), []byte("from,to,amount\n11,12,5000\n12,13,5010\n13,11,4990\nTotal,,15000\n"), 0o600))
	referenced("cycle", "legs", at("cycle.csv"), "--decimals", "0")
	logtest.Must(0, os.WriteFile(at("file.csv"), []byte("from,to,amount,reference\n13,11,3,A\n13,12,4,B\nTotal,,7\n"), 0o600))
	c.MustRun("bulk", at("file.csv"), "--batch", "file", "--decimals", "0")
	logtest.Must(0, os.WriteFile(at("open.csv"), []byte("from,to,amount,reference\n13,11,1,C\n13,99,2,D\nTotal,,3\n"), 0o600))
	c.MustFail(4, []string{"bulk", at("open.csv"), "--batch", "open", "--decimals", "0"}, "1 booked", "1 refused")
	c.MustRun("statement", "12", "--output", at("receipts-as-a-statement.json"))
}

func writePinned(t *testing.T, file string) {
	t.Helper()
	c, dir := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	at := func(name string) string { return filepath.Join(dir, name) }
	c.MustRun("transfer", "1", "2", "5", "--memo", "pinned", "--receipt", at("receipt.json"))
	settle(c, at)
	c.MustRun("backup", at("backup"), "--config", c.Voters[0].Dir)
	c.Voters[0].Stop()
	err := errors.Join(os.CopyFS(at("voter"), os.DirFS(c.Voters[0].DataDir)), os.RemoveAll(at("voter/keys")), os.Remove(at("voter/issuer-1.pem")), os.Mkdir(at("archive"), 0o700))
	learner, _ := prune(c, at("archive"), pack+100)
	learner.Stop()
	err = errors.Join(err, os.CopyFS(at("learner"), os.DirFS(learner.DataDir)), os.WriteFile(at("genesis.json"), logtest.Must(json.Marshal(c.Genesis)), 0o600))
	for _, name := range pinnedCopies {
		report := c.Run("audit", "--json", at(name)).Stdout // It is incomplete, since the log has gone on.
		err = errors.Join(err, os.WriteFile(at(name+".json"), []byte(report), 0o600))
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
