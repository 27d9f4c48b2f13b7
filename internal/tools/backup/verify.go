package backup

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// filesAtOnce keeps every core at work, and hides a bucket's round trips.
func filesAtOnce() int { return max(runtime.GOMAXPROCS(0), 32) }

// Verify checks every byte of a backup, with no cluster. The summary is of its last instant.
func Verify(ctx context.Context, location string, ids Identities) (Summary, error) {
	s, err := openStore(ctx, location)
	if err != nil {
		return Summary{}, err
	}
	m, err := readManifest(ctx, s)
	if err == nil {
		ids, err = ids.opening(m.Recipients, s.URL(""))
	}
	if err != nil {
		return Summary{}, err
	}
	if m.Continuous != nil {
		return journal{s, m.Continuous.ID}.verify(ctx, ids)
	}
	keys, err := m.readKeys(ctx, s, ids)
	if err != nil {
		return Summary{}, err
	}
	summary := m.summary(true)
	summary.Withheld = keys.Withheld
	var parts []TablePart
	for _, t := range m.Tables {
		parts = append(parts, t.Parts...)
	}
	return summary, each(ctx, parts, func(ctx context.Context, p *TablePart) error { return p.check(ctx, s, ids) })
}

// each does something to several items at once, until that fails.
func each[T any](ctx context.Context, items []T, do func(context.Context, *T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce())
	for i := 0; i < len(items) && running.Err() == nil; i++ {
		group.Go(func() error { return do(running, &items[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
