package rollback

import (
	"slices"

	"tally/internal/notary"
	"tally/verify"
)

// A voter keeps its key and its notary until the log lists the next (R16):
//
//  1. It opens a record at the next notary, and makes a key that is bound to it.
//  2. It asks for that key as in a move. Meanwhile it votes under the listed one, and only that one's record follows its syncs.
//  3. Once its log lists the next key, its core says no more, and the next start goes on with the next record.
//
// Nothing is said under the next key before step 3, so its record is untouched until then, and takes one first start, as a new
// cluster's does. After a crash at any step, the listed key's own record therefore vouches for the disk.
//
// A voter that knows of a notary says nothing that no record holds, or a snapshot of it could. So before it is given its first one it opens
// a record there. It then stops, binds its keys to that, and takes these steps toward a second record. A start with no such record gives its key up.

// Key is a signing key, with the record that it is bound to for life. With no notary that is zero.
type Key struct {
	Public  verify.PublicKey
	Binding notary.Binding
}

// Ring is the keys of one disk, oldest first.
type Ring []Key

// Public lists the keys alone.
func (r Ring) Public() []verify.PublicKey { return r.where(func(Key) bool { return true }) }

func (r Ring) where(test func(Key) bool) (keys []verify.PublicKey) {
	for _, k := range r {
		if test(k) {
			keys = append(keys, k.Public)
		}
	}
	return keys
}

// age is the place of a record's first key, or -1. It orders the records.
func (r Ring) age(record notary.RecordID) int {
	return slices.IndexFunc(r, func(k Key) bool { return k.Binding.Record == record })
}

// Kept returns the keys that no certificate has superseded (R8): none is older than the listed one, or of an older record.
// Every handover of the history must be durable on the voter's disk before the others are erased.
func (r Ring) Kept(history *verify.History) Ring {
	if len(r) == 0 {
		return nil
	}
	first := max(0, slices.IndexFunc(r, func(k Key) bool { return Lists(history.Membership(), k.Public) }))
	return slices.DeleteFunc(slices.Clone(r[first:]), func(k Key) bool {
		return replaced(k.Public, history) || r.age(k.Binding.Record) < r.age(r[first].Binding.Record)
	})
}

// Records returns those that a start asks about in turn, until one is not notary.Unknown: the one that the disk was using,
// if a kept key is still bound to it, and the newest. With no key there is one, which is zero.
func (r Ring) Records(last Stamp, history *verify.History) []notary.Binding {
	if kept := r.Kept(history); len(kept) > 0 { // A superseded key's record can still show a loss.
		r = kept
	}
	var newest notary.Binding
	for i, k := range r {
		if r.age(k.Binding.Record) == i {
			newest = k.Binding
		}
	}
	if i := r.age(last.Claim.Record); i >= 0 && r[i].Binding != newest {
		return []notary.Binding{r[i].Binding, newest}
	}
	return []notary.Binding{newest}
}

// Unbound lists the keys that a record knows nothing of.
func (r Ring) Unbound(b notary.Binding) []verify.PublicKey {
	return r.where(func(k Key) bool { return k.Binding != b })
}

// BindingOf is zero for a key that the disk does not hold.
func (r Ring) BindingOf(key verify.PublicKey) notary.Binding {
	if i := slices.Index(r.Public(), key); i >= 0 {
		return r[i].Binding
	}
	return notary.Binding{}
}

// Under completes a standing once the start has its key, and the record to go on with.
func (s Standing) Under(n Notarised, r Ring, last Stamp, history *verify.History) Standing {
	n.Unbound = r.Unbound(n.Binding)
	n.Later = r.where(func(k Key) bool { return r.age(k.Binding.Record) > r.age(n.Binding.Record) })
	s.Notarised = n
	// The key that stood for a loss goes with its record, and the listed one may be from before that loss.
	if s.Cause != "" && s.AfterLoss != (verify.PublicKey{}) && r.Kept(history).age(last.Claim.Record) < 0 {
		s.AfterLoss = s.Key
	}
	return s
}

// AddKey follows a key that the running voter has made.
func (g *Guard) AddKey(k Key) {
	if r := &g.record; k.Binding != r.Binding {
		r.Unbound, r.Later = append(slices.Clip(r.Unbound), k.Public), append(slices.Clip(r.Later), k.Public)
	}
}

// Outgrown reports that the seat's listed key is bound to a later record than the one in use.
func (g *Guard) Outgrown() bool {
	return g.seated() && slices.Contains(g.record.Later, g.listed(g.voter.Seat()))
}
