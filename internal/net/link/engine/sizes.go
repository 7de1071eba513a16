package engine

import "time"

// BasePacket is the UDP payload that every path is taken to carry, as in QUIC.
const BasePacket = 1200

// ethernetPacket is the UDP payload of a 1,500-byte packet over IPv4.
const ethernetPacket = 1472

// ladder holds the payloads worth trying: through tunnels, over Ethernet with IPv6 and with IPv4, in jumbo frames,
// and inside one host.
var ladder = [...]int{1344, 1408, 1440, ethernetPacket, 8896, 32480}

const (
	sizeTries              = 5
	sizeRetry, sizeRevisit = 100 * time.Millisecond, time.Minute
)

// sizes finds the largest packet that gets through, by sending padded probes (RFC 8899). It never shrinks,
// because a symbol keeps its size when it is sent again. If the path shrinks, the link stalls and fails.
type sizes struct {
	largest int
	tested  bool // a probe of at least BasePacket has got through
	tries   int
	due     time.Duration
}

// try returns the sizes to probe with now.
func (s *sizes) try(now time.Duration, limit int) (sizes []int) {
	if now < s.due {
		return nil
	}
	s.tries++
	s.due = now + sizeRevisit
	switch {
	case s.tries < sizeTries:
		s.due = now + sizeRetry
	case !s.tested:
		s.due = now + sizeTries*sizeRetry
	}
	if !s.tested && (s.tries > 1 || limit < ladder[0]) {
		sizes = append(sizes, BasePacket)
	}
	for _, size := range ladder {
		if size > s.largest && size <= limit {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// crossed notes a probe that got through.
func (s *sizes) crossed(size int) {
	s.largest, s.tested = max(s.largest, size), s.tested || size >= BasePacket
}
