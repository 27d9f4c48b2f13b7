package replica

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestANewReplicaCostsNoFlushAndOutlastsACrash(t *testing.T) {
	withLogOf(t, 64<<20, 4, 3, func(t *testing.T, r *rig) {
		r.write("b", "x 1", "split m")
		r.check(addVoter(r.leader("b", 1), 4))
		r.write("b", "b 1")
		r.awaitValue(4, "b", "1")
		h := r.host(4)
		h.saveAll(0, (*Replica).save)
		flushes := h.Store.Metrics().Flush.Count
		r.check(addVoter(r.leader("x", 1), 4))
		must.Equal(t, "flushes", h.Store.Metrics().Flush.Count, flushes)

		r.crash(1, 2, 3, 4)
		r.start(4)
		must.Equal(t, "the row", value(r.host(4).Holding("x"), "x"), "1")
	})
}

// Node 1 applies a split whose right half it has had before, and so drops that half's rows. A snapshot then brings the half back, with no row that would force a flush.
func TestASplitThatDroppedAHalfIsNotReplayedOverItsSnapshot(t *testing.T) {
	withLogOf(t, 64<<20, 1, 1, func(t *testing.T, r *rig) {
		h := r.host(1)
		h.disk().WriteTombstone(secondRange, h.Replica(firstRange).ID())
		h.Checkpoint()
		r.write("b", "x old", "split m")

		const generation = base.FirstGeneration + 5
		id := base.NewReplicaID(generation, 1)
		d := base.Descriptor{ID: secondRange, Span: base.Span{Start: "m", End: "z"}, Generation: generation, Replicas: []base.Replica{{ID: id}}}
		var body bytes.Buffer
		rec := record.Record{ID: id, Applied: raftlog.Position{Index: 9, Term: 9}, State: statemachine.Encode(nil, &d)}
		r.check(snapshot.Snapshot{Descriptor: d, Record: rec}.Encode(&body))
		r.check(h.receiveSnapshot(&body))

		durable := h.Store.DurableView()
		defer durable.Close()
		var index uint64
		durable.Scan(record.PartKey(firstRange, 0), record.PartKey(firstRange, 0)+"\x00", func(_, value []byte) bool {
			index = record.Decode(value).Applied.Index
			return false
		})
		must.Equal(t, "the entry after which a replay would begin", index, h.Replica(firstRange).Progress())
	})
}
