package deploy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	testkit.Must(t, err)
	return string(data)
}

func run(t *testing.T, stdin io.Reader, program string, args ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), testprogram.Find(t, program), args...)
	command.Stdin = stdin
	output, err := command.CombinedOutput()
	if err != nil {
		t.Errorf("%s %s: %v\n%s", program, strings.Join(args, " "), err, output)
	}
	return output
}

func get(client *http.Client, url string) ([]byte, error) {
	response, err := client.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func TestEachAlertFiresOnItsFaultAndOnlyThen(t *testing.T) {
	run(t, nil, "promtool", "check", "rules", "prometheus/alerts.yml")
	run(t, nil, "promtool", "test", "rules", "prometheus/alerts_test.yml")
	cases := read(t, "prometheus/alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "prometheus/alerts.yml"), -1) {
		if !strings.Contains(cases, alert[1]) {
			t.Errorf("%s has no case in alerts_test.yml", alert[1])
		}
	}
}

// monitored returns a cluster that has saved a command and has an alarm, so that every metric is there.
func monitored(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	c.AddUser("prometheus", pki.Monitor)
	c.MustRun("submit", "one")
	c.MustRun("credentials", "renew", "a", "--lifetime", "1h", "--dir", c.Dir)
	c.AwaitAlarm("a", "certificate_expiring")
	return c
}

func TestMetricsAreDocumentedAndAllThatIsUsedExists(t *testing.T) {
	t.Parallel()
	c := monitored(t)
	_, party := c.Party("prometheus")
	metrics, err := get(party.Transport(nil).HTTPClient(), "https://"+c.Voters[0].Address+"/metrics")
	testkit.Must(t, err)
	notarys, err := get(party.Transport(nil).HTTPClient(), "https://"+c.Notaries[0].Address+"/metrics")
	testkit.Must(t, err)
	for _, name := range regexp.MustCompile(`\btally_\w+`).FindAllString(read(t, "prometheus/alerts.yml")+read(t, "grafana/dashboard.json"), -1) {
		role, exported := "voter", metrics
		if strings.HasPrefix(name, "tally_notary_") {
			role, exported = "notary", notarys
		}
		if !regexp.MustCompile(`(?m)^` + name + `\b`).Match(exported) {
			t.Errorf("no %s exports %s", role, name)
		}
	}
	if !regexp.MustCompile(`(?m)^tally_notary_syncs_total [1-9]`).Match(notarys) {
		t.Errorf("the notary counts no sync:\n%s", notarys)
	}
	manual := read(t, "../docs/operations.md")
	for _, match := range regexp.MustCompile(`# TYPE (tally_\w+)`).FindAllSubmatch(slices.Concat(metrics, notarys), -1) {
		if !regexp.MustCompile("`" + string(match[1]) + `\b`).MatchString(manual) {
			t.Errorf("docs/operations.md lacks %s", match[1])
		}
	}
	run(t, bytes.NewReader(metrics), "promtool", "check", "metrics")
	run(t, bytes.NewReader(notarys), "promtool", "check", "metrics")
}

// startPrometheus runs the shipped configuration against a cluster, and returns the address of its API.
func startPrometheus(t *testing.T, program string, c *testcluster.Cluster) string {
	dir := c.UserDir("prometheus")
	testkit.Must(t, os.WriteFile(filepath.Join(dir, "targets.json"), []byte(c.MustRun("status", "--targets")), 0o600))
	config := read(t, "prometheus/prometheus.yml")
	testkit.Must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(strings.ReplaceAll(config, "10s", "1s")), 0o600))
	testkit.Must(t, os.WriteFile(filepath.Join(dir, "alerts.yml"), []byte(read(t, "prometheus/alerts.yml")), 0o600))
	address := testcluster.Loopback() + ":19090"
	server := exec.CommandContext(t.Context(), program, "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address)
	testkit.Must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return address
}

func TestPrometheusScrapesAClusterAndEveryPanelHasData(t *testing.T) {
	t.Parallel()
	program := testprogram.Find(t, "prometheus")
	c := monitored(t)
	address := startPrometheus(t, program, c)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testkit.Must(t, json.Unmarshal([]byte(read(t, "grafana/dashboard.json")), &dashboard))
	queries := []string{`sum(up{job="tally"}) == 7`, `ALERTS{alertname="TallyCertificateExpiring"}`}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$cluster", "bank"))
		}
	}
	for _, query := range queries {
		c.Await(func() error {
			answer, err := get(http.DefaultClient, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query))
			if err == nil && !bytes.Contains(answer, []byte(`"value":`)) {
				err = fmt.Errorf("%s gives %s", query, answer)
			}
			return err
		})
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	self, err := os.Executable()
	testkit.Must(t, err)
	for _, name := range []string{"tally-voter.service", "tally-learner.service", "tally-notary.service", "tally-branch.service"} {
		path := filepath.Join(t.TempDir(), name)
		testkit.Must(t, os.WriteFile(path, []byte(strings.ReplaceAll(read(t, "systemd/"+name), "/usr/local/bin/tally", self)), 0o644))
		// An unknown setting is only a warning, which names the unit.
		if output := run(t, nil, "systemd-analyze", "verify", path); bytes.Contains(output, []byte(name)) {
			t.Errorf("%s", output)
		}
	}
}

// systemd looks at each path that a unit names before it starts the program, and fails or hangs if that one's server is down.
func TestNoUnitNamesTheArchivesFolder(t *testing.T) {
	for _, role := range []string{"voter", "learner"} {
		unit := read(t, "systemd/tally-"+role+".service")
		if found := regexp.MustCompile(`(?m)^(\w+=.*/mnt.*|ProtectSystem=strict)$`).FindString(unit); found != "" {
			t.Errorf("the %s's unit has %s", role, found)
		}
	}
}
