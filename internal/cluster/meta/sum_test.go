package meta

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestTheSumCoversTheRecordsOfAnEarlierFormatAndAllLaterChanges(t *testing.T) {
	records := machinetest.Golden("group.txt")
	r := openRig(t, records["state"])
	delete(records, "state")
	for key, value := range records {
		r.store.Set(key, value)
	}
	r.expect("", Command{})
	must.Equal(t, "the sum after an old command", len(r.Sum), 0)
	seen := map[string]bool{}
	for _, c := range []Command{{Format: CurrentFormat}, end("half"), {DeleteSnapshot: "live"}} {
		r.expect("", c)
		r.restart()
		must.Equal(t, "whether the sum is right", r.RecordSum().Equal(recordsum.Of(r.store, r.Intervals()[0])), true)
		seen[string(slices.Concat(r.Sum...))] = true
	}
	must.Equal(t, "different sums", len(seen), 3)
}
