package postgres_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/ops/postgres"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestASettingThatTheExportCannotHonourIsRefusedByName(t *testing.T) {
	const url = "postgres://auditor@db.example/audit"
	home := t.TempDir()
	t.Setenv("HOME", home)
	refused := func(t *testing.T, url, name string) {
		t.Helper()
		if _, err := postgres.ParseURL(url); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s with %s gives %v", url, name, err)
		}
	}
	for _, parameter := range []string{"hostaddr=192.0.2.1", "sslcrl=ca.crl", "gssencmode=require", "tcp_user_timeout=5", "keepalives_idle=30", "client_encoding=LATIN1"} {
		name, _, _ := strings.Cut(parameter, "=")
		refused(t, url+"?"+parameter, name)
		refused(t, "host=db.example "+parameter, name)
	}
	for _, variable := range []string{"PGHOSTADDR", "PGSSLCRL", "PGSSLCRLDIR", "PGREQUIRESSL", "PGREQUIREPEER", "PGGSSENCMODE", "PGSSLMINPROTOCOLVERSION"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "1")
			refused(t, url, variable)
		})
	}
	testkit.Must(t, os.WriteFile(filepath.Join(home, ".pg_service.conf"), []byte("[audit]\nhost=db.example\nhostaddr=192.0.2.1\n"), 0o600))
	refused(t, "service=audit", "hostaddr")

	testkit.Must(t, os.Mkdir(filepath.Join(home, ".postgresql"), 0o700))
	testkit.Must(t, os.WriteFile(filepath.Join(home, ".postgresql", "root.crl"), nil, 0o600))
	ca := filepath.Join(testcluster.New(t, testcluster.Options{}).Dir, "ca.pem")
	refused(t, url+"?sslmode=verify-full&sslrootcert="+ca, "root.crl")

	t.Setenv("PGGSSENCMODE", "disable")
	config, err := postgres.ParseURL(url + "?gssencmode=disable&lock_timeout=50&connect_timeout=5")
	if err != nil || config.RuntimeParams["lock_timeout"] != "50" || config.RuntimeParams["gssencmode"] != "" {
		t.Errorf("settings that it honours give %+v, %v", config, err)
	}
}
