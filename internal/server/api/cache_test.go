package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func startMedium(t *testing.T) *node {
	o := largeTable
	o.Rows = 8000
	return startNode(t, o)
}

// fetchParts checks random parts of an export, plain and compressed.
func fetchParts(n *node, url string, file []byte, seed uint64) {
	n.t.Helper()
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		n.t.Fatal(err)
	}
	defer decoder.Close()
	random := rand.New(rand.NewPCG(seed, 0))
	for range 20 {
		start := random.IntN(len(file))
		end := start + 1 + random.IntN(len(file)-start)
		n.do("GET", url, "", "Range", fmt.Sprintf("bytes=%d-%d", start, end-1)).want(206).wantBody(file[start:end])
		r := n.do("GET", fmt.Sprintf("%s?offset=%d&length=%d", url, start, end-start), "", "Accept-Encoding", "zstd").want(200)
		if r.body, err = decoder.DecodeAll(r.body, nil); err != nil {
			n.t.Fatalf("%s: %v", r.asked, err)
		}
		r.wantBody(file[start:end])
	}
}

func TestANarrowLinkGetsTheSameBytesInSmallWrites(t *testing.T) {
	t.Parallel()
	n := startMedium(t)
	n.cluster.Governor.NarrowLink.Store(true)
	e, file := n.export("csv"), n.data.File(base.CSV)
	n.do("GET", e.URL, "").want(200).wantBody(file)
	if sends := int(n.cluster.Governor.Sends.Load()); sends < len(file)/(8<<10) {
		t.Errorf("%d bytes went in %d writes", len(file), sends)
	}
	fetchParts(n, e.URL, file, 1)
}

func TestADownloadsConnectionIsUsedAgain(t *testing.T) {
	t.Parallel()
	n := startMedium(t)
	e := n.export("ndjson")
	for _, encoding := range []string{"identity", "zstd", "identity"} {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			if !info.Reused {
				t.Errorf("the %s download needed a new connection", encoding)
			}
		}})
		if _, err := io.Copy(io.Discard, n.open(ctx, e.URL, encoding)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADamagedCacheIsRenderedAgain(t *testing.T) {
	t.Parallel()
	n := startMedium(t)
	e, file := n.export("ndjson"), n.data.File(base.NDJSON)
	for name, damage := range map[string]func(path string, content []byte) error{
		"flipped": func(path string, content []byte) error {
			content[len(content)-9] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"cut short": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		n.cluster.DropCache()
		n.do("GET", e.URL, "").want(200).wantBody(file)
		paths, _ := filepath.Glob(filepath.Join(n.cluster.CacheDir, "*"))
		if len(paths) == 0 {
			t.Fatal("nothing was cached")
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err := errors.Join(err, damage(path, content)); err != nil {
				t.Fatal(name, err)
			}
		}
		n.do("GET", e.URL, "").want(200).wantBody(file)
	}
}

// Each frame is sound in itself.
func TestFramesOfAnotherPieceAreNotSent(t *testing.T) {
	t.Parallel()
	n := startMedium(t)
	e, file := n.export("ndjson"), n.data.File(base.NDJSON)
	n.do("GET", e.URL, "").want(200).wantBody(file)
	paths := must.Get(filepath.Glob(filepath.Join(n.cluster.CacheDir, "*")))
	if len(paths) < 2 {
		t.Fatalf("%d pieces were cached", len(paths))
	}
	first := must.Get(os.ReadFile(paths[0]))
	for _, path := range paths[1:] {
		must.Do(os.WriteFile(path, first, 0o600))
	}
	n.do("GET", e.URL, "").want(200).wantBody(file)
}

func TestAnExportsEndBreaksOffAStalledDownload(t *testing.T) {
	t.Parallel()
	n := startNode(t, largeTable)
	e, file := n.export("ndjson"), n.data.File(base.NDJSON)
	body := n.open(t.Context(), e.URL, "identity")
	n.data.ChangeExport(meta.ExportID(e.ID), func(e *meta.Export) { e.Ended = base.EndReleased })
	eventually(t, "the stalled download was ended", func() bool { return n.server.downloads.Used() == 0 })
	if got, err := io.ReadAll(body); err == nil || !bytes.HasPrefix(file, got) {
		t.Fatalf("got %d of %d bytes and %v; want a right prefix and an error", len(got), len(file), err)
	}
}
