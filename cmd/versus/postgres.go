//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

const (
	// PostgreSQL exports fastest, without harm to reads, with one export for each core at the lowest priority.
	postgresExports = 4
	lowestPriority  = 19
	// nobody is the user who runs the server if this program is run by root, because PostgreSQL refuses to run as root.
	nobody = 65534
)

// postgresSettings keep the table in memory, and checkpoints out of the measurements. Commits stay durable.
var postgresSettings = []string{
	"shared_buffers=4GB", "effective_cache_size=16GB", "maintenance_work_mem=1GB", "max_connections=200",
	"max_wal_size=8GB", "checkpoint_timeout=30min", "random_page_cost=1.1", "jit=off", "max_parallel_workers_per_gather=0",
	"listen_addresses=127.0.0.1", "unix_socket_directories=",
}

type postgres struct {
	cfg      *config
	table    *ledger.Ledger
	dir, url string
	server   *exec.Cmd
	exports  *semaphore.Weighted

	reads, writes *pgxpool.Pool // apart, so that no read waits for a writer's connection
}

func startPostgres(ctx context.Context, cfg *config, table *ledger.Ledger) (*postgres, error) {
	port := strconv.Itoa(cfg.port + 10*(1+cfg.exportNodes))
	p := &postgres{
		cfg: cfg, table: table, exports: semaphore.NewWeighted(postgresExports),
		dir: filepath.Join(cfg.dir, fmt.Sprint("postgres-", cfg.rows)),
		url: "postgres://versus@127.0.0.1:" + port + "/postgres?sslmode=disable",
	}
	if err := once(p.dir+".created", p.create); err != nil {
		return nil, err
	}
	var err error
	if p.reads, err = p.pool(ctx); err != nil {
		return nil, err
	}
	if p.writes, err = p.pool(ctx); err != nil {
		return nil, err
	}
	logFile, err := os.Create(p.dir + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p.server = p.command("postgres", "-D", p.dir, "-p", port)
	for _, setting := range postgresSettings {
		p.server.Args = append(p.server.Args, "-c", setting)
	}
	p.server.Stderr = logFile
	if err := p.server.Start(); err != nil {
		return nil, err
	}
	// Another server may have the port, and its tables are not ours to replace.
	for deadline := time.Now().Add(time.Minute); ; {
		var dir string
		if err = p.reads.QueryRow(ctx, "SHOW data_directory").Scan(&dir); err == nil && dir == p.dir {
			return p, nil
		}
		if err == nil || time.Now().After(deadline) || wait.For(ctx, 100*time.Millisecond) != nil {
			said, _ := os.ReadFile(logFile.Name())
			return nil, errors.Join(fmt.Errorf("PostgreSQL did not start on port %s: %s", port, said), err, p.stop())
		}
	}
}

func (p *postgres) create() error {
	err := os.MkdirAll(p.dir, 0o755)
	if err == nil && os.Geteuid() == 0 {
		err = os.Chown(p.dir, nobody, nobody)
	}
	if err == nil {
		_, err = output(p.command("initdb", "-D", p.dir, "-U", "versus", "-A", "trust", "-E", "UTF8", "--locale", "C"), (*exec.Cmd).Start)
	}
	return err
}

func (p *postgres) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.cfg.postgres, program), args...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Setpgid: true}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return cmd
}

func (p *postgres) pool(ctx context.Context) (*pgxpool.Pool, error) {
	cfg, err := pgxpool.ParseConfig(p.url)
	if err != nil {
		return nil, err
	}
	cfg.MaxConns, cfg.ShouldPing = inFlight, func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	return pgxpool.NewWithConfig(ctx, cfg)
}

func (p *postgres) String() string { return "PostgreSQL" }
func (p *postgres) pids() []int    { return []int{p.server.Process.Pid} }

// clean is always true: a copy leaves nothing behind but dead rows, which autovacuum removes in its own time.
func (p *postgres) clean(context.Context) (bool, error) { return true, nil }

func (p *postgres) stop() error {
	p.reads.Close()
	p.writes.Close()
	return errors.Join(p.server.Process.Signal(os.Interrupt), p.server.Wait())
}

func (p *postgres) load(ctx context.Context) error {
	err := once(p.dir+".loaded", func() error {
		log.Printf("loading %d rows into PostgreSQL", p.table.Rows)
		return p.writes.AcquireFunc(ctx, func(c *pgxpool.Conn) error {
			_, err := c.Exec(ctx, `DROP TABLE IF EXISTS ledger;
				CREATE TABLE ledger (id bigint, revision bigint, balance bigint, tenant text, currency text,
					status text, updated_at timestamp, reference uuid, memo text) WITH (fillfactor = 90)`)
			if err != nil {
				return err
			}
			rows := p.csv()
			defer rows.Close()
			if _, err := c.Conn().PgConn().CopyFrom(ctx, rows, "COPY ledger FROM STDIN (FORMAT csv)"); err != nil {
				return err
			}
			_, err = c.Exec(ctx, "ALTER TABLE ledger ADD PRIMARY KEY (id)")
			return err
		})
	})
	// Scanning brings the table into shared_buffers, as the first night otherwise would.
	for _, statement := range []string{
		"VACUUM (FREEZE, ANALYZE) ledger", "CHECKPOINT", "SELECT count(memo) FROM (SELECT memo FROM ledger ORDER BY id OFFSET 0) l",
	} {
		if err == nil {
			_, err = p.writes.Exec(ctx, statement)
		}
	}
	return err
}

