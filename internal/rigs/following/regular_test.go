package following

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/client"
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
	s := newStage(t, 1, fmt.Sprintf(`CREATE TABLE tasks (id bigint PRIMARY KEY, status text); INSERT INTO tasks SELECT generate_series(1000, %d), '%s';
		CREATE PUBLICATION bank FOR TABLE tasks`, 999+checksumtest.Run, before))
	f := s.follow()
	f.matches("tasks")
	f.stop()
	var changes []client.Op
	for id := range checksumtest.Run {
		changes = append(changes, client.Put("tasks", fmt.Appendf(nil, `{"id":%d,"status":%q}`, 1000+id, after)))
	}
	s.tamper(changes...)
	s.follow().catchUp()
	s.verify().exits(1, "differs, although it has the same checksum")
}
