package bench

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// slice names what a partner is granted of each table. Slice n has the rows of the nth largest tenant, and every second one lacks a column.
type slice int

const whole slice = 0

func sliceOf(tenant int) slice { return slice(tenant + 1) }

func (s slice) includes(row slice) bool { return s == whole || s == row }

// view returns the ledger that renders the slice's columns.
func (s slice) view(t *table) *ledger.Ledger {
	if s != whole && s%2 == 0 {
		return t.narrow
	}
	return t.Ledger
}

// allow adds the slice of a table to what a key may take.
func (s slice) allow(key *client.Key, t *table) {
	if s == whole {
		key.Tables = append(key.Tables, t.name)
		return
	}
	tenant := json.RawMessage(strconv.Quote(ledger.TenantName(int(s) - 1)))
	grant := client.Grant{Table: t.name, Where: []client.Condition{{Column: ledger.TenantColumn, Op: "=", Value: tenant}}}
	if view := s.view(t); view != t.Ledger {
		for _, c := range view.Table(t.name).Columns {
			grant.Columns = append(grant.Columns, c.Name)
		}
	}
	key.Grants = append(key.Grants, grant)
}

// Copy is one partner's export of one table. Times count from the start of the load.
type Copy struct {
	Partner int    `json:"partner"`
	Table   uint8  `json:"table"` // from 0
	Slice   slice  `json:"slice,omitempty"`
	Link    string `json:"link,omitempty"`
	Format  string `json:"format"`
	Plain   bool   `json:"plain,omitempty"`
	S3      bool   `json:"s3,omitempty"`
	Slow    bool   `json:"slow,omitempty"`

	Asked     Number `json:"asked_s"`
	Created   Number `json:"created_s"`
	FirstByte Number `json:"first_byte_s"`
	Done      Number `json:"done_s"`

	Floor      base.Timestamp `json:"-"` // the newest that its worker had seen acknowledged when it asked
	SnapshotTS base.Timestamp `json:"snapshot_ts,string"`
	Rows       int64          `json:"rows"`  // as announced
	Bytes      int64          `json:"bytes"` // likewise; but for Parquet, of the NDJSON that its rows make
	PartBytes  int64          `json:"part_bytes,omitempty"`
	Received   *Digest        `json:"received,omitempty"`
	Unbroken   *Digest        `json:"unbroken,omitempty"`
	WireBytes  int64          `json:"wire_bytes"`
	Drops      int            `json:"drops"`
	Runs       int            `json:"runs,omitempty"` // of an outside command

	parts []string // their hashes, by which the worker's [partStore] has them

	Problem string `json:"problem,omitempty"` // empty if the copy is right
}

func (c *Copy) instant() instant {
	format, _ := base.ParseFormat(c.Format) // Parquet is checked as NDJSON
	return instant{c.SnapshotTS, format, c.Slice}
}

// check compares a copy that was made without error with the replay.
func (c *Copy) check(t truth) error {
	want, rows := t.digests[c.instant()].Digest, t.digests[c.instant()].rows
	switch {
	case c.SnapshotTS < c.Floor:
		return fmt.Errorf("its instant %d is before %d, which was acknowledged before it asked", c.SnapshotTS, c.Floor)
	case c.Received != nil && *c.Received != want:
		return fmt.Errorf("it has %v, but the replay at %d has %v", c.Received, c.SnapshotTS, want)
	case c.Unbroken != nil && *c.Unbroken != want:
		return fmt.Errorf("its unbroken download has %v, but the replay at %d has %v", c.Unbroken, c.SnapshotTS, want)
	case c.Rows != rows || c.Bytes != want.Bytes:
		return fmt.Errorf("it was announced as %d rows and %d bytes, but the replay has %d and %d", c.Rows, c.Bytes, rows, want.Bytes)
	}
	return nil
}

// wait is infinite for a copy that is not right.
func (c *Copy) wait() Number {
	if c.Problem != "" {
		return latency.Infinite
	}
	return c.Done - c.Asked
}
