//go:build !linux

package sweep

import (
	"errors"
	"time"
)

// Since tcp.Detach fails, there is never a Socket, and nothing here is called.
type poller struct{}

func newPoller() (*poller, error)              { return nil, errors.ErrUnsupported }
func (*poller) close()                         {}
func (*poller) add(int) error                  { return errors.ErrUnsupported }
func (*poller) remove(int)                     {}
func (*poller) watch(int, bool, bool) error    { return errors.ErrUnsupported }
func (*poller) wait(time.Duration) (int, bool) { return 0, false }
func (*poller) event(int) (int, bool)          { return 0, false }
func (*poller) sleep(time.Duration)            {}
func read(int, []byte) (int, error)            { return 0, errors.ErrUnsupported }
func write(int, []byte) (int, error)           { return 0, errors.ErrUnsupported }
func closeSocket(int)                          {}
