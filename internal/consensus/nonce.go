package consensus

import (
	"encoding/binary"

	"tally/verify"
)

// nonceBoot is even, so no lane has it. A nonce travels as a Need of that lane, which every release passes over.
const nonceBoot Boot = 2

// PassNonce asks both peers to log a barrier's nonce, if this voter's own batches wait for its disk or its notary.
func (c *Core) PassNonce(now Clock, nonce [verify.NonceSize]byte) {
	c.tick(now)
	if c.voting() && (c.falters() || c.mute()) {
		c.tell(c.send, Need{nonceBoot, binary.BigEndian.Uint64(nonce[:8]), binary.BigEndian.Uint64(nonce[8:])})
	}
}

// NonceOf returns the nonce that a peer's message asks this voter to log, or nil.
func NonceOf(m Message) []byte {
	need, ok := Bare(m).(Need)
	if !ok || need.Boot != nonceBoot {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, need.From), need.Through)
}
