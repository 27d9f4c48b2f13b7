package meta

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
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

// Replicas may apply one entry under different releases, and a restore takes another's record only if it has the same bytes.
func TestARecordIsEncodedAsEarlierReleasesDid(t *testing.T) {
	for name, then := range machinetest.Golden("records-3.txt") {
		record := map[string]interface {
			statemachine.Reply
			msgp.Unmarshaler
		}{"Export": new(Export), "History": new(History), "Done": new(Done), "Sections": new(Sections), "Verdict": new(Verdict)}[strings.Fields(name)[0]]
		must.Get(record.UnmarshalMsg(then))
		if now := statemachine.Encode(nil, record); !bytes.Equal(now, then) {
			t.Errorf("%s has other bytes: see docs/versions.md\nnow  %q\nthen %q", name, now, then)
		}
	}
}
