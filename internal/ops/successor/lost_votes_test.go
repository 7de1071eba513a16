package successor_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// zeroRecordsFrom zeroes the first voter's records from the payment's batch on, except those that hold one of the spared texts.
func (d *drill) zeroRecordsFrom(payment client.Command, spared ...[]byte) {
	const header = 9 // with the length after the first byte
	file, raw := logFile(d.Voters[0])
	batch := bytes.Index(raw, payment.Attachment)
	for at, end := 0, 0; at+header <= len(raw); at = end {
		end = min(len(raw), at+header+int(binary.BigEndian.Uint32(raw[at+1:])))
		if end > batch && !slices.ContainsFunc(spared, func(text []byte) bool { return bytes.Contains(raw[at:end], text) }) {
			clear(raw[at:end])
		}
	}
	testkit.Must(d.t, os.WriteFile(file, raw, 0o600))
}

func inherits(f successor.Founded, payment client.Command) bool {
	return slices.ContainsFunc(f.Uncertified, func(c successor.Command) bool { return c.ID == payment.ID })
}

func TestVotesThatDamageTookWholeAreNotDroppedUnasked(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	payment, index, _ := d.loseAsItSigns()
	d.zeroRecordsFrom(payment)
	d.fence(d.Voters[0]) // It is not shown the mark, as after a reboot.
	found := append(d.found(d.planVoters("d", "e")...), "--dry-run")
	if !strings.Contains(d.Run(found...).Stderr, "--give-up ") && !inherits(d.mustFound(found), payment) {
		t.Errorf("found drops entry %d, which has a receipt, and demands no --give-up", index)
	}
}

func TestBatchesOfTwoLanesWhoseVotesAreDamagedAreInherited(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	settings := d.ClientConfig("admin", d.Voters[0])
	settings.Alone = true
	sender, other := logtest.Must(client.New(settings)), []byte("in the survivor's own lane")
	ctx, cancel := context.WithCancel(d.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for wait.Sleep(ctx, 20*time.Millisecond) { // Only the batches matter, and not their outcomes.
			_ = sender.SubmitAsync(ctx, client.Command{ID: client.NewID(), Opaque: true, Data: other}, func(client.Receipt, error) {})
		}
	})
	payment, index, _ := d.loseAsItSigns()
	cancel()
	sending.Wait()
	sender.Close()
	d.zeroRecordsFrom(payment, payment.Attachment, other)
	d.fence(d.Voters[0])
	found := append(d.found(d.planVoters("d", "e")...), "--dry-run")
	if _, owed, refused := strings.Cut(d.Run(found...).Stderr, "--give-up "); refused {
		found = append(found, "--give-up", strings.TrimSpace(owed))
	}
	if f := d.mustFound(found); !slices.Contains(f.Uncertified, successor.Command{Index: index, ID: payment.ID, Submitter: "admin"}) {
		t.Errorf("entry %d has a receipt and a sound batch, and is not among %v", index, f.Uncertified)
	}
}
