package enrolment

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/verify"
)

const (
	// revocationsPerRow keeps a row well under the limit on a fact.
	revocationsPerRow = 1000
	// rowsPerEntry keeps a change of many holders under the limit on an entry.
	rowsPerEntry = 250
)

// draft gathers changes of holders and revocations for one entry. No row that it writes lists a revoked key.
type draft struct {
	facts   *state.Facts
	now     int64 // the log's time
	revoked pki.Revocations
	issuing bool // the voters issue certificates
	revokes bool // revoked has more than the log
	rows    map[string][]byte
	others  []verify.Change
	// exclusive says that it lists an applicant, or changes which keys are applicants.
	exclusive bool
}

func newDraft(facts *state.Facts, now int64) (*draft, error) {
	logged, err := trustIn(facts)
	return &draft{facts: facts, now: now, revoked: logged.Revoked.With(nil), issuing: len(logged.Issuers) > 0, rows: map[string][]byte{}}, err
}

func (d *draft) row(name string) verify.Fact {
	row := d.facts.Get(verify.FactHolder, name)
	if value, changed := d.rows[name]; changed {
		row.Value = value
	}
	return row
}

func (d *draft) holder(name string) (_ enrol.Holder, taken bool) {
	return enrol.ParseHolder(d.row(name))
}

func (d *draft) set(name string, holder enrol.Holder) { d.rows[name] = holder.Encode() }

func (d *draft) revoke(more pki.Revocations) {
	for serial, at := range more {
		if before, known := d.revoked[serial]; !known || before < at {
			d.revoked[serial], d.revokes, d.exclusive = at, true, true
		}
	}
}

// markUsed keeps a name from an admin who lacks the root key, unless a key of that name does. An invitation
// does not, since any admin may make it anew.
func (d *draft) markUsed(name string) {
	if holder, taken := d.holder(name); !taken || holder.IsInvited() {
		d.revoke(pki.Revocations{}.MarkUsed(name))
		if holder.NeedsRoot(name, d.revoked) { // The changed row stops a join at a voter that has not seen the mark.
			holder.TokenExpires = 0
			d.set(name, holder)
		}
	}
}

// apply lists a key if it is an applicant, and returns the standing that it had.
func (d *draft) apply(claim enrol.Claim) enrol.Standing {
	standing := enrol.Judge(claim, d.row(claim.Name), d.revoked, true)
	if standing != enrol.Applicant {
		return standing
	}
	holder, _ := d.holder(claim.Name)
	if place := holder.Renewer(claim); place >= 0 {
		next := holder.Keys[place]
		next.Fingerprint, next.End, next.Generation = claim.Fingerprint, claim.End, claim.Generation
		d.set(claim.Name, holder.Renewed(place, next, d.now))
		return standing
	}
	d.revoke(claim.Tenure.Implied(claim.Name))
	holder = holder.Without(claim.Name, d.revoked)
	claim.Replaces, d.exclusive = len(holder.Keys) > 0 && d.facts.Listing(), true
	roles, _ := pki.ParseRoles(claim.Roles...)
	claim.Beside = claim.Replaces && !claim.Published && d.issuing && !roles.Has(pki.Server|pki.Admin)
	d.set(claim.Name, holder.With(claim, d.now))
	return standing
}

// use ends the keys that one replaces.
func (d *draft) use(claim enrol.Claim) {
	holder, _ := d.holder(claim.Name)
	if holder, changed := holder.AfterUse(claim.Key, d.now); changed {
		d.set(claim.Name, holder)
	}
}

// markOwners keeps an owner's plain name from a newcomer, once a name with a label acts for that owner.
// Until admins can invite, the owner's own first key may still be waiting for its first use.
func (d *draft) markOwners() {
	for name := range d.rows {
		if owner := verify.Owner(name); owner != name && d.issuing {
			d.markUsed(owner)
		}
	}
}

