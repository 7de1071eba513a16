package client

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/verify"
)

// StatementVersion is the format of a saved statement. Version 1 is an [Evidence].
const StatementVersion = 2

// A saved statement is one JSON object, {"statement": [PART, ...]}, so that it can be written and checked part by part.
// The head comes first, then the pages oldest first, then the summary. Handovers come before the part that needs them.
type statementPart struct {
	Handovers []verify.Handover                     `json:"handovers,omitempty"`
	Head      *statementHead                        `json:"head,omitempty"`
	Page      *message[*tallyv1.GetHistoryResponse] `json:"page,omitempty"`
	Summary   *StatementSummary                     `json:"summary,omitempty"`
}

type statementHead struct {
	Version   int                                  `json:"version"`
	Cluster   verify.ClusterID                     `json:"cluster"`
	Account   uint64                               `json:"account"`
	Since     uint64                               `json:"since"`
	Until     uint64                               `json:"until"`
	SinceTime *timeBoundary                        `json:"since_time,omitempty"`
	UntilTime *timeBoundary                        `json:"until_time,omitempty"`
	Balance   message[*tallyv1.GetBalanceResponse] `json:"balance"`
}

// message is a node's answer in the API's JSON.
type message[M proto.Message] struct{ Message M }

func (m message[M]) MarshalJSON() ([]byte, error) { return protojson.Marshal(m.Message) }

func (m *message[M]) UnmarshalJSON(text []byte) error {
	m.Message = m.Message.ProtoReflect().Type().New().Interface().(M)
	return protojson.Unmarshal(text, m.Message)
}

// statementWriter does nothing if it has no file.
type statementWriter struct {
	out       *bufio.Writer
	trust     *Trust
	handovers int // written so far
	started   bool
}

func newStatementWriter(w io.Writer, trust *Trust) *statementWriter {
	if w == nil {
		return &statementWriter{}
	}
	return &statementWriter{out: bufio.NewWriter(w), trust: trust}
}

func (w *statementWriter) write(part statementPart) error {
	if w.out == nil {
		return nil
	}
	handovers := w.trust.History().Handovers()
	part.Handovers, w.handovers = handovers[w.handovers:], len(handovers)
	text, err := json.Marshal(part)
	if err != nil {
		return err
	}
	before := ",\n"
	if !w.started {
		before, w.started = `{"statement": [`+"\n", true
	}
	_, _ = w.out.WriteString(before) // The next write repeats its error.
	_, err = w.out.Write(text)
	return err
}

func (w *statementWriter) begin(head statementHead) error { return w.write(statementPart{Head: &head}) }

func (w *statementWriter) page(p historyPage) error {
	p.response.State = p.state.message()
	return w.write(statementPart{Page: &message[*tallyv1.GetHistoryResponse]{p.response}})
}

// message is the proof that was checked. An answer's own is not looked at if its state is known already, so it is not fit to save.
func (s *agreedState) message() *tallyv1.StateProof {
	if s == nil {
		return nil
	}
	return proofpb.FromState(s.proof)
}

func (w *statementWriter) end(summary StatementSummary) error {
	if err := w.write(statementPart{Summary: &summary}); err != nil || w.out == nil {
		return err
	}
	_, _ = w.out.WriteString("\n]}\n")
	return w.out.Flush()
}

// ErrNotStatement means that a file does not start as a statement of [StatementVersion] does.
var ErrNotStatement = errors.New("not a statement")

// CheckStatement verifies what [Reader.Statement] saved, against the genesis alone, and gives visit its movements.
// It holds one page in memory. Only a nil error proves that no movement is missing.
func CheckStatement(genesis verify.Genesis, file io.Reader, visit func(Movement) error) (StatementSummary, error) {
	in := &partLimiter{Reader: file, left: maxStatementPart}
	decoder := json.NewDecoder(in)
	decoder.DisallowUnknownFields()
	if !expectTokens(decoder, json.Delim('{'), "statement", json.Delim('[')) {
		return StatementSummary{}, ErrNotStatement
	}
	c := statementChecker{genesis: genesis, visit: visit}
	for c.summary == nil {
		var part statementPart
		in.left = maxStatementPart
		if err := decoder.Decode(&part); err != nil {
			return StatementSummary{}, unverified(fmt.Errorf("the statement is cut short or damaged: %w", err))
		}
		if err := c.take(part); err != nil {
			return StatementSummary{}, err
		}
	}
	closed := expectTokens(decoder, json.Delim(']'), json.Delim('}'))
	if _, err := decoder.Token(); !closed || !errors.Is(err, io.EOF) {
		return StatementSummary{}, unverified(errors.New("the statement does not end with its summary"))
	}
	return *c.summary, nil
}

func expectTokens(decoder *json.Decoder, want ...json.Token) bool {
	for _, token := range want {
		if got, err := decoder.Token(); err != nil || got != token {
			return false
		}
	}
	return true
}

