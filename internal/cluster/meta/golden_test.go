package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func goldenCommands() map[string]Command {
	wall := time.Unix(1_700_000_000, 0)
	e, s := export("e", "s"), snapshot("s")
	e.Export.Format, e.Export.Idle, e.Export.Budget = base.CSV, time.Second, 5
	e.WallTime, s.WallTime = wall, wall
	led := entry(2, "a", "z", 3)
	led.Leader, led.Term = 4, 5
	return map[string]Command{
		"raise ceiling":   {Now: 7, RaiseCeiling: true},
		"begin pin":       {BeginPin: []base.TableID{1, 2}},
		"cut":             {Cut: 100},
		"finish pin":      {FinishPin: &FinishPin{TS: 100, Sections: []Sections{sections()}, Claims: []Claim{s}}},
		"evict pin":       {EvictPin: 100},
		"claim":           {Claim: &e},
		"end export":      end("e"),
		"confirm":         {Confirm: &Confirm{ID: "e", Offset: 8}},
		"delete snapshot": {DeleteSnapshot: "s"},
		"create table":    {CreateTable: &CreateTable{Definition: definition, Range: 2, Nodes: []base.NodeID{1}}},
		"delete table":    {DeleteTable: "t"},
		"close table":     {DeleteTable: "t", CloseFirst: true},
		"purge table":     {PurgeTable: 1},
		"create key":      {CreateKey: &Key{Name: "k", Hash: [32]byte{9}, Role: Partner, Tables: []string{"t"}, MaxExports: 3}},
		"delete key":      {DeleteKey: "k"},
		"join":            {Join: &Node{Addr: "b:1", URL: "http://b:1", Token: "y"}},
		"drain":           {Drain: 2},
		"forget":          {Forget: 2},
		"ranges":          {Ranges: []Range{led}},
	}
}

func TestOldCommandsStillDecode(t *testing.T) {
	encoded := machinetest.Golden("commands.txt", "commands-closing.txt")
	for name, want := range goldenCommands() {
		var got Command
		must.Get(got.UnmarshalMsg(encoded[name]))
		must.Equal(t, name, got, want)
	}
}

func TestAnOldMetaGroupCarriesOn(t *testing.T) {
	records := machinetest.Golden("group.txt")
	r := openRig(t, records["state"])
	delete(records, "state")
	for key, value := range records {
		r.store.Set(key, value)
	}

	const first, second = windowSize, 2 * windowSize
	must.Equal(t, "cluster", r.Catalog.Cluster, "c")
	must.Equal(t, "nodes", r.Catalog.Nodes, []Node{{ID: 1, Addr: "a:1", Token: "x"}})
	must.Equal(t, "keys", r.Catalog.Keys, []Key{{ID: 1, Name: "admin", Hash: [32]byte{9}, Role: Admin}})
	must.Equal(t, "tables", r.Catalog.Tables, []Table{{ID: 1, Definition: definition}})
	must.Equal(t, "the table's range", r.Ranges[0].Descriptor.Span, base.TableSpan(1))
	must.Equal(t, "sections", r.Sections(first, 1), sections())
	r.wantHeld(first, "..##")

	half, _ := r.Export("half")
	must.Equal(t, "an export", []int64{half.Rows, half.Size.Bytes, half.Confirmed, int64(half.Deadline)}, []int64{30, 300, 150, int64(time.Hour)})
	ended, _ := r.Export("ended")
	must.Equal(t, "an ended export", ended.Ended, base.EndReleased)
	r.expect(base.SnapshotExpired, Command{Claim: new(export("new", "gone"))})
	must.Equal(t, "a snapshot", r.expect("", Command{Claim: new(export("new", "live"))}).Export.TS, second)
	must.Equal(t, "the next pin", r.beginPin(), 3*windowSize)
}

func TestEveryFieldOfEveryEarlierFormatIsKnown(t *testing.T) {
	machinetest.WantEveryFormatKnown(t, commandDecoder)
}

func TestACommandWithAnUnknownFieldIsNotApplied(t *testing.T) {
	machinetest.WantLaterFieldsUnknown(t, newRig(t).Machine, commandDecoder, 30)
}
