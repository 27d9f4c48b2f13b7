// Package pgserver runs a real PostgreSQL for a test.
package pgserver

import (
	"cmp"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Server listens only on a socket of its own, and trusts every user. "test" is a superuser.
type Server struct {
	// Dir has the socket.
	Dir string

	t        testing.TB
	bin      string
	settings []string
	as       syscall.SysProcAttr
}

// Start starts a server that ends with the test. Without PostgreSQL it skips the test, except in CI.
// TIDEMARK_POSTGRES_BIN may name the folder of another release than Debian's. Each setting is NAME=VALUE.
func Start(t testing.TB, settings ...string) *Server {
	initdb := "initdb"
	if found, _ := filepath.Glob(filepath.Join(cmp.Or(os.Getenv("TIDEMARK_POSTGRES_BIN"), "/usr/lib/postgresql/*/bin"), initdb)); len(found) > 0 {
		initdb = found[len(found)-1]
	}
	initdb, err := exec.LookPath(initdb)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	s := &Server{Dir: must.Get(os.MkdirTemp("", "pg")), t: t, settings: settings, bin: filepath.Dir(initdb)} // t.TempDir is too long for a socket, and closed to other users
	t.Cleanup(func() { _ = os.RemoveAll(s.Dir) })
	if os.Getuid() == 0 { // the server must run as an ordinary user
		nobody := must.Get(user.Lookup("nobody"))
		uid, gid := must.Get(strconv.Atoi(nobody.Uid)), must.Get(strconv.Atoi(nobody.Gid))
		must.Do(os.Chown(s.Dir, uid, gid))
		s.as.Credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	s.run("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C")
	s.Restart()
	t.Cleanup(s.Crash)
	return s
}

// Crash stops the server without a checkpoint.
func (s *Server) Crash() { s.run("pg_ctl", "stop", "--mode=immediate") }

// Restart starts a server that has crashed.
func (s *Server) Restart() {
	options := strings.Join(append([]string{"-F -h '' -p 5432 -k " + s.Dir}, s.settings...), " -c ")
	s.run("pg_ctl", "start", "--wait", "--log", filepath.Join(s.Dir, "log"), "-o", options)
}

// Promote restarts the server as a standby and promotes it, which begins a new timeline.
func (s *Server) Promote() {
	s.run("pg_ctl", "stop", "--mode=fast")
	must.Do(os.WriteFile(filepath.Join(s.Dir, "data", "standby.signal"), nil, 0o644))
	s.Restart()
	s.run("pg_ctl", "promote", "--wait")
}

func (s *Server) run(name string, args ...string) {
	cmd := exec.Command(filepath.Join(s.bin, name), append(args, "-D", filepath.Join(s.Dir, "data"))...)
	cmd.Dir, cmd.SysProcAttr = s.Dir, &s.as
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", name, err, out)
	}
}

// Client returns a command of the server's release, such as pgbench, which reaches it as "test".
func (s *Server) Client(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), filepath.Join(s.bin, name), args...)
	cmd.Env = append(os.Environ(), s.Env()...)
	return cmd
}

// Env returns the variables by which psql reaches it.
func (s *Server) Env() []string {
	return []string{"PGHOST=" + s.Dir, "PGPORT=5432", "PGUSER=test", "PGDATABASE=postgres", "PGCLIENTENCODING=UTF8"}
}

// URL returns that of a database, for a user.
func (s *Server) URL(user, database string) string {
	return "postgres://" + user + "@/" + database + "?port=5432&host=" + s.Dir
}
