package following

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/pgserver"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	patience = 3 * time.Minute
	password = "s3cret-word"
	// source is the name of the publication too.
	source = "bank"
)

var (
	binary string
	// stages bounds the cores that the tests take.
	stages = make(chan struct{}, 3)
)

func TestMain(m *testing.M) {
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		dir := must.Get(os.MkdirTemp("", "following"))
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "tidemark")
		if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/tidemark").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v: %s", err, out))
		}
	}
	m.Run()
}

// stage is a PostgreSQL and a cluster. The follower's role is no superuser.
type stage struct {
	testing.TB
	pg      *pgserver.Server
	cluster *localcluster.Cluster
	client  *client.Client
}

func newStage(t testing.TB, nodes int, setup string) *stage {
	if binary == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	stages <- struct{}{}
	t.Cleanup(func() { <-stages })
	s := &stage{TB: t}
	s.startPostgres(setup)
	s.startCluster(nodes)
	return s
}

func (s *stage) startCluster(nodes int) {
	s.cluster = must.Get(localcluster.Start(s.Context(), localcluster.Config{Binary: binary, Nodes: nodes}))
	s.Cleanup(s.cluster.Kill)
	s.client = must.Get(client.New(client.Config{URLs: s.cluster.URLs(), Key: s.cluster.AdminKey(), RetryFor: patience}))
	s.Cleanup(s.client.Close)
}

func (s *stage) startPostgres(setup string) {
	s.pg = pgserver.Start(s.TB, "wal_level=logical")
	// Its settings would change how values are printed.
	s.sql(`CREATE ROLE follower LOGIN REPLICATION; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO follower; ALTER ROLE follower SET DateStyle = 'German';
		ALTER ROLE follower SET TimeZone = 'Asia/Tokyo'; ALTER ROLE follower SET extra_float_digits = -3; ALTER ROLE follower SET bytea_output = 'escape'`)
	s.sql(setup)
}

func (s *stage) url() string { return s.pg.URL("follower:"+password, "postgres") }

func (s *stage) withConn(use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(s.Context(), s.pg.URL("test", "postgres"))
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	return use(conn)
}

// try runs some statements in one transaction.
func (s *stage) try(statements string) error {
	return s.withConn(func(conn *pgx.Conn) error {
		_, err := conn.Exec(s.Context(), statements)
		return err
	})
}

// sql runs each argument as a transaction.
func (s *stage) sql(transactions ...string) {
	s.Helper()
	for _, statements := range transactions {
		s.ok(s.try(statements))
	}
}

func (s *stage) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// texts returns the one column of a query.
func (s *stage) texts(query string) (texts []string) {
	s.Helper()
	s.ok(s.withConn(func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(s.Context(), query)
		texts, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	}))
	return texts
}

func (s *stage) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

// process is a running command, with all that it has printed.
type process struct {
	*stage
	cmd   *exec.Cmd
	ended chan struct{}

	mu  sync.Mutex
	out bytes.Buffer
}

func (p *process) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out.Write(text)
}

func (p *process) output() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out.String()
}

func (s *stage) start(args ...string) *process {
	p := &process{stage: s, cmd: exec.Command(binary, args...), ended: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(s.cluster.URLs(), ","), "TIDEMARK_KEY="+s.cluster.AdminKey())
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = p, p, localcluster.Sheltered()
	s.ok(p.cmd.Start())
	go func() {
		_ = p.cmd.Wait()
		close(p.ended)
	}()
	s.Cleanup(func() {
		p.kill()
		if strings.Contains(p.output(), password) {
			s.Error("the password was printed")
		}
		if s.Failed() || testing.Verbose() {
			s.Logf("%s printed:\n%s", args[0], p.output())
		}
	})
	return p
}

func (s *stage) follow(flags ...string) *process {
	return s.start(append([]string{"follow", s.url(), "--publication", source}, flags...)...)
}

func (p *process) signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.ended
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// exits waits for its end, and checks the code and that it has printed some texts.
func (p *process) exits(code int, texts ...string) {
	p.Helper()
	p.await("the command's end", p.hasEnded)
	must.Equal(p.TB, "the exit code", p.cmd.ProcessState.ExitCode(), code)
	p.hasSaid(texts...)
}

