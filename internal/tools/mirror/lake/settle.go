package lake

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/format/deltalog"
)

// Settle implements [mirror.Target]. What it fails to do costs only space and readers' time, and the next run tries again.
func (t *Target) Settle(ctx context.Context, keep int) (env []string, _ error) {
	err := t.tidy(ctx, keep)
	if errors.Is(err, errTakenOver) {
		return nil, err
	} else if err != nil {
		t.options.Notify(fmt.Sprintf("the copy is in place, but tidying up has failed: %v", err))
	}
	return []string{"TIDEMARK_COPY=" + t.bucket.URL("")}, context.Cause(ctx)
}

func (t *Target) tidy(ctx context.Context, keep int) error {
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
			failures[i] = errors.Join(tab.shorten(ctx), tab.prune(ctx, keep))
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

// HasMoreThan implements [mirror.Keeper].
func (t *Target) HasMoreThan(ctx context.Context, copies int, tables []string) (bool, error) {
	names := slices.Clone(tables)
	for _, held := range t.state.Copy.Tables {
		names = append(names, held.Table)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		var needless []string
		tab, err := readTable(ctx, t.bucket, name)
		if err == nil {
			needless, err = tab.needless(ctx, copies)
		}
		if len(needless) > 0 || errors.Is(err, errDamaged) {
			return true, nil
		} else if err != nil {
			return false, explain(err)
		}
	}
	return false, nil
}

func (t *table) prune(ctx context.Context, keep int) error {
	names, err := t.needless(ctx, keep)
	if err != nil {
		return err
	}
	return t.folder.Delete(ctx, names...)
}

// needless returns the files that none of the last few copies has.
func (t *table) needless(ctx context.Context, keep int) ([]string, error) {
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
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, a := range actions {
			if a.Remove != nil {
				delete(spent, a.Remove.Path)
			} else if isSyncCommit(a) {
				copies++
			}
		}
	}
	return slices.Collect(maps.Keys(spent)), nil
}
