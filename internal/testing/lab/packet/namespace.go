package packet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Elevate runs this program again as root of a new user namespace, and returns its exit status.
// It is for a caller that is not root. Ending ctx interrupts the program.
func Elevate(ctx context.Context) (status int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	again := exec.CommandContext(ctx, self, os.Args[1:]...)
	again.Stdin, again.Stdout, again.Stderr = os.Stdin, os.Stdout, os.Stderr
	again.Cancel = func() error { return again.Process.Signal(os.Interrupt) }
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Pdeathsig: syscall.SIGTERM,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	err = again.Run()
	if again.ProcessState == nil {
		return 0, fmt.Errorf("%s: %w", needsPrivilege, err)
	}
	return again.ProcessState.ExitCode(), nil
}

const needsPrivilege = "real packets need root, or permission to make user namespaces"

// onOwnThread calls f on a thread that ends with it. Root of a user namespace may leave the machine's
// network namespace but not return to it, so a thread that has moved is never used again.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

func newNamespace() (namespace *os.File, err error) {
	err = onOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("%s: %w", needsPrivilege, err)
		}
		namespace, err = os.Open("/proc/thread-self/ns/net")
		return err
	})
	return namespace, err
}

func enter(namespace *os.File, f func() error) error {
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	return f()
}

func inside(namespace *os.File, f func() error) error {
	return onOwnThread(func() error { return enter(namespace, f) })
}

// Do calls f inside the host. Sockets that f opens stay there. Goroutines that it starts do not, so use
// addresses and not names.
func (h *Host) Do(f func() error) error { return inside(h.namespace, f) }

// Dial connects from the host. It holds no thread meanwhile, since a crowd makes thousands of dials at once:
// the dialer's socket is swapped for one of the host's before it is used. Give it an address and not a name.
func (h *Host) Dial(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	moved := *dialer
	moved.Control = func(network, address string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = h.swapSocket(int(fd)) })
		if err := cmp.Or(controlErr, err); err != nil || dialer.Control == nil {
			return err
		}
		return dialer.Control(network, address, raw)
	}
	return moved.DialContext(ctx, network, address)
}

// swapSocket gives a descriptor a new socket of the same kind, inside the host.
func (h *Host) swapSocket(fd int) error {
	family, familyErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	kind, kindErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err := cmp.Or(familyErr, kindErr); err != nil {
		return err
	}
	return h.network.starter.do(func() error {
		return enter(h.namespace, func() error {
			inner, err := unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				return err
			}
			return errors.Join(unix.Dup3(inner, fd, unix.O_CLOEXEC), unix.Close(inner))
		})
	})
}

// Start starts a process inside the host.
func (h *Host) Start(cmd *exec.Cmd) error {
	return h.network.starter.do(func() error { return enter(h.namespace, cmd.Start) })
}

// starter is a thread that lasts as long as the network, because a parent-death signal follows the thread.
type starter struct {
	jobs   chan func()
	closed chan struct{}
}

func newStarter() *starter {
	s := &starter{jobs: make(chan func()), closed: make(chan struct{})}
	go func() {
		runtime.LockOSThread()
		for {
			select {
			case job := <-s.jobs:
				job()
			case <-s.closed:
				return
			}
		}
	}()
	return s
}

func (s *starter) do(f func() error) error {
	done := make(chan error, 1) // A crowd's dials must not each wait for the last caller to get a processor.
	select {
	case s.jobs <- func() { done <- f() }:
		return <-done
	case <-s.closed:
		return errors.New("the network is closed")
	}
}

func (s *starter) close() { close(s.closed) }
