// Package postgres is the target of a sync that keeps tables in one schema of a PostgreSQL database.
//
// A night has three steps, and only the last has a transaction or locks a table against writers:
//
//  1. Each table's rows are read into a local file. They are the base of the download, and show whether anyone has altered them.
//  2. The exports are downloaded, and compared with those files.
//  3. One transaction writes the rows that differ, reads every table back, and commits if the hashes of its rows add up to its export's.
//
// So whatever has happened since step 1, only the export is committed. The same transaction records the copy, which tells a run
// that lost the answer to its commit what became of it. No table is ever truncated or rewritten, since an older snapshot would see it empty.
// New tables and columns get their names in a second transaction: see names.go.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/quarrytide/tidemark/internal/system/filelock"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// Options say how a database is written.
type Options struct {
	// Adopt lets a sync take over tables and columns that no sync has made.
	Adopt  bool
	Notify func(message string)
}

// Target is a [mirror.Target].
type Target struct {
	options Options
	config  *pgx.ConnConfig

	conn    *pgx.Conn
	backend backend // the last that served this run
	schema  string
	held    mirror.Copy
	workDir string        // ends with a slash
	lock    filelock.Lock // of that folder
	// lent says that a command may still be running, for which the session must last.
	lent bool
}

// New returns the target for a URL, as libpq takes it. It opens nothing yet.
func New(location string, options Options) (*Target, error) {
	config, err := parseLocation(location)
	return &Target{options: options, config: config}, err
}

// Format implements [mirror.Target].
func (t *Target) Format() string { return "ndjson" }

// Open implements [mirror.Target].
func (t *Target) Open(ctx context.Context) (_ mirror.Copy, memo mirror.Memo, err error) {
	t.disconnect()
	if err := t.connect(ctx); err != nil {
		return mirror.Copy{}, memo, err
	}
	if err = t.keepOthersOut(ctx); err == nil {
		t.held, memo, err = t.loadState(ctx)
	}
	if err == nil {
		err = t.claimWorkDir()
	}
	if err == nil {
		err = t.showNew(ctx)
	}
	if err != nil {
		defer t.disconnect()
		return mirror.Copy{}, memo, t.explain(err)
	}
	return t.held, memo, nil
}

// Intact implements [mirror.Target]. It reads every row, and leaves it to Take to say what is wrong.
// A copy without hashes has no slice either, so it is checked here only once its snapshot has ended, and its totals are all that is left.
func (t *Target) Intact(ctx context.Context) (bool, error) {
	plans, err := t.plan(ctx, t.held.Tables)
	if err != nil || slices.ContainsFunc(plans, func(p *plan) bool { return p.reshapes() || !p.recordsWanted() }) {
		return false, t.explain(err)
	}
	for _, p := range plans {
		err := t.check(ctx, p.layout, *p.found.last)
		if errors.Is(err, errOtherRows) {
			return false, nil
		} else if err != nil {
			return false, t.explain(err)
		}
	}
	return true, nil
}

// Settle implements [mirror.Target].
func (t *Target) Settle(context.Context, int) (env []string, _ error) {
	if err := os.RemoveAll(t.workDir); err != nil {
		t.options.Notify(fmt.Sprintf("some working files stay: %v", err))
	}
	return nil, nil
}

// Close implements [mirror.Target]. The server undoes whatever is unfinished.
func (t *Target) Close() error {
	t.lock.Release()
	if !t.lent {
		t.disconnect()
	}
	return nil
}
