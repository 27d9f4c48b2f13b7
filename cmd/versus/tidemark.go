//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const tableName = "ledger"

// tidemark is one storage node, with one replica of each range, and any export nodes, with every setting at its default.
type tidemark struct {
	cfg     *config
	table   *ledger.Ledger
	cluster *localcluster.Cluster
	client  *client.Client
}

func startTidemark(ctx context.Context, cfg *config, table *ledger.Ledger) (*tidemark, error) {
	program, err := filepath.Abs(cfg.tidemark)
	if err != nil {
		return nil, err
	}
	cfg.tidemark = program
	name := fmt.Sprintf("tidemark-%d-%d", cfg.rows, cfg.exportNodes)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: program, Dir: filepath.Join(cfg.dir, name), Nodes: 1, ExportNodes: cfg.exportNodes, Port: cfg.port,
		OnNew: func(n *localcluster.Node) error {
			if n.Export {
				n.Command = cfg.exportCPUs.Command(n.Command...)
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	c, err := client.New(client.Config{URLs: cluster.URLs(), Key: cluster.AdminKey()})
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return &tidemark{cfg, table, cluster, c}, nil
}

// String gives the counts of storage and export nodes too.
func (t *tidemark) String() string { return fmt.Sprintf("Tidemark 1+%d", t.cfg.exportNodes) }

func (t *tidemark) pids() (all []int) {
	for _, n := range t.cluster.AllNodes() {
		all = append(all, n.PID())
	}
	return all
}

func (t *tidemark) clean(ctx context.Context) (bool, error) {
	status, err := t.client.Status(ctx)
	return status.Snapshots == 0 && status.HistoryBytes == 0 && status.CacheBytes == 0, err
}

func (t *tidemark) stop() error {
	t.client.Close()
	return t.cluster.Stop()
}

func (t *tidemark) load(ctx context.Context) error {
	const rangeRows, batchRows = 500_000, 2000
	err := once(t.cluster.Dir()+".loaded", func() error {
		log.Printf("loading %d rows into Tidemark", t.table.Rows)
		if err := t.client.CreateTable(ctx, t.table.Table(tableName)); err != nil {
			return err
		}
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(4)
		for first := int64(0); first < t.table.Rows; first += rangeRows {
			g.Go(func() error {
				err := t.client.SplitTable(ctx, tableName, []json.RawMessage{t.key(t.table.ID(first))})
				for n, end := first, min(first+rangeRows, t.table.Rows); n < end && err == nil; {
					var ops []client.Op
					for ; n < end && len(ops) < batchRows; n++ {
						ops = append(ops, client.Put(tableName, t.table.AppendJSON(nil, t.table.Row(t.table.ID(n), 0))))
					}
					_, err = t.client.Commit(ctx, ops...)
				}
				return err
			})
		}
		return g.Wait()
	})
	if err != nil {
		return err
	}
	return bench.AwaitSettled(ctx, t.client, client.Config{URLs: t.cluster.URLs(), Key: t.cluster.AdminKey()}, log.Printf)
}

func (t *tidemark) key(id int64) json.RawMessage { return t.table.AppendKey(nil, id) }

func (t *tidemark) read(ctx context.Context, id int64) error {
	_, err := t.client.Get(ctx, tableName, t.key(id))
	return err
}

func (t *tidemark) transfer(ctx context.Context, from, to, amount int64) error {
	_, err := t.client.Commit(ctx,
		client.Add(tableName, t.key(from), ledger.BalanceColumn, -amount), client.Add(tableName, t.key(to), ledger.BalanceColumn, amount))
	return err
}

func (t *tidemark) plan(n night) int { return n.copies }

func (t *tidemark) copy(ctx context.Context, n night) error {
	if n.plain {
		return t.withExport(ctx, n.format.String(), func(e client.Export) error {
			size, err := output(exec.CommandContext(ctx, "curl", "--silent", "--show-error", "--fail", "--noproxy", "*",
				"--output", os.DevNull, "--write-out", "%{size_download}", e.URL), t.cfg.launcher.start)
			if err == nil && size != strconv.FormatInt(e.Bytes, 10) {
				err = fmt.Errorf("curl got %s of %d bytes", size, e.Bytes)
			}
			return err
		})
	}
	discard, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer discard.Close()
	// pull checks each piece, and the whole, against the export's length and checksum.
	pull := exec.CommandContext(ctx, t.cfg.tidemark, "pull", tableName, "--output", "-", "--format", n.format.String())
	pull.Env, pull.Stdout = append(os.Environ(), "TIDEMARK_URL="+t.cluster.URLs()[0], "TIDEMARK_KEY="+t.cluster.AdminKey()), discard
	_, err = output(pull, t.cfg.launcher.start)
	return err
}

func (t *tidemark) withExport(ctx context.Context, format string, use func(client.Export) error) error {
	e, err := t.client.CreateExport(ctx, client.ExportRequest{Table: tableName, Format: format})
	if err != nil {
		return err
	}
	if e.Rows != t.table.Rows {
		err = fmt.Errorf("the export has %d of %d rows", e.Rows, t.table.Rows)
	} else {
		err = use(e)
	}
	return errors.Join(err, t.client.DeleteExport(context.WithoutCancel(ctx), e.ID))
}

// firstByte deletes the nodes' caches, which are disposable, so that it times a piece's whole rendering.
func (t *tidemark) firstByte(ctx context.Context, from float64) (instant, first time.Duration, err error) {
	cached, err := filepath.Glob(filepath.Join(t.cluster.Dir(), "*", "cache", "*"))
	for _, file := range cached {
		err = errors.Join(err, os.RemoveAll(file))
	}
	if err != nil {
		return 0, 0, err
	}
	asked := time.Now()
	err = t.withExport(ctx, "ndjson", func(e client.Export) error {
		instant = time.Since(asked)
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, e.URL, nil)
		if err != nil {
			return err
		}
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", int64(from*float64(e.Bytes))))
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusPartialContent {
			return fmt.Errorf("a resume was answered with %s", resp.Status)
		}
		_, err = io.CopyN(io.Discard, resp.Body, 1)
		first = time.Since(asked) - instant
		return err
	})
	return instant, first, err
}
