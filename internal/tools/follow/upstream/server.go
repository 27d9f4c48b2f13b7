// Package upstream is the PostgreSQL side of a follower: the publication's tables, the slot, snapshots and the stream of changes.
//
// It changes nothing there but its own slots, and marks in the log that no publication sends. It holds a table's lock only while it reads that table.
package upstream

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/internal/format/pgcopy"
	"github.com/quarrytide/tidemark/internal/system/pgdial"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

const (
	closeTimeout = time.Second
	// silenceLimit is how long the server may take over what needs no lock and reads no table.
	silenceLimit = time.Minute
)

// These are some of PostgreSQL's error codes.
const (
	objectInUse     = "55006"
	undefinedObject = "42704"
)

// settings overrides what a role or a database may have set for people's sessions. It skips what a server is too old to have.
// Without row_security, a policy fails a query in place of hiding rows. The keepalives free the slots of a follower whose machine has vanished.
const settings = `SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
	('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('idle_session_timeout', '0'), ('idle_in_transaction_session_timeout', '0'),
	('default_transaction_isolation', 'read committed'), ('default_transaction_read_only', 'off'), ('row_security', 'off'), ('synchronous_commit', 'local'), ('jit', 'off'),
	('tcp_keepalives_idle', '30'), ('tcp_keepalives_interval', '10'), ('tcp_keepalives_count', '6')) AS s(name, wanted) USING (name)`

// LSN is a place in the server's log.
type LSN = changes.LSN

// UnfitError says what cannot be followed, and what to do about it. Trying again does not help.
type UnfitError struct{ error }

func (e UnfitError) Unwrap() error { return e.error }

// ErrStandby passes if the server is promoted.
var ErrStandby = errors.New("this server is a standby: follow its primary")

// Unfit returns an [UnfitError].
func Unfit(format string, args ...any) error { return UnfitError{fmt.Errorf(format, args...)} }

// NeedsPerson reports whether an error of this package will not pass by itself.
func NeedsPerson(err error) bool {
	_, unfit := errors.AsType[UnfitError](err)
	_, answered := errors.AsType[*pgconn.PgError](err)
	_, unconnected := errors.AsType[*pgconn.ConnectError](err)
	const diskFull, outOfMemory, lockNotAvailable, queryCanceled = "53100", "53200", "55P03", "57014"
	passing := pgdial.HasCode(err, pgdial.PassingCodes...) || pgdial.HasCode(err, objectInUse, diskFull, outOfMemory, lockNotAvailable, queryCanceled)
	return unfit || answered && !passing || unconnected && !pgdial.Unreachable(err) && !pgconn.Timeout(err)
}

// IsBadText reports whether the server has failed to send some text as UTF-8.
func IsBadText(err error) bool {
	const notInRepertoire, untranslatable = "22021", "22P05"
	return pgdial.HasCode(err, notInRepertoire, untranslatable)
}

// IsUnreadable reports whether a stream has failed at a row that it can never pass, as where its publication was gone for a while.
func IsUnreadable(err error) bool { return IsBadText(err) || pgdial.HasCode(err, undefinedObject) }

// Server says how to reach a database.
type Server struct{ config *pgx.ConnConfig }

// NewServer takes a URL as libpq does. It opens nothing yet, and its error has nothing of the URL.
func NewServer(location string) (*Server, error) {
	config, err := pgdial.Parse(location, "tidemark follow")
	if err != nil {
		return nil, err
	}
	own := pgcopy.TextSettings()
	maps.DeleteFunc(config.RuntimeParams, func(name, _ string) bool {
		return name == "replication" || slices.ContainsFunc(slices.Collect(maps.Keys(own)), func(setting string) bool { return strings.EqualFold(setting, name) })
	})
	maps.Copy(config.RuntimeParams, own)
	return &Server{config}, nil
}

// Conn is a connection for queries. It is not safe for concurrent use.
type Conn struct{ conn *pgx.Conn }

// Connect opens a connection.
func (s *Server) Connect(ctx context.Context) (*Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, s.config)
	if err != nil {
		return nil, err
	}
	c := &Conn{conn}
	if _, err = conn.Exec(ctx, settings); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close closes the connection, which may be broken.
func (c *Conn) Close() { closeConn(c.conn.PgConn()) }

func closeConn(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx)
}

// replicate opens a connection for the commands of replication.
func (s *Server) replicate(ctx context.Context) (*pgconn.PgConn, error) {
	config := s.config.Config.Copy()
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err = conn.Exec(ctx, settings).ReadAll(); err != nil {
		closeConn(conn)
		return nil, err
	}
	return conn, nil
}

