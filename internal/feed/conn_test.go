package feed

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
)

func TestAReadWaitsForAsLongAsItsFrameKeepsComing(t *testing.T) {
	const leastRate = 32 << 10
	for name, test := range map[string]struct {
		role  pki.Roles
		piece int
		pause time.Duration
		cut   bool
	}{
		"a voter that trickles":       {pki.Voter, 1, 400 * time.Millisecond, false},
		"a voter that falls silent":   {pki.Voter, 100, 600 * time.Millisecond, true},
		"a learner on a narrow link":  {pki.Learner, leastRate / 2, 400 * time.Millisecond, false},
		"a learner that trickles":     {pki.Learner, 1, 400 * time.Millisecond, true},
		"a learner that falls silent": {pki.Learner, leastRate, 600 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent bytes.Buffer
			if err := frame.Write(&sent, []byte{tagEntries}, []byte(strings.Repeat("x", 10*test.piece))); err != nil {
				t.Fatal(err)
			}
			near, far := net.Pipe()
			go func() {
				for sent.Len() > 0 {
					if _, err := far.Write(sent.Next(test.piece)); err != nil {
						return
					}
					time.Sleep(test.pause)
				}
			}()
			c := newConn(t.Context(), &transport.Conn{Conn: near, Peer: pki.Identity{Roles: test.role}})
			c.patience = 500 * time.Millisecond
			if _, err := c.read(); errors.Is(err, os.ErrDeadlineExceeded) != test.cut {
				t.Errorf("%s: %v", name, err)
			}
			_ = near.Close()
			time.Sleep(time.Second)
		})
	}
}
