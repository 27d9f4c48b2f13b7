package lake

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/format/deltalog"
	"github.com/quarrytide/tidemark/internal/system/bucket"
)

const (
	// Both are the defaults of Delta's own writer.
	checkpointEvery = 10
	tombstoneLife   = 7 * 24 * time.Hour

	commitsAtOnce = 16
)

var errDamaged = errors.New("is damaged")

// log is a table's, at its latest version.
type log struct {
	*deltalog.Snapshot
	folder *bucket.Bucket
	// checkpoint is the version at which readers begin.
	checkpoint int64
	// misleads says that readers would begin at a checkpoint that is missing or damaged.
	misleads bool
}

// readLog reads no more of it than readers do, unless that fails.
func readLog(ctx context.Context, folder *bucket.Bucket) (*log, error) {
	text, err := folder.Get(ctx, deltalog.LastCheckpoint)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hint := deltalog.Hint(text)
	l := &log{folder: folder, checkpoint: hint, misleads: err == nil && hint == 0}
	err = l.readFrom(ctx, hint)
	if hint > 0 && (errors.Is(err, errDamaged) || err == nil && l.Version < 0) {
		l.misleads = true
		err = l.readFrom(ctx, 0)
	}
	return l, err
}

// readFrom looks only at the log's files from some version on.
func (l *log) readFrom(ctx context.Context, version int64) error {
	objects, err := l.folder.ListAfter(ctx, deltalog.Folder, deltalog.Stem(version))
	if err != nil {
		return err
	}
	names := make([]string, len(objects))
	for i, o := range objects {
		names[i] = o.Name
	}
	latest, starts := deltalog.Survey(names)
	err = fmt.Errorf("%s %w: a version before %d is missing", l.folder.URL(deltalog.Folder), errDamaged, latest)
	for _, start := range starts {
		if err = l.replay(ctx, start, latest); !errors.Is(err, errDamaged) {
			break
		}
		l.misleads = true
	}
	return err
}

func (l *log) replay(ctx context.Context, start deltalog.Start, latest int64) error {
	l.Snapshot = deltalog.NewSnapshot()
	for _, name := range start.Parts {
		actions, err := l.read(ctx, name, deltalog.DecodeCheckpoint)
		if err != nil {
			return err
		}
		l.Apply(start.Version, actions)
	}
	commits := make([][]deltalog.Action, latest-start.Version)
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(commitsAtOnce)
	for i := range commits {
		group.Go(func() (err error) {
			commits[i], err = l.read(reading, deltalog.CommitName(start.Version+1+int64(i)), deltalog.DecodeCommit)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, actions := range commits {
		l.Apply(l.Version+1, actions)
	}
	return nil
}

func (l *log) read(ctx context.Context, name string, decode func([]byte) ([]deltalog.Action, error)) ([]deltalog.Action, error) {
	text, err := l.folder.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	actions, err := decode(text)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %s", l.folder.URL(name), errDamaged, err.Error())
	}
	return actions, nil
}

// commit adds the next version. The error wraps [fs.ErrExist] if someone else has.
func (l *log) commit(ctx context.Context, actions []deltalog.Action) error {
	text, err := deltalog.EncodeCommit(actions)
	if err == nil {
		err = l.folder.Create(ctx, deltalog.CommitName(l.Version+1), text)
	}
	if err == nil {
		l.Apply(l.Version+1, actions)
	}
	return err
}

// shorten writes a checkpoint if one is due.
func (l *log) shorten(ctx context.Context) error {
	if !l.misleads && l.Version-l.checkpoint < checkpointEvery {
		return nil
	}
	file, last, err := l.Checkpoint(time.Now().Add(-tombstoneLife).UnixMilli())
	if err == nil {
		err = l.folder.Put(ctx, deltalog.CheckpointName(l.Version), file)
	}
	if err == nil {
		err = l.folder.Put(ctx, deltalog.LastCheckpoint, last)
	}
	return err
}
