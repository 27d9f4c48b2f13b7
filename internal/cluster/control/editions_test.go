package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestEditsBringAnyRecentEditionUpToDateAndAreShort(t *testing.T) {
	random, leader := rand.New(rand.NewPCG(1, 2)), new(editions)
	var catalog meta.Catalog
	var nodes [3]Assembly
	var sent, whole int
	for step := range 1500 {
		switch at := random.IntN(len(catalog.Exports) + 1); {
		case at == len(catalog.Exports) || step%3 == 0:
			catalog.Exports = slices.Insert(catalog.Exports, at, meta.Export{ID: meta.ExportID(fmt.Sprint(step))})
			catalog.Keys = slices.Insert(catalog.Keys, at, meta.Key{Name: fmt.Sprint(step), Tables: []string{"t"}})
		case step%4 == 0:
			catalog.Exports, catalog.Keys = slices.Delete(catalog.Exports, at, at+1), slices.Delete(catalog.Keys, at, at+1)
		case step%50 == 1:
			catalog.Exports[0], catalog.Exports[at] = catalog.Exports[at], catalog.Exports[0]
		case step%200 == 2:
			leader = new(editions)
		default: // which often restores an earlier state
			catalog.Exports[at].Confirmed, catalog.Keys[at].Tables[0] = random.Int64N(2), fmt.Sprint(random.IntN(2))
		}
		catalog.Version++
		leader.publish(&catalog)
		node, b := &nodes[random.IntN(len(nodes))], new(Briefing)
		leader.brief(&Heartbeat{Edition: node.Edition()}, b)
		if step%7 == 0 {
			continue // it is lost
		}
		text, want, got := statemachine.Encode(nil, b), statemachine.Encode(nil, &catalog), new(Briefing)
		must.Get(got.UnmarshalMsg(text))
		must.Get(node.Complete(got))
		sent, whole = sent+len(text), whole+len(want)
		if !slices.Equal(statemachine.Encode(nil, got.Catalog), want) {
			t.Fatalf("the catalogs differ at step %d", step)
		}
	}
	if sent > whole/10 {
		t.Errorf("%d bytes were sent in place of %d", sent, whole)
	}
}
