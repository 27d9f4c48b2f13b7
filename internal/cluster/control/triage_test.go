package control

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
)

// yieldingAfter returns the exports that yield once each has had some activity every second for a while. Each needs 200 bytes a second.
// The first few have parts.
func yieldingAfter(withParts int, activity ...meta.Activity) []meta.ExportID {
	began := time.Now()
	host := &replica.Host{Config: replica.Config{Clock: func() time.Duration { return time.Since(began) }}}
	l := &Leader{Config: Config{Host: host, Logger: slog.New(slog.DiscardHandler)}, nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
	var active []meta.Export
	for _, a := range activity {
		active = append(active, meta.Export{ID: a.Export, Size: base.Size{Bytes: 200_000}, Idle: time.Hour, Deadline: base.Time(1000 * time.Second)})
	}
	for i := range withParts {
		active[i].Parts = 8
	}
	for range 30 {
		time.Sleep(time.Second)
		l.record(&Heartbeat{Node: 1, Activity: activity})
		l.overdue(active, nil)
		l.chooseYielding(active, base.Time(time.Since(began)))
	}
	return l.yielding
}

func TestOnlyALateDownloadThatWaitsForTheClusterYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must.Equal(t, "those that yield", yieldingAfter(1,
			meta.Activity{Export: "a shard", SentBytes: 50, Stalled: time.Second},
			meta.Activity{Export: "quick", SentBytes: 800, Stalled: time.Second},
			meta.Activity{Export: "late", SentBytes: 110, Stalled: time.Second},
			meta.Activity{Export: "later", SentBytes: 100, Stalled: time.Second},
			meta.Activity{Export: "on a slow link", SentBytes: 10},
		), []meta.ExportID{"later"})
	})
}

// A download that waits for its node's link is reported as one that waits for its partner's is: with no stall.
func TestOneOfTwoLateDownloadsIsSavedThoughTheyHavePartsOrShareAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oneYields := func(withParts int, stalled time.Duration) bool {
			return len(yieldingAfter(withParts,
				meta.Activity{Export: "late", SentBytes: 150, Stalled: stalled}, meta.Activity{Export: "later", SentBytes: 140, Stalled: stalled})) == 1
		}
		must.Equal(t, "one yields if they are plain, and wait for the cluster", oneYields(0, time.Second), true)
		for name, saved := range map[string]bool{"have parts": oneYields(2, time.Second), "share a full link": oneYields(0, 0)} {
			known.Bug(t, "admitted-exports-expire", func() error {
				if !saved {
					return known.Broken("neither of two that %s yields, so both will expire", name)
				}
				return nil
			})
		}
	})
}
