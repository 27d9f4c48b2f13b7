package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func recoveryOf(id base.RangeID, era base.Era, span base.Span) Command {
	d := base.Descriptor{ID: id, Span: span, Generation: era.FirstGeneration(), Replicas: []base.Replica{{ID: base.NewReplicaID(era.FirstGeneration(), 1)}}}
	return Command{Recover: []Recovery{{Range: d, Sources: []base.NodeID{7}, Replaces: []base.RangeID{id - 1}}}}
}

func TestARecoveryEndsWhatNeedsItsKeysAndHoldsNewPinsUpUntilItIsDone(t *testing.T) {
	r := newRig(t)
	r.pin(export("behind", ""), export("past", ""), snapshot("night"))
	r.expect("", Command{Confirm: &Confirm{ID: "past", Offset: 150}})
	unready := r.beginPin()
	r.expect("", recoveryOf(3, 2, sections()[0].Span))
	for id, want := range map[ExportID]base.EndReason{"behind": base.EndRecovered, "past": ""} {
		e, _ := r.Export(id)
		must.Equal(t, "the end of "+string(id), e.Ended, want)
	}
	must.Equal(t, "snapshots, and whether the source is held", []any{len(r.Catalog.Snapshots), r.Holds(7)}, []any{0, true})
	r.expect(base.Unavailable, Command{Cut: unready})
	r.expect(base.Unavailable, Command{BeginPin: []base.TableID{1}})
	r.expect("", Command{FinishRecovery: &FinishRecovery{Range: 3}})
	r.beginPin()
	must.Equal(t, "whether the source is held", r.Holds(7), false)
}

func TestOnlyTheLatestRecoveryOfAKeyCanFinishAndNoOldMemberChangesTheMap(t *testing.T) {
	r, all := newRig(t), base.TableSpan(1)
	old := r.Ranges[0]
	r.expect("", recoveryOf(3, 2, all))
	r.expect(base.Conflict, recoveryOf(8, 2, all))
	r.expect("", recoveryOf(4, 4, all))
	r.expect("", Command{FinishRecovery: &FinishRecovery{Range: 3}})
	old.Descriptor.Generation, old.Leader, old.Term = 1000, 1, 1000
	r.expect("", Command{Ranges: []Range{old}})
	r.restart()
	by := r.Catalog.Retirer(old.Descriptor)
	must.Equal(t, "the range in the map, the recovery, and its end", []any{r.Ranges[0].Descriptor.ID, by.Range.ID, by.Replaces, by.Done},
		[]any{base.RangeID(4), base.RangeID(4), []base.RangeID{3, 2}, false})
	r.expect("", Command{DeleteTable: "t"})
	must.Equal(t, "recoveries of a table that has gone", len(r.Catalog.Recoveries), 0)
}