func (p *process) hasSaid(texts ...string) {
	p.Helper()
	for _, text := range texts {
		if !strings.Contains(p.output(), text) {
			p.Fatalf("it has not printed %q", text)
		}
	}
}

func (p *process) hasNotSaid(text string) {
	p.Helper()
	if strings.Contains(p.output(), text) {
		p.Fatalf("it has printed %q", text)
	}
}

// awaitRunning fails if the follower ends first.
func (p *process) awaitRunning(what string, done func() bool) {
	p.Helper()
	p.await(what, func() bool {
		if p.hasEnded() {
			p.Fatalf("the follower has ended before %s", what)
		}
		return done()
	})
}

func (s *stage) source() client.Source {
	found, _ := s.client.Source(s.Context(), source)
	return found
}

func (s *stage) position() client.LSN {
	return client.LSN(must.Get(pglogrepl.ParseLSN(s.texts(`SELECT pg_logical_emit_message(true, 'test', '')::text`)[0])))
}

func (p *process) catchUp() {
	p.Helper()
	position := p.position()
	p.awaitRunning("it has caught up", func() bool { found := p.source(); return found.LSN >= position && !found.Split })
}

func (s *stage) download(request client.ExportRequest) (client.Export, []byte, error) {
	export, err := s.client.CreateExport(s.Context(), request)
	if err != nil {
		return export, nil, err
	}
	var text bytes.Buffer
	err = s.client.Download(s.Context(), export, &text, client.DownloadOptions{})
	_ = s.client.DeleteExport(s.Context(), export.ID)
	return export, text.Bytes(), err
}

func (s *stage) lines(table string) []string {
	s.Helper()
	_, text, err := s.download(client.ExportRequest{Table: table})
	s.ok(err)
	return slices.Collect(strings.Lines(string(text)))
}

// normal sorts some objects, and the members of each.
func normal(objects []string) (sorted []string) {
	for _, object := range objects {
		var members map[string]any
		must.Do(json.Unmarshal([]byte(object), &members))
		sorted = append(sorted, string(must.Get(json.Marshal(members))))
	}
	slices.Sort(sorted)
	return sorted
}

func (s *stage) rowsOf(from string) []string {
	return s.texts("SELECT to_json(whole)::text FROM " + from + " whole")
}

func (s *stage) mustHave(table string, rows []string) {
	s.Helper()
	got, want := normal(s.lines(table)), normal(rows)
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			s.Fatalf("table %s has %.300s, and not %.300s", table, got[i], want[i])
		}
	}
	must.Equal(s.TB, "the rows of "+table, len(got), len(want))
}

// matches waits for the follower, and compares some tables of integers and texts with PostgreSQL's own JSON. Then "sources verify" must agree.
func (p *process) matches(tables ...string) {
	p.Helper()
	p.catchUp()
	for _, table := range tables {
		p.mustHave(table, p.rowsOf(table))
	}
	p.verify().exits(0, "equals PostgreSQL")
}

func (s *stage) verify() *process { return s.start("sources", "verify", source, s.url()) }

// tamper changes the cluster's rows as a follower would, but at the position that the source has.
func (s *stage) tamper(ops ...client.Op) {
	at := s.source()
	other := must.Get(s.client.Follow(s.Context(), client.SourceRequest{Name: source, Tables: at.Tables}))
	s.ok(other.Commit(s.Context(), client.LogPosition{LSN: at.LSN, Time: at.Time}, ops...))
}

func (s *stage) slots() []string {
	return s.texts(`SELECT slot_name::text FROM pg_replication_slots WHERE slot_name LIKE 'tidemark_bank%'`)
}

// stop ends a follower in good order, and waits until its slot is free.
func (p *process) stop() {
	p.Helper()
	p.signal(syscall.SIGTERM)
	p.exits(0)
	p.await("a free slot", func() bool { return len(p.texts(`SELECT '' FROM pg_replication_slots WHERE active`)) == 0 })
}
