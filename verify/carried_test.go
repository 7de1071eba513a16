package verify_test

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOnlyAFoundingCertifiesBlocksBeforeItsEra(t *testing.T) {
	old := twoChanges()
	rival := old.Fork()
	old.Fill(2)
	rival.Append(logtest.Entry(98), logtest.Entry(99))
	founding := old.Successor()
	era := verify.Era{Cluster: verify.CarriedEra([4]byte{}, verify.Tail{}), Start: old.Tree.Size(), Membership: founding.Membership}
	successor := founding.Successor()
	successor.Genesis.Base.Eras[era.Membership.Epoch] = era
	trust := verify.NewTrust(successor.History())

	// standIn is all of a log as one block, with its changes of membership.
	standIn := func(l, signer *logtest.Log, cluster verify.ClusterID) verify.Block {
		tail := verify.Tail{Cluster: cluster, Epoch: signer.Membership.Epoch, Size: l.Tree.Size(), Root: l.Tail.Root}
		return verify.Block{Runs: []verify.Run{logtest.Must(verify.NewRun(l.Entries...))}, Certificate: signer.Certify(tail, 0, 1)}
	}
	sound := standIn(old, founding, era.Cluster)
	extend(t, trust, sound)

	altered, unsigned := standIn(rival, founding, era.Cluster), sound
	altered.Certificate, unsigned.Certificate = sound.Certificate, old.Certify(sound.Certificate.Tail, 0, 1)
	for name, block := range map[string]verify.Block{
		"other entries":       altered,
		"the old keys":        unsigned,
		"another base":        standIn(rival, founding, era.Cluster),
		"the successor's own": standIn(old, successor, successor.Genesis.ID()),
	} {
		if _, _, err := trust.Extend(block); err == nil {
			t.Errorf("%s: the block is accepted", name)
		}
	}
}
