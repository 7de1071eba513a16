package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/credentials/pki"
)

// How long before an expiry its alarm is raised. Replacing the CA reaches every user, so it takes longer.
const (
	certificateWarning = 30 * 24 * time.Hour
	caWarning          = 180 * 24 * time.Hour
)

// watch keeps the credential's alarms current, and ends the node when its store fails.
func (n *node) watch(ctx context.Context) error {
	ticker := time.NewTicker(pki.ReloadInterval)
	defer ticker.Stop()
	for refusals := (refusalLog{}); ; {
		n.checkEdge(refusals)
		n.checkReferences()
		select {
		case <-ctx.Done():
			return n.Keeper.Keep()
		case <-n.store.Failed():
			return n.store.Err()
		case <-ticker.C:
		}
	}
}

// checkEdge looks at the node's credential, and at its callers.
func (n *node) checkEdge(refusals refusalLog) {
	refusals.look(n.budget, n.Logger)
	status := n.Credentials.Status()
	status.Problem = errors.Join(status.Problem, n.Keeper.Keep())
	checkCredential(n.alarms, n.name, status, time.Now())
}

func checkCredential(alarms *alarm.Board, name string, status pki.Status, now time.Time) {
	set := func(code string, raised bool, detail, action string) {
		if raised {
			alarms.Raise(code, detail, action)
		} else {
			alarms.Clear(code)
		}
	}
	remedy := "Copy a valid credential.pem and the current ca.pem to this node. It needs no restart."
	if status.Revoked != nil {
		status.Problem = status.Revoked
		remedy = "Switch this node off. To bring it back, delete its credential.pem, and then invite it and join again, or issue it a new one."
	}
	set("credential_unusable", status.Problem != nil, fmt.Sprint(status.Problem), remedy)
	set("certificate_expiring", status.Expires.Sub(now) < certificateWarning,
		"this node's TLS certificate is valid until "+status.Expires.UTC().Format(time.RFC3339),
		"Run tally credentials renew "+name+", and copy credential.pem to this node. It needs no restart. If it has enrolled, its log says why it does not renew.")
	set("ca_expiring", status.CAExpires.Sub(now) < caWarning,
		"the CA is valid until "+status.CAExpires.UTC().Format(time.RFC3339),
		`Follow "Rotate the CA" in docs/runbooks.md.`)
}
