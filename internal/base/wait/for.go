package wait

import "context"

// For waits until a channel yields or is closed, and reports false if ctx ends first.
func For(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// Over reports, without waiting, whether a channel is closed.
func Over(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
