package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/salvage"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestALogWithoutItsReplicaIsReported(t *testing.T) {
	for _, withMeta := range []bool{false, true} {
		withRig(t, 1, 1, func(t *testing.T, r *rig) {
			if d := r.host(1).Replica(firstRange).Descriptor(); withMeta {
				d.ID, d.Span = base.MetaRange, base.Span{}
				r.host(1).Bootstrap(d, statemachine.Encode(nil, &d))
			}
			r.crash(1)
			r.check(r.disks[1].RemoveAll("/store"))
			db, log := r.open(1, r.disks[1])
			defer func() { r.check(errors.Join(db.Close(), log.Close())) }()
			var logged bytes.Buffer
			h, err := Start(Config{
				Node: 1, Log: log, Store: db, Network: port{r, 1}, Logger: slog.New(slog.NewTextHandler(&logged, nil)), Clock: r.clock,
				LogBytes: r.logBytes, Open: openNotebook, Changed: func() {}, Fail: panicWith,
			})
			if withMeta {
				must.Equal(t, "the start fails for damage", errors.Is(err, raftlog.ErrCorrupt), true)
				return
			}
			r.check(err)
			time.Sleep(salvage.MissingPause)
			synctest.Wait()
			h.Close()
			if !strings.Contains(logged.String(), `level=ERROR msg="the store still lacks some replicas that have a log" ranges=[2]`) {
				t.Fatalf("it logged %s", &logged)
			}
		})
	}
}
