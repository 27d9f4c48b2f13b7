package upstream

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/quarrytide/tidemark/internal/system/pgdial"
)

const slotSuffixBytes = 8

var notInSlotName = regexp.MustCompile(`[^a-z0-9_]`)

// NewSlotName returns a name that no other slot has, even for a source of the same name in another cluster.
func NewSlotName(source string) string {
	return slotPrefix(source) + strings.ToLower(rand.Text()[:slotSuffixBytes])
}

func slotPrefix(source string) string {
	return fmt.Sprintf("tidemark_%.40s_", notInSlotName.ReplaceAllString(strings.ToLower(source), "_"))
}

// IdleSlots lists the slots that were made for a source of some name, and that nothing reads.
func (c *Conn) IdleSlots(ctx context.Context, source string) ([]string, error) {
	const query = `SELECT slot_name::text FROM pg_replication_slots WHERE NOT active AND left(slot_name, -$2::int) = $1`
	return collect[string](ctx, c, query, slotPrefix(source), slotSuffixBytes)
}

// Slot describes a replication slot.
type Slot struct {
	Exists bool
	// Lost says that the server has removed some of the log that it needs.
	Lost bool
	// Confirmed is the position before which it will never send a transaction again.
	Confirmed LSN
	// HeldBytes is how much of the log it keeps on the server's disk.
	HeldBytes int64
}

// Slot describes a slot of this database.
func (c *Conn) Slot(ctx context.Context, name string) (s Slot, _ error) {
	const query = `SELECT true, wal_status = 'lost' OR restart_lsn IS NULL, coalesce(confirmed_flush_lsn, '0/0')::text,
		coalesce(pg_current_wal_lsn() - restart_lsn, 0)::int8
		FROM pg_replication_slots WHERE slot_name = $1 AND database = current_database() AND plugin = 'pgoutput'`
	err := c.conn.QueryRow(ctx, query, name).Scan(&s.Exists, &s.Lost, &s.Confirmed, &s.HeldBytes)
	if errors.Is(err, pgx.ErrNoRows) {
		return s, nil
	}
	return s, err
}

// FreeSlot ends the connection that uses a slot, which may be that of a follower whose machine hangs.
func (c *Conn) FreeSlot(ctx context.Context, name string) {
	// If that is not allowed, wal_sender_timeout ends it.
	_, _ = c.conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid, 2000) FROM pg_replication_slots WHERE slot_name = $1 AND active`, name)
}

// DropSlot drops a slot, if it exists.
func (c *Conn) DropSlot(ctx context.Context, name string) error {
	c.FreeSlot(ctx, name)
	_, err := c.conn.Exec(ctx, `SELECT pg_drop_replication_slot($1)`, name)
	if pgdial.HasCode(err, undefinedObject) {
		return nil
	}
	return err
}

// CreateSlot waits for the transactions that are writing, and returns the position from which the new slot sends.
func (c *Conn) CreateSlot(ctx context.Context, name string) (start LSN, _ error) {
	err := c.conn.QueryRow(ctx, `SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'pgoutput')`, name).Scan(&start)
	return start, err
}

// Snapshot is the database at a position. It rests on a temporary slot, which is the only way to get the two together.
type Snapshot struct {
	Position LSN

	server     *Server
	conn       *pgconn.PgConn // must be left idle
	slot, name string
}

// Snapshot waits for the transactions that are writing.
func (s *Server) Snapshot(ctx context.Context) (*Snapshot, error) {
	conn, err := s.replicate(ctx)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{server: s, conn: conn, slot: NewSlotName("snapshot")}
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "EXPORT_SNAPSHOT"}
	made, err := pglogrepl.CreateReplicationSlot(ctx, conn, snapshot.slot, "pgoutput", options)
	if err == nil {
		snapshot.name = made.SnapshotName
		snapshot.Position, err = pglogrepl.ParseLSN(made.ConsistentPoint)
	}
	if err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// Close ends the snapshot, but not the connections that are in it.
func (s *Snapshot) Close() { closeConn(s.conn) }

// Connect returns a connection that sees the snapshot.
func (s *Snapshot) Connect(ctx context.Context) (*Conn, error) {
	c, err := s.server.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err = c.conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+quoteText(s.name)); err != nil {
		c.Close()
		return nil, fmt.Errorf("the snapshot has ended: %s", err.Error()) // which passes, whatever the code
	}
	return c, nil
}

// quoteText is for the commands of replication, in which a backslash is always plain, and for text that has none.
func quoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
