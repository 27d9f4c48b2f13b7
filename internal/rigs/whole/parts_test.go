package whole

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

// getRange makes one request for some bytes at a download URL's path. With an error come the bytes that arrived.
func (c *Cluster) getRange(ctx context.Context, node, link string, from, to int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	req := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, node+must.Get(url.Parse(link)).Path, nil))
	req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
	dial := func(_ context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // a machine that is off does not refuse
		defer cancel()
		return c.outside.dial(ctx, network, addr)
	}
	resp, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusPartialContent {
		return nil, base.Errorf(base.Code(resp.Header.Get("Tidemark-Error")), "%s: %s", resp.Status, body)
	}
	return body, err
}

// resumed downloads a file in three stretches, and goes on at another node after each, or after any passing failure.
func (c *Cluster) resumed(ctx context.Context, nodes []string, link string, size int64) (file []byte, _ error) {
	for turn := size; int64(len(file)) < size; turn++ {
		more, err := c.getRange(ctx, nodes[turn%int64(len(nodes))], link, int64(len(file)), min(size, int64(len(file))+size/3+1))
		if code := base.CodeOf(err); code != "" && code != base.Unavailable && code != base.Busy || ctx.Err() != nil {
			return nil, err
		} else if err != nil {
			time.Sleep(100 * time.Millisecond)
		}
		file = append(file, more...)
	}
	return file, nil
}

// decoded downloads an export with an encoder, checks all that is said of it, deletes it, and returns its text. It takes Parquet parts as soon as they are listed, and confirms each.
func (s *sliced) decoded(nodes []string, e client.Export) (text []byte, parts []client.Part, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	var size int64
	if e.Format == "parquet" {
		for p, err := range s.client.Parts(ctx, e.ID) {
			var lines []byte
			if err == nil {
				lines, err = s.readPart(ctx, nodes, must.Get(schema.Compile(*e.Schema)), p)
			}
			if err != nil || p.Offset != size {
				return nil, nil, fmt.Errorf("part %d, at %d after %d bytes: %w", len(parts), p.Offset, size, err)
			}
			text, parts, size = append(text, lines...), append(parts, p), size+p.Bytes
			if len(parts) > 1 {
				_, err := s.client.AwaitExport(ctx, e, nil)
				if err = errors.Join(err, s.client.ConfirmProgress(ctx, e.ID, size)); err != nil {
					return nil, nil, err
				}
			}
		}
	}
	if e, err = s.client.AwaitExport(ctx, e, nil); err == nil && e.Format != "parquet" {
		for p, err := range s.client.Parts(ctx, e.ID) {
			parts = append(parts, p)
			if err != nil {
				return nil, nil, err
			}
		}
		if text, err = s.resumed(ctx, nodes, e.URL, e.Bytes); err == nil {
			decoder := must.Get(zstd.NewReader(nil))
			defer decoder.Close()
			for _, p := range parts {
				size += p.Bytes
				if size > int64(len(text)) || fmt.Sprintf("%x", sha256.Sum256(text[p.Offset:size])) != p.SHA256 {
					return nil, nil, fmt.Errorf("the bytes up to %d are listed as %+v", size, p)
				}
			}
			text, err = decoder.DecodeAll(text, nil)
		}
	}
	if err == nil && (e.Bytes != size || e.Parts != len(parts) || e.TextBytes != int64(len(text)) || e.Checksum != client.FormatChecksum(schema.Checksum(text))) {
		err = fmt.Errorf("%d parts, %d bytes and %d of text are described as %+v", len(parts), size, len(text), e)
	}
	return text, parts, errors.Join(err, s.client.DeleteExport(ctx, e.ID))
}

func (s *sliced) readPart(ctx context.Context, nodes []string, table *schema.Table, p client.Part) ([]byte, error) {
	file, err := s.resumed(ctx, nodes, p.URL, p.Bytes)
	if sum := fmt.Sprintf("%x", sha256.Sum256(file)); err != nil || sum != p.SHA256 {
		return nil, fmt.Errorf("the hash is %s, and not %s: %w", sum, p.SHA256, err)
	}
	text, err := parquetfile.AppendPartText(ctx, nil, file)
	lines, keys := slices.Collect(bytes.Lines(text)), "null null"
	if keyOf := func(line []byte) []byte { return must.Get(table.AppendKeyJSON(nil, must.Get(table.RoutingKey(line)))) }; len(lines) > 0 {
		keys = fmt.Sprintf("%s %s", keyOf(lines[0]), keyOf(lines[len(lines)-1]))
	}
	if err == nil && (int64(len(lines)) != p.Rows || keys != fmt.Sprintf("%s %s", p.FirstKey, p.LastKey)) {
		err = fmt.Errorf("%d rows with the keys %s are listed as %s", len(lines), keys, must.Get(json.Marshal(p)))
	}
	return text, err
}

