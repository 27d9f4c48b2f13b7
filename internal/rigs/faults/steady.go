package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// withoutFailure takes some steps while a Go client with its default settings writes, reads and exports a table of its own. None of its calls may fail.
func (n *nemesis) withoutFailure(ctx context.Context, steps ...func() error) error {
	c, err := client.New(client.Config{URLs: n.shuffledNodes(), Key: n.key})
	if err != nil {
		return err
	}
	defer c.Close()
	table := fmt.Sprint("steady_", n.serial.Add(1))
	definition := fmt.Appendf(nil, `{"name":%q,"primary_key":["id"],"columns":[{"name":"id","type":"int64"}]}`, table)
	if _, ok := n.must(ctx, request{method: "POST", path: "/v1/tables", body: definition}); !ok {
		return errors.New("no table could be created")
	}
	defer n.remove("/v1/tables/" + table)

	during, end := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer end()
	keep := func(what string, call func(serial int) error) {
		clients.Go(func() {
			var calls int
			var slowest time.Duration
			for ; sleep(during, retryPause); calls++ {
				began := time.Now()
				if err := call(calls); err != nil && ctx.Err() == nil {
					n.record.Complain(history.Progress, "%s failed during planned restarts: %v", what, err)
				}
				slowest = max(slowest, time.Since(began))
			}
			fmt.Fprintf(n.cfg.Log, "          %s: the slowest of %d took %v\n", what, calls, slowest.Round(time.Millisecond))
		})
	}
	keep("a write and a read", func(serial int) error {
		row := json.RawMessage(fmt.Sprintf(`{"id":%d}`, serial))
		if _, err := c.Commit(ctx, client.Put(table, row)); err != nil {
			return err
		}
		_, err := c.Get(ctx, table, row)
		return err
	})
	keep("an export", func(int) error {
		export, err := c.CreateExport(ctx, client.ExportRequest{Table: table})
		if err != nil {
			return err
		}
		return errors.Join(c.Download(ctx, export, io.Discard, client.DownloadOptions{}), c.DeleteExport(ctx, export.ID))
	})
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
