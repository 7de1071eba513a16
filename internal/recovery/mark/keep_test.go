package mark

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tally/internal/recovery/mark/marktest"
	"tally/internal/testing/kit"
)

func opened(t *testing.T, dir string) *Mark {
	t.Helper()
	m, err := Open(dir, "node")
	testkit.Must(t, err)
	t.Cleanup(func() { testkit.Must(t, m.Close()) })
	return m
}

func shell(t *testing.T, dir, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = dir
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func TestACopyOfAMarkIsVoid(t *testing.T) {
	for _, putBack := range []string{"cp -a copy/. marks", "rm -r marks; mv copy marks", "dd if=copy/node.mark of=marks/node.mark conv=notrunc"} {
		top := marktest.Dir(t)
		dir := filepath.Join(top, "marks")
		m := opened(t, dir)
		testkit.Must(t, m.Write([]byte("older")))
		shell(t, top, "cp -a marks copy")
		testkit.Must(t, m.Write([]byte("newer")))
		testkit.Must(t, m.Close())
		m = opened(t, dir)
		if got := m.Read(); string(got) != "newer" {
			t.Fatalf("reading a mark changed it to %q", got)
		}
		testkit.Must(t, m.Close())
		shell(t, top, putBack)
		if got := opened(t, dir).Read(); got != nil {
			t.Errorf("after %s the mark reads %q", putBack, got)
		}
	}
}

func TestAMarkOfAnotherBootOrVersionIsVoid(t *testing.T) {
	for name, age := range map[string]func(*Mark){
		"another boot": func(m *Mark) { m.memory[bindingAt] ^= 1 },
		"version 1":    func(m *Mark) { m.slot(m.selector().Load())[5] = 1 },
	} {
		dir := marktest.Dir(t)
		m := opened(t, dir)
		testkit.Must(t, m.Write([]byte("mark")))
		age(m)
		testkit.Must(t, m.Close())
		if got := opened(t, dir).Read(); got != nil {
			t.Errorf("a mark of %s reads %q", name, got)
		}
	}
}

func TestAMarkThatIsTouchedUnderItsHolderIsMadeAgain(t *testing.T) {
	for _, accident := range []string{"rm -r marks", "mv marks moved", "cp -a copy/. marks", ": > marks/node.mark", "chmod 640 marks/node.mark"} {
		top := marktest.Dir(t)
		dir := filepath.Join(top, "marks")
		m := opened(t, dir)
		testkit.Must(t, m.Write([]byte("older")))
		shell(t, top, "cp -a marks copy")
		testkit.Must(t, m.Write([]byte("newer")))
		if mended, err := m.Mend(); mended || err != nil {
			t.Fatalf("an untouched mark was mended: %v", err)
		}
		shell(t, top, accident)
		if mended, err := m.Mend(); !mended || err != nil {
			t.Fatalf("%s went unnoticed: %v", accident, err)
		}
		testkit.Must(t, m.Close())
		if got := opened(t, dir).Read(); string(got) != "newer" {
			t.Errorf("after %s the mark reads %q", accident, got)
		}
		if got := opened(t, filepath.Join(top, "moved")).Read(); got != nil {
			t.Errorf("after %s there is a second mark, %q", accident, got)
		}
	}
}

func TestAMarkIsNotMadeAgainOverAnotherProcessOrAnErasure(t *testing.T) {
	dir := marktest.Dir(t)
	first := opened(t, dir)
	testkit.Must(t, first.Write([]byte("first")))
	testkit.Must(t, os.Remove(first.path))
	second := opened(t, dir)
	if _, err := first.Mend(); !errors.Is(err, ErrLocked) {
		t.Errorf("with a second holder: %v", err)
	}
	second.Erase()
	testkit.Must(t, os.Remove(second.path))
	if mended, _ := second.Mend(); mended || second.Write([]byte("second")) == nil {
		t.Error("an erased mark came back")
	}
}

func TestANewVMGenerationErasesTheMarks(t *testing.T) {
	dir := marktest.Dir(t)
	m := opened(t, dir)
	votesDir := marktest.Dir(t)
	votes := opened(t, votesDir)
	votes.IfResumed([]byte("a loss"))
	testkit.Must(t, errors.Join(m.Write([]byte("mark")), votes.Write([]byte("mark"))))
	events, kernel := io.Pipe()
	ended := make(chan error)
	go func() {
		ended <- keep(t.Context(), slog.New(slog.DiscardHandler), newGeneration(events), []*Mark{m, votes})
	}()
	for _, event := range []string{"add@/devices/virtual/net/tap0\x00ACTION=add\x00", "change@/devices/platform/VMGENCTR:00\x00ACTION=change\x00NEW_VMGENID=1\x00"} {
		_, err := io.WriteString(kernel, event)
		testkit.Must(t, err)
	}
	if err := <-ended; !errors.Is(err, ErrResumed) {
		t.Errorf("the node is told: %v", err)
	}
	testkit.Must(t, m.Close())
	if got := opened(t, dir).Read(); got != nil {
		t.Errorf("the mark reads %q", got)
	}
	if votes.Write([]byte("later")) == nil {
		t.Error("a voided mark took a write")
	}
	testkit.Must(t, votes.Close())
	if got := opened(t, votesDir).Read(); string(got) != "a loss" {
		t.Errorf("a voter's mark reads %q", got)
	}
}
