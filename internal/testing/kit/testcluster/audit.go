package testcluster

import (
	"encoding/json"
	"strings"
)

// MustAuditWithNoEnd audits a backup or a stopped node, whose end the cluster cannot confirm. That must be all that keeps it from being sound.
func (c *Cluster) MustAuditWithNoEnd(args ...string) {
	c.t.Helper()
	var report struct{ Gaps []string }
	out := c.Run(append([]string{"audit", "--json", "--timeout", "1s"}, args...)...)
	if err := json.Unmarshal([]byte(out.Stdout), &report); err != nil || out.Code != 7 || len(report.Gaps) != 1 || !strings.Contains(report.Gaps[0], "give --against") {
		c.t.Fatalf("the audit of %q gives %+v: %v", args, out, err)
	}
}
