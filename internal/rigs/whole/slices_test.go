package whole

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

// sliced is a table with every type of column, and a named snapshot of it, after which its rows go on changing.
type sliced struct {
	*Cluster
	client *client.Client
	def    schema.Definition
	whole  []byte // the snapshot, as NDJSON
	later  string // its name, if that is not "night"
}

func (s *sliced) snapshot() string { return cmp.Or(s.later, "night") }

func (c *Cluster) connect(key string) *client.Client {
	return must.Get(client.New(client.Config{URLs: c.urls(), Key: key, DialContext: c.outside.dial, RetryFor: 10 * time.Minute}))
}

func (c *Cluster) check(err error) {
	if err != nil {
		c.Fatalf("%w", err)
	}
}

func (c *Cluster) newSliced(rows int) *sliced {
	s := &sliced{Cluster: c, client: c.connect(c.key), def: slicetest.Definition("mixed", c.Rand)}
	c.check(s.client.CreateTable(context.Background(), s.def))
	s.put(rows)
	time.Sleep(10 * time.Second) // for its ranges to split
	_, err := s.client.CreateSnapshot(context.Background(), client.SnapshotRequest{Name: "night", Tables: []string{"mixed"}})
	c.check(err)
	s.put(rows / 10)
	s.whole, err = s.fetch(s.start(base.NDJSON, schema.Slice{}))
	c.check(err)
	return s
}

func (s *sliced) put(rows int) {
	for ; rows > 0; rows -= 200 {
		ops := make([]client.Op, 200)
		for i := range ops {
			ops[i] = client.Op{Op: "put", Table: "mixed", Row: slicetest.Row(s.def, s.Rand)}
		}
		// A transaction may not name a key twice.
		table, seen := must.Get(schema.Compile(s.def)), map[string]bool{}
		var distinct []client.Op
		for _, op := range ops {
			if key := string(must.Get(table.RoutingKey(op.Row))); !seen[key] {
				distinct, seen[key] = append(distinct, op), true
			}
		}
		_, err := s.client.Commit(context.Background(), distinct...)
		s.check(err)
	}
}

func (s *sliced) start(format base.Format, slice schema.Slice) client.Export {
	req := client.ExportRequest{Table: "mixed", Snapshot: s.snapshot(), Format: format.String(), Columns: slice.Columns, Where: slice.Where}
	e, err := s.client.StartExport(context.Background(), client.NewIdempotencyKey(), req)
	s.check(err)
	return e
}

// fetch downloads an export, confirms each piece, and then deletes it.
func (s *sliced) fetch(e client.Export) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Minute)
	defer cancel()
	var text bytes.Buffer
	confirm := func(at client.Position) error { return s.client.ConfirmProgress(ctx, e.ID, at.Offset) }
	if err := s.client.Download(ctx, e, &text, client.DownloadOptions{OnPiece: confirm, Renew: client.NoRenewal}); err != nil {
		return nil, err
	}
	return text.Bytes(), s.client.DeleteExport(ctx, e.ID)
}

// want returns what an export of a slice must hold.
func (s *sliced) want(format base.Format, slice schema.Slice) []byte {
	text := slicetest.Filter(s.def, slice, s.whole)
	if format == base.NDJSON {
		return text
	}
	table := must.Get(must.Get(schema.Compile(s.def)).Select(schema.Slice{Columns: slice.Columns})).Table()
	csv := table.Header(format)
	for line := range bytes.Lines(text) {
		csv = table.AppendLine(csv, format, must.Get(table.ParseRow(nil, line)))
	}
	return csv
}

// pullSlices starts exports of random slices, and downloads them while during runs.
func (s *sliced) pullSlices(count int, during func()) {
	var pulls sync.WaitGroup
	failures := make([]error, count)
	for i := range failures {
		format, slice := base.Format(i%2), slicetest.Slice(s.def, s.Rand)
		e := s.start(format, slice)
		pulls.Go(func() {
			got, err := s.fetch(e)
			if want := s.want(format, slice); err != nil || !bytes.Equal(got, want) {
				failures[i] = fmt.Errorf("%s as %v: got %d bytes, want %d: %w", must.Get(json.Marshal(slice)), format, len(got), len(want), err)
			}
		})
	}
	during()
	pulls.Wait()
	for _, err := range failures {
		s.check(err)
	}
}

