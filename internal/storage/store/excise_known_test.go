package store

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestSensitiveValuesLeaveTheDiskAfterAnExcision(t *testing.T) {
	t.Parallel()
	disk := disktest.NewSmall(vfs.NewMem(), 1<<40, syscall.ENOSPC)
	s := must.Get(Open(quietConfig(disk)))
	scatter(s, 0)
	deleted, before := statemachine.Interval{Start: "ra0100", End: "ra0130"}, disk.Used()
	b := s.NewBuffer()
	b.DeleteRange(deleted.Start, deleted.End)
	b.Commit()
	must.Equal(t, "a part of the file was excised", s.exciseIfEmpty(deleted), true)
	must.Do(s.Close())

	s = must.Get(Open(quietConfig(disk)))
	defer func() { must.Do(s.Close()) }()
	s.ShredDeletionsIf(func(statemachine.Interval) bool { return true })
	known.Bug(t, "dropped-values-stay-after-excise", func() error {
		if len(slices.Concat(s.reclaimer.outstanding())) == 0 && disk.Used() >= before {
			return known.Broken("the file still has the deleted values, and no compaction is owed")
		}
		return nil
	})
}
