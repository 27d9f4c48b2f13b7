package replay

import (
	"io"
	"iter"
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const row = statemachine.RowSpace + "k"

// appender adds each command to one row, which is its state too. It panics at "!".
type appender struct {
	statemachine.Machine
	store statemachine.Store
}

func (a appender) Descriptor() base.Descriptor   { return replicatest.Pair() }
func (a appender) AppendState(dst []byte) []byte { return append(dst, a.store.Get(row)...) }

func (a appender) Apply(_ uint64, command []byte) statemachine.Outcome {
	a.store.Set(row, slices.Concat(a.store.Get(row), command))
	if string(command) == "!" {
		machinestore.Unwind(io.ErrUnexpectedEOF)
	}
	return statemachine.Outcome{}
}

func replayerOf(t *testing.T, commands ...string) Replayer {
	var log []raftpb.Entry
	for i, command := range commands {
		log = append(log, raftpb.Entry{Index: uint64(i + 1), Data: append(make([]byte, wire.ProposalIDLen), command...)})
	}
	return Replayer{
		Store: replicatest.StoreWith(t, "", map[string]string{row: "0"}),
		Open: func(_ base.RangeID, _ []byte, s statemachine.Store) (statemachine.Machine, error) {
			return appender{store: s}, nil
		},
		EntriesAfter: func(record.Record) iter.Seq[raftpb.Entry] { return slices.Values(log) },
	}
}

func TestAReplayKeepsNoPartOfTheCommandThatMeetsABadBlockAndSavesNothing(t *testing.T) {
	r := replayerOf(t, "1", "", "2", "!", "3")
	got := r.All(record.Record{})
	must.Equal(t, "where it stopped", []any{got.Stuck, got.Reached.Index, string(got.States[0])}, []any{true, uint64(3), "012"})
	must.Equal(t, "its rows", got.Page(record.WholeSpace(statemachine.RowSpace)).Values, [][]byte{[]byte("012")})
	must.Equal(t, "the store", replicatest.Records(r.Store, statemachine.RowSpace), map[string]string{"k": "0"})
}

func TestAGuessKeepsEveryVersionUpToAPanic(t *testing.T) {
	r := replayerOf(t, "1", "!", "2")
	machine, written := r.Guess(record.Record{}, math.MaxUint64, r.Store.NewBuffer())
	must.Equal(t, "whether there is a machine", machine != nil, false)
	must.Equal(t, "the versions", written, []recordsum.Candidate{{Key: row, Value: []byte("01")}, {Key: row, Value: []byte("01!")}})
}
