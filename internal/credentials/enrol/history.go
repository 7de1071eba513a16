package enrol

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// maxHandover is many times the JSON of a true one.
	maxHandover = 64 << 10
	// handoverBatch is how many are checked at a time. Each check copies the history.
	handoverBatch = 128
)

// AskHistory has one node prove its memberships after the known ones, and a certificate under them. It needs no credential.
// Voters ask it of every witness, and a list of empty objects decodes to hundreds of times its size.
// So it reads of a Response only what it needs, and checks some handovers before it decodes more.
func AskHistory(ctx context.Context, dial transport.DialFunc, address string, known *verify.History) (verify.Certificate, *verify.History, error) {
	var answer struct {
		Error     string          `json:"error"`
		Handovers json.RawMessage `json:"handovers"`
		Proofs    [1]struct {
			State struct {
				Certificate verify.Certificate `json:"certificate"`
			} `json:"state"`
		} `json:"proofs"`
	}
	request := Request{Cluster: known.Genesis().ID(), KnownEpoch: uint64(known.Membership().Epoch)}
	if err := exchange(ctx, dial, address, request, json.Unmarshal, &answer); err != nil {
		return verify.Certificate{}, nil, err
	} else if answer.Error != "" {
		return verify.Certificate{}, nil, fmt.Errorf("%s: %.500s", address, answer.Error)
	}
	certificate := answer.Proofs[0].State.Certificate
	history, err := followHandovers(ctx, known, answer.Handovers)
	if err == nil {
		err = history.Check(certificate)
	}
	if err != nil {
		return verify.Certificate{}, nil, fmt.Errorf("%s proves no history: %w", address, err)
	}
	return certificate, history, nil
}

// followHandovers advances through a JSON list, which may be absent.
func followHandovers(ctx context.Context, history *verify.History, list []byte) (_ *verify.History, err error) {
	if len(list) == 0 {
		return history, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(list))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, errors.New("its handovers are no list")
	}
	var batch []verify.Handover
	for decoder.More() {
		var raw json.RawMessage
		var handover verify.Handover
		if err := errors.Join(ctx.Err(), decoder.Decode(&raw)); err != nil {
			return nil, err
		} else if len(raw) > maxHandover {
			return nil, errors.New("a handover is too long")
		} else if err := json.Unmarshal(raw, &handover); err != nil {
			return nil, err
		}
		if batch = append(batch, handover); len(batch) == handoverBatch {
			if history, err = history.Advance(batch...); err != nil {
				return nil, err
			}
			batch = batch[:0]
		}
	}
	return history.Advance(batch...)
}