// Check refuses a server that cannot be followed.
func (c *Conn) Check(ctx context.Context) error {
	var version int
	var level, standbys, application string
	var recovering bool
	const query = `SELECT current_setting('server_version_num')::int, current_setting('wal_level'), pg_is_in_recovery(),
		current_setting('synchronous_standby_names'), current_setting('application_name')`
	err := c.conn.QueryRow(ctx, query).Scan(&version, &level, &recovering, &standbys, &application)
	switch {
	case err != nil:
		return err
	case losesChanges(version):
		return Unfit("this is PostgreSQL %d.%d, whose logical decoding can lose changes: following needs 15.13, 16.9, 17.5, or a later release", version/10000, version%10000)
	case recovering:
		return UnfitError{ErrStandby}
	case level != "logical":
		return Unfit("wal_level is %s: run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL", level)
	case namesStandby(standbys, application):
		return Unfit("synchronous_standby_names (%s) would take the follower for a standby, so that commits would wait for it: list the real standbys by name", standbys)
	}
	return nil
}

// losesChanges reports whether a release is from before May 2025. Those decode with a stale catalog after a change that takes no strong lock,
// and so may send nothing more of a table that has joined a publication.
func losesChanges(version int) bool {
	const oldestMajor = 15
	firstSound := map[int]int{15: 13, 16: 9, 17: 5}
	major, minor := version/10000, version%10000
	return major < oldestMajor || minor < firstSound[major]
}

func namesStandby(list, application string) bool {
	names := strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(`,()"`, r) })
	return slices.ContainsFunc(names, func(name string) bool {
		name = strings.TrimFunc(name, unicode.IsSpace)
		return name == "*" || strings.EqualFold(name, application)
	})
}

// Mark returns a position that has every transaction which has been seen to commit, and the time after that.
// The log is on the disk up to there, so that no crash takes back what has been read, and the stream is sure to pass it.
func (c *Conn) Mark(ctx context.Context, text string) (at LSN, now time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	err := c.conn.QueryRow(ctx, `SELECT pg_logical_emit_message(true, $1, $2::text)::text, clock_timestamp()`, changes.MarkPrefix, text).Scan(&at, &now)
	return at, now, err
}

// Continues reports whether an earlier connection still reaches the same server, which has then neither restarted nor been put back since that was made.
func (c *Conn) Continues(ctx context.Context, earlier *Conn) bool {
	const query = `SELECT pg_postmaster_start_time()`
	var started, same time.Time
	if err := c.conn.QueryRow(ctx, query).Scan(&started); err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	err := earlier.conn.QueryRow(ctx, query).Scan(&same)
	return err == nil && same.Equal(started)
}

// Origin identifies a database and the history of its log.
type Origin struct {
	System   string
	Database string
	Timeline int32
	// DatabaseOID and Started, which is when the server did, are empty in a note of release 0.6.
	DatabaseOID string `json:",omitempty"`
	Started     string `json:",omitempty"`
}

func identify(ctx context.Context, conn *pgconn.PgConn) (_ Origin, end LSN, _ error) {
	system, err := pglogrepl.IdentifySystem(ctx, conn)
	if err != nil {
		return Origin{}, 0, err
	}
	results, err := conn.Exec(ctx, `SELECT oid, extract(epoch FROM pg_postmaster_start_time()) FROM pg_database WHERE datname = current_database()`).ReadAll()
	if err != nil {
		return Origin{}, 0, err
	}
	row := results[0].Rows[0]
	return Origin{system.SystemID, system.DBName, system.Timeline, string(row[0]), string(row[1])}, system.XLogPos, nil
}

// Identify returns the server's origin. If the log up to some position of an earlier origin is not part of its own, it also says why not.
func (s *Server) Identify(ctx context.Context, earlier Origin, upTo LSN) (_ Origin, differs string, _ error) {
	conn, err := s.replicate(ctx)
	if err != nil {
		return Origin{}, "", err
	}
	defer closeConn(conn)
	now, end, err := identify(ctx, conn)
	switch {
	case err != nil, earlier == Origin{}:
		return now, "", err
	case now.System != earlier.System:
		return now, fmt.Sprintf("this is another server than the one that was followed: its system identifier is %s, and not %s", now.System, earlier.System), nil
	case now.Database != earlier.Database:
		return now, fmt.Sprintf("this is the database %q, and %q was followed", now.Database, earlier.Database), nil
	case now.DatabaseOID != earlier.DatabaseOID && earlier.DatabaseOID != "":
		return now, fmt.Sprintf("another database than the one that was followed has the name %q", now.Database), nil
	case end < upTo:
		return now, fmt.Sprintf("the server has lost transactions that were followed: its log ends at %v, before %v", end, upTo), nil
	case now.Timeline == earlier.Timeline:
		return now, "", nil
	}
	var history pglogrepl.TimelineHistoryResult
	if now.Timeline > earlier.Timeline {
		history, err = pglogrepl.TimelineHistory(ctx, conn, now.Timeline)
	}
	if endOfTimeline(string(history.Content), earlier.Timeline) < upTo {
		differs = fmt.Sprintf("the server is on timeline %d, which does not have all that was followed on timeline %d", now.Timeline, earlier.Timeline)
	}
	return now, differs, err
}

// endOfTimeline reads a history file, and returns zero if that lacks the timeline.
func endOfTimeline(history string, timeline int32) LSN {
	for line := range strings.Lines(history) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == fmt.Sprint(timeline) {
			end, _ := pglogrepl.ParseLSN(fields[1])
			return end
		}
	}
	return 0
}
