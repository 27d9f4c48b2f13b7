package cli

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestStatusSaysWhatNeedsAnOperator(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 3, n, 0, 0, 0, 0, time.UTC) }
	status := client.Status{ClusterVersion: 4, Nodes: []client.Node{{ID: 1, State: "up", ReleaseVersion: 4, SecretID: "aa"}}}
	must.Equal(t, "a quiet cluster", upkeepLines(status), [][]string{{"Cluster version", "4"}})

	status.Repair = client.Repair{Replicas: 3, Bytes: 900, BytesPerSecond: 10, SecondsLeft: 90}
	status.Nodes = []client.Node{
		{ID: 1, Zone: "a", State: "up", ReleaseVersion: 5, SecretID: "aa", AcceptedSecretID: "bb", CertificateExpiresAt: day(9)},
		{ID: 2, Zone: "a", State: "up", ReleaseVersion: 4, SecretID: "aa", CertificateExpiresAt: day(2)},
		{ID: 3, Zone: "b", State: "down"},
	}
	must.Equal(t, "a busy one", upkeepLines(status), [][]string{
		{"Zones", "a has 2 of 2 nodes up; b has 0 of 1 nodes up"},
		{"Repair", "3 replicas to copy, with 900 B; about 1m30s to go, at 10 B/s"},
		{"Cluster version", "4; 1 of 3 nodes run a later release"},
		{"Secrets", "aa on node 2; aa, and also accepting bb, on node 1"},
		{"Certificates", "node 2's is the first to expire, at 2027-03-02T00:00:00Z"},
	})
}
