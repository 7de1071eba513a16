package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
)

// settling is longer than a voter's view may lag behind a command that it takes. So after it, every voter refuses the holder.
const settling = time.Second

// clockPatience is how long a revocation in the folder waits to compare this host's clock with the voters'.
// Earlier releases would refuse the name's next certificate until the date of one that is far ahead.
const clockPatience = 2 * time.Second

// ErrUnsecured marks a revocation that not every seat has on a disk.
var ErrUnsecured = errors.New("the revocation is logged and in force, but a successor could lose it")

// RevokeByLog revokes a name or a serial number with no operator's folder. It waits up to timeout for the seats to store that.
func RevokeByLog(ctx context.Context, asAdmin func(context.Context, AdminCall) error, target string, timeout time.Duration) error {
	var unsecured error
	err := asAdmin(ctx, func(asking context.Context, admin config.Party, cluster *operator.Operator) error {
		before := admin.Credentials.Logged().Revoked.TimeOf(target)
		if err := cluster.Revoke(asking, target); err != nil {
			return err
		}
		_ = admin.Keeper.LearnRevocation(asking, target, before) // The seats hold it even if these settings cannot.
		wait.Sleep(ctx, settling)
		unsecured = secureRevocation(ctx, timeout, cluster)
		return nil
	})
	return cmp.Or(err, unsecured)
}

// secureRevocation waits until a logged revocation would outlive any two seats. It has its own timeout, since the revocation may have used one up.
func secureRevocation(ctx context.Context, timeout time.Duration, cluster *operator.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := cluster.AwaitRevocationsKept(ctx); err != nil {
		return fmt.Errorf("%w: %w\nBring back that voter or its notary, or replace them, and run this again. "+
			"If you must found a successor first, use these settings, and revoke again in it", ErrUnsecured, err)
	}
	return nil
}

// Revocation is the outcome of revoking in the folder.
type Revocation struct {
	// Revoked are the certificates of which the folder has a record.
	Revoked []pki.Issued
	// Untold says why the log lacks the revocation, or is nil.
	Untold error
}

// RevokeAndLog asks the log too, which knows the certificates that the folder does not, and a misspelt name.
// It waits up to timeout for the seats to store the revocation.
func (s Session) RevokeAndLog(ctx context.Context, target string, timeout time.Duration) (Revocation, error) {
	// Once the folder holds a revocation, nothing takes it back. Why the log cannot be asked shows below.
	var refusal error
	var before int64
	_ = s.AsAdmin(ctx, func(ctx context.Context, admin config.Party, cluster *operator.Operator) error {
		ctx, cancel := context.WithTimeout(ctx, clockPatience)
		defer cancel()
		before = admin.Credentials.Trust().Revoked.TimeOf(target)
		refusal = cmp.Or(pki.CheckNotOwn(target, admin.Credentials.Certificate()), s.CheckClock(ctx, cluster))
		return nil
	})
	if refusal != nil {
		return Revocation{}, refusal
	}
	r, err := s.revokeInBoth(ctx, target)
	if err != nil {
		return r, err
	}
	var unsecured error
	_ = s.AsAdmin(ctx, func(asking context.Context, admin config.Party, cluster *operator.Operator) error {
		if r.Untold != nil { // The voters that run bar the holder at once, and pass that on.
			file, _ := os.ReadFile(filepath.Join(s.dir, pki.CAFile)) // It has just been written.
			_, _ = admin.Keeper.KeepUnlogged(file)                   // The folder has it, and the command fails anyway.
			admin.Keeper.Remind(asking)
			return nil
		}
		if admin.Credentials.Trust().Revoked.TimeOf(target) == before { // Settings outside the folder have not got its CA file.
			_ = admin.Keeper.LearnRevocation(asking, target, before) // The folder holds it even if they cannot.
		}
		unsecured = secureRevocation(ctx, timeout, cluster)
		return nil
	})
	if unsecured == nil && r.Untold == nil {
		wait.Sleep(ctx, settling)
	}
	return r, unsecured
}

// revokeInBoth revokes in the folder and then in the log. Either may be the only one that knows the target.
func (s Session) revokeInBoth(ctx context.Context, target string) (Revocation, error) {
	revoked, unrecorded := s.Revoke(target)
	if unrecorded != nil && !errors.Is(unrecorded, pki.ErrNoRecord) {
		return Revocation{}, unrecorded
	}
	asking, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	r := Revocation{Revoked: append([]pki.Issued{}, revoked...)}
	r.Untold = s.AsAdmin(asking, func(ctx context.Context, _ config.Party, cluster *operator.Operator) error {
		return cluster.Revoke(ctx, target)
	})
	switch unlisted := errors.Is(r.Untold, operator.ErrNoHolder); {
	case r.Untold == nil:
		_ = s.Tell(ctx) // The folder's next command takes over what this one does not.
	case unrecorded == nil && unlisted:
		r.Untold = s.Tell(ctx)
	case unrecorded == nil:
	case !s.Delegated():
		return r, unrecorded
	case unlisted:
		return r, r.Untold
	default:
		return r, s.RevokeUnlisted(target)
	}
	return r, nil
}
