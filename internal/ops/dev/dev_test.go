package dev_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tally/internal/base/widejson"
	"tally/internal/ops/cli"
	"tally/internal/ops/dev"
	"tally/internal/ops/operator"
	"tally/internal/testing/kit/testcluster"
)

type report struct {
	Nodes     []dev.Node
	Transfers []dev.Transfer
}

func run(t *testing.T, args ...string) (code int, output string) {
	var out strings.Builder
	code = cli.Main(t.Context(), append(args, "--timeout", testcluster.Patience.String()), nil, &out, &out)
	return code, out.String()
}

func inNewFolder(t *testing.T) (listen string) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("TALLY_CONNECTION", "") // so that it is put back afterwards
	if err := os.Unsetenv("TALLY_CONNECTION"); err != nil {
		t.Fatal(err)
	}
	return testcluster.Loopback() + ":7400"
}

// start runs tally dev until stop, which also checks that it ended cleanly and left no node behind.
func start(t *testing.T, args ...string) (r report, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	code := make(chan int, 1)
	go func() {
		code <- cli.Main(ctx, append([]string{"dev", "--json"}, args...), nil, writer, t.Output())
		writer.Close()
	}()
	var printed json.RawMessage
	if err := errors.Join(json.NewDecoder(reader).Decode(&printed), widejson.Unmarshal(printed, &r)); err != nil {
		t.Fatal(err)
	}
	return r, func() {
		cancel()
		_, _ = io.Copy(io.Discard, reader)
		if got := <-code; got != 0 {
			t.Errorf("it ended with exit code %d", got)
		}
		for _, n := range r.Nodes {
			if conn, err := net.Dial("tcp", n.Address); err == nil {
				conn.Close()
				t.Errorf("%s still runs", n.Name)
			}
		}
	}
}

func TestDevKeepsItsDataAndRestartsAKilledNode(t *testing.T) {
	first, stop := start(t, "--listen", inNewFolder(t), "--learners", "1")
	if code, out := run(t, "dev"); code != 1 || !strings.Contains(out, "running already") {
		t.Errorf("a second one: exit code %d, %s", code, out)
	}
	victim := first.Nodes[0]
	if err := syscall.Kill(victim.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	if err := operator.Await(ctx, func() error {
		log, _ := os.ReadFile(victim.Log)
		if code, out := run(t, "health", victim.Address); code != 0 || strings.Count(string(log), "msg=started") != 2 {
			return errors.New("it has not come back: " + out)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
	stop()

	second, stop := start(t)
	stop()
	if len(first.Nodes) != 7 || first.Transfers[2].Balance != 290 || second.Transfers[2].Balance != 580 {
		t.Errorf("the first run gave %+v, and the second %+v", first, second)
	}
}

func TestASavedChoiceNeverCatchesCommandsMeantForDev(t *testing.T) {
	listen := inNewFolder(t)
	other := testcluster.New(t, testcluster.Options{})
	if code, out := run(t, "use", other.UserDir("admin")); code != 0 {
		t.Fatal(out)
	}
	_, stop := start(t, "--listen", listen)
	if code, out := run(t, "transfer", "2", "3", "1"); code != 2 || !strings.Contains(out, other.UserDir("admin")) {
		t.Errorf("exit code %d, %s", code, out)
	}
	stop()
	if _, out := run(t, "use"); !strings.Contains(out, other.Genesis.ID().String()) {
		t.Errorf("once dev has stopped, the choice is: %s", out)
	}
}

func TestDevSaysWhyItCannotStart(t *testing.T) {
	listen := inNewFolder(t)
	taken, err := net.Listen("tcp", listen)
	if err != nil {
		t.Fatal(err)
	}
	if code, out := run(t, "dev", "--once", "--listen", listen); code != 1 || !strings.Contains(out, "--listen") {
		t.Errorf("with its port taken: exit code %d, %s", code, out)
	}
	taken.Close()
	if code, out := run(t, "dev", "--once", "--listen", listen); code != 0 {
		t.Fatal(out)
	}
	if err := os.WriteFile(filepath.Join("tally-dev", "nodes", "b", "genesis.json"), []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	if code, out := run(t, "dev"); code != 1 || !strings.Contains(out, "node b") || !strings.Contains(out, "genesis.json: line 1") {
		t.Errorf("with a broken node: exit code %d, %s", code, out)
	}
}
