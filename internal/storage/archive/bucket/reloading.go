package bucket

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// reloading reads the AWS settings again after a refusal, and until it has found keys. The SDK takes a profile's keys for static, but a tool may be renewing them.
type reloading struct {
	load    func(context.Context) (aws.Config, error)
	doubted atomic.Bool
	found   atomic.Bool // some source has given keys

	mu       sync.Mutex
	provider aws.CredentialsProvider
}

func (r *reloading) refused() { r.doubted.Store(true) }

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
			r.provider = settings.Credentials
			return renewed, nil
		}
	}
	return keys, err
}
