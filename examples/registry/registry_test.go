package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/testing/kit/testcluster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRestoredRegistryCarriesOnAlike(t *testing.T) {
	original, restored := NewRegistry("mint"), NewRegistry("mint")
	for i := range 100 {
		original.Apply(uint64(i), "mint", fmt.Appendf(nil, `{"asset": "bond %d", "to": "ann"}`, i))
	}
	s := original.Snapshot()
	must(t, restored.Restore(io.NewSectionReader(s, 0, s.Size())))
	command := []byte(`{"asset": "bond 7", "to": "bob"}`)
	if got := restored.Apply(100, "ann", command); !bytes.Equal(got, original.Apply(100, "ann", command)) || string(got) != "ok" {
		t.Errorf("got %s", got)
	}
	if !slices.Equal(original.Snapshot().Digests(), restored.Snapshot().Digests()) {
		t.Error("the snapshots differ")
	}
}

// buildOutside builds the example as a module of its own, where the compiler refuses Tally's internal packages.
func buildOutside(t *testing.T) (program string) {
	checkout, err := filepath.Abs("../..")
	must(t, err)
	dir := t.TempDir()
	for _, name := range []string{"main.go", "registry.go", "../../go.sum"} {
		data, err := os.ReadFile(name)
		must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(name)), data, 0o600)))
	}
	for _, args := range [][]string{
		{"mod", "init", "example.com/registry"},
		{"mod", "edit", "-require", "tally@v0.0.0", "-replace", "tally=" + checkout},
		{"build", "-mod=mod"},
	} {
		command := exec.CommandContext(t.Context(), "go", args...)
		command.Dir, command.Env = dir, append(os.Environ(), "GOWORK=off") // A go.work above the folder would take it in.
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, out)
		}
	}
	return filepath.Join(dir, "registry")
}

func useOwnMarks(t *testing.T, dir string) {
	var settings config.Node
	path := filepath.Join(dir, config.NodeFile)
	must(t, jsonfile.Read(path, &settings))
	settings.MarkDir = testcluster.MemoryDir(t)
	must(t, jsonfile.Write(path, settings, 0o600))
}

func serve(t *testing.T, program, dir string) {
	var log bytes.Buffer
	node := exec.CommandContext(t.Context(), program, "serve", dir)
	node.Stderr = &log
	must(t, node.Start())
	t.Cleanup(func() {
		if _ = node.Wait(); t.Failed() { // The end of the test's context has killed it.
			t.Logf("%s:\n%s", dir, &log)
		}
	})
}

func TestRegistryRunsFromAModuleOutsideTheCheckout(t *testing.T) {
	program, dir, host := buildOutside(t), t.TempDir(), testcluster.Loopback()
	plan := site.Plan{Machine: "registry", Clients: []string{"ann", "bob"}, Notaries: site.Notaries{}}
	for i, name := range []string{"a", "b", "c"} {
		plan.Voters = append(plan.Voters, site.Node{Name: name, Address: fmt.Sprintf("%s:%d", host, 17400+i)})
		plan.Notaries[name] = fmt.Sprintf("%s:%d", host, 17410+i)
	}
	_, err := site.Init(dir, plan)
	must(t, err)
	for _, voter := range plan.Voters {
		for _, name := range []string{voter.Name, site.NotaryName(voter.Name)} {
			useOwnMarks(t, site.NodeDir(dir, name))
			serve(t, program, site.NodeDir(dir, name))
		}
	}
	for _, step := range []struct {
		line, want string
		fails      bool
	}{
		{"give admin bond ann", "ok", false},
		{"give bob bond bob", "denied", true},
		{"give ann bond bob", "ok", false},
		{"give bob bond bob+desk", "ok", false},
		{"holder bob bond", `"bob"`, false},
		{"holder admin bond", `"bob"`, false},
		{"holder ann bond", "another client holds that asset", true},
	} {
		args := strings.Fields(step.line)
		args[1] = site.UserDir(dir, args[1])
		if out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); !strings.HasSuffix(string(out), step.want+"\n") || (err != nil) != step.fails {
			t.Fatalf("registry %s: got %q and %v, want %q", step.line, out, err, step.want)
		}
	}
}
