package child

import "syscall"

// A group of its own keeps the terminal's Ctrl-C from reaching the child before the parent has seen it.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}

// wake lets a paused process see its signals.
func (p *Process) wake() { p.Signal(syscall.SIGCONT) }
