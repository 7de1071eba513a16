package transport

import (
	"fmt"
	"strings"
	"sync/atomic"

	"tally/internal/credentials/pki"
)

// barredText begins the refusal of a caller whose certificate is valid, and whom the node bars all the same.
const barredText = "barred: "

// Bar turns callers away whatever their certificates say.
type Bar struct {
	// Reason says why a caller is barred, or returns nil. It is asked often, so it must be quick.
	Reason func(pki.Identity) error
	// OpenPath is the one HTTP path that a barred caller may still ask, for the proof of that reason.
	OpenPath string
}

type bars struct {
	own      atomic.Pointer[Bar]
	refusers chan string
}

// SetBar applies to new connections, and soon ends the open ones of callers that it bars.
func (t *Transport) SetBar(b Bar) { t.bars.own.Store(&b) }

// BarredBy yields addresses of nodes that have refused this end as barred. Nothing proves their word.
func (t *Transport) BarredBy() <-chan string { return t.bars.refusers }

func (b *bars) reason(caller pki.Identity) error {
	if own := b.own.Load(); own != nil {
		if err := own.Reason(caller); err != nil {
			return fmt.Errorf(barredText+"%w", err)
		}
	}
	return nil
}

// noteRefusal drops the address if nobody has taken the last one.
func (b *bars) noteRefusal(address string, refusal error) {
	if strings.HasPrefix(refusal.Error(), fmt.Sprintf(`%v: "%s`, ErrRefused, barredText)) {
		select {
		case b.refusers <- address:
		default:
		}
	}
}
