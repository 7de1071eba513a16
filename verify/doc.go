// Package verify checks everything that Tally asks anyone to believe: certificates,
// memberships, proofs, receipts and stretches of the log. Voters, learners, clients and the
// audit command all use it. It has no network, disk or clock.
//
// The only input that it trusts is a [Genesis]. From there:
//
//   - A [History] is the memberships known so far. It grows by one [Handover] at a time and
//     checks a [Certificate] or a [Receipt]. That is all a client needs.
//   - A [Trust] is a verified prefix of the log. It grows by one [Block] at a time, and the
//     [Verified] that it returns can be made nowhere else, so a store cannot be handed
//     unchecked entries.
//
// Indexes start at 0, a size is a count of entries, and times are Unix milliseconds.
// spec/formats.md specifies every byte that is hashed or signed.
package verify

import "errors"

// Every refusal wraps one of these errors, or is a decoding error.
var (
	// ErrCluster: the input belongs to another cluster.
	ErrCluster = errors.New("another cluster's log")
	// ErrSignature: two different seats of the right membership did not sign this tail.
	ErrSignature = errors.New("not certified")
	// ErrUnknownEpoch: the certificate is of a later membership. Fetch the handovers and try again.
	ErrUnknownEpoch = errors.New("unknown membership epoch")
	// ErrOldEpoch: the certificate is of a membership that has been replaced.
	ErrOldEpoch = errors.New("retired membership epoch")
	// ErrMembership: a membership, or its place in the log, breaks the rules.
	ErrMembership = errors.New("invalid membership change")
	// ErrProof: entries or a proof do not lead to the certified root.
	ErrProof = errors.New("does not match the certified root")
	// ErrGap: a block does not start where the verified prefix ends.
	ErrGap = errors.New("not contiguous")
	// ErrStale: a block adds nothing to the verified prefix.
	ErrStale = errors.New("already verified")
)
