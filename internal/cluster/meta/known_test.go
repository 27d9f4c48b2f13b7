package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestEndedExportsAndSnapshotsTakeBoundedRoom(t *testing.T) {
	const nights = 1000
	r := newRig(t)
	for night := range nights {
		name := fmt.Sprint(night)
		r.pin(export(ExportID(name), ""), snapshot(name))
		r.now = r.now.Add(24 * time.Hour)
		r.expect("", end(ExportID(name)))
	}
	known.Bug(t, "unbounded-records", func() error {
		if r.store.Get(endedExportSpace+"0") != nil || r.store.Get(endedSnapshotSpace+"0") != nil {
			return known.Broken("the first night's records are still stored %d nights later", nights)
		}
		return nil
	})
}

// A snapshot that has no Origin is one from an earlier release.
func TestAPartnerCannotTellThatAnotherTablesOldSnapshotExisted(t *testing.T) {
	r := newRig(t).withOtherTable()
	r.expect("", Command{CreateKey: &Key{Name: "outsider", Role: Partner, Tables: []string{"other"}}})
	r.pin(snapshot("old"))
	r.expect("", Command{DeleteSnapshot: "old"})
	c := export("e", "old")
	c.Export.Table, c.Export.Owner = "other", 2
	known.Bug(t, "old-snapshot-name-shows", func() error {
		switch _, answer := r.Vet(c); answer.Err.Code {
		case base.SnapshotExpired:
			return known.Broken("the outsider is told: %v", answer.Err)
		case base.SnapshotNotFound:
			return nil
		default:
			return answer.Err
		}
	})
}
