package alarms_test

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit"
)

const root = "../../.."

// documented lists the codes in the table of alarms. One that names a seat ends in _SEAT.
func documented(t *testing.T) (codes []string) {
	_, section, _ := strings.Cut(readFile(t, root+"/docs/operations.md"), "\n## Alarms\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile("(?m)^\\| (`[^|]*)\\|").FindAllStringSubmatch(section, -1) {
		for _, code := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(row[1], -1) {
			codes = append(codes, code[1])
		}
	}
	if len(codes) < 30 {
		t.Fatalf("the table of alarms has moved: only %v were found", codes)
	}
	return codes
}

// sources returns the text of each Go file that keep accepts by its path.
func sources(t *testing.T, keep func(path string) bool) (texts []string) {
	testkit.Must(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && keep(filepath.ToSlash(path)) {
			texts = append(texts, readFile(t, path))
		}
		return err
	}))
	return texts
}

// The calls that it looks for are package testcluster's, which ask running nodes.
func TestEveryDocumentedAlarmHasATestThatSeesItComeAndGo(t *testing.T) {
	tests := sources(t, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
	for _, code := range documented(t) {
		quoted := `"` + strings.Replace(code, "_SEAT", `_[abc]?`, 1) + `"`
		raised := regexp.MustCompile(`\.Await(Own|Any|Logged)?Alarm\([^()\n]*` + quoted)
		cleared := regexp.MustCompile(`\.AwaitCleared\(` + quoted)
		if !slices.ContainsFunc(tests, func(text string) bool { return raised.MatchString(text) && cleared.MatchString(text) }) {
			t.Errorf("no test file calls both AwaitAlarm (or AwaitOwnAlarm) and AwaitCleared for %s", code)
		}
	}
}

func TestEveryDocumentedAlarmExists(t *testing.T) {
	product := strings.Join(sources(t, func(path string) bool {
		return !strings.HasSuffix(path, "_test.go") && !strings.Contains(path, "/testing/")
	}), "")
	for _, code := range documented(t) {
		if !strings.Contains(product, `"`+strings.TrimSuffix(code, "SEAT")+`"`) {
			t.Errorf("docs/operations.md lists %s, which nothing raises", code)
		}
	}
}
