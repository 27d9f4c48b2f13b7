package lake

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/quarrytide/tidemark/internal/format/deltalog"
)

// Settle implements [mirror.Target]. What it fails to do costs only space and readers' time, and the next run tries again.
func (t *Target) Settle(ctx context.Context) (env []string, _ error) {
	err := t.tidy(ctx)
	if errors.Is(err, errTakenOver) {
		return nil, err
	} else if err != nil {
		t.options.Notify(fmt.Sprintf("the copy is in place, but tidying up has failed: %v", err))
	}
	return []string{"TIDEMARK_COPY=" + t.bucket.URL("")}, context.Cause(ctx)
}

func (t *Target) tidy(ctx context.Context) error {
	held := t.state.Copy
	tables := make([]*table, len(held.Tables))
	err := eachTable(ctx, held, func(ctx context.Context, i int) (err error) {
		tables[i], err = readTable(ctx, t.bucket, held.Tables[i].Table)
		return err
	})
	if err != nil {
		return err
	}
	// The claim is checked after the listings, so that none has a file of a later run's. That matters only if someone has removed a table, whose versions then begin again.
	earlier, err := t.checkClaim(ctx)
	if err != nil {
		return err
	}
	failures := make([]error, len(tables)) // one table's must not hold the others back
	_ = eachTable(ctx, held, func(ctx context.Context, i int) error {
		if tab := tables[i]; tab.isOurs() && tab.altered == nil && tab.CheckWritable() == nil {
			failures[i] = errors.Join(tab.shorten(ctx), tab.prune(ctx, t.options.Keep))
		}
		return nil
	})
	err = errors.Join(append(failures, t.bucket.Delete(ctx, earlier...))...)
	if !t.state.Stopped {
		return err
	}
	for _, tab := range tables {
		if failure := tab.folder.AbortUploads(ctx, filePrefix, time.Now().AddDate(1, 0, 0)); failure != nil { // whatever the store's clock says
			err = errors.Join(err, failure)
			break
		}
	}
	return errors.Join(err, t.record(ctx, func(s *state) { s.Stopped = false }))
}

// isSpent reports whether no version from the latest on can have a file. See the package's rules.
func isSpent(writtenFor, latest int64, inLatest bool) bool { return writtenFor <= latest && !inLatest }

// prune removes the files that none of the last few copies has.
func (t *table) prune(ctx context.Context, keep int) error {
	spent := map[string]bool{}
	for name := range t.stored {
		version, _ := versionOf(name)
		if _, live := t.Files[name]; isSpent(version, t.Version, live) {
			spent[name] = true
		}
	}
	for version, copies := t.Version, 1; copies < keep && version > 0 && len(spent) > 0; version-- {
		actions, err := t.read(ctx, deltalog.CommitName(version), deltalog.DecodeCommit)
		if errors.Is(err, fs.ErrNotExist) { // nothing then says which copies have the files, so they stay until enough copies follow the gap
			return nil
		} else if err != nil {
			return err
		}
		for _, a := range actions {
			if a.Remove != nil {
				delete(spent, a.Remove.Path)
			} else if isSyncCommit(a) {
				copies++
			}
		}
	}
	var names []string
	for name := range spent {
		names = append(names, name)
	}
	return t.folder.Delete(ctx, names...)
}
