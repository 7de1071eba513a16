package archive_test

import (
	"bytes"
	"os"
	"path/filepath"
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
