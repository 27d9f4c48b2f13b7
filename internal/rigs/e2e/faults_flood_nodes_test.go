package e2e

import (
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestFiveFloodedNodesKeepToTheLeastMemoryLimit(t *testing.T) {
	needLongTests(t)
	if runtime.GOOS != "linux" {
		t.Skip("peak memory is read from /proc")
	}
	d := newDeluge(t, localcluster.Config{Nodes: 5, NodeFlags: []string{"--memory-limit", fmt.Sprint(memory.LeastLimit)}})
	const batches, batchRows = 10, 15
	flood := func(clients int, length time.Duration, op func(id int) string) {
		var sending sync.WaitGroup
		end := time.Now().Add(length)
		for client := range clients {
			var ops []string
			for i := range batchRows {
				ops = append(ops, op(1000+client%batches*batchRows+i))
			}
			body := txnBody(ops...)
			sending.Go(func() {
				for time.Now().Before(end) {
					if a, _ := d.try(30*time.Second, d.Nodes()[client%5], http.MethodPost, "/v1/txn", body); a.status != 200 {
						time.Sleep(rudePause)
					}
				}
			})
		}
		sending.Wait()
	}
	flood(20, 8*time.Second, putWide)
	d.insist(d.Nodes()[0], http.MethodPost, "/v1/snapshots", `{"name":"held","tables":["wide"]}`).is(201)
	flood(60, 5*time.Second, func(id int) string { return addOp("wide", id, 1) })
	flood(20, 12*time.Second, putWide)
	t.Logf("peak MiB %v", d.checkPeaks(memory.LeastLimit))
}
