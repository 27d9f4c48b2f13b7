package meta

import (
	"fmt"
	"testing"
	"time"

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
