package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"tally/internal/base/wire"
)

// A section is bytes followed by their SHA-256, and can be read by itself. The checksum
// tells damage, which a writer repairs, from another history, which it must leave alone.
// It is no reason to believe the contents.

func closeSection(w wire.Writer) []byte {
	sum := sha256.Sum256(w)
	return append(w, sum[:]...)
}

func openSection(raw []byte) *wire.Reader {
	end := max(0, len(raw)-sha256.Size)
	r := wire.NewReader(raw[:end])
	if len(raw) < sha256.Size || sha256.Sum256(raw[:end]) != [sha256.Size]byte(raw[end:]) {
		r.Fail("its checksum is wrong")
	}
	return r
}

func readMagic(r *wire.Reader, magic string) {
	if string(r.Raw(len(magic))) != magic {
		r.Fail("it does not start with %q", magic)
	}
	r.Version("an archive object", formatVersion)
}

// errNewerFormat keeps an older build from "repairing" what a newer one wrote.
var errNewerFormat = errors.New("it states a newer format than this build reads")

func newerFormat(raw []byte, magic string) bool {
	rest, ok := bytes.CutPrefix(raw, []byte(magic))
	return ok && len(rest) > 0 && rest[0] > formatVersion
}
