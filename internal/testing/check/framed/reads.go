package framed

import (
	"cmp"
	"errors"
	"fmt"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// reads is tally-read/1.
type reads struct{}

// codes names the gRPC codes that docs/api.md lists.
var codes = map[uint32]string{3: "invalid_argument", 7: "permission_denied", 8: "resource_exhausted", 11: "out_of_range", 14: "unavailable"}

func (reads) encode(first uint64, calls []*record.Call) (frames []byte) {
	for i, call := range calls {
		head := appendFrame(be.AppendUint64(nil, first+uint64(i)), []byte("/tally.v1."+call.Method))
		frames = appendFrame(frames, append(head, encodeRead(call.Method, call.Request)...))
	}
	return frames
}

func encodeRead(method string, r record.Request) message {
	f := r.Freshness
	m := message{}.withBytes(1, message{}.withNumber(1, f.MinIndex).withNumber(2, uint64(f.MaxStalenessMs)).withFlag(3, f.Barrier))
	if method == record.Lookup {
		return m.withBytes(2, []byte(r.ID))
	}
	return m.withNumber(2, cmp.Or(r.Index, r.Account, r.OldSize)).withFlag(3, r.Attachment).withNumber(4, uint64(r.Limit))
}

func (reads) decode(frame []byte, claim func(uint64) *record.Call) error {
	if len(frame) < 12 {
		return errors.New("a response lacks its tag or code")
	}
	call, code := claim(be.Uint64(frame)), be.Uint32(frame[8:])
	switch {
	case call == nil:
		return fmt.Errorf("call %d was not made, or has been answered before", be.Uint64(frame))
	case code != 0:
		call.Code, call.Message = cmp.Or(codes[code], fmt.Sprint("code ", code)), string(frame[12:])
	default:
		call.Answer = decodeAnswer(call.Method, frame[12:])
	}
	return nil
}

func decodeAnswer(method string, m message) record.Answer {
	at := m.bytes(1)
	a := record.Answer{Verified: &record.Verified{Index: at.number(1), LogTimeMs: int64(at.number(2)), Root: at.bytes(3)}}
	if method == record.GetBalance {
		a.Account = decodeAccount(m.bytes(2))
		return a
	}
	switch a.Certificate = m.text(2); method {
	case record.GetEntry:
		a.Entry = decodeEntry(m.bytes(3))
	case record.Lookup:
		a.Entry, a.Final = decodeEntry(m.bytes(3)), m.number(4) != 0
	case record.ProveResult:
		a.Entry, a.State = decodeEntry(m.bytes(3)), decodeState(m.bytes(4))
	case record.ProveConsistency:
		a.OldRoot, a.Proof = m.bytes(3), m.list(4)
	case record.GetHistory:
		a.Account = decodeAccount(m.bytes(3))
		for _, raw := range m.list(4) {
			a.Entries = append(a.Entries, *decodeEntry(raw))
		}
	}
	return a
}

func decodeAccount(m message) *record.Account {
	if m == nil {
		return nil
	}
	return &record.Account{
		Number: m.number(1), Owner: m.text(2), Issuing: m.number(3) != 0, Balance: int64(m.number(4)), Last: m.number(5),
		Asset: m.text(6), Held: int64(m.number(7)), Credit: int64(m.number(8)), Frozen: m.number(9) != 0, Closed: m.number(10) != 0,
	}
}

func decodeEntry(m message) *record.Entry {
	if m == nil {
		return nil
	}
	return &record.Entry{
		Index: m.number(1), ID: m.text(2), Kind: spec.Kind(m.number(3)), Submitter: m.text(4), Command: m.bytes(5), Attachment: m.bytes(6),
		AttachmentSize: uint32(m.number(7)), AttachmentHash: m.bytes(8), Result: m.bytes(9), Proof: m.list(10), ResultProof: m.list(11),
		Stamp: decodeStamp(m.bytes(12)),
	}
}

func decodeStamp(m message) *record.Stamp {
	if m == nil {
		return nil
	}
	return &record.Stamp{TimeMs: int64(m.number(1)), Salt: m.bytes(2), Lines: uint32(m.number(3)), LinesRoot: m.bytes(4)}
}

func decodeState(m message) *record.State {
	if m == nil {
		return nil
	}
	state := &record.State{Size: m.number(1), LogRoot: m.bytes(2), ResultsRoot: m.bytes(3), MachineHash: m.bytes(4)}
	for _, w := range m.list(5) {
		state.Witnesses = append(state.Witnesses, record.Witness{Seat: message(w).text(2), Index: message(w).number(3)})
	}
	return state
}
