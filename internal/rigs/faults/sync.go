package faults

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// synced is what the sync command prints.
type synced struct {
	TS       uint64 `json:"snapshot_ts,string"`
	UpToDate bool   `json:"up_to_date"`
	Exports  []string
	Tables   []struct {
		Table, Checksum string
		Rows, Bytes     int64
	}
}

// syncPartner keeps one folder up to date with all tables, so that each copy is the base of the next.
func (w *workload) syncPartner(ctx context.Context, rng *rand.Rand) {
	dir, format := filepath.Join(w.dir, "books"), anyExport(rng).Format
	defer os.RemoveAll(dir)
	for sleep(ctx, between(rng, 0, 2*time.Second)) {
		if err := w.syncWithCommand(rng, dir, format); err != nil {
			w.record.Complain(history.Progress, "the sync command: %v", err)
		}
	}
}

// syncWithCommand records each file of a new copy as one fetch of a whole export.
func (w *workload) syncWithCommand(rng *rand.Rand, dir, format string) error {
	start := w.record.Now()
	var result synced
	if done, err := w.runAndKill(rng, start, &result, slices.Concat([]string{"sync", dir, "--format", format}, w.tables[:])...); !done {
		return err
	}
	span := history.Span{Start: start, End: w.record.Now()}
	for i, t := range result.Tables {
		id := result.Exports[i]
		w.must(w.finish, request{method: http.MethodDelete, path: "/v1/exports/" + id}) // an outage may have left that to the next run
		if result.UpToDate {
			continue
		}
		file, err := os.ReadFile(filepath.Join(dir, "current", t.Table+"."+format))
		if err != nil {
			return err
		}
		w.record.Add(history.Event{Export: &history.Export{
			Span: span, ID: id, Table: slices.Index(w.tables[:], t.Table), Format: format, Lease: longLease, Idle: longLease,
			TS: result.TS, Rows: t.Rows, Bytes: t.Bytes, Checksum: t.Checksum,
		}})
		w.record.Add(history.Event{Fetch: &history.Fetch{
			Call:   history.Call{Span: span, Status: http.StatusOK},
			Export: id, How: "sync", Bytes: int64(len(file)), CRC: crc32.ChecksumIEEE(file), Whole: true, Until: t.Bytes,
		}})
	}
	return nil
}
