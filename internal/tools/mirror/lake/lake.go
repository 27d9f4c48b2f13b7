// Package lake is the target of a sync that keeps Delta tables in a bucket. It needs no local disk.
//
//	TABLE/_delta_log/                      a commit for each copy, and a checkpoint for every tenth
//	TABLE/tidemark-VERSION-RANDOM.parquet  the rows of a span of keys
//	.sync/NUMBER.json                      the memo, the copy and the files that await a commit: see state.go
//	.sync/owed                             says that the command is owed, whatever the memo says
//
// A night first stores the files of all tables, which no reader sees, and then commits each table. Three rules keep a table whole, whoever else writes it:
//
//  1. A commit is created only if there is none of its version. It is built on the version before, and names all of an instant's files and no others.
//  2. A file's name has the version that it was written for, and no other commit may add it.
//  3. A file is removed only once that version exists, and the latest lacks the file. By the other rules, no later version can have it.
//
// So safety rests on no lock and no clock. model_test.go tries every order of several runs' steps.
package lake

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/system/filelock"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const tablesAtOnce = 8

// Options say how a bucket holds its tables.
type Options struct {
	// Adopt lets a copy take the place of a table that no sync has made.
	Adopt  bool
	Notify func(message string)
	// FileBytes, if set, is about how much NDJSON one file has.
	FileBytes int64
}

// Target is a [mirror.Target].
type Target struct {
	options  Options
	location string
	run      string // tells this process's records from others'

	bucket *bucket.Bucket
	lock   filelock.Lock
	// lent says that a command has been run on the target.
	lent bool

	number int64 // of this run's record; 0 before it has one

	mu      sync.Mutex // guards the next two while tables are fetched
	state   state
	changes int64 // counts those of the state

	recording sync.Mutex // is held while the record is written
	recorded  int64      // how many changes that has
}

// New returns the target for s3://bucket/prefix. It opens nothing yet.
func New(location string, options Options) *Target {
	return &Target{options: options, location: location, run: rand.Text()}
}

// Format implements [mirror.Target].
func (t *Target) Format() string { return "ndjson" }

// Open implements [mirror.Target].
func (t *Target) Open(ctx context.Context) (_ mirror.Copy, _ mirror.Memo, err error) {
	if t.bucket == nil {
		if t.bucket, err = bucket.Open(ctx, t.location); err != nil {
			return mirror.Copy{}, mirror.Memo{}, explain(err)
		}
	}
	if err := t.lockLocally(); err != nil {
		return mirror.Copy{}, mirror.Memo{}, err
	}
	err = t.oweIfTakenOver(ctx, t.claim(ctx))
	if err == nil {
		err = t.takeUpDebt(ctx)
	}
	return t.state.Copy, t.state.Memo, explain(err)
}

// Note implements [mirror.Target].
func (t *Target) Note(ctx context.Context, memo mirror.Memo) error {
	err := t.record(ctx, func(s *state) { s.Memo = memo })
	return explain(t.oweIfTakenOver(ctx, err))
}

// Intact implements [mirror.Target]. It leaves it to Take to say what is wrong.
func (t *Target) Intact(ctx context.Context) (bool, error) {
	held := t.state.Copy
	tables, err := t.inspectAll(ctx, held)
	for i := 0; err == nil && i < len(tables); i++ {
		if !tables[i].holds(held.SnapshotTS, held.Tables[i]) {
			return false, nil
		}
	}
	return err == nil, explain(err)
}

// inspectAll finds out what the bucket has under the names of a copy's tables.
func (t *Target) inspectAll(ctx context.Context, c mirror.Copy) ([]*table, error) {
	tables := make([]*table, len(c.Tables))
	return tables, eachTable(ctx, c, func(ctx context.Context, i int) (err error) {
		tables[i], err = inspect(ctx, t.bucket, c.Tables[i].Table)
		return err
	})
}

// eachTable does something for several of a copy's tables at once, until that fails.
func eachTable(ctx context.Context, c mirror.Copy, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for i := range c.Tables {
		group.Go(func() error {
			if err := do(ctx, i); err != nil {
				return fmt.Errorf("table %q: %w", c.Tables[i].Table, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Lend implements [mirror.Target].
func (t *Target) Lend() (end func(takeBack bool), _ error) {
	t.lent = true
	return t.lock.Lend()
}

// Close implements [mirror.Target].
func (t *Target) Close() error {
	t.lock.Release()
	return nil
}

// explain gives a bucket's error the meaning that it has for a sync.
func explain(err error) error {
	switch {
	case errors.Is(err, bucket.ErrUnavailable), errors.Is(err, bucket.ErrChanged):
		return fmt.Errorf("%w: %w", mirror.ErrUnreachable, err)
	case errors.Is(err, bucket.ErrUnconditional), errors.Is(err, errDamaged):
		return fmt.Errorf("%w: %w", mirror.ErrUnfit, err)
	}
	return err
}
