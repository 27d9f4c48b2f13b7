package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// filesOfAnEarlierRelease returns a store in which a file that release 0.5 has rewritten deletes half of some rows.
func filesOfAnEarlierRelease(rows int) vfs.FS {
	fs := vfs.NewMem()
	s := must.Get(Open(latestConfig(fs, true))) // which compacts nothing
	for _, deletes := range []bool{false, true} {
		b := s.NewBuffer()
		for row := range rows {
			if deletes && row%2 == 0 {
				b.Delete(rowKey(row))
			} else {
				b.Set(rowKey(row), wideRow{version: 1}.record())
			}
		}
		b.Commit()
		s.Flush()
	}
	options := s.copyOptions(s.db.TableFormat())
	options.WritingToLowestLevel = true // as release 0.5 had it
	must.Do(s.prepareCopy(fs.PathBase(s.pathOf(s.TableFiles()[1])), options, func([]statemachine.Interval) bool { return true }))
	must.Do(s.Close())
	return fs
}

func TestRowsThatAFileOfAnEarlierReleaseHasDeletedStayDeleted(t *testing.T) {
	const rows = 1000
	fs := filesOfAnEarlierRelease(rows)
	count := func(version base.Version) int {
		cfg := latestConfig(fs, true)
		cfg.Version = func() base.Version { return version }
		s := must.Get(Open(cfg))
		defer s.Close()
		return countRecords(s)
	}
	must.Equal(t, "whether rows come back at a start that does not look", count(revealedSince) > rows/2, true)
	for _, version := range []base.Version{5, 6, revealedSince} {
		must.Equal(t, fmt.Sprint("the rows at version ", version), count(version), rows/2)
	}
}

func TestThoseRowsStayDeletedInAStoreOfNoKnownVersion(t *testing.T) {
	const rows = 1000
	cfg := latestConfig(filesOfAnEarlierRelease(rows), true)
	cfg.Version = nil
	s := must.Get(Open(cfg))
	defer s.Close()
	must.Equal(t, "the rows", countRecords(s), rows/2)
}
