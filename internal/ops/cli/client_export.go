package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"tally/internal/base/atomicfile"
)

// export gives write a file that takes the name path only once it is complete and durable.
func export(path string, overwrite bool, write func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := checkExportPath(path, overwrite); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = checkExportPath(path, overwrite) // A long export leaves time for another to take the name.
	}
	if err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return atomicfile.SyncFolder(filepath.Dir(path))
}

func checkExportPath(path string, overwrite bool) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a plain file", path)
	case info.Size() > 0 && !overwrite:
		return fmt.Errorf("%s exists; choose another name, or add --overwrite", path)
	}
	return nil
}

// formulaStart finds where a spreadsheet could see a formula: at the start of a cell, or after a
// semicolon, since one that splits at semicolons ignores quotes in the middle of a line.
var formulaStart = regexp.MustCompile(`(^|;)([\s\p{Zs}"]*[=+\-@＝＋－＠])`)

// writeCell writes a user's text so that it neither acts on a terminal nor runs as a formula.
func writeCell(w *bufio.Writer, text string) {
	text = plain(text)
	if strings.ContainsAny(text, "=+-@＝＋－＠") {
		text = formulaStart.ReplaceAllString(text, "$1'$2")
	}
	_, _ = w.WriteString(`,"` + strings.ReplaceAll(text, `"`, `""`) + `"`) // The row's last write repeats any error.
}
