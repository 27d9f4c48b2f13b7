package postgres

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/internal/system/filelock"
	"github.com/quarrytide/tidemark/internal/system/pgdial"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	closeTimeout = time.Second
	pingTimeout  = 10 * time.Second
	// lockClass is the first half of the advisory lock's key, "tdmk". The other is the schema's OID.
	lockClass = 0x74646d6b
)

// settings overrides what a role or a database may have set for people's sessions. It skips what a server is too old to have.
// The keepalives free the locks of a sync whose machine has vanished.
const settings = `SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
	('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('idle_session_timeout', '0'), ('idle_in_transaction_session_timeout', '0'),
	('default_transaction_isolation', 'read committed'), ('row_security', 'off'),
	('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'local')),
	('tcp_keepalives_idle', '30'), ('tcp_keepalives_interval', '10'), ('tcp_keepalives_count', '6')) AS s(name, wanted) USING (name)`

// These are some of PostgreSQL's error codes.
const (
	lockNotAvailable = "55P03"
	queryCanceled    = "57014"
)

// unfitCodes are the error codes, or their classes, of values, constraints, dependent objects, privileges, limits, replica identities and triggers.
var unfitCodes = []string{"0A", "22", "23", "27", "2B", "42", "54", "55000", "P0"}

func parseLocation(location string) (*pgx.ConnConfig, error) {
	config, err := pgdial.Parse(location, "tidemark sync")
	if err == nil {
		config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec // tables change under a prepared statement
	}
	return config, err
}

func (t *Target) connect(ctx context.Context) (err error) {
	t.conn, err = pgx.ConnectConfig(ctx, t.config)
	if pgdial.Unreachable(err) {
		return fmt.Errorf("%w: %w", mirror.ErrUnreachable, err)
	}
	return err
}

func (t *Target) disconnect() {
	if t.conn == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = t.conn.Close(ctx) // the connection may be broken
}

// Ping implements [mirror.Session].
func (t *Target) Ping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return t.conn.Ping(ctx)
}

// Lend implements [mirror.Target]. The command inherits the socket too, since the session's lock is the only one that other machines see.
func (t *Target) Lend() (end func(takeBack bool), _ error) {
	socket := t.conn.PgConn().Conn()
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn()
	}
	stop, err := filelock.Bequeath(socket.(syscall.Conn))
	if err != nil {
		return nil, err
	}
	endLoan, err := t.lock.Lend()
	if err != nil {
		stop()
		return nil, err
	}
	return func(takeBack bool) {
		stop()
		endLoan(takeBack)
		t.lent = !takeBack
	}, nil
}

// backend identifies a server's process.
type backend struct {
	pid   int32
	began time.Time
}

// keepOthersOut sets the session up, and takes an advisory lock that lasts as long as it does. No reader or writer waits for that.
func (t *Target) keepOthersOut(ctx context.Context) error {
	if err := t.exec(ctx, settings); err != nil {
		return err
	}
	// A killed sync's statement would otherwise run to its end. Servers before 14, or on Windows, refuse this.
	_ = t.exec(ctx, "SET client_connection_check_interval = '200ms'")
	// The server may not have noticed that this run's last connection has broken.
	const endLast = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1 AND backend_start = $2"
	_ = t.exec(ctx, endLast, t.backend.pid, t.backend.began) // if that is not allowed, the keepalives end it

	var schema *string
	var oid *int32
	const describe = `SELECT pid, backend_start, current_schema(), (SELECT oid::int4 FROM pg_namespace WHERE nspname = current_schema())
		FROM pg_stat_activity WHERE pid = pg_backend_pid()`
	var began *time.Time // hidden after SET ROLE
	if err := t.conn.QueryRow(ctx, describe).Scan(&t.backend.pid, &began, &schema, &oid); err != nil {
		return err
	} else if schema == nil {
		return fmt.Errorf("%w: no schema of the search path exists and may be used", mirror.ErrUnfit)
	} else if began != nil {
		t.backend.began = *began
	}
	t.schema = *schema
	err := t.exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = '3s'; SELECT pg_advisory_lock(%d, (%d)::int4)", lockClass, int64(*oid)))
	if pgdial.HasCode(err, lockNotAvailable) {
		return fmt.Errorf("%w, schema %q", mirror.ErrInUse, t.schema)
	}
	return err
}

// exec runs one statement with arguments, or several without.
func (t *Target) exec(ctx context.Context, sql string, args ...any) error {
	_, err := t.conn.Exec(ctx, sql, args...)
	return err
}

// explain tells the caller whether an error from the database may pass, or needs a person.
func (t *Target) explain(err error) error {
	refusal, answered := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil, errors.Is(err, mirror.ErrUnfit):
		return err
	case t.conn.IsClosed() || pgdial.HasCode(err, pgdial.PassingCodes...):
		return fmt.Errorf("%w: %w", mirror.ErrUnreachable, err)
	case answered && pgdial.HasCode(err, unfitCodes...):
		return fmt.Errorf("%w: %w %.1000s", mirror.ErrUnfit, err, strings.TrimSpace(refusal.Detail+" "+refusal.Where))
	}
	return err
}