// ownerHasLeft reports whether [enrol.CheckOwner] refuses a name.
func (d *draft) ownerHasLeft(name string) bool {
	var holders []*tallyv1.Holder
	for row := range d.facts.Of(verify.FactHolder) {
		if verify.Owner(row.Key) == verify.Owner(name) {
			holder, _ := d.holder(row.Key)
			holders = append(holders, describe(row.Key, holder, d.revoked, d.facts.Listing()))
		}
	}
	return enrol.CheckOwner(name, d.revoked, holders) != nil
}

// markReplaced tells the clients of the nodes' keys that the entry ends.
func (d *draft) markReplaced() {
	for name := range d.rows {
		holder, _ := d.holder(name)
		if roles, _ := pki.ParseRoles(holder.Roles...); !roles.Has(pki.Node) {
			continue
		}
		for _, former := range holder.Former {
			d.revoke(pki.Revocations{}.MarkReplaced(former.Fingerprint))
		}
	}
}

// changes are those of the entry.
func (d *draft) changes() (changes []verify.Change) {
	d.markReplaced()
	d.markOwners()
	if d.revokes {
		changes = append(addRevocations(d.facts, d.revoked), d.dropRevoked()...)
	}
	for _, name := range slices.Sorted(maps.Keys(d.rows)) {
		if holder, taken := d.holder(name); taken {
			holder.Doubt = d.doubtOf(name)
			d.set(name, holder)
		}
		if row := d.facts.Get(verify.FactHolder, name); !bytes.Equal(row.Value, d.rows[name]) {
			changes = append(changes, row.Set(d.rows[name]))
		}
	}
	if d.exclusive && d.facts.Listing() {
		changes = append(changes, inTurn(d.facts))
	}
	return append(changes, d.others...)
}

// inTurn makes an entry conflict with any other exclusive one that its voter has not seen.
// Otherwise a voter that is behind could list a key whose name has been revoked, or whose root has been retired.
func inTurn(facts *state.Facts) verify.Change {
	row := facts.Get(verify.FactListing, "")
	return row.Set(row.Value)
}

// dropRevoked takes revoked keys out of their rows, and frees revoked names. It returns the changes that take
// revoked learners off the roster, where each would keep its stripe and raise an alarm for a week.
func (d *draft) dropRevoked() (changes []verify.Change) {
	for row := range d.facts.Of(verify.FactHolder) {
		if holder, _ := d.holder(row.Key); d.revoked.CoversName(row.Key, holder.NewestTenure()) && !holder.IsReserved() {
			d.rows[row.Key] = nil
		} else if holder.HasRevoked(row.Key, d.revoked) {
			d.set(row.Key, holder.Without(row.Key, d.revoked))
		}
	}
	for row := range d.facts.Of(verify.FactRoster) {
		if len(d.row(row.Key).Value) == 0 && d.revoked.NameWasRevoked(row.Key) {
			changes = append(changes, row.Set(nil))
		}
	}
	return changes
}

// addRevocations returns the changes that make the log hold these too. They fill the last row, and then new ones.
func addRevocations(facts *state.Facts, more pki.Revocations) (changes []verify.Change) {
	logged, _ := trustIn(facts) // the callers have read it
	key := func(page int) string { return fmt.Sprintf("%s%04d", enrol.RevokedPrefix, page) }
	page := 0
	for facts.Get(verify.FactTrust, key(page+1)).Index != 0 {
		page++
	}
	missing := slices.DeleteFunc(slices.Sorted(maps.Keys(more)), func(serial string) bool {
		at, listed := logged.Revoked[serial]
		return listed && at >= more[serial]
	})
	for ; len(missing) > 0; page++ {
		row := facts.Get(verify.FactTrust, key(page))
		content, _ := enrol.ParseTrust([]verify.Fact{row})
		content.Revoked = content.Revoked.With(nil)
		taken := min(len(missing), revocationsPerRow-len(content.Revoked))
		for _, serial := range missing[:taken] {
			content.Revoked[serial] = more[serial]
		}
		missing = missing[taken:]
		if taken > 0 {
			value, _ := content.MarshalJSON() // it holds only plain values
			changes = append(changes, row.Set(value))
		}
	}
	return changes
}
