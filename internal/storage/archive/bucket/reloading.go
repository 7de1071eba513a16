package bucket

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

// reloading reads the AWS settings again after a refusal, and until it has found keys. The SDK takes a profile's keys for static, but a tool may be renewing them.
type reloading struct {
	load    func(context.Context) (aws.Config, error)
	doubted atomic.Bool
	found   atomic.Bool // some source has given keys
	changes atomic.Uint64

	mu       sync.Mutex
	provider aws.CredentialsProvider
}

// Retrieve implements aws.CredentialsProvider.
func (r *reloading) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	provider := r.provider
	r.mu.Unlock()
	keys, err := provider.Retrieve(ctx)
	if err == nil {
		r.found.Store(true)
	}
	found := r.found.Load()
	if found && (err != nil || keys.CanExpire || !r.doubted.Swap(false)) { // The SDK renews those that it knows to expire.
		return keys, err
	}
	// The file may be half written. Then the old keys stay, and no other source of the SDK's chain takes their place.
	if settings, loadErr := r.load(ctx); loadErr == nil {
		if renewed, err := settings.Credentials.Retrieve(ctx); err == nil && (!found || renewed.Source == keys.Source) {
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.provider = settings.Credentials; renewed != keys {
				r.changes.Add(1)
			}
			return renewed, nil
		}
	}
	return keys, err
}

// repeatRefused has a call made once more if it was refused, and the keys have changed since. The SDK's own tries keep the keys.
func (r *reloading) repeatRefused(stack *middleware.Stack) error {
	repeat := func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
		before := r.changes.Load()
		out, metadata, err := next.HandleInitialize(ctx, in)
		if status := statusOf(err); status != http.StatusBadRequest && status != http.StatusForbidden {
			return out, metadata, err
		}
		r.doubted.Store(true)
		if _, keysErr := r.Retrieve(ctx); keysErr != nil || r.changes.Load() == before {
			return out, metadata, err
		}
		if put, ok := in.Parameters.(*s3.PutObjectInput); ok {
			_, _ = put.Body.(*bytes.Reader).Seek(0, io.SeekStart) // That cannot fail.
		}
		return next.HandleInitialize(ctx, in)
	}
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("RepeatRefused", repeat), middleware.Before)
}
