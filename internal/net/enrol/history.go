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

// maxHandover is many times the JSON of a true one.
const maxHandover = 64 << 10

// AskHistory has one node prove its memberships, and a certificate under them. It needs no credential.
// Voters ask it of every witness, and a list of empty objects decodes to hundreds of times its size.
// So it reads of a Response only what it needs, and checks each handover before it decodes the next.
func AskHistory(ctx context.Context, dial transport.DialFunc, address string, genesis verify.Genesis) (verify.Certificate, *verify.History, error) {
	var answer struct {
		Error     string          `json:"error"`
		Handovers json.RawMessage `json:"handovers"`
		Proofs    [1]struct {
			State struct {
				Certificate verify.Certificate `json:"certificate"`
			} `json:"state"`
		} `json:"proofs"`
	}
	if err := exchange(ctx, dial, address, Request{Cluster: genesis.ID()}, &answer); err != nil {
		return verify.Certificate{}, nil, err
	} else if answer.Error != "" {
		return verify.Certificate{}, nil, fmt.Errorf("%s: %.500s", address, answer.Error)
	}
	certificate := answer.Proofs[0].State.Certificate
	history, err := followHandovers(ctx, genesis, answer.Handovers)
	if err == nil {
		err = history.Check(certificate)
	}
	if err != nil {
		return verify.Certificate{}, nil, fmt.Errorf("%s proves no history: %w", address, err)
	}
	return certificate, history, nil
}

// followHandovers advances from the genesis through a JSON list, which may be absent.
func followHandovers(ctx context.Context, genesis verify.Genesis, list []byte) (*verify.History, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil || len(list) == 0 {
		return history, err
	}
	decoder := json.NewDecoder(bytes.NewReader(list))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, errors.New("its handovers are no list")
	}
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
		if history, err = history.Advance(handover); err != nil {
			return nil, err
		}
	}
	return history, nil
}
