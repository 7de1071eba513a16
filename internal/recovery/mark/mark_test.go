package mark_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tally/internal/recovery/mark"
	"tally/internal/recovery/mark/marktest"
	"tally/internal/testing/kit"
)

const childEnv = "MARK_TEST_CHILD"

// TestMain lets the test binary stand in for a node.
func TestMain(m *testing.M) {
	job := os.Getenv(childEnv)
	if job == "" {
		os.Exit(m.Run())
	}
	held, err := mark.Open(os.Getenv("MARK_TEST_DIR"), "node")
	switch {
	case err != nil:
		fmt.Printf("refused: %v\n", errors.Is(err, mark.ErrNotMemory))
	case job == "once":
		fmt.Printf("found %q\n", held.Read())
		_ = held.Write([]byte("mark"))
	default:
		for i := range 1 << 26 {
			_ = held.Write(bytes.Repeat([]byte{byte(i)}, mark.MaxSize))
			if i == 0 {
				fmt.Println("writing")
			}
		}
	}
}

func open(t testing.TB, dir string) *mark.Mark {
	t.Helper()
	m, err := mark.Open(dir, "node")
	testkit.Must(t, err)
	t.Cleanup(func() { testkit.Must(t, m.Close()) })
	return m
}

func TestMarkOutlivesItsHolderUntilErased(t *testing.T) {
	dir := marktest.Dir(t)
	m := open(t, dir)
	if got := m.Read(); got != nil {
		t.Fatalf("a new mark holds %q", got)
	}
	testkit.Must(t, m.Write([]byte("the first")))
	testkit.Must(t, m.Write([]byte("second")))
	if m.Write(make([]byte, mark.MaxSize+1)) == nil {
		t.Error("an oversized mark was written")
	}
	if _, err := mark.Open(dir, "node"); !errors.Is(err, mark.ErrLocked) {
		t.Fatalf("a second holder got %v", err)
	}
	testkit.Must(t, m.Close())
	if m = open(t, dir); string(m.Read()) != "second" {
		t.Fatalf("got %q", m.Read())
	}
	m.Erase()
	testkit.Must(t, m.Close())
	if got := open(t, dir).Read(); got != nil {
		t.Fatalf("an erased mark holds %q", got)
	}
}

func TestDamageNeverBringsBackAnOlderMark(t *testing.T) {
	dir := marktest.Dir(t)
	m := open(t, dir)
	testkit.Must(t, m.Write([]byte("older")))
	testkit.Must(t, m.Write([]byte("newer")))
	testkit.Must(t, m.Close())
	whole, err := os.ReadFile(mark.Path(dir, "node"))
	testkit.Must(t, err)
	for at := range whole {
		for _, flip := range []byte{0x01, 0xff} {
			damaged := bytes.Clone(whole)
			damaged[at] ^= flip
			testkit.Must(t, os.WriteFile(mark.Path(dir, "node"), damaged, 0o600))
			m := open(t, dir)
			if got := m.Read(); got != nil && string(got) != "newer" {
				t.Fatalf("with byte %d damaged the mark reads %q", at, got)
			}
			testkit.Must(t, m.Close())
		}
	}
}

func TestKilledWriterLeavesAWholeMarkAndNoLock(t *testing.T) {
	dir := marktest.Dir(t)
	for range 20 {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env = append(os.Environ(), childEnv+"=loop", "MARK_TEST_DIR="+dir)
		out, err := child.StdoutPipe()
		testkit.Must(t, err)
		testkit.Must(t, child.Start())
		line, _ := bufio.NewReader(out).ReadString('\n')
		testkit.Must(t, child.Process.Kill())
		_ = child.Wait()
		m := open(t, dir)
		if got := m.Read(); line != "writing\n" || len(got) != mark.MaxSize || bytes.Count(got, got[:1]) != len(got) {
			t.Fatalf("the child said %q, and left %x", line, got)
		}
		testkit.Must(t, m.Close())
	}
}

func TestMarkInsideTheDataFolderIsRefused(t *testing.T) {
	data, elsewhere := marktest.Dir(t), marktest.Dir(t)
	testkit.Must(t, os.Symlink(data, filepath.Join(elsewhere, "link")))
	for _, dir := range []string{data, filepath.Join(data, "not", "yet"), filepath.Join(elsewhere, "link", "marks")} {
		if err := mark.CheckApart(dir, data); !errors.Is(err, mark.ErrNotMemory) {
			t.Errorf("%s: got %v", dir, err)
		}
	}
	testkit.Must(t, mark.CheckApart(elsewhere, data))
}

// Each script runs in a mount namespace of its own, whose /dev/shm stands for the host's.
// In it, `start SETUP` starts a node with default settings in a further namespace.
func TestDefaultSettingsInMountNamespaces(t *testing.T) {
	if out, err := exec.CommandContext(t.Context(), "unshare", "-rm", "true").CombinedOutput(); err != nil {
		t.Skipf("this host allows no mount namespaces: %v: %s", err, out)
	}
	const (
		kept, lost = "found \"\"\nfound \"mark\"\n", "found \"\"\nfound \"\"\n"
		prelude    = `set -e; exec 3<"$0"; mount -t tmpfs host /dev/shm
			start() { unshare -m sh -ec "$1; exec /proc/self/fd/3"; }; `
		// What systemd mounts for PrivateTmp and PrivateDevices.
		service = `'mount -t tmpfs dev /mnt; mkdir /mnt/shm; mount --bind /dev/shm /mnt/shm; mount --rbind /mnt /dev; mount -t tmpfs tmp /tmp'`
		private = `'mount -t tmpfs shm /dev/shm'`
		volume  = `'mount --bind /dev/shm/tally /mnt; mount -t tmpfs shm /dev/shm; mkdir /dev/shm/tally; mount --bind /mnt /dev/shm/tally'`
	)
	onDisk := diskDir(t)
	for name, c := range map[string]struct{ script, want string }{
		"a systemd service restarts":       {"start " + service + "; start " + service, kept},
		"a container with the host's path": {"mkdir /dev/shm/tally; start " + volume + "; start " + volume, kept},
		"a container with its own shm":     {"start " + private + "; start " + private, lost},
		"a reboot":                         {"start true; mount -t tmpfs host /dev/shm; start true", lost},
		"a volume on a disk":               {"mkdir /dev/shm/tally; mount --bind " + onDisk + " /dev/shm/tally; start true", "refused: true\n"},
		"a link to a disk":                 {"ln -s " + onDisk + " /dev/shm/tally; start true", "refused: true\n"},
	} {
		host := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c", prelude+c.script, os.Args[0])
		host.Env = append(os.Environ(), childEnv+"=once")
		if out, err := host.CombinedOutput(); err != nil || string(out) != c.want {
			t.Errorf("%s: got %q, %v; want %q", name, out, err, c.want)
		}
	}
}

// diskDir is a new folder under /var/tmp, which by its definition outlives a reboot.
func diskDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/var/tmp", "tally-test-") //nolint:usetesting // t.TempDir may be in memory.
	testkit.Must(t, err)
	t.Cleanup(func() { testkit.Must(t, os.RemoveAll(dir)) })
	return dir
}

func TestStorageThatABackupCouldHoldIsRefused(t *testing.T) {
	if _, err := mark.Open(filepath.Join(diskDir(t), "marks"), "node"); !errors.Is(err, mark.ErrNotMemory) {
		t.Fatalf("got %v", err)
	}
}

func BenchmarkWrite(b *testing.B) {
	m, value := open(b, marktest.Dir(b)), make([]byte, 96)
	for b.Loop() {
		_ = m.Write(value)
	}
}
