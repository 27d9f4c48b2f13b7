package control

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// largeKey returns a command for a key that lists about 1 MiB of tables, which differ from those of any other such key.
func largeKey(i int) *meta.Command {
	random, key := rand.New(rand.NewPCG(uint64(i), 1)), &meta.Key{Name: fmt.Sprint("k", i), Hash: [32]byte{byte(i), 1}}
	for range 4000 {
		key.Tables = append(key.Tables, fmt.Sprintf("%0255d", random.Uint64()))
	}
	return &meta.Command{CreateKey: key}
}

// follower is the side of a node that keeps its catalog current.
type follower struct {
	Assembly
	view *meta.View
}

// catchUp returns how many briefings it takes. None may be large.
func (f *follower) catchUp(r *leaderRig) (briefings int) {
	for incomplete := true; incomplete; briefings++ {
		hb := &Heartbeat{Cluster: "c", Node: 1, Edition: f.Edition(), Parts: f.Has(), Load: meta.Load{DiskBytes: 1 << 40, DiskFree: 1 << 40}}
		if f.view != nil {
			hb.Catalog = f.view.Version
		}
		sent := statemachine.Encode(nil, new(r.answer(r.ctx, &Request{Heartbeat: hb})))
		if len(sent) > 2*meta.PageBytes {
			r.t.Fatalf("a briefing has %d bytes", len(sent))
		}
		b := must.Get(decodeResponse(sent, nil)).Briefing
		incomplete = must.Get(f.Complete(b))
		if b.Catalog != nil {
			f.view = meta.NewView(*b.Catalog)
		}
		if b.Progress != nil {
			f.view = f.view.With(b.Progress)
		}
	}
	r.inspect(func(m *meta.Machine) {
		must.Equal(r.t, "the node has the catalog", string(statemachine.Encode(nil, &f.view.Catalog)) == string(statemachine.Encode(nil, &m.Catalog)), true)
	})
	return briefings
}

func TestALargeCatalogComesInPagesAndAChangeInOne(t *testing.T) {
	r := newLeaderRig(t)
	r.startPinning()
	r.addTable("t", 1)
	var f, late follower
	must.Equal(t, "briefings for a small catalog", f.catchUp(r), 1)
	for i := range 8 {
		r.apply(*largeKey(i))
	}
	f.catchUp(r)
	r.addTable("u", 1)
	must.Equal(t, "it takes few for a new table", f.catchUp(r) <= 2, true)
	r.apply(meta.Command{DeleteKey: "k3"})
	must.Equal(t, "and for a deleted key", f.catchUp(r) <= 2, true)

	r.ask(exportOf("e", "t", ""))
	f.catchUp(r)
	r.apply(meta.Command{Confirm: &meta.Confirm{ID: "e", Offset: 5}})
	must.Equal(t, "briefings for progress", f.catchUp(r), 1)
	late.catchUp(r)
}

func TestTheCatalogHasALimit(t *testing.T) {
	r := newLeaderRig(t)
	r.addTable("t", 1)
	made := 0
	for ; made < 64; made++ {
		if refusal := must.Get(r.propose(r.ctx, largeKey(made))).Err; refusal != nil {
			must.Equal(t, "the refusal names the limit", refusal.Code == base.BadRequest && strings.Contains(refusal.Message, "32 MiB"), true)
			break
		}
	}
	must.Equal(t, "keys that fit", made, 32)
	must.Equal(t, "a repeat", codeOf(must.Get(r.propose(r.ctx, largeKey(0)))), "")
	r.apply(meta.Command{DeleteKey: "k0"})
	r.apply(*largeKey(made))
}

func TestAPinOfManyLongKeysIsLoggedAndListedInPages(t *testing.T) {
	quick.SkipUnlessLong(t)
	r := newLeaderRig(t)
	r.addTable("t", 1)
	const count = 8400 // whose keys make more than an entry of the log can hold
	r.tables.divide(count, func(i int) []byte { return fmt.Appendf(nil, "%05d%4090s", i, "") })
	r.startPinning()
	result := r.ask(exportOf("e", "t", ""))
	must.Equal(t, "the refusal", result.Err, nil)
	must.Equal(t, "rows", result.Export.Rows, count)

	var all meta.Sections
	for len(all) < count {
		page := r.sections(&SectionsOf{TS: result.Export.TS, Table: 1, Skip: len(all)})
		if len(page) == 0 || page.Msgsize() > 2*meta.PageBytes {
			t.Fatalf("after %d sections, a page has %d bytes", len(all), page.Msgsize())
		}
		all = append(all, page...)
	}
	must.Equal(t, "the sections tile the table", base.Tile(all, base.TableSpan(1)), true)
}
