package node

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// Versions of the ledger that matter to holds with no reference.
const (
	firstWithHolds    = 2
	firstWithAllNamed = 4
	firstByNameAlone  = 6
)

// checkHoldsForUpgrade refuses an upgrade after which a hold could be neither posted nor voided.
// Where clients can still place such holds, it first logs the last version that ends them and places no more.
func (s stateService) checkHoldsForUpgrade(ctx context.Context) error {
	if s.replica.Trust().History().Genesis().Machine != ledger.Name {
		return nil
	}
	for {
		view, err := s.replica.Fresh(ctx, replica.Freshness{Barrier: true})
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err.Error())
		}
		version := view.Facts.MachineVersion()
		if version < firstWithHolds || version >= firstByNameAlone {
			return nil
		}
		switch holds, _, err := s.replica.Query(machine.Caller{ReadsAll: true}, ledger.NamelessHoldsQuery(0)); {
		case err != nil:
			return connect.NewError(connect.CodeUnavailable, err.Error())
		case len(holds) > 0:
			return refusal(ctx, errors.New("some holds have no reference, and must end first; this build's tally upgrade finish lists them"))
		case version >= firstWithAllNamed:
			return nil
		}
		if _, err := s.amend(ctx, func() []verify.Change { return s.replica.UpgradeTo(verify.FifthRules, firstByNameAlone-1) }); err != nil {
			return err
		}
	}
}

// checkLostTexts raises an alarm while an upgrade that was interrupted, or made by an earlier build's command, stops some owners' references.
func (n *node) checkLostTexts() {
	const code, named = "upgrade_unfinished", 3
	answer, view, err := n.replica.Query(machine.Caller{ReadsAll: true}, ledger.LostTextsQuery(""))
	owners, _ := ledger.ParseOwners(answer) // An error leaves none.
	if err != nil || len(owners) == 0 || view.Facts.MachineVersion() < firstByNameAlone {
		n.alarms.Clear(code)
		return
	}
	n.alarms.Raise(code,
		fmt.Sprintf("some owners, such as %s, can book no new reference until their forgotten ones are logged", strings.Join(owners[:min(len(owners), named)], ", ")),
		"Run this build's tally upgrade finish, unless it is running.")
}
