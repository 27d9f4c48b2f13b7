package backups

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/backup"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// secret is in every key of every row, and in every API key's name.
const secret = "SECRET"

var buildDir string

func TestMain(m *testing.M) {
	buildDir = must.Get(os.MkdirTemp("", "tidemark-backups-"))
	defer func() { _ = os.RemoveAll(buildDir) }()
	flag.Parse()
	quick.Only("TestAMistakenDeletionIsUndoneUnderAnotherName")
	m.Run()
}

var binary = sync.OnceValue(func() string {
	path := filepath.Join(buildDir, "tidemark")
	if out, err := exec.Command("go", "build", "-o", path, "github.com/quarrytide/tidemark/cmd/tidemark").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building tidemark: %v\n%s", err, out))
	}
	return path
})

// vault is where backups go, with the key for them.
type vault struct {
	server              *bucketserver.Server // nil for folders
	dir                 string               // has the folders, and is the commands' TMPDIR
	recipient, identity string
}

func newVault(t *testing.T, server *bucketserver.Server) *vault {
	key := must.Get(age.GenerateHybridIdentity())
	v := &vault{server: server, dir: t.TempDir(), recipient: key.Recipient().String(), identity: filepath.Join(t.TempDir(), "key.txt")}
	must.Do(os.WriteFile(v.identity, []byte(key.String()+"\n"), 0o600))
	return v
}

func (v *vault) location(name string) string {
	if v.server != nil {
		return v.server.URL(name)
	}
	return filepath.Join(v.dir, name)
}

// files returns all that a backup has. In a bucket, the test must not be parallel.
func (v *vault) files(t *testing.T, name string) map[string][]byte {
	files := map[string][]byte{}
	if v.server != nil {
		b := v.server.Open(t, name)
		for _, o := range must.Get(b.List(t.Context(), "")) {
			files[o.Name] = must.Get(b.Get(t.Context(), o.Name))
		}
		return files
	}
	folder := os.DirFS(v.location(name))
	must.Do(fs.WalkDir(folder, ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files[path] = must.Get(fs.ReadFile(folder, path))
		}
		return err
	}))
	return files
}

// put deletes the file if content is nil.
func (v *vault) put(t *testing.T, name, file string, content []byte) {
	var b *bucket.Bucket
	if v.server != nil {
		b = v.server.Open(t, name)
	}
	switch path := filepath.Join(v.location(name), file); {
	case b == nil && content == nil:
		must.Do(os.Remove(path))
	case b == nil:
		must.Do(os.WriteFile(path, content, 0o600))
	case content == nil:
		must.Do(b.Delete(t.Context(), file))
	default:
		must.Do(b.Put(t.Context(), file, content))
	}
}

// wantNothingInTheClear takes a file for encrypted only if it has age's header, since compression alone may hide a word.
func (v *vault) wantNothingInTheClear(t *testing.T, name string) {
	t.Helper()
	for file, content := range v.files(t, name) {
		isSealed := len(content) == 0 || bytes.HasPrefix(content, []byte("age-encryption.org/v1"))
		if bytes.Contains(content, []byte(secret)) || bytes.Contains(content, []byte("signing_key")) || !isSealed && !json.Valid(content) {
			t.Errorf("%s is in the clear: %.200q", file, content)
		}
	}
}

// rig is a cluster, and the commands that run against it.
type rig struct {
	*vault
	t       *testing.T
	cluster *localcluster.Cluster
	admin   *client.Client
}

func (v *vault) newRig(t *testing.T, storage, export int) *rig {
	r := &rig{vault: v, t: t}
	r.cluster = must.Get(localcluster.Start(t.Context(), localcluster.Config{
		Binary: binary(), Dir: t.TempDir(), Nodes: storage, ExportNodes: export, NodeFlags: []string{"--split-bytes=262144"},
	}))
	t.Cleanup(r.cluster.Kill)
	r.admin = must.Get(client.New(client.Config{URLs: r.cluster.URLs(), Key: r.cluster.AdminKey(), RetryFor: 3 * time.Minute}))
	t.Cleanup(r.admin.Close)
	return r
}

// running is a command that has been started.
type running struct {
	t    *testing.T
	cmd  *exec.Cmd
	done chan struct{}

	mu             sync.Mutex
	stdout, stderr bytes.Buffer
}

type locked struct {
	mu *sync.Mutex
	to *bytes.Buffer
}

func (l locked) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.to.Write(p)
}

func (r *rig) start(args ...string) *running {
	c := &running{t: r.t, cmd: exec.CommandContext(r.t.Context(), binary(), args...), done: make(chan struct{})}
	c.cmd.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(r.cluster.URLs(), ","), "TIDEMARK_KEY="+r.cluster.AdminKey(), "TMPDIR="+r.dir, "XDG_CACHE_HOME="+r.dir)
	if r.server != nil {
		c.cmd.Env = append(c.cmd.Env, r.server.Env()...)
	}
	c.cmd.Stdout, c.cmd.Stderr = locked{&c.mu, &c.stdout}, locked{&c.mu, &c.stderr}
	must.Do(c.cmd.Start())
	go func() {
		_ = c.cmd.Wait() // the exit code says more
		close(c.done)
	}()
	r.t.Cleanup(c.kill)
	return c
}

