package upstream

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// Probe is what one look at the server has shown. The stream says nothing of changes to tables' definitions, so only this finds them.
type Probe struct {
	// Logged is where the log ended at some moment from Time to Until. So it has every transaction that had committed by Time, and none that did after Until.
	Logged      LSN
	Time, Until time.Time
	// Flushed is how much of the log was on the disk, which is all that the stream can send.
	Flushed LSN
	// Fingerprint is read after Flushed. It changes whenever the publication's description may have, and at some other times.
	Fingerprint string

	nextXID uint64
	running []uint64
}

// Sees reports whether the fingerprint, and every later query, has a committed transaction. The stream can send one a moment before that.
func (p *Probe) Sees(xid uint32) bool {
	return int32(xid-uint32(p.nextXID)) < 0 && !slices.ContainsFunc(p.running, func(running uint64) bool { return uint32(running) == xid })
}

// OldestUnseen returns a transaction before which it sees all.
func (p *Probe) OldestUnseen() uint32 {
	return uint32(slices.Min(append([]uint64{p.nextXID}, p.running...)))
}

const positionQuery = `SELECT statement_timestamp(), pg_current_wal_insert_lsn()::text, clock_timestamp(), pg_current_wal_flush_lsn()::text`

// The fingerprint sums the transactions that last wrote some rows of the catalog, so it also shows a change that was undone. It takes no lock on a user's table.
const fingerprintQuery = `SELECT pg_snapshot_xmax(s)::text::int8, ARRAY(SELECT pg_snapshot_xip(s)::text::int8),
	(SELECT count(*) || ' ' || coalesce(sum(hashoidextended(id, hashoidextended(xmin::text::oid, 0))), 0) FROM (
		SELECT oid, xmin FROM pg_publication
		UNION ALL SELECT oid, xmin FROM pg_publication_rel
		UNION ALL SELECT oid, xmin FROM pg_publication_namespace
		UNION ALL SELECT oid, xmin FROM pg_namespace
		UNION ALL SELECT oid, xmin FROM pg_enum
		UNION ALL SELECT oid, xmin FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
		UNION ALL SELECT attrelid, xmin FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0
		UNION ALL SELECT inhrelid, xmin FROM pg_inherits WHERE inhrelid = ANY ($1)
		UNION ALL SELECT indexrelid, xmin FROM pg_index WHERE indrelid = ANY ($1)) AS catalog(id, xmin))
	FROM pg_current_snapshot() s`

// Probe looks at the server. Two fingerprints can be compared only if they are of the same relations.
func (c *Conn) Probe(ctx context.Context, relations []uint32) (p Probe, _ error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var batch pgx.Batch
	batch.Queue(positionQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&p.Time, &p.Logged, &p.Until, &p.Flushed) })
	batch.Queue(fingerprintQuery, relations).QueryRow(func(row pgx.Row) error { return row.Scan(&p.nextXID, &p.running, &p.Fingerprint) })
	err := c.conn.SendBatch(ctx, &batch).Close()
	return p, err
}

// Straddle waits for a time that is near, and returns where the log ended just before and just after that. The first is zero if it has come too late.
func (c *Conn) Straddle(ctx context.Context, at time.Time) (before, after LSN, _ error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	const query = `WITH RECURSIVE readings(since, logged, until) AS (
			SELECT clock_timestamp(), pg_current_wal_insert_lsn(), clock_timestamp() FROM pg_sleep_until($1::timestamptz - interval '20 ms')
			UNION ALL SELECT clock_timestamp(), pg_current_wal_insert_lsn(), clock_timestamp() FROM readings WHERE since <= $1)
		SELECT coalesce(max(logged) FILTER (WHERE until <= $1), '0/0')::text, max(logged)::text FROM readings`
	err := c.conn.QueryRow(ctx, query, at).Scan(&before, &after)
	return before, after, err
}
