package record_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
)

const someRange base.RangeID = 7

func TestARecordOfAnyLengthIsReadBackAndIsDurableOnlyAfterAFlush(t *testing.T) {
	d, want, indexes := record.Disk{Log: replicatest.Log(t), Store: replicatest.Store(t)}, map[base.RangeID]record.Record{}, record.Indexes{}
	buffer := d.Store.NewBuffer()
	for i, length := range []int{1, record.PartBytes, record.PartBytes + 1, 3 * record.PartBytes} {
		id, rec := someRange+base.RangeID(i), record.Record{ID: base.NewReplicaID(1, 2), Applied: raftlog.Position{Index: uint64(length), Term: 3}, State: bytes.Repeat([]byte("1234567"), length)[:length]}
		must.Do(d.Log.Append([]raftlog.Write{{Range: id, Replica: rec.ID, Reset: &record.Origin}}, true))
		record.Set(buffer, id, rec)
		want[id], indexes[id] = rec, rec.Applied.Index
	}
	buffer.Commit()
	must.Equal(t, "the records", maps.Collect(d.Records(0, math.MaxUint64)), want)
	must.Equal(t, "before a flush", d.Durable(), record.Indexes{})
	d.Store.Flush()
	must.Equal(t, "after it", d.Durable(), indexes)
}

func TestATombstoneCoversOnlyEarlierReplicasOfItsRange(t *testing.T) {
	d := record.Disk{Log: replicatest.Log(t), Store: replicatest.Store(t)}
	d.WriteTombstone(someRange, base.NewReplicaID(5, 1))
	for generation, want := range map[uint32]bool{4: true, 5: true, 6: false} {
		must.Equal(t, fmt.Sprint("generation ", generation), d.WasRemoved(someRange, base.NewReplicaID(generation, 1)), want)
	}
	must.Equal(t, "another range", d.WasRemoved(someRange+1, base.NewReplicaID(4, 1)), false)
}
