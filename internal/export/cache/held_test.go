package cache

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

type besideTraffic struct{ gate }

func (besideTraffic) Limited() bool { return true }

func TestMemoryStandsInForASharedDiskUntilItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := metrics.New(nil, nil, nil)
		c := must.Get(New(filepath.Join(t.TempDir(), "home-"), 1<<20, memory.Scale{}, pace.New(besideTraffic{}, m), m, slog.Default()))
		frame := func(text base.Key) piece.Frames {
			return piece.Frames(nil).Append(len(text), func(dst []byte) []byte { return append(dst, text...) })
		}
		request := func(key base.Key, ts base.Timestamp) piece.Request {
			return piece.Request{TS: ts, Span: base.Span{Start: key}, Entitled: 1, Offer: piece.Offer{Room: 1}}
		}
		add := func(key base.Key, ts base.Timestamp, old *Entry) {
			must.Equal(t, "added", c.Add(t.Context(), request(key, ts), piece.Result{Holds: piece.PlainContents(ts, 1)}, &piece.Buffer{Frames: frame(key)}, old), true)
		}
		check := func(when string, files int) {
			t.Helper()
			must.Equal(t, "files "+when, len(must.Get(filepath.Glob(c.prefix+"*"))), files)
			c.Cool()
			for _, key := range []base.Key{"a", "b", "c", "d"} {
				req, want := request(key, 1), key
				if key == "a" {
					req, want = request(key, 2), key+key
				}
				got, _ := c.Find(req)
				got.Check(t.Context(), new(piece.Buffer))
				opened, sent := got.Open(), new(bytes.Buffer)
				must.Do(opened.Copy(t.Context(), sent, 0, opened.Len()))
				opened.Close()
				var text base.Key
				for rest := piece.Frames(sent.Bytes()); len(rest) > 0; _, _, rest = rest.Cut() {
					first, _, _ := rest.Cut()
					text += base.Key(first)
				}
				must.Equal(t, "what is sent "+when, text, want)
			}
		}
		c.HoldUpTo(int64(3*len(frame("a")) + 1))
		for _, key := range []base.Key{"a", "b", "c", "d"} {
			add(key, 1, nil)
		}
		add("a", 2, c.exact(request("a", 1)))
		c.WriteBack(t.Context())
		check("for a patch, and for the piece that did not fit", 2)
		time.Sleep(heldFor)
		c.exact(request("b", 1))
		c.WriteBack(t.Context())
		check("once two have been out of use", 3)
		c.Clear()
		must.Equal(t, "bytes held in the end", c.heldBytes, 0)
	})
}
