package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// sharedLink is a cluster of many leaders behind a link that the commits on their way share equally.
type sharedLink struct {
	Cluster
	alone        time.Duration // what one commit takes by itself
	inside, most atomic.Int64
}

const linkLeaders = 20

func (*sharedLink) Ranges(context.Context, string) (ranges []client.Range, _ error) {
	for i := range byte(linkLeaders) {
		ranges = append(ranges, client.Range{Start: []byte{i}, Leader: fmt.Sprint(i)})
	}
	return ranges, nil
}

func (l *sharedLink) Commit(context.Context, ...client.Op) (client.Timestamp, error) {
	const steps, timeLimit = 20, 30 * time.Second
	l.most.Store(max(l.most.Load(), l.inside.Add(1)))
	defer l.inside.Add(-1)
	began := time.Now()
	for range steps {
		time.Sleep(l.alone / steps * time.Duration(l.inside.Load()))
	}
	if time.Since(began) > timeLimit {
		return 0, base.Errorf(base.BadRequest, "the request's body did not arrive whole")
	}
	return 1, nil
}

func TestALoadSendsAsMuchAtOnceAsItsLinkCarries(t *testing.T) {
	const batches = 10 * linkLeaders
	load := func(alone time.Duration) (mostAtOnce int64) {
		link := &sharedLink{alone: alone}
		synctest.Test(t, func(t *testing.T) {
			w := must.Get(newWriter(t.Context(), link, "t"))
			rows := make([]row, batchRows)
			for batch := range byte(batches) {
				for i := range rows {
					rows[i] = row{key: []byte{batch % linkLeaders, batch}, json: []byte("{}")}
				}
				_ = w.put(rows) // close reports any failure
			}
			if err := w.close(); err != nil || w.tally().Rows != batches*batchRows {
				t.Errorf("with %s for a batch: %+v, %v", alone, w.tally(), err)
			}
		})
		return link.most.Load()
	}
	load(6 * time.Second)
	load(time.Second)
	if most := load(time.Millisecond); most < 2*linkLeaders {
		t.Errorf("a fast link had only %d commits at once", most)
	}
}
