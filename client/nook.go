package client

// nook is room for a short queue inside its owner. One of a crowd has a command or two under way, so a queue that moves
// along a slice would need new memory for nearly each, and that would have left the cache by its receipt.
type nook[T any] [8]T

// push is append for a queue that loses items only at its front. It may move them within the nook.
func (n *nook[T]) push(queue []T, item T) []T {
	switch {
	case len(queue) < cap(queue):
	case len(queue) < len(n):
		queue = n[:copy(n[:], queue)]
		clear(n[len(queue):])
	default:
		defer clear(n[:])
	}
	return append(queue, item)
}