// maxStatementPart is many times the largest page, however it is indented.
const maxStatementPart = 64 << 20

// partLimiter keeps one endless part from filling the memory.
type partLimiter struct {
	io.Reader
	left int
}

func (l *partLimiter) Read(b []byte) (int, error) {
	if l.left <= 0 {
		return 0, fmt.Errorf("a part is over %d bytes", maxStatementPart)
	}
	n, err := l.Reader.Read(b)
	l.left -= n
	return n, err
}

type statementChecker struct {
	genesis   verify.Genesis
	visit     func(Movement) error
	handovers []verify.Handover
	history   *verify.History // up to the epoch that was last needed
	sum       *statementSum
	summary   *StatementSummary
}

func (c *statementChecker) take(part statementPart) error {
	c.handovers = append(c.handovers, part.Handovers...)
	switch head, page, summary := part.Head != nil, part.Page != nil, part.Summary != nil; {
	case c.sum == nil && head && !page && !summary:
		return c.begin(*part.Head)
	case c.sum != nil && !head && page && !summary:
		movements, err := c.page(part.Page.Message)
		if err != nil {
			return unverified(err)
		}
		return c.sum.addPage(movements)
	case c.sum != nil && !head && !page && summary:
		proved, err := c.sum.finish()
		stated := *part.Summary
		stated.SinceTime, stated.UntilTime = stated.SinceTime.UTC(), stated.UntilTime.UTC()
		if err == nil && stated != proved {
			err = unverified(errors.New("its summary is not what its movements prove"))
		}
		c.summary = &proved
		return err
	}
	return unverified(errors.New("its parts are out of order"))
}

// historyAt follows the handovers up to an epoch. A certificate stays good however the membership changes later.
func (c *statementChecker) historyAt(epoch verify.Epoch) (_ *verify.History, err error) {
	if c.history == nil || c.history.Membership().Epoch != epoch {
		var needed []verify.Handover
		for _, h := range c.handovers {
			if h.Membership.Epoch <= epoch {
				needed = append(needed, h)
			}
		}
		c.history, err = verify.NewHistory(c.genesis, needed...)
	}
	return c.history, err
}

func (c *statementChecker) certificate(answer certified) (*verify.Certificate, error) {
	certificate, err := verify.ParseNote([]byte(answer.GetCertificate()))
	if err != nil {
		return nil, err
	}
	history, err := c.historyAt(certificate.Epoch)
	if err != nil {
		return nil, err
	}
	return &certificate, history.Check(certificate)
}

func (c *statementChecker) state(m *tallyv1.StateProof) (*agreedState, error) {
	proof, err := proofpb.ToState(m)
	if err != nil {
		return nil, err
	}
	history, err := c.historyAt(proof.Certificate.Epoch)
	if err != nil {
		return nil, err
	}
	proved, err := history.ProveState(proof)
	return &agreedState{ProvedState: proved, proof: proof}, err
}

func (c *statementChecker) begin(head statementHead) error {
	if head.Version != StatementVersion {
		return fmt.Errorf("the statement has version %d, and this build reads versions 1 and %d", head.Version, StatementVersion)
	}
	if head.Cluster != c.genesis.ID() {
		return fmt.Errorf("%w: the statement is of cluster %v, and the genesis of cluster %v", verify.ErrCluster, head.Cluster, c.genesis.ID())
	}
	response := head.Balance.Message
	certificate, certificateErr := c.certificate(response)
	state, stateErr := c.state(response.GetState())
	if err := errors.Join(certificateErr, stateErr, c.boundary(head.SinceTime, head.Since), c.boundary(head.UntilTime, head.Until)); err != nil {
		return unverified(err)
	}
	anchor := Balance{Verified: Verified{Index: certificate.Size}}
	err := anchor.fill(head.Account, response, state)
	if err == nil {
		c.sum, err = newStatementSum(head, anchor, c.visit)
	}
	return unverified(err)
}

func (c *statementChecker) boundary(b *timeBoundary, index uint64) error {
	if b == nil {
		return nil
	}
	state, err := c.state(b.Proof.Message.GetState())
	if err != nil {
		return err
	}
	if b.Proof.Message.GetIndex() != index {
		return fmt.Errorf("%v is not proved to be at index %d", b.Time, index)
	}
	return b.check(state.ProvedState, c.genesis)
}

func (c *statementChecker) page(response *tallyv1.GetHistoryResponse) ([]Movement, error) {
	certificate, certificateErr := c.certificate(response)
	state, stateErr := c.state(response.GetState())
	if err := errors.Join(certificateErr, stateErr); err != nil {
		return nil, err
	}
	if len(response.GetEntries()) == 0 {
		return nil, errors.New("a page is empty")
	}
	page, err := pageChecker{c.sum.Account, true, certificate, state}.check(response, new(response.GetEntries()[0].GetIndex()))
	return page.Movements, err
}
