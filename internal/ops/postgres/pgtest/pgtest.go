//go:build linux

// Package pgtest runs a PostgreSQL server of a test's own, on a Unix socket.
package pgtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testprogram"
)

const nobody = 65534

// Server is stopped when its test ends.
type Server struct {
	URL      string
	t        testing.TB
	bin, dir string
	process  *exec.Cmd
}

// Start makes a new database, and starts its server.
func Start(t testing.TB) *Server {
	t.Helper()
	server := "postgres"
	if debians, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres"); len(debians) > 0 { // It keeps them off the PATH.
		server = debians[len(debians)-1]
	}
	s := &Server{t: t, bin: filepath.Dir(testprogram.Find(t, server))}
	var err error
	s.dir, err = os.MkdirTemp("/dev/shm", "tally-pg") //nolint:usetesting // Another user must reach it, and a socket's path is short.
	testkit.Must(t, err)
	t.Cleanup(func() { testkit.Must(t, os.RemoveAll(s.dir)) })
	if os.Geteuid() == 0 {
		testkit.Must(t, os.Chown(s.dir, nobody, nobody))
	}
	if out, err := s.command("initdb", "--no-sync", "--auth=trust", "--username=tally", "--encoding=UTF8", "--locale=C").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v: %s", err, out)
	}
	s.URL = "postgres://tally@/postgres?port=5432&host=" + s.dir
	t.Cleanup(s.Crash)
	s.Restart()
	return s
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	c := exec.CommandContext(context.Background(), filepath.Join(s.bin, program), append(args, "-D", "data")...) //nolint:gosec // one of PostgreSQL's programs
	c.Dir, c.SysProcAttr = s.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 { // PostgreSQL does not run as root.
		c.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return c
}

// Crash ends the server at once, so that its next start must recover.
func (s *Server) Crash() {
	_ = s.process.Process.Signal(syscall.SIGQUIT)
	_ = s.process.Wait()
}

// Restart starts a server that is not running, and waits until it answers.
func (s *Server) Restart() {
	s.t.Helper()
	s.process = s.command("postgres", "-k", s.dir, "-p", "5432", "-c", "listen_addresses=", "-c", "timezone=UTC")
	testkit.Must(s.t, s.process.Start())
	testkit.Must(s.t, s.Connect().Close(s.t.Context()))
}

// Connect waits for a connection, which the caller closes.
func (s *Server) Connect() *pgx.Conn {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	for {
		conn, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			return conn
		} else if !wait.Sleep(ctx, 50*time.Millisecond) {
			s.t.Fatal(err)
		}
	}
}
