package record

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
)

// Teller is the same user as a reader of its own branch, which it knows by its key.
func (c *Client) Teller() *Client {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig.InsecureSkipVerify = true
	transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if !bytes.Equal(state.PeerCertificates[0].RawSubjectPublicKeyInfo, c.TLS.Certificates[0].Leaf.RawSubjectPublicKeyInfo) {
			return errors.New("it has another key than the branch")
		}
		return nil
	}
	return &Client{Name: c.Name, TLS: transport.TLSClientConfig, Dial: c.Dial, http: &http.Client{Transport: transport}}
}

// Stream is one call of Follow, for all that the caller owns.
type Stream struct {
	Node   Target
	Caller string
	Start  int64
	Parts  []Part
}

// Part is one message of that.
type Part struct {
	State  *State `json:"state,omitempty"`
	Owners []struct {
		Row     Row  `json:"row"`
		Chained bool `json:"chained"`
	} `json:"owners,omitempty"`
	Links  []byte `json:"links,omitempty"`
	Linked bool   `json:"linked,omitempty"`
}

// Follow records a stream until it ends.
func (c *Client) Follow(ctx context.Context, node Target) Stream {
	stream := Stream{Node: node, Caller: c.Name, Start: Now()}
	_ = c.stream(ctx, node, "LedgerService/Follow", Request{}, func(message []byte) error { // Any fault may end it.
		var part Part
		err := json.Unmarshal(message, &part)
		stream.Parts = append(stream.Parts, part)
		return err
	})
	return stream
}
