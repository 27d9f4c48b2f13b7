package operator

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/node/witness"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAVouchHoldsOnlyForTheStoreAndTheProcessThatItNames(t *testing.T) {
	f := must.Get(folder.Open(vfs.NewMem(), "node"))
	t.Cleanup(func() { f.Close() })
	must.Do(f.Load())
	must.Do(f.RenewToken())
	s := New(t.Context(), Config{
		Started: time.UnixMicro(5), Folder: f, Directory: directory.New(directory.Config{}), Inquiry: witness.New(t.Context(), witness.Config{}),
		Peers:  peers.New(t.Context(), peers.Config{Folder: f, Log: func() *raftlog.Log { return nil }}),
		Logger: slog.New(slog.DiscardHandler), Host: func() *replica.Host { return nil },
	})
	give := func(order control.Order) (answeredAndVouched []bool) {
		answer := make(chan error, 1)
		s.ServeOrder(statemachine.Encode(nil, &order), func(_ []byte, err error) { answer <- err })
		err := <-answer
		vouched, _ := s.Orders()
		return []bool{err == nil, vouched}
	}
	must.Equal(t, "for another store", give(control.Order{Token: "another", Vouch: 5}), []bool{false, false})
	must.Equal(t, "for an earlier process", give(control.Order{Token: f.Identity().Token, Vouch: 4}), []bool{true, false})
	must.Equal(t, "for this one", give(control.Order{Token: f.Identity().Token, Vouch: 5}), []bool{true, true})
}
