package client

import (
	"context"
	"io"
	"net/http"
)

type onBytesKey struct{}

// onBytes has a request under the context report each part of its answer as that is read.
func onBytes(ctx context.Context, report func(n int)) context.Context {
	return context.WithValue(ctx, onBytesKey{}, report)
}

// bodyWatcher makes a client heed onBytes.
type bodyWatcher struct{ *http.Client }

func (w bodyWatcher) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := w.Transport.RoundTrip(request)
	if report, ok := request.Context().Value(onBytesKey{}).(func(int)); ok && err == nil {
		response.Body = watchedBody{response.Body, report}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	report func(int)
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.report(n)
	return n, err
}
