package postgres

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	connectTimeout, closeTimeout = 20 * time.Second, time.Second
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

// Each of these has some error codes, or their classes.
var (
	// passingCodes are of broken connections, deadlocks, too many connections, and a server that is stopping or starting.
	passingCodes = []string{"08", "40", "53300", "57P01", "57P02", "57P03", "57P05"}
	// unfitCodes are of values, constraints, dependent objects, privileges, limits, replica identities and triggers.
	unfitCodes = []string{"0A", "22", "23", "27", "2B", "42", "54", "55000", "P0"}
)

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(refusal.Code, code) })
}

// parseLocation returns errors that have nothing of the URL, since a password may be anywhere in a malformed one.
func parseLocation(location string) (*pgx.ConnConfig, error) {
	const advice = "write it as postgres://USER@HOST:PORT/DATABASE?sslmode=verify-full, with such characters as @, / and # percent-encoded"
	_, rest, _ := strings.Cut(location, "://")
	// Such an @ may end a password that has one of these characters, and whose parts would be printed as a port and a database.
	if end := strings.IndexAny(rest, "/?#"); end >= 0 && strings.Contains(rest[end:], "@") {
		return nil, errors.New("the URL of PostgreSQL has an @ after its host: " + advice)
	}
	config, err := pgx.ParseConfig(location)
	if err != nil {
		return nil, errors.New("the URL of PostgreSQL cannot be read, or names a file that cannot: " + advice)
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	if config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = "tidemark sync"
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec // tables change under a prepared statement
	return config, nil
}

func (t *Target) connect(ctx context.Context) (err error) {
	t.conn, err = pgx.ConnectConfig(ctx, t.config)
	_, answered := errors.AsType[*pgconn.PgError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, ofNetwork := errors.AsType[net.Error](err)
	if hasCode(err, passingCodes...) || !answered && !untrusted && (ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
		return fmt.Errorf("%w: %w", mirror.ErrUnreachable, err)
	}
	return err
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
	if hasCode(err, lockNotAvailable) {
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
	case t.conn.IsClosed() || hasCode(err, passingCodes...):
		return fmt.Errorf("%w: %w", mirror.ErrUnreachable, err)
	case answered && hasCode(err, unfitCodes...):
		return fmt.Errorf("%w: %w %.1000s", mirror.ErrUnfit, err, strings.TrimSpace(refusal.Detail+" "+refusal.Where))
	}
	return err
}
