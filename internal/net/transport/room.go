package transport

import (
	"tally/internal/base/budget"
)

// connectionBytes is for a connection's TLS buffers and goroutines.
const connectionBytes = 48 << 10

// makeRoom charges a connection to a name until it is closed. A vital one, which is a link between voters
// or an admin's, may draw on the reserve.
func (l *link) makeRoom(name string, vital bool) error {
	pools := l.transport.config.Budget
	descriptor, memory := pools.Descriptors.Open(name), pools.Bytes.Open(name)
	err := descriptor.Charge(1)
	if err == nil {
		err = memory.Charge(connectionBytes)
	}
	if err != nil {
		descriptor.Close()
		descriptor = pools.Reserve.Open(name)
		if !vital || descriptor.Charge(1) != nil {
			return err
		}
	}
	l.transport.mu.Lock()
	defer l.transport.mu.Unlock()
	l.memory, l.tabs = memory, []*budget.Tab{descriptor, memory}
	if !l.isOpen() {
		l.closeTabs()
	}
	return nil
}

// closeTabs gives back the connection's room. The caller holds the transport's mu.
func (l *link) closeTabs() {
	for _, tab := range l.tabs {
		tab.Close()
	}
}
