package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/pipeline"
	"tally/internal/base/widejson"
	"tally/ledger"
	"tally/verify"
)

// A cycle's file has a question and the nodes' answers, and states no result: whoever checks it works that out again.
// spec/ledger-formats.md describes it.
const (
	cycleMagic      = "tally cycle 2\n"
	firstCycleMagic = "tally cycle 1\n" // whose head has no hash

	frameHandovers = 'm'
	frameHead      = 'h'
	frameAccounts  = 'a'
	frameEntries   = 'e'
)

type cycleHead struct {
	Cluster   verify.ClusterID `json:"cluster"`
	Asset     string           `json:"asset"`
	Since     uint64           `json:"since"`
	Until     uint64           `json:"until"`
	SinceTime *timeBoundary    `json:"since_time,omitempty"`
	UntilTime *timeBoundary    `json:"until_time,omitempty"`
	SettleIn  *string          `json:"settle_in,omitempty"`
	Accounts  []uint64         `json:"accounts,omitempty"`
}

func (h cycleHead) netting() *ledger.Netting {
	return ledger.NewNetting(h.Asset, h.SettleIn, h.Accounts)
}

func (h cycleHead) conclude(netting *ledger.Netting, whole cyclePart) (cycle NetCycle, err error) {
	if whole.until != h.Until {
		return cycle, unverified(fmt.Errorf("its entries end at %d, and not at %d", whole.until, h.Until))
	}
	cycle = NetCycle{Cycle: ledger.Cycle{Asset: h.Asset, Since: h.Since, Until: h.Until}, SettleIn: h.SettleIn}
	cycle.SinceTime, cycle.UntilTime = cmp.Or(h.SinceTime, new(timeBoundary)).Time.UTC(), cmp.Or(h.UntilTime, new(timeBoundary)).Time.UTC()
	if cycle.Positions, err = whole.sums.Positions(); err == nil {
		cycle.Legs, err = netting.Legs(cycle.Positions)
	}
	return cycle, invalid(err)
}

func appendFrame(b []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, kind), uint32(len(body))), body...)
}

// appendEntries saves a batch with the state that was checked, which need not be the answer's own.
func appendEntries(b []byte, batch Batch) ([]byte, error) {
	m := batch.response
	if m.Verified, m.First, m.State = savedVerified(batch.Certificate), batch.First, nil; batch.state != nil {
		m.State = batch.state.message()
	}
	return proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(append(b, frameEntries), uint32(proto.Size(m))), m)
}

// cycleWriter does nothing if it has no file.
type cycleWriter struct {
	out       *bufio.Writer
	trust     *Trust
	handovers int // written so far
}

func newCycleWriter(w io.Writer, trust *Trust) *cycleWriter {
	if w == nil {
		return &cycleWriter{}
	}
	out := bufio.NewWriter(w)
	_, _ = out.WriteString(cycleMagic) // The next write repeats its error.
	return &cycleWriter{out: out, trust: trust}
}

// write puts frames after any handovers that are new.
func (w *cycleWriter) write(frames []byte) error {
	if w.out == nil {
		return nil
	}
	if handovers := w.trust.History().Handovers()[w.handovers:]; len(handovers) > 0 {
		text, err := widejson.Marshal(handovers)
		if err != nil {
			return err
		}
		w.handovers += len(handovers)
		_, _ = w.out.Write(appendFrame(nil, frameHandovers, text)) // The next write repeats its error.
	}
	_, err := w.out.Write(frames)
	return err
}

func (w *cycleWriter) head(h cycleHead) error {
	text, err := widejson.Marshal(h)
	hash := sha256.Sum256(text)
	return cmp.Or(err, w.write(appendFrame(nil, frameHead, append(text, hash[:]...))))
}

func (w *cycleWriter) accounts(page AccountsPage) error {
	if w.out == nil {
		return nil
	}
	body, err := proto.Marshal(&tallyv1.ListAccountsResponse{State: page.state.message(), Tables: page.tables})
	return cmp.Or(err, w.write(appendFrame(nil, frameAccounts, body)))
}

func (w *cycleWriter) end() error {
	if w.out == nil {
		return nil
	}
	return w.out.Flush()
}

// ErrNotCycle means that a file does not start as that of [NetQuery].Proof does.
var ErrNotCycle = errors.New("not the file of a cycle")

