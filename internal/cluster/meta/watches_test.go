package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// writeTo returns the request of a coordinator that has the present catalog.
func (r *rig) writeTo(serial uint64, name string) []VerdictRequest {
	p := requestFor(serial)
	p.Catalog = r.Catalog.Version
	if id := r.table(name).ID; r.Catalog.IsWatched(id) {
		p.Watched = []base.TableID{id}
	}
	return []VerdictRequest{p}
}

func (r *rig) commits(ts base.Timestamp, requests []VerdictRequest) bool {
	return r.expect("", Command{VerdictBatch: r.NewVerdictBatch(1, ts, requests)}).VerdictReplies[0].TS != 0
}

func (r *rig) beginAndFill(id LoadID, create bool) {
	r.expect("", beginning(id, id.Table(), create, true))
	r.storePart(r.part(id, base.RangeID(100+r.Catalog.Load(id).Table.ID), "", ""))
}

func TestASwapIsRefusedOnceItsTableHasChanged(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a write":      func(r *rig) { must.Equal(t, "it commits", r.commits(10, r.writeTo(1, "t")), true) },
		"another swap": func(r *rig) { r.beginAndFill("t~2", false); r.expect("", Command{FinishLoad: "t~2"}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.beginAndFill("t~1", false)
			change(r)
			old := r.table("t").ID
			r.restart()
			r.expect(base.TableWritten, Command{FinishLoad: "t~1"})
			must.Equal(t, "the table", r.table("t").ID, old)
			r.now = r.now.Add(RefusedLoadLease / 2)
			r.expect("", Command{FinishLoad: "t~1", DiscardWrites: true})
			must.Equal(t, "it is replaced", r.table("t").ID != old, true)
		})
	}
}

func TestATableThatIsCreatedDuringALoadIsNotReplaced(t *testing.T) {
	r := newRig(t)
	r.beginAndFill("u~1", true)
	r.createTableNamed("u")
	r.expect(base.TableWritten, Command{FinishLoad: "u~1"})
}

func TestNoCommitPassesAWatchUnseen(t *testing.T) {
	r := newRig(t)
	r.createTableNamed("u")
	unaware := r.writeTo(1, "t")
	r.beginAndFill("t~1", false)
	must.Equal(t, "a commit by an earlier catalog", r.commits(10, unaware), false)
	must.Equal(t, "one to another table", r.commits(11, r.writeTo(2, "u")), true)
	late := r.NewVerdictBatch(1, 12, r.writeTo(3, "t"))
	r.expect("", Command{FinishLoad: "t~1"})
	must.Equal(t, "one that is logged after the swap", r.expect("", Command{VerdictBatch: late}).VerdictReplies, []VerdictReply{{}})
}

func TestWritesCountFromTheFirstBeginning(t *testing.T) {
	r := newRig(t)
	r.beginAndFill("t~1", false)
	end := r.filled(restoring("r", "2", true, "t", "u"))
	r.commits(10, r.writeTo(1, "t"))

	again := beginning("t~3", "t", false, true)
	again.BeginLoad.InsteadOf = "t~1"
	r.expect("", again)
	r.fill("t~3")
	r.expect(base.TableWritten, Command{FinishLoad: "t~3"})

	resumed := restoring("r", "4", true, "t", "u")
	r.expect("", resumed)
	r.expect(base.TableWritten, end)
	must.Equal(t, "the restore's other table exists", r.table("u") != nil, false)
	resumed.BeginRestore.DiscardWrites = true
	r.expect("", resumed)
	r.expect("", end)
}

func TestALoadFromBeforeTheUpgradeIsNotTakenToHaveWatched(t *testing.T) {
	for format, want := range map[base.Version]base.Code{WatchesSince - 1: "", WatchesSince: base.TableWritten} {
		r := newRig(t)
		r.Format = WatchesSince - 1
		r.beginLoad(beginning("t~1", "t", false, true).BeginLoad)
		r.fill("t~1")
		r.Format = format
		if refusal := r.swapIn("t~1", false).Err; refusal != nil || want != "" {
			must.Equal(t, "the finish", base.CodeOf(refusal), want)
		}
	}
}

func TestAMetaRecoveryEndsEveryWatch(t *testing.T) {
	r := newRig(t)
	r.beginAndFill("t~1", false)
	_, _, err := r.Refound(r.Descriptor(), Evidence{Running: r.Catalog.Nodes, LastSure: r.Catalog.LastTable})
	must.Do(err)
	must.Equal(t, "the watches", r.Catalog.IsWatched(r.table("t").ID), false)
}