func (c *running) kill() {
	_ = c.cmd.Process.Kill() // it may have ended
	<-c.done
}

func (c *running) hasEnded() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *running) said() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stderr.String()
}

// ends waits for an exit code and some words, and returns what was printed to stdout.
func (c *running) ends(code int, words string) []byte {
	c.t.Helper()
	await(c.t, fmt.Sprint("the end of ", c.cmd.Args[1:]), c.hasEnded)
	if got := c.cmd.ProcessState.ExitCode(); got != code || !strings.Contains(c.said(), words) {
		c.t.Fatalf("%v exited with %d, and should with %d and %q:\n%s%s", c.cmd.Args[1:], got, code, words, c.stdout.String(), c.said())
	}
	return c.stdout.Bytes()
}

// rounds returns what a continuous backup has reported.
func (c *running) rounds() (all []backup.Round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for lines := bufio.NewScanner(bytes.NewReader(c.stdout.Bytes())); lines.Scan(); {
		all = append(all, decode[backup.Round](lines.Bytes()))
	}
	return all
}

// covers waits for an instant that has all that was done before the call.
func (c *running) covers() backup.Round {
	c.t.Helper()
	had := len(c.rounds())
	await(c.t, "two more rounds", func() bool {
		if c.hasEnded() {
			c.t.Fatalf("the backup has ended:\n%s", c.said())
		}
		return len(c.rounds()) >= had+2
	})
	return c.rounds()[had+1]
}

func (r *rig) continuously(name string, flags ...string) *running {
	return r.start(slices.Concat([]string{"backup", r.location(name), "--continuous", "--every=1s", "--json", "--encrypt-to", r.recipient}, flags)...)
}

func (r *rig) reading(command, name string, flags ...string) *running {
	return r.start(slices.Concat([]string{command, r.location(name), "--json", "--identity", r.identity}, flags)...)
}

func (r *rig) spans(name string) []backup.Span {
	r.t.Helper()
	return decode[backup.Summary](r.reading("verify", name).ends(0, "")).Spans
}

func (r *rig) restore(name string, flags ...string) backup.Restored {
	r.t.Helper()
	return decode[backup.Restored](r.reading("restore", name, flags...).ends(0, ""))
}

func at(t time.Time) string { return "--at=" + backup.FormatTime(t) }

func decode[T any](text []byte) (value T) {
	must.Do(json.Unmarshal(text, &value))
	return value
}

func (r *rig) text(table string) string {
	var rows strings.Builder
	e := must.Get(r.admin.CreateExport(r.t.Context(), client.ExportRequest{Table: table}))
	must.Do(r.admin.Download(r.t.Context(), e, &rows, client.DownloadOptions{}), r.admin.DeleteExport(r.t.Context(), e.ID))
	return rows.String()
}

func (r *rig) wantText(table, want string) {
	r.t.Helper()
	if got := r.text(table); got != want {
		r.t.Fatalf("table %s has %d bytes, which are not the %d that it should have:\n%.300s\n%.300s", table, len(got), len(want), got, want)
	}
}

func definition(table string) client.Table {
	return client.Table{Name: table, PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "string"}, {Name: "n", Type: "int64"}, {Name: "pad", Type: "string"}}}
}

func key(id int) []byte { return fmt.Appendf(nil, `{"id":"%s-%08d"}`, secret, id) }

func row(id, n int) []byte {
	return fmt.Appendf(nil, `{"id":"%s-%08d","n":%d,"pad":"%0200d"}`, secret, id, n, id)
}

// fill creates a table unless it exists, and puts rows with the ids up to count.
func (r *rig) fill(table string, count, n int) {
	must.Do(r.admin.CreateTable(r.t.Context(), definition(table)))
	var ops []client.Op
	for id := range count {
		ops = append(ops, client.Put(table, row(id, n)))
	}
	for some := range slices.Chunk(ops, 2000) {
		must.Get(r.admin.Commit(r.t.Context(), some...))
	}
}

// load creates or replaces a table.
func (r *rig) load(table, text string) {
	ctx := r.t.Context()
	load := must.Get(r.admin.BeginLoad(ctx, client.LoadRequest{Table: table, Definition: new(definition(table)), Replace: true}))
	part := client.LoadPart{Write: func(w io.Writer) error { _, err := io.WriteString(w, text); return err }}
	must.Do(r.admin.SendParts(ctx, load, []client.LoadPart{part}, nil), r.admin.FinishLoad(ctx, load))
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}
