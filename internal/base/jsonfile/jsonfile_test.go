package jsonfile

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

type sample struct {
	Name  string `json:"name"`
	Seats [2]struct {
		Count uint8      `json:"count"`
		Host  netip.Addr `json:"host"`
	} `json:"seats"`
	Tags map[string][]int `json:"tags,omitempty"`
}

const good = "{\n\"name\": \"Zoë\",\n\"seats\": [{\"count\": 1},\n{\"host\": \"127.0.0.1\"}],\n\"tags\": {\"x\": [1]}\n}\n"

func TestFilesAsEditorsSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(good)
	for name, text := range map[string]string{
		"plain": good, "BOM": "\ufeff" + good, "CRLF": strings.ReplaceAll(good, "\n", "\r\n"), "blank lines": "\n\n" + good + "\n", "UTF-16": utf16,
	} {
		path := filepath.Join(t.TempDir(), "file.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var got sample
		if err := Read(path, &got); err != nil || got.Name != "Zoë" || got.Seats[0].Count != 1 || got.Tags["x"][0] != 1 {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestErrorsNameTheLineAndField(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"name"`, `"nmae"`, `line 2: unknown field "nmae"; the fields are name, seats, tags`},
		{`"name"`, `"Name"`, `line 2: unknown field "Name"`},
		{`"host"`, `"hots"`, `line 4: seats[1]: unknown field "hots"`},
		{`"tags"`, `"name"`, `line 5: field "name" appears twice`},
		{`: 1}`, `: 256}`, `line 3: seats[0].count: expected a whole number from 0, of up to 8 bits, found number 256`},
		{`"Zoë"`, `7`, `line 2: name: expected text in double quotes, found number`},
		{`127.0.0.1`, `nowhere`, `line 4: seats[1].host: `},
		{`{"count": 1},`, ``, `line 4: seats: expected 2 items, found 1`},
		{`[1]}`, `[1]},`, `line 6: not valid JSON: invalid character '}' looking for beginning of object key string (remove the comma`},
		{`"tags"`, `// tags`, `JSON has no comments`},
		{"ë", "\xeb", `line 2: the text is not UTF-8`},
		{good, good + "{}", `line 7: not valid JSON`},
		{good, " \n", `it is empty`},
	} {
		err := Decode([]byte(strings.Replace(good, c.old, c.new, 1)), new(sample))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(good))
	f.Fuzz(func(t *testing.T, data []byte) {
		var located *Error
		if err := Decode(data, new(sample)); err != nil && (!errors.As(err, &located) || located.Line < 1) {
			t.Errorf("error without a line: %v", err)
		}
	})
}