func (p *postgres) csv() io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		out := bufio.NewWriterSize(w, 1<<20)
		var err error
		for n := int64(0); n < p.table.Rows && err == nil; n++ {
			_, err = out.Write(append(p.table.AppendLine(out.AvailableBuffer(), base.CSV, p.table.Row(p.table.ID(n), 0)), '\n'))
		}
		w.CloseWithError(out.Flush())
	}()
	return r
}

func (p *postgres) read(ctx context.Context, id int64) error {
	tag, err := p.reads.Exec(ctx, "SELECT * FROM ledger WHERE id = $1", id)
	if err == nil && tag.RowsAffected() != 1 {
		return fmt.Errorf("row %d is missing", id)
	}
	return err
}

// transfer takes one round trip: a batch is a transaction.
func (p *postgres) transfer(ctx context.Context, from, to, amount int64) error {
	const add = "UPDATE ledger SET balance = balance + $2 WHERE id = $1"
	var batch pgx.Batch
	batch.Queue(add, from, -amount)
	batch.Queue(add, to, amount)
	return p.writes.SendBatch(ctx, &batch).Close()
}

// plan skips the night for curl: psql does not compress, so that would be the rush again.
func (p *postgres) plan(n night) int {
	if n.plain {
		return 0
	}
	return min(n.copies, p.cfg.postgresCopies)
}

func copyStatement(format base.Format, where string) string {
	if format == base.CSV {
		return "COPY (SELECT * FROM ledger" + where + " ORDER BY id) TO STDOUT (FORMAT csv, HEADER)"
	}
	return "COPY (SELECT row_to_json(l) FROM ledger l" + where + " ORDER BY id) TO STDOUT"
}

func (p *postgres) copy(ctx context.Context, n night) error {
	if err := p.exports.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.exports.Release(1)
	psql := exec.CommandContext(ctx, filepath.Join(p.cfg.postgres, "psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", p.url)
	var complaints bytes.Buffer
	psql.Stderr = &complaints
	in, err := psql.StdinPipe()
	if err != nil {
		return err
	}
	out, err := psql.StdoutPipe()
	if err != nil {
		return err
	}
	if err := p.cfg.launcher.start(psql); err != nil {
		return err
	}
	ask := func(question string) (answer int, err error) {
		if _, err = fmt.Fprintln(in, question); err == nil {
			_, err = fmt.Fscanln(out, &answer)
		}
		return answer, err
	}
	var rows int
	backend, err := ask("SELECT pg_backend_pid();")
	if err == nil {
		err = demote(backend)
	}
	if err == nil {
		rows, err = ask(copyStatement(n.format, "") + ` \g /dev/null` + "\n" + `\echo :ROW_COUNT`)
	}
	if err = errors.Join(err, in.Close(), psql.Wait()); err != nil || int64(rows) != p.table.Rows {
		return errors.Join(fmt.Errorf("psql got %d of %d rows: %s", rows, p.table.Rows, &complaints), err)
	}
	return nil
}

// demote gives a backend the lowest priority. A backend leads a session of its own, and some
// kernels share time between sessions first, so the session is given the lowest priority too.
func demote(pid int) error {
	if err := syscall.Setpriority(syscall.PRIO_PROCESS, pid, lowestPriority); err != nil {
		return fmt.Errorf("lowering the priority of backend %d: %w", pid, err)
	}
	err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(strconv.Itoa(lowestPriority)), 0)
	if errors.Is(err, syscall.EAGAIN) { // only root may do it more than ten times a second
		time.Sleep(100 * time.Millisecond)
		return demote(pid)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

var errEnough = errors.New("one byte is enough")

type firstWrite struct{ at time.Time }

func (w *firstWrite) Write([]byte) (int, error) {
	w.at = time.Now()
	return 0, errEnough
}

// firstByte resumes from a key, but at a new instant, because a PostgreSQL snapshot ends with its connection.
func (p *postgres) firstByte(ctx context.Context, from float64) (instant, first time.Duration, err error) {
	asked := time.Now()
	c, err := pgx.Connect(ctx, p.url)
	if err != nil {
		return 0, 0, err
	}
	defer c.Close(ctx)
	var w firstWrite
	where := fmt.Sprintf(" WHERE id >= %d", p.table.ID(int64(from*float64(p.table.Rows))))
	if _, err := c.PgConn().CopyTo(ctx, &w, copyStatement(base.NDJSON, where)); !errors.Is(err, errEnough) {
		return 0, 0, errors.Join(errors.New("COPY sent nothing"), err)
	}
	return 0, w.at.Sub(asked), nil
}
