package mesh

import (
	"time"

	"tally/internal/base/wire"
	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
	"tally/verify"
)

// maxText is the longest name or address.
const maxText = 255

var decoders = [tags]func(r *wire.Reader) message{
	tagHello: func(r *wire.Reader) message {
		return hello{readText(r), r.Bool(), verify.Epoch(r.U64())}
	},
	tagHandover: readHandover,
	tagHolding:  func(r *wire.Reader) message { return holding{Oldest: r.U64(), Size: r.U64(), Time: r.I64()} },
	tagSubscribe: func(r *wire.Reader) message {
		return subscribe{Stripes: readSet(r), Lean: readSet(r), Watch: r.Bool()}
	},
	tagChunk:      func(r *wire.Reader) message { return chunk{Pushed: r.Bool(), Chunk: stripe.ReadChunk(r)} },
	tagWant:       readWant,
	tagFetch:      func(r *wire.Reader) message { return fetch{r.U32(), r.U64(), r.U64(), r.Bool(), false} },
	tagExactFetch: func(r *wire.Reader) message { return fetch{r.U32(), r.U64(), r.U64(), false, true} },
	tagPart:       func(r *wire.Reader) message { return part{r.U32(), r.U64(), readSegment(r)} },
	tagRefusal:    func(r *wire.Reader) message { return refusal{r.U32()} },
	tagNonce:      readNonce,
	tagCensus:     func(r *wire.Reader) message { return readCensus(r, false) },
	tagEnrol:      func(r *wire.Reader) message { return enrol{Name: readText(r), Address: readText(r), Thin: r.Bool()} },
	tagComplaint:  func(r *wire.Reader) message { return complaint{readText(r), readText(r), r.Bool()} },
	tagRoster:     readRoster,
	tagNotice:     readNotice,
	tagCut: func(r *wire.Reader) message {
		return cut{stripe.ReadSeal(r), readSet(r), r.U32(), readCertificate(r), r.Bytes()}
	},
	tagShared:     func(r *wire.Reader) message { return shared{r.I64(), readSet(r)} },
	tagAudit:      func(r *wire.Reader) message { return audit{r.U64()} },
	tagAuditReply: readAuditReply,

	tagEndorsed:     readEndorsed,
	tagAwaitResults: func(*wire.Reader) message { return awaitResults{} },
	tagAttend:       func(r *wire.Reader) message { return attend(r.Bool()) },
	tagAttestation:  readAttestation,
	tagDelay:        func(r *wire.Reader) message { return delay(readMillis(r)) },
	tagSignedCensus: func(r *wire.Reader) message { return readCensus(r, true) },
}

// decode reads one frame. The message shares its memory.
func decode(frame []byte) (message, error) {
	r := wire.NewReader(frame)
	m := decoders[r.Below(tags)](r)
	return m, r.Done()
}

func readText(r *wire.Reader) string {
	text := r.Bytes()
	if len(text) > maxText {
		r.Fail("a name or address of %d bytes", len(text))
		return ""
	}
	return string(text)
}

func readSet(r *wire.Reader) stripe.Set {
	set := stripe.Set(r.U32())
	if set&^stripe.All != 0 {
		r.Fail("there are only %d stripes", stripe.Count)
	}
	return set
}

func readMillis(r *wire.Reader) time.Duration { return time.Duration(r.U32()) * time.Millisecond }

func readCertificate(r *wire.Reader) verify.Certificate {
	c, err := verify.ParseCertificate(r.Raw(verify.CertificateSize))
	if err != nil {
		r.Fail("%v", err)
	}
	return c
}

func readHandover(r *wire.Reader) message {
	h, err := verify.ParseHandover(r.Rest())
	if err != nil {
		r.Fail("%v", err)
	}
	return handover(h)
}

func readWant(r *wire.Reader) message {
	m := want{Block: blockID{seat: r.U8(), sent: r.I64()}}
	r.Fill(m.Block.root[:])
	m.Chunks = readSet(r)
	return m
}

func readNonce(r *wire.Reader) message {
	m := nonce{Hops: r.U8()}
	r.Fill(m.Bytes[:])
	return m
}

func readCensus(r *wire.Reader, signed bool) message {
	m, signatures := make(census, r.Count(reportBytes)), 0
	for i := range m {
		m[i] = report{Name: readText(r), Size: r.U64(), Lag: readMillis(r), Age: readMillis(r), Late: r.U8()}
		if signed {
			m[i].Made, m[i].Signature = r.I64(), []byte(readText(r))
			signatures += len(m[i].Signature)
		}
	}
	if signed && signatures == 0 {
		r.Fail("a signed census has no signature")
	}
	return m
}

func readRoster(r *wire.Reader) message {
	m := rosterHint{Version: r.U64()}
	for range r.Count(8) {
		member, err := roster.Parse(readText(r), r.Bytes())
		if err != nil {
			r.Fail("%v", err)
			break
		}
		m.Members = append(m.Members, member)
	}
	return m
}

func readNotice(r *wire.Reader) message {
	return notice{
		Reign: r.U64(), Seat: r.Below(verify.Seats), Serial: r.U64(), Size: r.U64(), Time: r.I64(),
		Period: readMillis(r), Heads: r.U8(), Cursors: [2]uint64{r.U64(), r.U64()}, Busy: [2]bool{r.Bool(), r.Bool()},
	}
}

func readAuditReply(r *wire.Reader) message {
	m := auditReply{Certificate: readCertificate(r)}
	r.Fill(m.Root[:])
	m.Proof = make([]verify.Hash, r.Count(len(m.Root)))
	for i := range m.Proof {
		r.Fill(m.Proof[i][:])
	}
	return m
}

func readEndorsed(r *wire.Reader) message {
	rows, by := r.Bool(), make([]verify.Endorsement, 1)
	statement, err := verify.ParseStatement(r.Rest(), by)
	if err != nil {
		r.Fail("%v", err)
	}
	return endorsed{rows, statement, by[0]}
}

func readAttestation(r *wire.Reader) message {
	a, err := verify.ParseAttestation(r.Rest())
	if err != nil {
		r.Fail("%v", err)
	}
	return attestation{a}
}