func (s *sliced) startEncoded(format string, slice schema.Slice) client.Export {
	req := client.ExportRequest{Table: "mixed", Snapshot: "night", Format: format, Columns: slice.Columns, Where: slice.Where}
	e, err := s.client.StartExport(context.Background(), client.NewIdempotencyKey(), req)
	s.check(err)
	return e
}

// pullEncoded starts exports of the whole table, of no rows and of random slices, with each encoder, and downloads them while during runs.
func (s *sliced) pullEncoded(random int, during func()) {
	cuts := []schema.Slice{{}, {Where: []schema.Condition{{Column: "bool_or_null", Op: schema.IsNotNull}, {Column: "bool_or_null", Op: schema.IsNull}}}}
	for range random {
		cuts = append(cuts, slicetest.Slice(s.def, s.Rand))
	}
	var pulls sync.WaitGroup
	names, nodes := []string{"parquet", "ndjson.zst", "csv.zst"}, s.urls()
	failures := make([]error, len(cuts)*len(names))
	for i := range failures {
		name, slice := names[i%len(names)], cuts[i/len(names)]
		e := s.startEncoded(name, slice)
		pulls.Go(func() {
			format, _, _ := base.ParseExportFormat(name)
			got, _, err := s.decoded(nodes, e)
			if want := s.want(format, slice); err != nil || !bytes.Equal(got, want) {
				failures[i] = fmt.Errorf("%s as %s: got %d bytes, want %d: %w", must.Get(json.Marshal(slice)), name, len(got), len(want), err)
			}
		})
	}
	during()
	pulls.Wait()
	s.check(errors.Join(failures...))
	if s.Logged("has other bytes") > 0 {
		s.Fatalf("a part came out differently when it was made again")
	}
}

func TestPartsHaveTheRowsOfThePlainExport(t *testing.T) {
	for _, exporters := range []int{0, 2} {
		t.Run(fmt.Sprint(exporters, " export nodes"), func(t *testing.T) {
			Run(t, Options{Seed: uint64(exporters), Storage: 3, Export: exporters}, func(c *Cluster) {
				s := c.newSliced(10_000)
				s.pullEncoded(4, func() {})
				s.end()
			})
		})
	}
}

func TestPartsOutliveEveryExportNodeAndTheMetaLeader(t *testing.T) {
	Run(t, Options{Seed: 7, Storage: 3, Export: 2}, func(c *Cluster) {
		s := c.newSliced(20_000)
		cuts := []schema.Slice{{}, {Where: []schema.Condition{{Column: "bool_or_null", Op: schema.IsNotNull}}}}
		listOf := func(e client.Export, slice schema.Slice) string {
			text, parts, err := s.decoded(c.urls(), e)
			c.check(err)
			if !bytes.Equal(text, s.want(base.NDJSON, slice)) || len(parts) < 3 {
				c.Fatalf("%d parts have other rows than the plain export, or are too few", len(parts))
			}
			for i := range parts {
				parts[i].URL = ""
			}
			return string(must.Get(json.Marshal(parts)))
		}
		var made []client.Export
		for _, slice := range cuts {
			e, err := s.client.AwaitExport(context.Background(), s.startEncoded("parquet", slice), nil)
			c.check(err)
			made = append(made, e)
		}
		c.Oracle().Kill()
		for _, m := range c.Export {
			m.Kill()
			m.Wipe()
		}
		for i, slice := range cuts {
			if first, again := listOf(made[i], slice), listOf(s.startEncoded("parquet", slice), slice); first != again {
				c.Fatalf("the export nodes made\n%s\nand the storage nodes\n%s", first, again)
			}
		}
		c.Mend()
		s.end()
	})
}

func TestPartsComeThroughStorms(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			Run(t, Options{Seed: seed, Storage: 3, Export: 2}, func(c *Cluster) {
				s := c.newSliced(10_000)
				for _, m := range c.Export {
					m.SetDelay(200 * time.Millisecond) // so that the faults come while the parts are being made and sent
				}
				s.pullEncoded(2, func() { c.Storm(6, c.Machines()); c.Mend() })
				s.end()
			})
		})
	}
}

func TestPartsHaveTheColumnsOfTheirInstant(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		n := c.newNotes()
		defer n.client.Close()
		exports := map[string]client.Export{}
		start := func(snapshot, form string) {
			e, err := n.client.CreateExport(context.Background(), client.ExportRequest{Table: "notes", Snapshot: snapshot, Format: "parquet"})
			c.check(err)
			exports[form] = e
		}
		start("", firstNote)
		defer n.unconverted("between", dropMemo)()
		start("between", bareNote)
		n.alter(addMemo)
		time.Sleep(20 * time.Second) // for the totals to be converted
		start("", laterNote)
		c.Export[0].Restart() // so that all parts are made again, under other columns
		for form, e := range exports {
			got, _, err := n.decoded(c.urls(), e)
			c.check(err)
			if !bytes.Equal(got, noteLines(form)) {
				c.Fatalf("the parts begin with %.300s, and should have rows like %s", got, form)
			}
		}
	})
}
