package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func advance(round, keep uint64) Command {
	return Command{Format: CurrentFormat, AdvanceBackup: &AdvanceBackup{Backup: Backup{ID: "b", Round: round}, Keep: keep}}
}

func roundClaim(round uint64) Claim {
	return Claim{Snapshot: &SnapshotSpec{Name: RoundName("b", round), Lease: time.Hour}}
}

// takeRound calls between, unless it is nil, just after the cut.
func (r *rig) takeRound(round uint64, between func()) base.Timestamp {
	r.expect("", advance(round, round-1))
	ts := r.beginPin()
	r.expect("", Command{Cut: ts, KeepSettings: true})
	if between != nil {
		between()
	}
	result := r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{sections()}, Claims: []Claim{roundClaim(round)}}})
	must.Equal(r.t, "the round's refusal", result.Claims[0].Err, nil)
	return ts
}

func (r *rig) recordKeys() (keys []string) {
	r.store.Scan(statemachine.MetaSpace, statemachine.MetaSpace+"\xff", func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return keys
}

func TestRoundsLeaveNoRecord(t *testing.T) {
	r := newRig(t)
	before := r.recordKeys()
	r.takeRound(1, nil)
	for round := uint64(2); round < 20; round++ {
		r.takeRound(round, nil)
		id := ExportID(fmt.Sprint("e", round))
		r.expect("", changes(id, RoundName("b", round-1), RoundName("b", round)))
		r.expect("", end(id))
		must.Equal(t, "pins, snapshots and exports", []int{len(r.Catalog.Pins), len(r.Catalog.Snapshots), len(r.Catalog.Exports)}, []int{2, 2, 0})
	}
	r.expect("", Command{Claim: new(export("whole", RoundName("b", 19)))})
	r.expect("", Command{Cut: r.beginPin(), KeepSettings: true})
	r.expect("", Command{RaiseCeiling: true})
	r.expect("", Command{DeleteBackup: "b"})
	must.Equal(t, "the records", r.recordKeys(), before)
	must.Equal(t, "the pins", len(r.Catalog.Pins), 0)
}

func TestALateDuplicateOfARoundChangesNothing(t *testing.T) {
	r := newRig(t)
	for round := range uint64(3) {
		r.takeRound(round+1, nil)
	}
	r.expect(base.ConditionFailed, advance(2, 1))
	r.expect("", advance(3, 2))
	r.pin(roundClaim(1))
	must.Equal(t, "which exports are for the present round", []bool{r.IsForPresentRound(export("e", "backup/b/2")), r.IsForPresentRound(export("e", "backup/b/3"))}, []bool{false, true})
	must.Equal(t, "the snapshots", []string{r.Catalog.Snapshots[0].Name, r.Catalog.Snapshots[1].Name}, []string{"backup/b/2", "backup/b/3"})
	must.Equal(t, "the pins", len(r.Catalog.Pins), 2)
}

func TestARoundHasTheKeysOfItsCut(t *testing.T) {
	r := newRig(t)
	ts := r.takeRound(1, func() { r.expect("", Command{CreateKey: &Key{Name: "later", Role: Partner, Tables: []string{"t"}}}) })
	must.Equal(t, "the keys then", len(r.SettingsAt(ts).Keys), 1)
	claim := export("e", RoundName("b", 1))
	claim.Export.Owner = r.keyNamed("later").ID
	r.expect(base.SnapshotNotFound, Command{Claim: &claim})
}

func TestRoundsHoldUpNoDeletionOfATable(t *testing.T) {
	r := newRig(t)
	deletion := Command{DeleteTable: "t"}
	r.takeRound(1, nil)
	r.takeRound(2, func() { r.expect(base.Unavailable, deletion) })
	r.expect("", changes("e", RoundName("b", 1), RoundName("b", 2)))
	r.pin(snapshot("mine"))
	r.expect(base.InUse, deletion)
	must.Equal(t, "the pins after a refusal", len(r.Catalog.Pins), 3)
	r.expect("", Command{DeleteSnapshot: "mine"})
	r.expect("", deletion)
	must.Equal(t, "pins and exports", []int{len(r.Catalog.Pins), len(r.Catalog.Exports)}, []int{0, 0})
}

func TestABorrowedExportOfARoundIsRecorded(t *testing.T) {
	r := newRig(t)
	r.takeRound(1, nil)
	for id, borrowed := range map[ExportID]bool{"own": false, "other": true} {
		claim := export(id, RoundName("b", 1))
		claim.Export.Borrowed = borrowed
		r.expect("", Command{Claim: &claim})
		r.expect("", end(id))
		_, recorded := r.Export(id)
		must.Equal(t, "whether there is a record of "+string(id), recorded, borrowed)
	}
}
