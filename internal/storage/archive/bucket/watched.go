package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// slowestDrain, in bytes a second, is how slowly the end of an upload may leave the kernel's buffers, where its progress cannot be seen.
const slowestDrain = 16 << 10

// watched gives a request up when no byte of it or of its answer has moved for a time, however long the whole takes.
type watched struct {
	client  aws.HTTPClient
	silence time.Duration
	refused func() // is told of answers that may mean bad keys
}

// silentError is a timeout, so the SDK tries again.
type silentError struct{ after time.Duration }

func (e silentError) Error() string { return fmt.Sprintf("the server was silent for %v", e.after) }

func (silentError) Timeout() bool { return true }

// Do implements aws.HTTPClient.
func (w watched) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(w.silence, func() { cancel(silentError{w.silence}) })
	end := func() {
		timer.Stop()
		cancel(nil)
	}
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		const buffered = 4 << 20
		drain := time.Duration(min(request.ContentLength, buffered)) * time.Second / slowestDrain
		request.Body = moving{request.Body, func() { timer.Reset(w.silence + drain) }, func() {}}
	}
	response, err := w.client.Do(request)
	if err != nil {
		end()
		return nil, err
	}
	if response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusForbidden {
		w.refused()
	}
	timer.Reset(w.silence)
	response.Body = moving{response.Body, func() { timer.Reset(w.silence) }, end}
	return response, nil
}

// moving is a body that tells of its progress and its end.
type moving struct {
	body         io.ReadCloser
	moved, ended func()
}

func (m moving) Read(p []byte) (int, error) {
	n, err := m.body.Read(p)
	if n > 0 {
		m.moved()
	}
	return n, err
}

func (m moving) Close() error {
	defer m.ended()
	return m.body.Close()
}
