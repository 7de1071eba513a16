package archive_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAnArchiveKeepsAttachmentsThatASuccessorGaveUp(t *testing.T) {
	folder, log := t.TempDir(), logtest.New("salvage")
	log.Fill(2*pack + 5)
	save(t, logtest.Must(archive.Open(folder, log.Genesis)), sourceOf(log), 0, 2*pack)
	firstHead := logtest.Must(filepath.Glob(folder + "/*/packs/*/*0000.head"))[0]
	head := logtest.Must(os.ReadFile(firstHead))

	// In the second pack, one attachment is damaged, another entry's form, and the head.
	const spoilt, malformed = pack + 7, pack + 100
	part := logtest.Must(filepath.Glob(folder + "/*/packs/*/*4096.????????*"))[0]
	raw := logtest.Must(os.ReadFile(part))
	raw[bytes.Index(raw, log.Entries[spoilt].Attachment)] ^= 1
	raw[bytes.Index(raw, log.Entries[malformed].Append(nil))] ^= 0x80
	testkit.Must(t, os.WriteFile(part, raw, 0o600))
	testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(folder + "/*/packs/*/*4096.head"))[0]))

	successor := log.Successor()
	successor.Genesis.Base.Lost = verify.Lost{{First: 10, Last: 2*pack + 4}}
	for i := 10; i < len(successor.Entries); i++ {
		successor.Entries[i] = successor.Entries[i].Thin()
	}
	source, a := sourceOf(successor), logtest.Must(archive.Open(folder, successor.Genesis))
	save(t, a, source, 0, 2*pack)
	if !bytes.Equal(head, logtest.Must(os.ReadFile(firstHead))) {
		t.Error("a sound head was replaced")
	}
	for index := uint64(0); index < 2*pack; {
		for _, r := range logtest.Must(a.Records(t.Context(), anchorAt(source, 2*pack), index, pack)) {
			if thin := r.Entry.Withheld != nil; thin != (index == spoilt || index == malformed) {
				t.Fatalf("entry %d is %+v", index, r.Entry)
			}
			index++
		}
	}
}

// flaky can list a pack, and fails to read one object for as long as a test says.
type flaky struct {
	*memory
	name string
}

func (f *flaky) List(ctx context.Context, folder string) (names []string, _ error) {
	if !strings.Contains(folder, "/packs/") {
		return f.memory.List(ctx, folder)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name := range f.objects {
		if base, found := strings.CutPrefix(name, folder+"/"); found {
			names = append(names, base)
		}
	}
	return names, nil
}

func (f *flaky) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == f.name {
		return nil, syscall.EIO
	}
	return f.memory.Get(ctx, name, offset, length)
}

func TestAPartThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(pack + 5)
	m := saved(t, sourceOf(log))
	head := bytes.Clone(m.objects[m.named(0, true)[0]])
	successor := log.Successor()
	successor.Genesis.Base.Lost = verify.Lost{{First: 10, Last: 10}}
	successor.Entries[10] = successor.Entries[10].Thin()
	device := &flaky{m, m.named(0, false)[0]}
	a := logtest.Must(archive.New(device, successor.Genesis))
	_, err := a.Salvage().Complete(t.Context(), 10, successor.Entries[10])
	testkit.WantError(t, err, syscall.EIO)
	_, err = a.Save(t.Context(), sourceOf(successor), 0, pack)
	testkit.WantError(t, err, syscall.EIO)

	device.name = ""
	save(t, a, sourceOf(successor), 0, pack)
	if !bytes.Equal(head, m.objects[m.named(0, true)[0]]) {
		t.Error("a sound head was replaced")
	}
}

func TestAFalseLengthHidesNoOtherAttachment(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(pack + 5)
	m := saved(t, sourceOf(log))
	const spoilt = 7
	raw, entry := m.objects[m.named(0, false)[0]], log.Entries[spoilt].Append(nil)
	raw[bytes.Index(raw, entry)+len(entry)-len(log.Entries[spoilt].Attachment)-2] ^= 0x40 // It is 16 KiB longer.
	s := logtest.Must(archive.New(&flaky{memory: m}, log.Genesis)).Salvage()
	for i, e := range log.Entries[:pack] {
		if found := logtest.Must(s.Complete(t.Context(), uint64(i), e.Thin())); (found.Withheld != nil) != (i == spoilt) {
			t.Fatalf("entry %d is %+v", i, found)
		}
	}
}

func TestANodeThatHasALostAttachmentSavesTheSamePackAsTheOthers(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(pack + 5)
	successor := log.Successor()
	successor.Genesis.Base.Lost = verify.Lost{{First: 10, Last: 10}}
	var heads [2][]byte
	for i := range heads {
		folder := t.TempDir()
		save(t, logtest.Must(archive.Open(folder, successor.Genesis)), sourceOf(successor), 0, pack)
		heads[i] = logtest.Must(os.ReadFile(logtest.Must(filepath.Glob(folder + "/*/packs/*/*0000.head"))[0]))
		successor.Entries[10] = successor.Entries[10].Thin()
	}
	if !bytes.Equal(heads[0], heads[1]) {
		t.Error("the heads differ")
	}
}
