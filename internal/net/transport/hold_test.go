package transport_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
)

func TestHeldCallersMeetWhatWasSetBeforeTheRelease(t *testing.T) {
	network := pkitest.New(t, "one")
	node, early := network.Transport("node", pki.Voter), http.NewServeMux()
	says := func(text string) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) })
	}
	early.Handle("/early/", says("early"))
	release := node.Hold(early)
	address := pkitest.Serve(t, node, says("late"))

	dialed, answers := make(chan error, 1), map[string]chan string{"b": make(chan string, 1), "retired": make(chan string, 1)}
	peer := network.Transport("c", pki.Voter)
	go func() {
		conn, err := peer.Dial(t.Context(), address, transport.Peer)
		if err == nil {
			err = conn.Close()
		}
		dialed <- err
	}()
	for name, answer := range answers {
		caller := network.Transport(name, pki.Voter).HTTPClient()
		defer caller.CloseIdleConnections()
		if got, err := get(t.Context(), caller, address+"/early"); got != "early" {
			t.Fatalf("an early request got %q, %v", got, err)
		}
		go func() {
			got, _ := get(t.Context(), caller, address) // A barred caller's connection may be closed.
			answer <- got
		}()
	}
	node.Handle(transport.Peer, func(*transport.Conn) {})
	node.SetBar(transport.Bar{Reason: func(caller pki.Identity) error {
		if caller.Name == "retired" {
			return errors.New("it has left")
		}
		return nil
	}})
	release()
	testkit.Must(t, <-dialed)
	if got, barred := <-answers["b"], <-answers["retired"]; got != "late" || strings.Contains(barred, "late") {
		t.Errorf("a caller got %q, and a barred one %q", got, barred)
	}
}
