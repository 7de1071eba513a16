// Package webreply accounts for the end of an HTTP answer. net/http sends that after the handler has returned, and waits
// for as long as the caller does not take it. One HTTP/2 connection can leave a thousand goroutines waiting so.
package webreply

import (
	"net/http"
	"time"

	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/base/budget"
)

// refusalTime is how long a caller has to take its refusal.
const refusalTime = 5 * time.Second

var errorWriter = connecthttp.NewErrorWriter()

// End is a handler's last call. It gives the rest of the answer a deadline, unless that is zero, and calls release once it has gone.
// Over HTTP/1.1 it does so at once, since that has one answer at a time and its connection has been charged.
func End(w http.ResponseWriter, r *http.Request, by time.Time, release func()) {
	if !by.IsZero() {
		_ = http.NewResponseController(w).SetWriteDeadline(by) // it fails only on a connection that has ended
	}
	notifier, ok := w.(http.CloseNotifier) //nolint:staticcheck // The request's context ends before the answer is sent.
	if !ok || r.ProtoMajor == 1 {
		release()
		return
	}
	closed := notifier.CloseNotify()
	go func() {
		<-closed
		release()
	}()
}

// Refuse answers a call that nothing has paid for, in the form of the API's errors. If the name has left too many
// such answers untaken, it resets the call instead, and does not return.
func Refuse(w http.ResponseWriter, r *http.Request, untaken *budget.Pool, name string, why error) {
	release, err := untaken.Take(name, 1)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	_ = errorWriter.Write(w, r, why) // a caller that is gone needs no reason
	End(w, r, time.Now().Add(refusalTime), release)
}
