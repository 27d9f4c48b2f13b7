package control

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

func TestOnlyALateDownloadThatWaitsForTheClusterYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		host := &replica.Host{Config: replica.Config{Clock: func() time.Duration { return time.Since(began) }}}
		l := &Leader{Config: Config{Host: host, Logger: slog.New(slog.DiscardHandler)}, nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
		activity := []meta.Activity{
			{Export: "a shard", SentBytes: 50, Stalled: time.Second},
			{Export: "quick", SentBytes: 800, Stalled: time.Second},
			{Export: "late", SentBytes: 110, Stalled: time.Second},
			{Export: "later", SentBytes: 100, Stalled: time.Second},
			{Export: "on a slow link", SentBytes: 10},
		}
		var active []meta.Export
		for _, a := range activity {
			active = append(active, meta.Export{ID: a.Export, Size: base.Size{Bytes: 200_000}, Idle: time.Hour, Deadline: base.Time(1000 * time.Second)})
		}
		active[0].Parts = 8
		for range 30 {
			time.Sleep(time.Second)
			l.record(&Heartbeat{Node: 1, Activity: activity})
			l.overdue(active, nil)
			l.chooseYielding(active, base.Time(time.Since(began)))
		}
		must.Equal(t, "those that yield", l.yielding, []meta.ExportID{"later"})
	})
}
