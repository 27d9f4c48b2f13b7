package following

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

func TestVerifyFindsADifferenceThatCancelsInTheChecksum(t *testing.T) {
	before, after := checksumtest.Statuses(func(status string) (sum uint64) {
		for id := range checksumtest.Run {
			sum += schema.Checksum(fmt.Appendf(nil, `{"id":%d,"status":%q}`+"\n", 1000+id, status))
		}
		return sum
	})
	s := newStage(t, 1, fmt.Sprintf(`CREATE TABLE tasks (id bigint PRIMARY KEY); INSERT INTO tasks SELECT generate_series(1000, %d);
		ALTER TABLE tasks ADD status text DEFAULT '%s'; CREATE TABLE other (); ALTER TABLE other ADD status text DEFAULT '%s';
		CREATE PUBLICATION bank FOR TABLE tasks`, 999+checksumtest.Run, before, after))
	f := s.follow()
	f.matches("tasks")
	// Only a write to the catalog itself can hide a change from the follower.
	s.sql(`UPDATE pg_attribute SET attmissingval = (SELECT attmissingval FROM pg_attribute WHERE attrelid = 'other'::regclass AND attname = 'status')
		WHERE attrelid = 'tasks'::regclass AND attname = 'status'`)
	f.catchUp()
	s.verify().exits(1, "differs, although it has the same checksum")
}
