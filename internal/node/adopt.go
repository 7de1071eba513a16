package node

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/node/config"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// AdoptState gives a stopped node the state of the node at an address, which it asks with its own credential.
func AdoptState(ctx context.Context, settings config.Node, address string) (_ verify.State, err error) {
	party, err := settings.Load()
	if err != nil {
		return verify.State{}, err
	}
	if !store.Exists(disk.OS{}, settings.Data) {
		return verify.State{}, fmt.Errorf("%s holds no log; if the node runs with --data, give that here too", settings.Data)
	}
	s, err := store.Open(store.Options{Dir: settings.Data, Genesis: party.Genesis, Thin: settings.Thin})
	if err != nil {
		return verify.State{}, fmt.Errorf("%w; the node must be stopped", err)
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	source := tallyv1connect.NewStateServiceClient(connect.NewClient(
		connecthttp.NewTransport(web, "https://"+address, connecthttp.WithReadMaxBytes(2*verify.MaxBlock))))
	cfg := replica.Config{Genesis: party.Genesis, Store: s, FS: disk.OS{}, Dir: settings.Data, Thin: settings.Thin}
	return replica.AdoptState(ctx, cfg, func(from uint64) (func() (replica.Piece, error), error) {
		stream, err := source.ExportState(ctx, &tallyv1.ExportStateRequest{From: from})
		return func() (replica.Piece, error) { return toPiece(stream.Receive()) }, err
	})
}

func toPiece(m *tallyv1.ExportStateResponse, err error) (replica.Piece, error) {
	p := replica.Piece{Manifest: m.GetManifest(), Part: m.GetPart(), Outcomes: m.GetOutcomes()}
	if err == nil && len(m.GetCertificate()) > 0 {
		p.Span.First, p.Span.Entries, p.Span.Order = m.GetFirst(), m.GetEntries(), m.GetOrder()
		p.Span.Certificate, err = verify.ParseCertificate(m.GetCertificate())
	}
	return p, err
}
