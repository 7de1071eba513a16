package archive_test

import (
	"math/rand/v2"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/s3test"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func BenchmarkFolder(b *testing.B) { benchmark(b, b.TempDir()) }

func BenchmarkSeaweedFS(b *testing.B) { benchmark(b, s3test.Start(b)) }

// benchmark saves 256 MB of 1 KB entries once, and times what other nodes then do with them.
func benchmark(b *testing.B, location string) {
	b.Helper()
	const size = 64 * pack
	log, random := logtest.New("benchmark"), rand.NewChaCha8([32]byte{})
	for range size / pack {
		entries := make([]verify.Entry, pack)
		for i := range entries {
			entries[i] = logtest.Entry(len(log.Entries) + i)
			entries[i].Attachment = make([]byte, 940)
			_, _ = random.Read(entries[i].Attachment)
		}
		log.Append(entries...)
	}
	source := sourceOf(log)
	open := func() *archive.Archive { return logtest.Must(archive.Open(location, log.Genesis)) }
	// A new SeaweedFS stalls for its first 15 seconds, so let it take another log first.
	save(b, logtest.Must(archive.Open(location, sample().Genesis)), sample(), 0, 5*pack)
	if !b.Run("save", func(b *testing.B) {
		if b.N > 1 {
			b.Fatal("only the first save writes, so run with -benchtime 1x")
		}
		b.SetBytes(size * 1000)
		save(b, open(), source, 0, size)
	}) {
		return
	}
	b.Run("confirm", func(b *testing.B) {
		b.SetBytes(size * 1000)
		save(b, open(), source, 0, size)
	})
	b.Run("100 cold look-ups", func(b *testing.B) {
		for i := range 100 {
			if _, found, err := open().Lookup(b.Context(), anchorAt(source, size), log.Entries[i*2600].ID); !found {
				b.Fatal(err)
			}
		}
	})
}