// CheckCycle works out a cycle's positions and legs from what [Reader.Net] saved, against the genesis alone.
func CheckCycle(genesis verify.Genesis, file io.Reader) (NetCycle, error) {
	c := cycleChecker{statementChecker: statementChecker{genesis: genesis}, in: bufio.NewReader(file)}
	magic, _ := c.in.Peek(len(cycleMagic))
	hashed := string(magic) == cycleMagic
	if !hashed && string(magic) != firstCycleMagic {
		return NetCycle{}, ErrNotCycle
	}
	_, _ = c.in.Discard(len(cycleMagic)) // They are in the buffer.
	if err := c.readHead(hashed); err != nil {
		return NetCycle{}, unverified(err)
	}
	netting := c.head.netting()
	if err := c.readAccounts(netting); err != nil {
		return NetCycle{}, unverified(err)
	}
	checks := func(yield func(pipeline.Job[cyclePart]) bool) {
		for more := true; more; {
			body, err := c.next(frameEntries)
			if errors.Is(err, io.EOF) {
				return
			}
			more = yield(pipeline.Task(c.entries(netting, body, err))) && err == nil
		}
	}
	whole := cyclePart{sums: netting.NewSums(), from: c.head.Since, until: c.head.Since}
	for part, err := range pipeline.InOrder(context.Background(), 2*netWorkers(), checks) {
		if err == nil {
			err = whole.extend(part)
		}
		if err != nil {
			return NetCycle{}, unverified(err)
		}
	}
	if _, err := verify.NewHistory(genesis, c.handovers...); err != nil {
		return NetCycle{}, unverified(err)
	}
	return c.head.conclude(netting, whole)
}

type cycleChecker struct {
	statementChecker
	in   *bufio.Reader
	head cycleHead
}

// next gives the body of a frame, after any handovers. Its error is io.EOF only at the end of the file.
func (c *cycleChecker) next(kind byte) ([]byte, error) {
	for {
		var start [5]byte
		if _, err := io.ReadFull(c.in, start[:]); err != nil {
			return nil, err
		}
		size := binary.BigEndian.Uint32(start[1:])
		if size > maxStatementPart || start[0] != kind && start[0] != frameHandovers {
			return nil, errors.New("a part is out of order, or too long")
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(c.in, body); err != nil {
			return nil, fmt.Errorf("it is cut short: %v", err) //nolint:errorlint // It must not pass for the end of the file.
		}
		if start[0] == kind {
			return body, nil
		}
		var handovers []verify.Handover
		if err := widejson.UnmarshalStrict(body, &handovers); err != nil {
			return nil, err
		}
		c.handovers = append(c.handovers, handovers...)
	}
}

// readHead takes the question. Its hash shows an edit, since the same answers would prove another question too.
func (c *cycleChecker) readHead(hashed bool) error {
	body, err := c.next(frameHead)
	if err == nil && hashed {
		text := body[:max(0, len(body)-sha256.Size)]
		if hash := sha256.Sum256(text); !bytes.Equal(hash[:], body[len(text):]) {
			return errors.New("its head has been changed since tally net wrote it")
		}
		body = text
	}
	if err == nil {
		err = widejson.UnmarshalStrict(body, &c.head)
	}
	switch h := c.head; {
	case err != nil:
		return err
	case h.Cluster != c.genesis.ID():
		return fmt.Errorf("%w: the cycle is of cluster %v, and the genesis of cluster %v", verify.ErrCluster, h.Cluster, c.genesis.ID())
	case h.SettleIn != nil && *h.SettleIn == h.Asset:
		return errors.New("it would be settled in its own asset")
	default:
		return errors.Join(c.boundary(h.SinceTime, h.Since), c.boundary(h.UntilTime, h.Until))
	}
}

// readAccounts demands all that the first page's state has, which must be from the cycle's end or later.
func (c *cycleChecker) readAccounts(netting *ledger.Netting) error {
	for start, end := uint64(0), uint64(1); start < end; start += proofpb.MaxListed {
		var response tallyv1.ListAccountsResponse
		body, err := c.next(frameAccounts)
		if err = cmp.Or(err, proto.Unmarshal(body, &response)); err != nil {
			return fmt.Errorf("its accounts: %w", err)
		}
		state, err := c.state(response.GetState())
		if err != nil {
			return err
		} else if state.Size() < c.head.Until {
			return errors.New("its accounts are from before its end")
		}
		var page AccountsPage
		if _, err = page.fill(response.GetTables(), &state.ProvedState); err == nil {
			_, err = page.answers(&tallyv1.ListAccountsRequest{Start: start, Limit: proofpb.MaxListed}, ledger.Owner{}, nil)
		}
		if err != nil {
			return err
		} else if start == 0 {
			end = page.end
		}
		for _, a := range page.Accounts {
			netting.Add(a)
		}
	}
	return netting.CheckChosen()
}

// entries checks what needs the handovers so far, and returns the rest of the work.
func (c *cycleChecker) entries(netting *ledger.Netting, body []byte, err error) func() (cyclePart, error) {
	var response tallyv1.TailResponse
	var certificate *verify.Certificate
	var state *agreedState
	if err = cmp.Or(err, proto.Unmarshal(body, &response)); err == nil {
		certificate, err = c.certificate(&response)
	}
	if err == nil && response.GetState() != nil {
		state, err = c.state(response.GetState())
	}
	return func() (cyclePart, error) {
		if err != nil {
			return cyclePart{}, err
		}
		batch, err := checkBatch(&response, TailQuery{From: response.GetFirst()}, certificate, c.genesis.Lost())
		if err == nil {
			err = batch.proveResults(&response, state)
		}
		if err != nil {
			return cyclePart{}, err
		}
		return partOf(netting, batch), nil
	}
}
