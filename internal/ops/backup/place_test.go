package backup

import (
	"errors"
	"maps"
	"path/filepath"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestARestoreDeletesNothingThatNoNodeHasWritten(t *testing.T) {
	t.Parallel()
	for file, target := range map[string]string{
		"/srv/snapshots/tuesday/head": "/srv", "/var/log/syslog": "/var", "/home/log/.hidden": "/home", "/mail/index": "/mail", data + "/log/nginx/access": data,
	} {
		n := newNode(t)
		logtest.Must(n.take(nil))
		testkit.Must(t, errors.Join(n.store.Close(), n.fs.MkdirAll(filepath.Dir(file)), disk.WriteFile(n.fs, file, []byte("another's"))))
		before := contents(n.fs, target)
		for _, forced := range []bool{false, true} {
			if err := n.restore(Target{FS: n.fs, Data: target, Overwrite: forced, RiskLoss: forced}); err == nil || !maps.Equal(contents(n.fs, target), before) {
				t.Errorf("the folder with %s has changed: %v", file, err)
			}
		}
	}
}
