package run

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

func twoMachines(t testing.TB) (*scenario.Scenario, []*Record) {
	sc, err := scenario.Parse([]byte(`{"duration": "1s", "load": {"rate": [{"at": "0s", "per_second": 1}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	var records []*Record
	for machine, name := range []string{"a", "b"} {
		records = append(records, &Record{
			Version: recordVersion, Scenario: digest(sc), Machine: machine, Machines: 2, Part: new(record.Part),
			Measurements: Measurements{Nodes: map[string]NodeUse{name: {Role: cluster.Voter}}, Sent: map[string]int64{"a": 10}},
		})
	}
	return sc, records
}

func TestBytesSentAddUpOverMachines(t *testing.T) {
	sc, records := twoMachines(t)
	records[1].Failures = []Failure{{"crash", "b fell over"}}
	report, err := Judge(sc, cluster.Layout{}, records)
	if err != nil {
		t.Fatal(err)
	}
	if last := report.Violations[len(report.Violations)-1]; report.Voters["a"].BytesSent != 20 || last.Detail != "b fell over" {
		t.Errorf("got %+v and %v", report.Voters, report.Violations)
	}
}

func TestRecordsOfOtherRunsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Record){
		"another scenario": func(r *Record) { r.Scenario = "other" },
		"different runs":   func(r *Record) { r.Start = r.Start.Add(time.Minute) },
		"two records":      func(r *Record) { r.Machine = 0 },
	} {
		sc, records := twoMachines(t)
		spoil(records[1])
		if _, err := Judge(sc, cluster.Layout{}, records); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	_, records := twoMachines(f)
	path := filepath.Join(f.TempDir(), "record")
	if err := records[0].Save(path); err != nil {
		f.Fatal(err)
	}
	saved, _ := os.ReadFile(path)
	f.Add(saved)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := readRecord(bytes.NewReader(data))
		if err == nil && r.Part == nil || err != nil && bytes.Equal(data, saved) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}
