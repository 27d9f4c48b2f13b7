package route

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

func TestARangeThatAnswersNothingCountsAsStuck(t *testing.T) {
	links := must.Get(transport.New(transport.Config{Secret: []byte("a secret that is long enough"), Logger: slog.New(slog.DiscardHandler)}))
	must.Do(links.Close())
	synctest.Test(t, func(t *testing.T) {
		const id = 7
		r := New(&Map{}, &replica.Host{Config: replica.Config{Node: 1}}, NewBook(links))
		r.Map.Update(meta.Range{Descriptor: base.Descriptor{
			ID: id, Span: base.TableSpan(1), Generation: 1, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 2)}},
		}})
		command := ranges.Command{Key: base.RowKey(1, []byte("k")), OnePhase: &ranges.OnePhase{}}
		fail := func(after time.Duration) bool {
			r.Send(t.Context(), 0, after, []ranges.Command{command}) // no address is known for its node
			return r.Stuck(id)
		}
		must.Equal(t, "after quick failures", []bool{fail(time.Second), fail(time.Second)}, []bool{false, false})
		must.Equal(t, "after slow ones", []bool{fail(3 * time.Second), fail(3 * time.Second)}, []bool{false, true})
		must.Equal(t, "another range", r.Stuck(id+1), false)
		r.noteOutcome(new(newCommandCall(&command)), time.Now(), nil)
		must.Equal(t, "after an answer", []bool{r.Stuck(id), fail(3 * time.Second), fail(3 * time.Second)}, []bool{false, false, true})
		time.Sleep(silenceLasts + time.Second)
		must.Equal(t, "long after", []bool{r.Stuck(id), fail(3 * time.Second)}, []bool{false, false})
	})
}
