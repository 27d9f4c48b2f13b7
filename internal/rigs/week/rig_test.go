package week

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// The partner's key has this name.
const partner = "acme"

var buildDir string

func TestMain(m *testing.M) {
	buildDir = must.Get(os.MkdirTemp("", "tidemark-week-"))
	defer func() { _ = os.RemoveAll(buildDir) }()
	flag.Parse()
	quick.Only("TestAFolderThatIsUpToDateIsLeftAlone")
	m.Run()
}

var binary = sync.OnceValue(func() string {
	path := filepath.Join(buildDir, "tidemark")
	if out, err := exec.Command("go", "build", "-o", path, "github.com/quarrytide/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building tidemark: %v\n%s", err, out))
	}
	return path
})

// rig is a cluster with a ledger, and a partner that reaches it only over a link.
type rig struct {
	*ledger
	t       *testing.T
	cluster *localcluster.Cluster
	admin   *client.Client
	link    *link
	key     string   // the partner's
	dir     string   // where commands run
	env     []string // more variables for them
}

// newRig makes the test parallel. Its pieces have only 32 KB, unless the flags say otherwise.
func newRig(t *testing.T, seed uint64, accounts int, nodeFlags ...string) *rig {
	t.Parallel()
	r := &rig{t: t, link: newLink(t), dir: must.Get(filepath.EvalSymlinks(t.TempDir()))}
	r.cluster = must.Get(localcluster.Start(t.Context(), localcluster.Config{
		Binary: binary(), Dir: t.TempDir(), Nodes: 1, ExportNodes: 1, NodeFlags: append([]string{"--split-bytes=262144", "--public-url=" + r.link.url()}, nodeFlags...),
	}))
	t.Cleanup(r.cluster.Kill)
	r.link.leadTo(r.cluster.ExportNodes()[0].URL)
	r.admin = must.Get(client.New(client.Config{URLs: r.cluster.URLs(), Key: r.cluster.AdminKey()}))
	t.Cleanup(r.admin.Close)
	r.ledger = newLedger(t, r.admin, seed, accounts)
	r.key = must.Get(r.admin.CreateKey(t.Context(), client.Key{Name: partner, Role: "partner", Tables: r.granted})).Key
	return r
}

// command returns a command of the partner's. It is the leader of a process group, and has tidemark in its path.
func (r *rig) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.t.Context(), program, args...)
	cmd.Dir, cmd.SysProcAttr = r.dir, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(os.Environ(), "TIDEMARK_URL="+r.link.url(), "TIDEMARK_KEY="+r.key, "PATH="+buildDir+":"+os.Getenv("PATH"), "XDG_CACHE_HOME="+r.dir+"/.cache")
	cmd.Env = append(cmd.Env, r.env...)
	return cmd
}

// shell runs a script that must succeed, and returns what it printed.
func (r *rig) shell(script string) string {
	r.t.Helper()
	out, err := r.command("bash", "-euo", "pipefail", "-c", script).CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// outcome is how a sync ended.
type outcome struct {
	Snapshot   string
	SnapshotTS string `json:"snapshot_ts"`
	UpToDate   bool   `json:"up_to_date"`
	RanThen    bool   `json:"ran_then"`
	WireBytes  int64  `json:"wire_bytes"`
	Tables     []struct{ Table string }
	Error      struct{ Code, Message string }
	ExitCode   int `json:"exit_code"`
	stderr     string
}

// running is a sync that has been started.
type running struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdout, stderr bytes.Buffer
}

func (r *rig) start(args ...string) *running {
	s := &running{t: r.t, cmd: r.command(binary(), append([]string{"sync", "--json"}, args...)...)}
	s.cmd.Stdout, s.cmd.Stderr = &s.stdout, &s.stderr
	must.Do(s.cmd.Start())
	return s
}

// signal reaches the sync's command too.
func (s *running) signal(sig syscall.Signal) { must.Do(syscall.Kill(-s.cmd.Process.Pid, sig)) }

func (s *running) kill() {
	s.signal(syscall.SIGKILL)
	_ = s.cmd.Wait() // it says that the process was killed
}

func (s *running) ends(exitCode int) (o outcome) {
	s.t.Helper()
	_ = s.cmd.Wait() // the exit code says more
	err := json.Unmarshal(s.stdout.Bytes(), &o)
	o.stderr = s.stderr.String()
	if got := s.cmd.ProcessState.ExitCode(); err != nil || got != exitCode || o.ExitCode != exitCode {
		s.t.Fatalf("%v exited with %d, not %d (%v)\n%s%s", s.cmd.Args[1:], got, exitCode, err, s.stdout.String(), o.stderr)
	}
	return o
}

// sync runs one that must end with some exit code.
func (r *rig) sync(exitCode int, args ...string) outcome {
	r.t.Helper()
	return r.start(args...).ends(exitCode)
}

// activeExports returns those that nobody has ended.
func (r *rig) activeExports() (ids []string) {
	for _, e := range must.Get(r.admin.Exports(r.t.Context())) {
		if e.Reason == "" {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// needTool skips a test whose tool is not installed, except in CI, which must have them all.
func needTool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	return path
}
