package deploy

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"tally/internal/testing/kit"
)

func TestAReleaseArchiveHasItsVectorsAndNoDeadLink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	read(t, "release.sh") // so that a change to it outdates a cached result
	out, dir := t.TempDir(), t.TempDir()
	run(t, nil, "bash", "-ec", `tar --extract --strip-components 1 --directory "$1" --file "$(./release.sh "$2" "$3")"`, "-", dir, out, runtime.GOOS+"-"+runtime.GOARCH)
	for _, name := range []string{"vectors", "proofs", "attestations"} {
		read(t, filepath.Join(dir, "verify/testdata", name+".json"))
	}
	link := regexp.MustCompile(`\]\(([^):#\s]+)[#)]`)
	testkit.Must(t, filepath.WalkDir(dir, func(page string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		// The checkout's page has the same text, and a change to it outdates a cached result.
		for _, found := range link.FindAllStringSubmatch(read(t, ".."+strings.TrimPrefix(page, dir)), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), found[1])); err != nil {
				t.Errorf("%s links to %s, which the archive lacks", strings.TrimPrefix(page, dir), found[1])
			}
		}
		return nil
	}))
}
