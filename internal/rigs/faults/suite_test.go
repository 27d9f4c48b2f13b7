package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEveryBreachIsKeptBesideTheRecord(t *testing.T) {
	const breaches = 2*shownAtEachEnd + 7
	dir := t.TempDir()
	record := must.Get(history.Create(filepath.Join(dir, RecordFile)))
	for range breaches {
		record.Complain(history.Unharmed, "it was late")
	}
	must.Do(record.Close())
	var report strings.Builder
	Report(&report, must.Get(Check(filepath.Join(dir, RecordFile))))
	must.Equal(t, "the report says where the others are", strings.Contains(report.String(), "7 more, which are in "+breachesFile), true)
	must.Equal(t, "breaches in that file", strings.Count(string(must.Get(os.ReadFile(filepath.Join(dir, breachesFile)))), "it was late"), breaches)
}
