package stretches

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

func TestTheOldestStretchesOfANodeGoFirstAndAnOfferIsBounded(t *testing.T) {
	const size = 1000
	k, lists := &Keeper{MostBytes: 6 * (overhead + size)}, make([]List, 2)
	for last := uint64(2); last <= 10; last++ {
		for i := range lists {
			lists[i].Open(last - 1)
			k.Close(&lists[i], make([]byte, size), raftlog.Position{Index: last}, last, time.Duration(last))
		}
	}
	// offer is to an observer at entry 1. It returns the stretches' last entries, the answer's last, and where the next stretch begins.
	offer := func(bytes int) (indexes []uint64) {
		answer := raftpb.Message{Entries: make([]raftpb.Entry, 9)}
		k.Offer(&lists[0], &raftpb.Message{Index: 1, Commit: 1}, &answer, bytes)
		for i := range answer.Responses {
			indexes = append(indexes, Of(&answer.Responses[i]).Last.Index)
		}
		return append(indexes, 1+uint64(len(answer.Entries)), answer.RejectHint)
	}
	must.Equal(t, "all that is kept", offer(10*size), []uint64{8, 9, 10, 10, 10})
	must.Equal(t, "what fits", offer(size), []uint64{8, 8, 8})
	k.Expire(10)
	must.Equal(t, "what is recent", offer(10*size), []uint64{10, 10, 10})
}
