package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// outageUntil is a cluster whose status asks for a vouch until some time.
type outageUntil time.Time

func (end outageUntil) RoundTrip(*http.Request) (*http.Response, error) {
	status := client.Status{Nodes: []client.Node{{ID: 1}}}
	if time.Now().Before(time.Time(end)) {
		status.Unavailable, status.Outages = 1, []client.Outage{{Table: "ledger", Ranges: 1, Vouch: true}}
	}
	answer := httptest.NewRecorder()
	err := json.NewEncoder(answer).Encode(status)
	return answer.Result(), err
}

func TestAVouchIsWatchedUntilItCanHaveTakenEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		complains := func(outage time.Duration) bool {
			c := must.Get(client.New(client.Config{URLs: []string{"http://127.0.0.1:1"}, Key: "key", Transport: outageUntil(time.Now().Add(outage))}))
			defer c.Close()
			var said strings.Builder
			cmd := &cobra.Command{}
			cmd.SetContext(t.Context())
			cmd.SetErr(&said)
			reportRemainingOutages(cmd, c, vouchTime)
			return strings.Contains(said.String(), "still unavailable")
		}
		must.Equal(t, "whether it complains of the longest delay and an election", complains(identity.FarewellLife+5*time.Second), false)
		must.Equal(t, "whether it complains of an outage that goes on", complains(time.Hour), true)
	})
}
