package site

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
)

// FirstList is the keys that stay valid when an upgraded cluster begins to list them.
type FirstList struct {
	// Keys came by an invitation, or are in the folder's records.
	Keys []ListedKey `json:"keys"`
	// Doubtful are valid so far, and are neither. The operator must keep or drop each.
	Doubtful []ListedKey `json:"doubtful"`
	Dropped  []ListedKey `json:"dropped,omitempty"`
}

// ListedKey is one key of a FirstList.
type ListedKey struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	// Serial is empty if only the name is known. Such a key cannot be kept.
	Serial string `json:"serial"`
	Source string `json:"source"`

	claim    enrol.Claim // only the name and serial number, if the log has it
	doubtful bool
}

func toList(claim enrol.Claim, source string) ListedKey {
	return ListedKey{Name: claim.Name, Roles: claim.Roles, Serial: claim.Serial, Source: source, claim: claim}
}

// Beside returns the operator's folder in which a user's lies, or else the working directory.
func Beside(userDir string) string {
	if dir, found := siteOf(userDir); found {
		return dir
	}
	return "."
}

// DraftFirstList gathers every key that the log, the folder or a running node knows of. It changes nothing.
func (s *Site) DraftFirstList(logged *tallyv1.ListHoldersResponse, inUse []*x509.Certificate) (list FirstList, _ error) {
	trust, err := s.authority.Trust()
	if err != nil {
		return list, err
	}
	// A learner may lie about what it has seen.
	inUse = slices.DeleteFunc(inUse, func(c *x509.Certificate) bool { return pki.Generation(c) > 0 || trust.Check(c) != nil })
	records, met := s.authority.Issued(), map[string]bool{}
	add := func(key ListedKey, sure bool) {
		switch id := key.Name + " " + key.Serial; {
		case met[id]:
		case sure:
			met[id], list.Keys = true, append(list.Keys, key)
		default:
			key.doubtful = true
			met[id], list.Doubtful = true, append(list.Doubtful, key)
		}
	}
	oldestRoot := trust.Authorities[0]
	for _, holder := range logged.GetHolders() {
		for _, key := range holder.GetKeys() {
			// The end of a rotation has compared the keys of its old root with the records.
			vetted := key.GetRoot() != 0 && int(key.GetRoot()) < pki.RootOf(oldestRoot)
			if key.GetExpiresMs() > time.Now().UnixMilli() {
				claim := enrol.Claim{Name: holder.GetName(), Roles: holder.GetRoles(), Key: enrol.Key{Serial: key.GetSerial()}}
				add(toList(claim, "the log"), key.GetInvited() || vetted || recorded(records, holder.GetName(), key))
			}
		}
	}
	latest := map[string]bool{}
	for _, issued := range s.authority.Latest() {
		latest[issued.Serial] = true
	}
	newest := map[string]int64{} // the start of each name's last certificate
	for _, issued := range records {
		newest[issued.Name] = max(newest[issued.Name], cmp.Or(issued.Start, time.Now()).UnixMilli())
		if issued.Revoked.IsZero() && issued.Expires.After(time.Now()) {
			claim := s.claimOf(issued)
			if at := slices.IndexFunc(inUse, func(c *x509.Certificate) bool { return issued.Fingerprint == nil && pki.Serial(c) == issued.Serial }); at >= 0 {
				claim.Key = enrol.KeyOf(inUse[at]) // An early release recorded less.
			}
			source := "this folder"
			if !latest[issued.Serial] {
				source += ", which has renewed it"
			}
			add(toList(claim, source), true)
		}
	}
	for _, certificate := range inUse {
		claim := enrol.ClaimOf(certificate)
		newest[claim.Name] = max(newest[claim.Name], claim.Start*1000)
		add(toList(claim, "its use"), false)
	}
	for _, holder := range logged.GetHolders() {
		for _, key := range fromOtherCopies(holder, oldestRoot, newest[holder.GetName()]) {
			add(key, false)
		}
	}
	return list, nil
}

// fromOtherCopies are the certificates of which other copies of the folder have told the log, without their keys.
func fromOtherCopies(holder *tallyv1.Holder, oldestRoot *x509.Certificate, newestKnown int64) (keys []ListedKey) {
	const source = "another copy of the folder"
	for _, noted := range holder.GetNoted() {
		if root := int(noted.GetRoot()); root >= pki.RootOf(oldestRoot) {
			key := enrol.Key{Serial: noted.GetSerial(), Root: root, Start: max(holder.GetStartMs(), newestKnown) / 1000, End: time.Now().Add(pki.DefaultLifetime).Unix()}
			keys = append(keys, toList(enrol.Claim{Name: holder.GetName(), Roles: holder.GetRoles(), Key: key}, source))
		}
	}
	if start := holder.GetStartMs(); start > newestKnown && start >= oldestRoot.NotBefore.UnixMilli() {
		keys = append(keys, ListedKey{Name: holder.GetName(), Roles: holder.GetRoles(), Source: source})
	}
	return keys
}

// ErrDoubtful marks a first list that waits for the operator's word.
var ErrDoubtful = errors.New("some valid keys are not in this folder's records, and would be shut out")

// Decide keeps and drops doubtful keys, by name or serial number. It also drops others. It fails if any is left in doubt.
func (l *FirstList) Decide(keep, drop []string) error {
	all := slices.Concat(l.Keys, l.Doubtful)
	for _, text := range slices.Concat(keep, drop) {
		if text == "" || !slices.ContainsFunc(all, func(key ListedKey) bool { return key.isAmong([]string{text}) }) {
			return fmt.Errorf("no valid key has the name or serial %q; see: tally upgrade finish --dry-run", text)
		}
	}
	sure := len(l.Keys)
	*l = FirstList{}
	for i, key := range all {
		switch {
		case key.isAmong(drop):
			l.Dropped = append(l.Dropped, key)
		case i < sure, key.Serial != "" && key.isAmong(keep):
			l.Keys = append(l.Keys, key)
		default:
			l.Doubtful = append(l.Doubtful, key)
		}
	}
	if len(l.Doubtful) > 0 {
		return fmt.Errorf("%w; use the newest copy of the folder, or give each one's name or serial to --keep or --drop. One with no serial can be kept once it has been used", ErrDoubtful)
	}
	return nil
}

func (k ListedKey) isAmong(texts []string) bool {
	return slices.Contains(texts, k.Name) || slices.Contains(texts, k.Serial)
}

// PublishFirstList revokes the dropped keys and lists the others. From then on no other key of an earlier release is valid.
func (s *Site) PublishFirstList(ctx context.Context, cluster *operator.Operator, list FirstList) error {
	for _, key := range list.Dropped {
		if key.Serial != "" {
			s.Absorb(pki.Revocations{key.Serial: time.Now().Unix()})
		}
	}
	keys := enrol.Keys{First: true}
	for _, key := range list.Keys {
		keys.Claims = append(keys.Claims, key.claim)
	}
	// A key's renewal ends those before it in its row, so they go in the order of their issue. Other copies are taken to be newer.
	order := map[string]int{}
	for i, issued := range s.authority.Issued() {
		order[issued.Serial] = 1 + i
	}
	for _, key := range list.Keys {
		if key.doubtful {
			order[key.Serial] = math.MaxInt
		}
	}
	slices.SortStableFunc(keys.Claims, func(a, b enrol.Claim) int { return cmp.Compare(order[a.Serial], order[b.Serial]) })
	return s.publish(ctx, cluster, keys)
}
