package node

import (
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/credentials/enrol"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/tcp"
	"tally/internal/net/transport"
	"tally/internal/notary/appointment"
	"tally/verify"
)

const (
	// mostCalled is how many learners a voter calls at a time.
	mostCalled = 8
	// answerTime bounds a call, and so how long one witness can prolong a voter's wait.
	answerTime = 6 * time.Second
	// maxCertificateReport holds thousands of handovers.
	maxCertificateReport = 16 << 20
)

// question asks a witness for a verified certificate. It calls alive once the witness has shown that it runs.
type question func(ctx context.Context, address string, alive func()) (verify.Certificate, *verify.History, error)

// inquire calls some learners, its peers and each seat's notary, at the start, and for as long as the log stands, until ctx ends. A retired voter may know the
// address of no sitting one, and could go on with a peer that went back to a snapshot. It sends on the memberships that retire it.
func (n *node) inquire(ctx context.Context, notices chan<- *verify.History) {
	var calls sync.WaitGroup
	defer calls.Wait()
	call := func() (answered bool) {
		for _, address := range n.feed.Witnesses(mostCalled) {
			for _, ask := range []question{n.askAsVoter, n.askAsStranger} {
				calls.Go(func() { n.hearOut(ctx, ask, address, notices) })
			}
		}
		if own := n.notary.notaries.Load(); own != nil {
			calls.Go(func() { n.hearOut(ctx, n.askForHandovers, own.inUse().Status().Address, notices) })
		}
		notaries := appointment.Logged(n.replica.Facts())
		for _, seat := range n.replica.Trust().History().Membership().Seats {
			if seat.Identity == n.name {
				continue
			}
			calls.Go(func() { n.askPeer(ctx, seat.Address, notices) })
			if n.voter.Status().Notary.Used {
				calls.Go(func() { n.askAboutNotaries(ctx, seat.Address) })
			}
			if address := notaries[seat.Identity]; address != "" {
				calls.Go(func() { n.hearOut(ctx, n.askPeersNotary, address, notices) })
			}
		}
		return false
	}
	call()
	calls.Go(func() {
		for pause := time.Second; wait.Sleep(ctx, pause); {
			if n.copiesAlone() {
				call()
				pause = min(2*pause, answerTime)
			}
		}
	})
	inEachStandstill(ctx, func() verify.Certificate { return n.replica.View().Certificate }, call)
}

// copiesAlone reports an unproven voter with a notary that does not hear both peers. Its log moves while it copies, though theirs may wait for its word.
func (n *node) copiesAlone() bool {
	s := n.voter.Status()
	return s.Notary.Used && !isProven(s) && slices.ContainsFunc(s.Seats[:], func(seat consensus.SeatReport) bool { return !seat.Heard })
}

// awaitIfAlive keeps the voter waiting from the first call of alive, if there is one, to the first of finish.
func (n *node) awaitIfAlive() (alive, finish func()) {
	var begun sync.Once
	done := func() {}
	return func() { begun.Do(func() { done = n.voter.AwaitAnswer() }) }, sync.OnceFunc(func() {
		begun.Do(func() {})
		done()
	})
}

// hearOut keeps the voter waiting from a witness's first sign of life until its answer has had its effect.
func (n *node) hearOut(ctx context.Context, ask question, address string, notices chan<- *verify.History) {
	alive, finish := n.awaitIfAlive()
	defer finish()
	asking, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	certificate, history, err := ask(asking, address, alive)
	switch {
	case err != nil || !n.sharesHistory(history):
	case retiredAt(history, certificate, n.name):
		select {
		case notices <- history:
		case <-ctx.Done():
		}
		<-ctx.Done()
	case certificate.After(n.replica.View().Certificate.Tail):
		n.voter.Hear(certificate, history)
		n.voter.Foresee(history.Membership())
	}
}

// askPeer finds out a retirement from a peer that refuses this voter's revoked credential. All else comes by their link.
func (n *node) askPeer(ctx context.Context, address string, notices chan<- *verify.History) {
	asking, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	certificate, history, err := n.askAsStranger(asking, address, func() {})
	if err == nil && n.sharesHistory(history) && retiredAt(history, certificate, n.name) {
		select {
		case notices <- history:
		case <-ctx.Done():
		}
	}
}

// askAsVoter gets a witness's newest certificate, which it shows even to a voter that it bars.
func (n *node) askAsVoter(ctx context.Context, address string, alive func()) (verify.Certificate, *verify.History, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { alive() }})
	known := n.replica.Trust().History()
	report, err := fetchCertificateReport(ctx, n.transport, address, known)
	if err != nil {
		return verify.Certificate{}, nil, err
	}
	if report.CopiedMs != nil { // A learner that cannot call this voter is a witness too.
		n.register.Accept("", report)
	}
	return admin.CheckCertificateReport(report, known)
}

// askAsStranger gets an older one, also where this voter has been revoked, or a CA has changed, without its knowledge.
func (n *node) askAsStranger(ctx context.Context, address string, alive func()) (verify.Certificate, *verify.History, error) {
	return enrol.AskHistory(ctx, n.dialListening(alive), address, n.replica.Trust().History())
}

// dialListening makes connections that call alive whenever they bring something.
func (n *node) dialListening(alive func()) transport.DialFunc {
	dial := n.Dial
	if dial == nil {
		dial = tcp.Dialer().DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{conn, alive}, nil
	}
}

// heardConn reports each read that brings something. A connection alone shows no life, since a kernel accepts for a frozen process.
type heardConn struct {
	net.Conn
	heard func()
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard()
	}
	return n, err
}

func fetchCertificateReport(ctx context.Context, caller *transport.Transport, address string, known *verify.History) (*tallyv1.TestifyResponse, error) {
	web := caller.HTTPClient()
	defer web.CloseIdleConnections()
	return adminAt(web, address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: uint64(known.Membership().Epoch)})
}

func adminAt(web connecthttp.HTTPClient, address string) tallyv1connect.AdminServiceClient {
	return tallyv1connect.NewAdminServiceClient(connect.NewClient(
		connecthttp.NewTransport(web, "https://"+address, connecthttp.WithReadMaxBytes(maxCertificateReport), protoframe.CheckingAnswers())))
}
