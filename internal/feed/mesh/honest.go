//go:build !lab

package mesh

// appendOutgoing encodes a message for a peer. Only the lab's build can make it lie.
func (*link) appendOutgoing(out []byte, m message) []byte { return appendFrame(out, m) }
