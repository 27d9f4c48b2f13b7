package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

func TestARemovalIsWaitedForOnlyWhileItCanGoOn(t *testing.T) {
	roomy := client.Node{ID: 3, Role: "storage", State: "up"}
	down, full, export := roomy, roomy, roomy
	down.State, full.DiskPressure, export.Role = "down", 1, "export"
	for _, c := range []struct {
		third client.Node
		still time.Duration
		want  string
	}{
		{roomy, 9 * time.Minute, "<nil>"}, {roomy, 11 * time.Minute, "none has moved for 10 minutes"},
		{down, 20 * time.Second, "<nil>"}, {down, time.Minute, "7 replicas, and they have nowhere to go: 2 other"},
		{full, time.Minute, "nowhere to go"}, {export, time.Minute, "nowhere to go"},
	} {
		leaver := client.Node{ID: 4, Role: "storage", State: "draining", Replicas: 7}
		nodes := []client.Node{{ID: 1, Role: "storage", State: "up"}, {ID: 2, Role: "storage", State: "up"}, c.third, leaver}
		if got := fmt.Sprint(stalledDrain(nodes, leaver, c.still)); !strings.Contains(got, c.want) {
			t.Errorf("with %+v, after %v: %s", c.third, c.still, got)
		}
	}
}
