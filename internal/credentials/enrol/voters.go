package enrol

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"tally/internal/base/atomicfile"
	"tally/verify"
)

// Follow tells the keeper of a membership, which it takes if it is newer.
func (k *Keeper) Follow(membership verify.Membership) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if membership.Epoch >= k.voters.Epoch {
		k.voters = membership
	}
}

// whereabouts says where the voters of an epoch are. Nothing vouches for it once it has been in a file, so it only says whom to ask.
type whereabouts struct {
	epoch     uint64
	addresses []string
}

// seen is of the newest membership that this process has verified.
func (k *Keeper) seen() whereabouts {
	k.Follow(k.Genesis.Membership)
	k.mu.Lock()
	defer k.mu.Unlock()
	return whereabouts{uint64(k.voters.Epoch), addressesOf(k.voters)}
}

// Epoch is the newest that this process has verified.
func (k *Keeper) Epoch() uint64 { return k.seen().epoch }

// addresses lists the voters, the newest first and otherwise in a random order, and then the seeds.
func (k *Keeper) addresses(first ...string) []string {
	seen := k.seen()
	voters, earlier := seen.addresses, slices.Clone(k.recalled.addresses)
	if k.recalled.epoch > seen.epoch {
		voters, earlier = earlier, voters
	}
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	var all []string
	for _, address := range slices.Concat(first, voters, k.Seeds, earlier) {
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}

// RecallVoters makes a node's keeper follow every change of membership, and starts it from the newest of the notes
// that NoteVoters keeps at some paths. Call it before any other use.
func (k *Keeper) RecallVoters(paths ...string) {
	k.notes = paths
	for _, path := range paths {
		if noted := k.readNote(path); noted.epoch > k.recalled.epoch || len(k.recalled.addresses) == 0 {
			k.recalled = noted
		}
	}
}

// VotersAfter returns the addresses in the node's note, if that is of a later epoch than the given one.
func (k *Keeper) VotersAfter(epoch uint64) []string {
	if k.recalled.epoch <= epoch {
		return nil
	}
	return k.recalled.addresses
}

// NoteVoters lets the node's next run find the cluster after every voter that its settings or its data name has gone.
// It replaces a note only by that of a later epoch.
func (k *Keeper) NoteVoters() {
	seen := k.seen()
	for _, path := range k.notes {
		if seen.epoch > k.readNote(path).epoch {
			_ = atomicfile.Write(path, []byte(seen.text(k.Genesis.ID())), 0o644) // The folder may be read-only. The next call tries again.
		}
	}
}

const epochMark = "epoch-"

// text ends in the epoch and a checksum. A release that takes every line for an address cannot dial that one, and passes over it.
func (w whereabouts) text(cluster verify.ClusterID) string {
	text := fmt.Sprintf("%s\n%s%d", strings.Join(w.addresses, "\n"), epochMark, w.epoch)
	return fmt.Sprintf("%s-%08x\n", text, crc32.ChecksumIEEE(append(cluster[:], text...)))
}

// readNote gives the genesis's epoch to a note that is missing, names none, is damaged, or is another cluster's.
func (k *Keeper) readNote(path string) (noted whereabouts) {
	text, _ := os.ReadFile(path) // The settings then have to do.
	for field := range strings.FieldsSeq(string(text)) {
		if strings.Contains(field, ":") {
			noted.addresses = append(noted.addresses, field)
		} else {
			_, _ = fmt.Sscanf(field, epochMark+"%d", &noted.epoch) // The comparison below judges it.
		}
	}
	if noted.text(k.Genesis.ID()) != string(text) {
		noted.epoch = uint64(k.Genesis.Membership.Epoch)
	}
	return noted
}