func (s *sliced) end() {
	s.check(s.client.DeleteSnapshot(context.Background(), s.snapshot()))
	s.client.Close()
}

func TestSlicesAreFiltersOfTheWholeExport(t *testing.T) {
	for exporters := range 3 {
		t.Run(fmt.Sprint(exporters, " export nodes"), func(t *testing.T) {
			Run(t, Options{Seed: uint64(exporters), Storage: 3, Export: exporters}, func(c *Cluster) {
				s := c.newSliced(3000)
				s.pullSlices(24, func() {})
				s.end()
			})
		})
	}
}

// stall starts an export that cannot be measured until resume is called, since no export node runs.
func (s *sliced) stall(slice schema.Slice) (e client.Export, resume func()) {
	body := must.Get(json.Marshal(client.ExportRequest{Table: "mixed", Snapshot: "night", IdleSeconds: new(4.0), Columns: slice.Columns, Where: slice.Where}))
	for _, m := range s.Export {
		m.Pause()
	}
	s.check(s.Storage[0].Call(http.MethodPost, "/v1/exports", string(body), &e))
	if !e.Preparing() || e.URL != "" || e.SnapshotTS == 0 {
		s.Fatalf("a new slice is described as %+v", e)
	}
	return e, s.Mend
}

func TestASliceOutlivesEveryExportNodeAndTheMetaLeader(t *testing.T) {
	Run(t, Options{Seed: 7, Storage: 3, Export: 2}, func(c *Cluster) {
		s := c.newSliced(20_000)
		slice := schema.Slice{Where: []schema.Condition{{Column: "bool_or_null", Op: schema.IsNotNull}}}
		leader := c.Oracle()
		e, resume := s.stall(slice)
		leader.Kill()
		for _, m := range c.Export {
			m.Kill()
			m.Wipe()
		}
		e, err := s.client.AwaitExport(context.Background(), e, nil)
		c.check(err)

		// Nodes that have never seen the export give the same bytes, from any offset.
		want := s.want(base.NDJSON, slice)
		_, path, _ := strings.Cut(e.URL, "/download/")
		keepBusy := func() bool { _, err := s.client.Pieces(context.Background(), e.ID, 0); c.check(err); return false }
		resume()
		Await(20*time.Second, keepBusy)
		for _, m := range c.Machines() {
			from := c.Rand.IntN(len(want))
			if got := c.ranged(m, "/download/"+path, from); !bytes.Equal(got, want[from:]) {
				c.Fatalf("%v gave %d bytes from %d, which are not the %d of the slice", m, len(got), from, len(want)-from)
			}
		}
		if pieces := must.Get(s.client.Pieces(context.Background(), e.ID, 0)); len(pieces) < 3 {
			c.Fatalf("the slice has only %d pieces", len(pieces))
		}
		got, err := s.fetch(e)
		c.check(err)
		if !bytes.Equal(got, want) {
			c.Fatalf("the slice differs from the filtered export")
		}
		s.end()
	})
}

func (c *Cluster) ranged(m *Machine, path string, from int) []byte {
	req := must.Get(http.NewRequest(http.MethodGet, m.URL()+path, nil))
	req.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	resp, err := (&http.Transport{DialContext: c.outside.dial, DisableKeepAlives: true}).RoundTrip(req)
	c.check(err)
	defer resp.Body.Close()
	var body bytes.Buffer
	_, err = body.ReadFrom(resp.Body)
	c.check(err)
	return body.Bytes()
}

func TestSlicesComeThroughStorms(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			Run(t, Options{Seed: seed, Storage: 3, Export: 2}, func(c *Cluster) {
				s := c.newSliced(10_000)
				for range 2 {
					for _, m := range c.Export {
						m.SetDelay(200 * time.Millisecond) // so that the faults come while the slices are being measured and sent
					}
					s.pullSlices(8, func() { c.Storm(6, c.Machines()); c.Mend() })
					c.AwaitWhole()
				}
				s.end()
			})
		})
	}
}
