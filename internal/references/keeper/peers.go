package keeper

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/verify"
)

// A request is a frame that starts with one of these bytes. The answer is one frame, and empty if the node has none.
const (
	askFile   = 1 // then the file's name
	askSearch = 2 // then a search with nothing found
	askReach  = 3 // then a run's number; the answer is the first from there on that the node cannot search

	maxRequest = 2 << 20

	// copyRate keeps a copy of runs from crowding the votes off a disk or a link, in bytes a second.
	copyRate = 48 << 20
	// copyTime is enough for a file at 1 Mbit/s, and silence is how long a peer may send nothing of it.
	copyTime = 15 * time.Minute
	silence  = 10 * time.Second
	idleTime = time.Minute
)

// Serve answers another node until its connection fails.
func (k *Keeper) Serve(conn *transport.Conn) {
	conn.Limit(copyRate)
	for conn.SetDeadline(time.Now().Add(idleTime)) == nil {
		request, err := frame.Read(conn, nil, maxRequest)
		if err != nil || len(request) == 0 || conn.SetDeadline(time.Now().Add(copyTime)) != nil || k.answer(conn, request[0], request[1:]) != nil {
			return
		}
	}
}

func (k *Keeper) answer(conn *transport.Conn, ask byte, rest []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), silence)
	defer cancel()
	var answer []byte
	var wanted references.Search
	switch id, _ := runs.ParseID(string(rest[:min(len(rest), 128)])); {
	case ask == askFile && conn.Peer.Roles.Has(pki.Voter) && k.folder.Has(id):
		select {
		case k.sendings <- struct{}{}:
			defer func() { <-k.sendings }()
			answer, _ = k.folder.Read(ctx, id, 4*copyRate) // The folder reports damage itself.
		default:
		}
	case ask == askSearch && wanted.Parse(rest) == nil:
		k.asReader(ctx, func() { answer = new(k.folder.Repeat(&wanted, queryPatience)).Append(nil) })
	case ask == askReach && len(rest) == 8:
		answer = binary.BigEndian.AppendUint64(nil, k.reach(binary.BigEndian.Uint64(rest)))
	}
	return frame.Write(conn, answer)
}

// patient fails a read only after a time of silence, however long the whole answer takes.
type patient struct {
	*transport.Conn
	silence time.Duration
}

func (p patient) Read(b []byte) (int, error) {
	if err := p.SetReadDeadline(time.Now().Add(p.silence)); err != nil {
		return 0, err
	}
	return p.Conn.Read(b)
}

var errNoAnswer = errors.New("it has no sound copy, or is busy")

func call(ctx context.Context, conn *transport.Conn, silence time.Duration, ask byte, rest []byte) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := cmp.Or(conn.SetDeadline(time.Now().Add(silence)), frame.Write(conn, append([]byte{ask}, rest...))); err != nil {
		return nil, err
	}
	answer, err := frame.Read(patient{conn, silence}, nil, runs.MaxSize)
	if err == nil && len(answer) == 0 {
		err = errNoAnswer
	}
	return answer, err
}

// voters gives the other seats.
func (k *Keeper) voters() []verify.Seat {
	members := k.cfg.View().Trust.History().Membership()
	return slices.DeleteFunc(members.Seats[:], func(seat verify.Seat) bool { return seat.Identity == k.cfg.Name })
}

// searchByTwo gives the first search that two other voters both make. If there is none, it lists nothing.
func (k *Keeper) searchByTwo(ctx context.Context, wanted *references.Search) references.Search {
	voters := k.voters()
	made := make(chan references.Search, len(voters))
	for _, seat := range voters {
		// The slowest is left to finish, or it would lose its connection at every search.
		go func() { made <- k.searchAt(context.WithoutCancel(ctx), seat, wanted) }()
	}
	var earlier []references.Search
	for range voters {
		select {
		case s := <-made:
			if !answers(&s, wanted) {
				continue
			} else if slices.ContainsFunc(earlier, func(e references.Search) bool { return e.Next == s.Next && slices.Equal(e.Found, s.Found) }) {
				return s
			}
			earlier = append(earlier, s)
		case <-ctx.Done():
		}
	}
	return references.Search{}
}

// searchAt has one voter make a search. If it cannot, that lists nothing.
func (k *Keeper) searchAt(ctx context.Context, seat verify.Seat, wanted *references.Search) (s references.Search) {
	request := *wanted
	request.Found = nil
	answer, _ := k.askVoter(ctx, seat, askSearch, request.Append(nil))
	_ = s.Parse(answer) // After an error it lists nothing.
	return s
}

// askVoter makes a short request. A voter that is reached may still give an empty answer.
func (k *Keeper) askVoter(ctx context.Context, seat verify.Seat, ask byte, rest []byte) (answer []byte, reached bool) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	try := func(conn *transport.Conn) bool {
		got, err := call(ctx, conn, askPatience, ask, rest)
		if err != nil && !errors.Is(err, errNoAnswer) || conn.Peer.Name != seat.Identity {
			_ = conn.Close()
			return false
		}
		k.idle.put(conn)
		answer = got
		return true
	}
	if conn := k.idle.take(seat.Identity); conn != nil && try(conn) {
		return answer, true
	}
	if k.cfg.Locate != nil {
		seat.Address = cmp.Or(k.cfg.Locate(seat.Identity), seat.Address)
	}
	conn, err := k.cfg.Dial(ctx, seat.Address)
	reached = err == nil && try(conn)
	return answer, reached
}

// idleConns keeps the newest few connections for the next searches.
type idleConns struct {
	mu     sync.Mutex
	conns  []*transport.Conn
	closed bool
}

func (c *idleConns) put(conn *transport.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns = append(c.conns, conn); c.closed || len(c.conns) > verify.Seats*maxQueries {
		_ = c.conns[0].Close()
		c.conns = slices.Delete(c.conns, 0, 1)
	}
}

func (c *idleConns) take(peer string) *transport.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, conn := range slices.Backward(c.conns) {
		if conn.Peer.Name == peer {
			c.conns = slices.Delete(c.conns, i, i+1)
			return conn
		}
	}
	return nil
}

func (c *idleConns) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		_ = conn.Close()
	}
	c.conns, c.closed = nil, true
}
