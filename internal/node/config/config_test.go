package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const node = `{"version": 1, "genesis": "g.json", "credential": "c.pem", "ca": "/etc/ca.pem", "data": "data", "address": "h:1",
"retain": "1.5GiB", "archive": "old"}`

func readChecked(t *testing.T, text string) (dir string, n Node, err error) {
	dir = t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, NodeFile), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if n, err = ReadNode(dir); err == nil {
		err = n.Check()
	}
	return dir, n, err
}

func TestPathsAreRelativeToTheFile(t *testing.T) {
	dir, n, err := readChecked(t, node)
	if err != nil || n.Data != filepath.Join(dir, "data") || n.Archive != filepath.Join(dir, "old") || n.CA != "/etc/ca.pem" || n.MarkDir != "" || n.Retain != 3<<29 {
		t.Errorf("got %+v, %v", n, err)
	}
	if _, n, _ = readChecked(t, strings.Replace(node, "old", "s3://bucket", 1)); n.Archive != "s3://bucket" {
		t.Errorf("the archive became %s", n.Archive)
	}
}

func TestBadSettingsNameTheirField(t *testing.T) {
	for _, c := range [][3]string{
		{`"version": 1`, `"version": 3`, `"version": 1`},
		{`"genesis": "g.json", `, ``, `"genesis" is missing`},
		{`"data": "data", `, ``, `"data" is missing`},
		{`h:1`, `h`, `address: "h"`},
		{`h:1`, `https://h:1`, `HOST:PORT`},
		{`h:1`, `h:70000`, `HOST:PORT`},
		{`1.5GiB`, `1,5GiB`, `line 2: retain: "1,5GiB" is not a size`},
		{`1.5GiB`, `500`, `"500" is not a size`},
		{`"archive": "old"`, `"thin": true`, `needs "archive"`},
		{`"archive"`, `"proxy"`, `socks5://`},
	} {
		if _, _, err := readChecked(t, strings.Replace(node, c[0], c[1], 1)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q: got %v, want %s", c[1], err, c[2])
		}
	}
}

func TestLocalPrefersTheBoundAddress(t *testing.T) {
	for listen, want := range map[string]string{"": "h:1", ":2": "127.0.0.1:2", "[::]:2": "127.0.0.1:2", "127.0.0.9:2": "127.0.0.9:2"} {
		if got := (Node{Address: "h:1", Listen: listen}).Local(); got != want {
			t.Errorf("listening on %q: got %s, want %s", listen, got, want)
		}
	}
}

func TestASizeIsWrittenExactly(t *testing.T) {
	for _, size := range []Size{0, 1, 1025, 128 << 20, 3 << 29, 1<<40 + 1} {
		var read Size
		if err := read.Set(size.String()); err != nil || read != size {
			t.Errorf("%d is written as %q, and read as %d: %v", size, size, read, err)
		}
	}
}
