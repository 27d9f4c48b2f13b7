package faults

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

func (s *source) export(ctx context.Context, c *client.Client) {
	s.takeExports(ctx, c, client.ExportRequest{})
}

func (s *source) exportScheduled(ctx context.Context, c *client.Client) {
	if _, err := c.CreateSchedule(s.finish, client.ScheduleRequest{Name: s.name, Tables: s.tables, Cron: "@every 5s", LeaseSeconds: new(sourceLease / 2)}); err == nil {
		s.takeExports(ctx, c, client.ExportRequest{Snapshot: s.name, MaxLateSeconds: new(3600.0)})
	}
}

// takeExports checks both tables at one instant, and reports whether it got them.
func (s *source) takeExports(ctx context.Context, c *client.Client, req client.ExportRequest) bool {
	var reqs []client.ExportRequest
	for _, req.Table = range s.tables {
		req.LeaseSeconds = new(sourceLease)
		reqs = append(reqs, req)
	}
	acknowledged := int(s.whole.Load())
	exports, err := c.StartExports(ctx, client.NewIdempotencyKey(), reqs...)
	var got, want strings.Builder
	for _, e := range exports {
		if err == nil {
			err = c.Download(ctx, e, &got, client.DownloadOptions{Renew: client.NoRenewal})
		}
		_ = c.DeleteExport(ctx, e.ID) // otherwise its lease runs out
	}
	if err != nil {
		return false
	}
	at := exports[0].Source
	if at == nil || !at.Equal(exports[1].Source) {
		s.record.Complain(history.WholeSource, "exports %s and %s are of the positions %+v and %+v", exports[0].ID, exports[1].ID, at, exports[1].Source)
		return true
	}
	for row := range sourceRows {
		if text := rowAt(row, int(at.LSN)); text != "" {
			want.WriteString(text + "\n")
		}
	}
	switch _, due := meta.SplitSnapshotName(exports[0].Snapshot); {
	case got.String() != want.String():
		s.record.Complain(history.WholeSource, "export %s is of transaction %d, and has\n%sin place of\n%s", exports[0].ID, at.LSN, &got, &want)
	case req.Snapshot == "" && int(at.LSN) < acknowledged:
		s.record.Complain(history.WholeSource, "export %s is of transaction %d, and was asked for after %d", exports[0].ID, at.LSN, acknowledged)
	case req.Snapshot != "" && (int(at.LSN) != s.committedBy(due) || !at.Time.Equal(due)):
		s.record.Complain(history.WholeSource, "snapshot %s is of transaction %d at %v, and not of %d", exports[0].Snapshot, at.LSN, at.Time, s.committedBy(due))
	}
	s.record.Add(history.Event{SourceAt: uint64(at.LSN)})
	return true
}

// readRows checks that all rows, read at once, are as some transaction since the last acknowledged one left them.
func (s *source) readRows(ctx context.Context, c *client.Client) {
	var keys []client.RowKey
	for row := range sourceRows {
		keys = append(keys, client.RowKey{Table: s.tableOf(row), Key: fmt.Appendf(nil, `{"id":%d}`, row)})
	}
	acknowledged := int(s.whole.Load())
	answer, err := c.Read(ctx, keys...)
	if err != nil {
		return
	}
	for n := acknowledged; n <= s.committedBy(time.Now()); n++ {
		row := 0
		for row < sourceRows && string(cmp.Or(answer.Rows[row], &client.Row{}).Row) == rowAt(row, n) {
			row++
		}
		if row == sourceRows {
			return
		}
	}
	s.record.Complain(history.WholeSource, "a read of source %s at %s is of no transaction from %d on", s.name, answer.TS, acknowledged)
}

// trespass writes as an application would. No transaction of the source has such a row, so an export would show it.
func (s *source) trespass(ctx context.Context, c *client.Client) {
	if _, err := c.Commit(ctx, client.Put(s.tables[0], []byte(`{"id":-1,"n":0}`))); err == nil {
		s.record.Complain(history.WholeSource, "another than its follower has written to source %s", s.name)
	}
}
