package scenario

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func document(rest string) []byte {
	return []byte(`{"duration": "10s", "learners": 2, "load": {"rate": [{"at": "0s", "per_second": 10}]}, ` + rest + `}`)
}

func TestShippedScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.json")
	if len(paths) < 5 {
		t.Fatalf("found only %v", paths)
	}
	for _, path := range paths {
		if s, err := Load(path); err != nil || s.Name+".json" != filepath.Base(path) {
			t.Errorf("%s does not load under its own name: %v", path, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	event := func(fields string) string { return `"events": [{"at": "1s", ` + fields + `}]` }
	for rest, want := range map[string]string{
		`"lerners": 1`:                                            `unknown field "lerners"`,
		`"warmup": 5`:                                             "warmup",
		`"warmup": "10s"`:                                         "must be shorter",
		`"retain": "lots"`:                                        "not a size",
		`"network": {"rtt": {"a-d": "1ms"}}`:                      `unknown link "a-d"`,
		`"network": {"rtt": {"a-b": "1ms"}}`:                      "all three",
		`"reads": {"mix": {"balanse": 1}}`:                        `"balanse"`,
		`"reads": {"after_own_write_fraction": 2}`:                "from 0 to 1",
		event(`"do": "explode", "target": "voters"`):              `unknown action "explode"`,
		event(`"do": "kill", "target": "voter:d"`):                `unknown target "voter:d"`,
		event(`"do": "kill", "target": "learners:0%"`):            "unknown target",
		event(`"do": "kill"`):                                     `needs "target"`,
		event(`"do": "kill", "target": "voters", "delay": "1s"`):  `takes no "delay"`,
		event(`"do": "cut", "between": ["a", "a"]`):               "two different regions",
		event(`"do": "hold", "target": "voters", "behind": 5`):    "acts on learners",
		event(`"do": "restore", "target": "voters", "name": "x"`): `no earlier backup is named "x"`,
		event(`"do": "kill", "target": "voters", "every": "1ns"`): "more than 10000 events",
	} {
		if _, err := Parse(document(rest)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", rest, err, want)
		}
	}
}

func TestTimelineSpellsOutRepeatsInOrder(t *testing.T) {
	s, err := Parse(document(`"retain": "2GiB", "events": [
		{"at": "3s", "do": "cut", "between": ["c", "a"], "one_way": true},
		{"at": "1s", "do": "pause", "target": "learners:12.5%", "for": "1s", "every": "2s", "until": "7s"}]`))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, event := range s.Timeline() {
		got = append(got, event.String())
	}
	want := []string{"pause learners:12.5% at 1s", "cut c-a at 3s", "pause learners:12.5% at 3s", "pause learners:12.5% at 5s"}
	if !reflect.DeepEqual(got, want) || s.Retain != 2<<30 {
		t.Errorf("got %q and retain %d", got, s.Retain)
	}
}

func TestLinksHaveNoDirection(t *testing.T) {
	s, err := Parse(document(`"network": {"rtt": {"b-a": "1ms", "a-c": "2ms", "b-c": "3ms"}}`))
	if err != nil || s.Network.Between("a", "b") != time.Millisecond || s.Network.Between("c", "a") != 2*time.Millisecond {
		t.Errorf("got %+v, %v", s, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(document(`"retain": 1000, "events": [{"at": "1s", "do": "slow", "target": "region:a", "delay": "5ms", "every": "1s"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		written, _ := json.Marshal(s)
		if again, err := Parse(written); err != nil || len(again.Timeline()) != len(s.Timeline()) {
			t.Errorf("%s does not read back: %v", written, err)
		}
	})
}
