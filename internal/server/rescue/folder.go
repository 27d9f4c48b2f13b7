package rescue

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"path/filepath"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

const segmentBytes, cacheBytes = 64 << 20, 64 << 20

// Folder is [Write] for every replica of a stopped node's folder, or of data that a node has set aside. It calls done after each,
// and after each file of the discarded entries that the node had yet to write out.
func Folder(ctx context.Context, files vfs.FS, from, to string, done func(Replica)) error {
	data := filepath.Clean(from)
	if _, err := files.Stat(files.PathJoin(data, "data")); err == nil {
		data = files.PathJoin(data, "data")
	}
	if _, err := files.Stat(files.PathJoin(data, "store")); err != nil {
		return fmt.Errorf("%s is neither a node's folder nor one of its outgrown-* folders: %w", from, err)
	}
	if files.PathBase(data) == "data" {
		locked, err := folder.Open(files, files.PathDir(data))
		if err != nil {
			return err
		}
		defer locked.Close()
	}
	ended := make(chan error, 1)
	end := func(err error) { // the first call counts
		select {
		case ended <- err:
		default:
		}
	}
	go func() {
		end(reader{files, data, func(err error) { end(err); runtime.Goexit() }}.writeAll(ctx, to, done))
	}()
	return <-ended
}

// reader reads the data of one store.
type reader struct {
	files vfs.FS
	data  string
	fail  func(error) // does not return
}

func (r reader) writeAll(ctx context.Context, to string, done func(Replica)) error {
	// As a damaged one, the store compacts nothing, and reads around bad blocks.
	cfg := store.Config{
		FS: r.files, Dir: r.files.PathJoin(r.data, "store"), MustExist: true, CacheBytes: cacheBytes, Damaged: true, Logger: slog.New(slog.DiscardHandler), Fail: r.fail,
	}
	if err := store.RestoreMarkers(cfg); err != nil {
		return err
	}
	db, err := store.Open(cfg)
	if err != nil {
		return err
	}
	defer db.Close()
	log, noLog := r.openLog()
	if noLog != nil {
		noLog = fmt.Errorf("the files lack the last writes, since the log cannot be read: %w", noLog)
		if log, err = raftlog.Open(vfs.NewMem(), "log", segmentBytes); err != nil {
			return err
		}
	}
	defer log.Close()
	open := func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return ranges.Open(state, s)
	}
	tables := map[base.TableID]*schema.Table{}
	for id, rec := range (record.Disk{Log: log, Store: db}).Records(0, math.MaxUint64) {
		if id == base.MetaRange {
			continue
		}
		replica := replay.Replayer{
			Range: id, Store: db, Open: open, Fail: r.fail, EntriesAfter: replay.Log{Log: log, Range: id, Fail: r.fail}.EntriesAfter,
			SplitEntries: func(child base.RangeID) iter.Seq[raftpb.Entry] {
				return replay.Log{Log: log, Range: child, Fail: r.fail}.EntriesAfter(record.Record{ID: rec.ID, Applied: record.Origin})
			},
		}.Around(rec, math.MaxUint64, ranges.Guessing{})
		written, err := Write(r.files, to, replica)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		done(written)
		noteTable(tables, replica)
	}
	discards, _, err := Discards{r.files, r.files.PathJoin(to, "discards")}.Drain(log, 0, Catalog{
		Table: func(id base.TableID) *schema.Table { return tables[id] }, Deleted: func(base.TableID) bool { return false }, Wall: time.Now(),
	})
	for _, file := range discards.Files {
		done(file)
	}
	return errors.Join(noLog, err)
}

// noteTable adds a replica's columns, unless another has later ones.
func noteTable(tables map[base.TableID]*schema.Table, m *replay.Result) {
	summary, _ := ranges.Summarize(m.LastStates()) // its rows have just been written
	table, err := schema.Compile(summary.Table)
	if err == nil {
		table, err = table.Alter(summary.Changes...)
	}
	if id := m.Descriptor.Span.Start.Table(); err == nil && (tables[id] == nil || tables[id].Revision() < table.Revision()) {
		tables[id] = table
	}
}

func (r reader) openLog() (*raftlog.Log, error) {
	dir := r.files.PathJoin(r.data, "log")
	if exists, err := raftlog.Exists(r.files, dir); !exists {
		return nil, errors.Join(fmt.Errorf("%s has no segment", dir), err)
	}
	return raftlog.Open(r.files, dir, segmentBytes)
}
