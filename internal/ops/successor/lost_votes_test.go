package successor_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/credentials/pki"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

const recordHeader = 9 // with the length after the first byte

// zeroRecordsFrom zeroes the first voter's records from the payment's batch on, except those that hold one of the spared texts.
func (d *drill) zeroRecordsFrom(payment client.Command, spared ...[]byte) {
	file, raw := logFile(d.Voters[0])
	batch := bytes.Index(raw, payment.Attachment)
	for at, end := 0, 0; at+recordHeader <= len(raw); at = end {
		end = min(len(raw), at+recordHeader+int(binary.BigEndian.Uint32(raw[at+1:])))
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
	d := newDrill(t, testcluster.Options{NoNotaries: true})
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
	d := newDrill(t, testcluster.Options{NoNotaries: true})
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

// signAlone has the first voter sign some commands that only one other voter gets, and kills it. It returns its log file in records.
func (d *drill) signAlone(count int) (commands []client.Command, last uint64, file string, records [][]byte) {
	d.Voters[2].Stop()
	for i := range count {
		commands = append(commands, client.Command{ID: client.NewID(), Opaque: true, Data: fmt.Append(nil, i)})
		last = d.submit(commands[i], d.Voters[0]).Index
	}
	d.submit(pay(1), d.Voters[0]) // So it has synced the blocks of all those.
	d.Voters[0].Kill()
	file, records = recordsOf(d.Voters[0])
	return commands, last, file, records
}

func recordsOf(n *testcluster.Node) (file string, records [][]byte) {
	file, raw := logFile(n)
	for len(raw) >= recordHeader {
		size := recordHeader + int(binary.BigEndian.Uint32(raw[1:]))
		if size > len(raw) { // The kill has torn it.
			break
		}
		records, raw = append(records, raw[:size]), raw[size:]
	}
	return file, records
}

func recordOf(records [][]byte, c client.Command) int {
	return slices.IndexFunc(records, func(r []byte) bool { return bytes.Contains(r, c.ID[:]) })
}

func holds[R consensus.Record](record []byte) bool {
	r, _ := consensus.DecodeRecord(record[recordHeader:])
	_, is := r.(R)
	return is
}

func TestALogThatIsCutShortBehindOlderDamageIsNotTakenForWhole(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	commands, _, file, records := d.signAlone(8)
	for _, r := range records[recordOf(records, commands[0]):] {
		if holds[consensus.Stamp](r) {
			r[recordHeader+1] ^= 1
			break
		}
	}
	testkit.Must(t, os.WriteFile(file, bytes.Join(records[:recordOf(records, commands[7])], nil), 0o600))
	d.fence(d.Voters[0])
	d.MustFail(4, d.found(d.planVoters("d", "e")...), "its last votes", "--give-up")
}

func TestABlockIsRebuiltFromItsBatchesAlone(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	commands, last, file, records := d.signAlone(4)
	for _, r := range records[recordOf(records, commands[1]):recordOf(records, commands[2])] {
		if !holds[*consensus.Batch](r) {
			r[len(r)-1] ^= 1
		}
	}
	testkit.Must(t, os.WriteFile(file, bytes.Join(records, nil), 0o600))
	d.fence(d.Voters[0])
	found := append(d.found(d.planVoters("d", "e")...), "--dry-run")
	if _, owed, refused := strings.Cut(d.Run(found...).Stderr, "--give-up "); refused {
		found = append(found, "--give-up", strings.TrimSpace(owed))
	}
	if f := d.mustFound(found); f.Certified <= last {
		t.Errorf("it has %d certified entries, and the batches of all up to entry %d are sound", f.Certified, last)
	}
}

// Such damage costs the voter its journal, and none of its log.
func TestDamageToTheVotesOfAnOldCheckpointNeedsNoGiveUp(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a := d.Voters[0]
	a.Stop()
	_, checkpointed := logFile(a)
	checkpoint := logtest.Must(os.ReadFile(filepath.Join(a.DataDir, "checkpoint.1")))
	a.Start()
	a.AwaitReady()
	d.Voters[2].Stop()
	d.submit(pay(1), a) // It must sync again, or that stamp stays in its journal.
	last := d.submit(pay(1), a).Index
	a.Stop() // With the old checkpoint, that is a kill at a moment with no open vote.
	for _, name := range []string{"checkpoint.1", "checkpoint.2"} {
		testkit.Must(t, os.WriteFile(filepath.Join(a.DataDir, name), checkpoint, 0o600))
	}
	file, records := recordsOf(a)
	var stamp []byte
	for i, at := 0, 0; at < len(checkpointed); i, at = i+1, at+len(records[i]) {
		if holds[consensus.Stamp](records[i]) {
			stamp = records[i]
		}
	}
	stamp[recordHeader+1] ^= 1
	testkit.Must(t, os.WriteFile(file, bytes.Join(records, nil), 0o600))
	d.fence(a)
	if f := d.mustFound(d.found(d.planVoters("d", "e")...), "--dry-run"); f.Certified <= last {
		t.Errorf("it has %d certified entries, without entry %d", f.Certified, last)
	}
}

func TestARetiredVotersFileDoesNotStandInForLostVotes(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a, retired, next := d.Voters[0], d.Voters[1], d.AddNode("next", pki.Voter)
	retired.Stop()
	next.Start()
	next.Status()
	d.MustRun("replace", retired.Name, "--with", next.Address)
	d.submit(pay(5), a)
	d.Voters[2].Kill()
	next.Kill()
	a.Stop()
	d.fence(a, retired)
	found := append(d.found(d.planVoters("d", "e")...), "--dry-run")
	d.MustRun(found...)

	damaged := logtest.Must(successor.ReadSurvivor(d.files[0]))
	damaged.LostVotes = true
	testkit.Must(t, jsonfile.Write(d.files[0], damaged, 0o600))
	d.MustFail(4, found, "its last votes", "--give-up ")
}
