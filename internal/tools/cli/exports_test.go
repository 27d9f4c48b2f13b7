package cli

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFailedCopyDoesNotReadLikeAGoodOne(t *testing.T) {
	for _, c := range []struct {
		name   string
		export client.Export
		want   string
	}{
		{"finished", client.Export{State: "released", Verified: true}, "verified"},
		{"cancelled", client.Export{State: "released"}, "not verified"},
		{"idle", client.Export{State: "expired", Reason: "idle"}, "not verified"},
		{"preparing", client.Export{State: "preparing"}, "-"},
		{"sent once", client.Export{State: "active", Bytes: 100, SentBytes: 100}, "-"},
		{"starting over", client.Export{State: "active", Bytes: 100, SentBytes: 150}, "repeating"},
		{"whole after retries", client.Export{State: "active", Bytes: 100, SentBytes: 150, ConfirmedBytes: 100}, "-"},
	} {
		must.Equal(t, c.name, copyOf(c.export), c.want)
	}
	cancelled := client.TableCopy{Table: "ledger", State: client.CopyFailed, Reason: "released"}
	must.Equal(t, "a cancelled table", describeTableCopy(cancelled), "ledger failed (cancelled, or not verified)")
}
