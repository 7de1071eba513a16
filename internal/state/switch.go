package state

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"tally/verify"
)

// Upgrade returns the changes that put this build's rules and a version of the state machine in force,
// or none if they are. The time is a certified one, and random is used only at the switch.
func (f *Facts) Upgrade(version uint64, time int64, random verify.Hash) []verify.Change {
	return f.UpgradeTo(verify.Rules, version, time, random)
}

// UpgradeTo is Upgrade for any rules after the first.
func (f *Facts) UpgradeTo(rules, version uint64, time int64, random verify.Hash) []verify.Change {
	var changes []verify.Change
	if f.Rules() < rules {
		changes = append(changes, f.Get(verify.FactRules, verify.RulesKey).Set(verify.Number(rules)))
	}
	if f.MachineVersion() < version {
		changes = append(changes, f.Get(verify.FactRules, verify.MachineKey).Set(verify.Number(version)))
	}
	if !f.Switched() {
		changes = append(changes, f.Get(verify.FactSecret, "").Set(random[:]))
	}
	if len(changes) > 0 {
		changes = append(changes, TimeChange(time))
	}
	return changes
}

// TimeChange logs a time.
func TimeChange(time int64) verify.Change {
	return verify.Change{Type: verify.FactTime, Value: verify.Number(uint64(time))}
}

// key derives one purpose's key from the logged secret.
func (f *Facts) key(purpose string) [sha256.Size]byte {
	secret := f.Get(verify.FactSecret, "").Value
	return sha256.Sum256(append(secret[:len(secret):len(secret)], purpose...))
}

func (f *Facts) cipher(purpose string) cipher.Block {
	key := f.key(purpose)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key has a valid length.
	}
	return block
}

// rowSalts gives a row's salt from its first bytes.
func (f *Facts) rowSalts(table string) cipher.Block { return f.cipher("table " + table) }
