package surface

import (
	"flag"
	"fmt"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
)

var update = flag.Bool("update", false, "write the present API to "+pinned)

const pinned = "testdata/api.txt"

func goList(t *testing.T, args ...string) []string {
	list := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...)
	list.Dir, list.Stderr = "../../../..", os.Stderr
	return strings.Fields(string(logtest.Must(list.Output())))
}

func TestTheReleasedBinaryLinksNoTestTool(t *testing.T) {
	linked := goList(t, "-deps", "tally/cmd/tally", "tally/server")
	if !slices.Contains(linked, "tally/internal/consensus") {
		t.Fatalf("go list gave %v", linked)
	}
	for _, path := range linked {
		if path == "testing" || strings.HasPrefix(path, "tally/internal/testing/") {
			t.Errorf("it links %s", path)
		}
	}
}

func TestThePublicAPIIsAsPinned(t *testing.T) {
	present := publicAPI(t)
	if *update {
		logtest.Must(0, os.WriteFile(pinned, []byte(strings.Join(present, "\n")+"\n"), 0o600))
	}
	promised := strings.Split(strings.TrimSpace(string(logtest.Must(os.ReadFile(pinned)))), "\n")
	for _, line := range promised {
		if !slices.Contains(present, line) {
			t.Errorf("gone or changed, which needs a step in the changelog: %s", line)
		}
	}
	for _, line := range present {
		if !slices.Contains(promised, line) {
			t.Errorf("new, so pin it with -update: %s", line)
		}
	}
}

// publicAPI gives a line for each exported name, field and method of the packages that others can import.
func publicAPI(t *testing.T) (lines []string) {
	public := slices.DeleteFunc(goList(t, "-f", `{{if and .GoFiles (ne .Name "main")}}{{.ImportPath}}{{end}}`, "./..."), func(path string) bool {
		return strings.Contains(path, "/internal/")
	})
	exports := map[string]string{}
	for _, pair := range goList(t, append([]string{"-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}"}, public...)...) {
		path, file, _ := strings.Cut(pair, "=")
		exports[path] = file
	}
	compiled := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	for _, path := range public {
		scope := logtest.Must(compiled.Import(path)).Scope()
		for _, name := range scope.Names() {
			if object := scope.Lookup(name); object.Exported() {
				lines = append(lines, describe(object)...)
			}
		}
	}
	return lines
}

func describe(object types.Object) (lines []string) {
	short := func(p *types.Package) string { return p.Name() }
	name := object.Pkg().Name() + "." + object.Name()
	if constant, ok := object.(*types.Const); ok {
		return []string{fmt.Sprintf("const %s = %s", name, constant.Val())}
	}
	if _, ok := object.(*types.TypeName); !ok {
		return []string{types.ObjectString(object, short)}
	}
	fields, isStruct := object.Type().Underlying().(*types.Struct)
	if isStruct {
		lines = append(lines, "type "+name+" struct")
		for field := range fields.Fields() {
			if field.Exported() {
				lines = append(lines, fmt.Sprintf("field %s.%s %s", name, field.Name(), types.TypeString(field.Type(), short)))
			}
		}
	} else {
		lines = append(lines, types.ObjectString(object, short))
	}
	for method := range types.NewMethodSet(types.NewPointer(object.Type())).Methods() {
		if method.Obj().Exported() {
			lines = append(lines, fmt.Sprintf("method %s.%s %s", name, method.Obj().Name(), types.TypeString(method.Type(), short)))
		}
	}
	return lines
}
