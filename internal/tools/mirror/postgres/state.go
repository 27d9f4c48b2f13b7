package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// A sync keeps two tables of its own beside the copies, so that they share transactions, dumps and restores.
const (
	// syncTable has one row: the last copy, and the memo.
	syncTable = "_tidemark_sync"
	// madeTable has a row for each table that a sync has made or adopted. A regclass follows a table through a dump, and is not that of a later table of its name.
	madeTable = "_tidemark_tables"

	createState = `CREATE TABLE IF NOT EXISTS %[1]s (one boolean PRIMARY KEY DEFAULT true CHECK (one), copy bytea NOT NULL DEFAULT '{}', memo bytea NOT NULL DEFAULT '{}');
		CREATE TABLE IF NOT EXISTS %[2]s (name text PRIMARY KEY, relation regclass NOT NULL, snapshot text, snapshot_ts numeric NOT NULL, snapshot_time timestamptz NOT NULL,
			rows bigint NOT NULL, checksum text NOT NULL, description bytea NOT NULL)`
)

// contents is the description that madeTable has of a table.
type contents struct {
	mirror.Table
	// Hashes is the [digest.Sum] of its export's rows. Releases up to 0.6 recorded none.
	Hashes string `json:"row_hashes,omitempty"`
}

// qualified returns the SQL for a table in the target's schema.
func (t *Target) qualified(name string) string { return pgx.Identifier{t.schema, name}.Sanitize() }

func (t *Target) loadState(ctx context.Context) (held mirror.Copy, memo mirror.Memo, err error) {
	state, made := t.qualified(syncTable), t.qualified(madeTable)
	var exist bool // creating them needs a privilege even if they do
	err = t.conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL AND to_regclass($2) IS NOT NULL", state, made).Scan(&exist)
	if err == nil && !exist {
		err = t.exec(ctx, fmt.Sprintf(createState, state, made))
	}
	if err == nil {
		err = t.exec(ctx, "INSERT INTO "+state+" DEFAULT VALUES ON CONFLICT DO NOTHING")
	}
	var copyText, memoText []byte
	if err == nil {
		err = t.conn.QueryRow(ctx, "SELECT copy, memo FROM "+state).Scan(&copyText, &memoText)
	}
	if json.Unmarshal(copyText, &held) != nil {
		held = mirror.Copy{}
	}
	if json.Unmarshal(memoText, &memo) != nil {
		memo = mirror.Memo{ThenAfter: new("")} // the command may have been owed
	}
	return held, memo, err
}

// Note implements [mirror.Target].
func (t *Target) Note(ctx context.Context, memo mirror.Memo) error {
	return t.explain(t.store(ctx, "memo", memo))
}

func (t *Target) store(ctx context.Context, column string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.exec(ctx, "UPDATE "+t.qualified(syncTable)+" SET "+column+" = $1", text)
}

// record notes, in the open transaction, that the tables hold a copy.
func (t *Target) record(ctx context.Context, c mirror.Copy, works []*work) error {
	for _, p := range works {
		description, err := json.Marshal(p.contents())
		if err == nil {
			err = t.exec(ctx, "DELETE FROM "+t.qualified(madeTable)+" WHERE name = $1 OR relation = $2::text::regclass", p.want.Table, p.relation)
		}
		if err == nil {
			err = t.exec(ctx, "INSERT INTO "+t.qualified(madeTable)+" VALUES ($1, $2::text::regclass, nullif($3, ''), $4::text::numeric, $5, $6, $7, $8)",
				p.want.Table, p.relation, c.Snapshot, c.SnapshotTS.String(), c.SnapshotTime, p.want.Rows, p.want.Checksum, description)
		}
		if err != nil {
			return err
		}
	}
	return t.store(ctx, "copy", c)
}

// claimWorkDir keeps this run from the files and the command of one that has lost its connection, and so its session's lock.
func (t *Target) claimWorkDir() (err error) {
	t.workDir, err = workDirOf(t.config, t.schema)
	if err != nil {
		return err
	}
	taken := t.lock.Take(filepath.Clean(t.workDir) + ".lock")
	if !taken {
		return fmt.Errorf("%w, and has its files in %s", mirror.ErrInUse, t.workDir)
	}
	return nil
}

// workDirOf makes the private folder in which a target's unfinished downloads outlast a kill.
func workDirOf(config *pgx.ConnConfig, schema string) (string, error) {
	target := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q", config.Host, config.Port, config.Database, schema))
	parent, err := os.UserCacheDir()
	if err == nil {
		parent = filepath.Join(parent, "tidemark")
		err = os.MkdirAll(parent, 0o700)
	}
	if err != nil { // a service's account may have no home
		parent = filepath.Join(os.TempDir(), fmt.Sprint("tidemark-", os.Getuid()))
		_ = os.Mkdir(parent, 0o700) // it is checked below
		if info, err := os.Lstat(parent); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
			return "", fmt.Errorf("there is no cache folder for working files, and %s is no folder of this user's", parent)
		}
	}
	dir := fmt.Sprintf("%s/sync-%x/", parent, target[:8])
	return dir, os.MkdirAll(dir, 0o700)
}
