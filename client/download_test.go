package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type downloadTest struct {
	*fake.Cluster
	t      testing.TB
	client *client.Client
	export client.Export
	want   []byte
}

func newDownload(t testing.TB, pieces, pieceBytes int) *downloadTest {
	d := &downloadTest{Cluster: fake.New(t, 3), t: t}
	d.want = d.SetPieces(fake.Pieces(1, pieces, pieceBytes))
	d.client = d.Client(t, client.Config{RetryFor: 20 * time.Second})
	var err error
	if d.export, err = d.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}); err != nil {
		t.Fatal(err)
	}
	return d
}

// run downloads, and fails the test unless it got a right prefix, and everything if it succeeded.
func (d *downloadTest) run(opts client.DownloadOptions) error {
	d.t.Helper()
	var got bytes.Buffer
	err := d.client.Download(d.t.Context(), d.export, &got, opts)
	want := d.want[opts.From.Offset:]
	if !bytes.HasPrefix(want, got.Bytes()) || (err == nil && got.Len() != len(want)) {
		d.t.Fatalf("got %d wrong or too few bytes of %d, and error %v", got.Len(), len(want), err)
	}
	return err
}

func (d *downloadTest) mustRun(opts client.DownloadOptions) {
	d.t.Helper()
	if err := d.run(opts); err != nil {
		d.t.Fatal(err)
	}
}

func (d *downloadTest) onDownloads(fault fake.Fault) {
	d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if fake.IsDownload(r) {
			fault(node, w, r, serve)
		} else {
			serve(w, r)
		}
	})
}

func TestACancelledDownloadWritesNoPieceThatItAlreadyHas(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 8, 5000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pieces := 0
	err := d.client.Download(ctx, d.export, io.Discard, client.DownloadOptions{Parallel: 8, OnPiece: func(client.Position) error {
		pieces++
		time.Sleep(200 * time.Millisecond) // for the others to arrive; if they do not, the test is only weaker
		cancel()
		return nil
	}})
	if pieces != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("%d pieces were written, and the error is %v", pieces, err)
	}
}

func TestDownloadTakesPiecesCompressedFromEveryHolder(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 120, 5000)
	var served [3]atomic.Int32
	d.onDownloads(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		served[node].Add(1)
		if r.Header.Get("Accept-Encoding") != "zstd" || r.Header.Get(patch.AcceptHeader) != "0" {
			t.Errorf("a piece was asked for with %v", r.Header)
		}
		serve(w, r)
	})
	var positions []client.Position
	d.mustRun(client.DownloadOptions{OnPiece: func(at client.Position) error {
		positions = append(positions, at)
		return nil
	}})
	if len(positions) != 120 || served[0].Load() == 0 || served[1].Load() == 0 || served[2].Load() == 0 {
		t.Fatalf("%d pieces came, from the nodes %d, %d and %d times", len(positions), served[0].Load(), served[1].Load(), served[2].Load())
	}

	d.mustRun(client.DownloadOptions{From: positions[70], Parallel: 1})
	d.mustRun(client.DownloadOptions{From: positions[119]})
	if d.run(client.DownloadOptions{From: client.Position{Offset: positions[70].Offset}}) == nil {
		t.Error("a position with the wrong checksum passed the final check")
	}
}

func TestDownloadOfNothing(t *testing.T) {
	t.Parallel()
	newDownload(t, 0, 0).mustRun(client.DownloadOptions{})
}

func TestDownloadOverALinkThatKeepsDropping(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		pieces, pieceBytes, cut int
		staysCompressed         bool
	}{
		"within a zstd block":     {2, 200_000, 3000, false},
		"within the list":         {60, 1000, 700, false},
		"after a few zstd blocks": {2, 2_000_000, 150_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, tc.pieces, tc.pieceBytes)
			var plain atomic.Bool
			d.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if fake.IsDownload(r) && r.Header.Get("Accept-Encoding") == "" {
					plain.Store(true)
				}
				serve(fake.CutAfter(w, tc.cut), r)
			})
			d.mustRun(client.DownloadOptions{})
			if tc.staysCompressed && plain.Load() {
				t.Error("it gave up compression although whole blocks arrived")
			}
		})
	}
}

func TestADropEarlyInAnAnswerDoesNotEndCompression(t *testing.T) {
	for name, tc := range map[string]struct {
		cuts []int // of the first answers
		want string
	}{
		"a few":                 {[]int{10, 3000, 500}, "zzzz"},
		"between whole blocks":  {[]int{10, 10, 10, 100_000, 10, 10, 10}, "zzzzzzzz"},
		"until the link is fit": {[]int{10, 10, 10, 10, 10, 100_000}, "zzzzppz"},
	} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newDownload(t, 1, 2_000_000)
				var mu sync.Mutex
				var asked string // z for zstd, p for plain
				d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					mu.Lock()
					if len(asked) < len(tc.cuts) {
						w = fake.CutAfter(w, tc.cuts[len(asked)])
					}
					asked += cmp.Or(r.Header.Get("Accept-Encoding"), "plain")[:1]
					mu.Unlock()
					serve(w, r)
				})
				d.mustRun(client.DownloadOptions{})
				must.Equal(t, "the requests", asked, tc.want)
			})
		})
	}
}

func TestDownloadAsksTheSameNodeAfterOneDrop(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownload(t, 12, 5000)
		var first sync.Map // the node that was asked for each offset
		d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			w.Header().Set("Connection", "close") // on a used connection, net/http would try again by itself
			if offset := r.URL.Query().Get("offset"); fake.IsDownload(r) {
				if asked, again := first.LoadOrStore(offset, node); !again {
					panic(http.ErrAbortHandler)
				} else if asked != node {
					t.Errorf("the piece at %s was asked of node %d, and then of %d", offset, asked, node)
				}
			}
			serve(w, r)
		})
		d.mustRun(client.DownloadOptions{})
	})
}

func TestAFailedHomesPiecesGoToAnotherHomeBeforeAnyOtherNode(t *testing.T) {
	t.Parallel()
	for failing, wantOthers := range map[int]bool{1: false, 4: true} {
		d := &downloadTest{Cluster: fake.New(t, 6), t: t}
		d.Homes, d.want = 4, d.SetPieces(fake.Pieces(1, 12, 5000))
		d.client = must.Get(client.New(client.Config{URLs: []string{
			d.Nodes[0].URL, d.Nodes[1].URL, d.Nodes[2].URL, d.Nodes[3].URL, d.Nodes[4].URL, d.Nodes[5].URL,
		}, Key: fake.Key}))
		t.Cleanup(d.client.Close)
		d.export = must.Get(d.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
		var others atomic.Bool
		d.onDownloads(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if node < failing {
				w.Header().Set("Tidemark-Error", string(client.Unavailable))
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			others.CompareAndSwap(false, node >= d.Homes)
			serve(w, r)
		})
		d.mustRun(client.DownloadOptions{})
		must.Equal(t, fmt.Sprint("asked a node that is no home, with ", failing, " failing"), others.Load(), wantOthers)
	}
}

// newDownloadFromOneHome returns a download whose pieces all live on node 0. The client is given only node 1, which is the home of none.
func newDownloadFromOneHome(t *testing.T, pieces, pieceBytes int) *downloadTest {
	d := &downloadTest{Cluster: fake.New(t, 2), t: t}
	d.Homes, d.want = 1, d.SetPieces(fake.Pieces(1, pieces, pieceBytes))
	d.client = d.Client(t, client.Config{URLs: []string{d.Nodes[1].URL}, RetryFor: 20 * time.Second})
	d.export = must.Get(d.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
	return d
}

func TestAHomeThatIsBusyWithOtherExportsIsNotLeftForAStorageNode(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownloadFromOneHome(t, 200, 500)
		var asked [2]atomic.Int64
		d.onDownloads(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if asked[node].Add(1) > 100 {
				time.Sleep(8 * time.Second)
			}
			serve(w, r)
		})
		d.mustRun(client.DownloadOptions{})
		must.Equal(t, "requests to the node that is no home", asked[1].Load(), 0)
	})
}

func TestPiecesGoBackToAHomeThatHasRecovered(t *testing.T) {
	t.Parallel()
	d := newDownloadFromOneHome(t, 4, 5000)
	var stoodIn atomic.Bool
	d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		switch {
		case node == 0 && !stoodIn.Load():
			panic(http.ErrAbortHandler)
		case node == 1 && fake.IsDownload(r):
			stoodIn.Store(true)
			select { // it answers probes meanwhile, as a storage node does that has no time for exports
			case <-r.Context().Done():
				return
			case <-time.After(20 * time.Second):
				t.Error("a piece stayed with the node that stood in")
			}
		}
		serve(w, r)
	})
	// With a limit on the rate, no piece is moved for being slow.
	d.mustRun(client.DownloadOptions{BytesPerSecond: 1 << 30})
}

func TestADownloadFollowsPiecesToTheirNewHome(t *testing.T) {
	t.Parallel()
	const pieces, before = 30, 20
	d := newDownloadFromOneHome(t, pieces, 1000)
	var lists, fromNewHome atomic.Int32
	d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if fake.IsDownload(r) && node == 0 {
			fromNewHome.Add(1)
		} else if strings.HasSuffix(r.URL.Path, "/pieces") && r.URL.Query().Get("offset") == "0" && lists.Add(1) == 1 {
			list := httptest.NewRecorder()
			serve(list, r)
			must.Get(io.WriteString(w, strings.ReplaceAll(list.Body.String(), d.Nodes[0].URL, d.Nodes[1].URL)))
			return
		}
		serve(w, r)
	})
	written := 0
	d.mustRun(client.DownloadOptions{Parallel: 1, OnPiece: func(client.Position) error {
		written++
		if written == before {
			time.Sleep(3100 * time.Millisecond)
		}
		return nil
	}})
	if got := fromNewHome.Load(); got < pieces-before-1 {
		t.Errorf("%d of the last %d pieces came from their new home", got, pieces-before)
	}
}

func TestADistantHomeIsAwaitedBeforeAnotherNodeIsAsked(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownloadFromOneHome(t, 4, 5000)
		d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if !fake.IsDownload(r) {
				time.Sleep(600 * time.Millisecond)
				if r.URL.Path == "/healthz" {
					time.Sleep(600 * time.Millisecond) // for the new connection
				}
			} else if node != 0 {
				t.Error("a piece was asked of a node that is not its home")
			}
			serve(w, r)
		})
		d.mustRun(client.DownloadOptions{})
	})
}

func TestAPieceThatIsCutBeforeItsFirstByteStaysWithANodeThatSendsOthers(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const cuts = 4
		d := newDownloadFromOneHome(t, 2, 5000)
		var wire atomic.Int64
		var asked [2]atomic.Int32
		waiting := make(chan struct{}, 2*cuts)
		d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			w.Header().Set("Connection", "close") // on a used connection, net/http would try again by itself
			switch first := r.URL.Query().Get("offset") == "0"; {
			case !fake.IsDownload(r):
			case node != 0:
				t.Error("a piece was asked of a node that is not its home")
				for range cuts { // so that the other piece ends
					waiting <- struct{}{}
				}
			case first && asked[0].Add(1) <= cuts: // it is cut once the other has gained a few bytes
				before := wire.Load()
				for waiting <- struct{}{}; wire.Load() == before; {
					time.Sleep(time.Millisecond)
				}
				panic(http.ErrAbortHandler)
			case !first && asked[1].Add(1) == 1:
				whole := httptest.NewRecorder()
				serve(whole, r)
				maps.Copy(w.Header(), whole.Header())
				for range cuts {
					<-waiting
					must.Get(w.Write(whole.Body.Next(10)))
					w.(http.Flusher).Flush()
				}
				must.Get(w.Write(whole.Body.Bytes()))
				return
			}
			serve(w, r)
		})
		d.mustRun(client.DownloadOptions{WireBytes: &wire})
	})
}

func TestPiecesThatWaitShareTheirProbesOfANode(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 60, 5000)
	var probes atomic.Int64
	began := time.Now()
	d.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if fake.IsDownload(r) {
			time.Sleep(time.Until(began.Add(1400 * time.Millisecond)))
		} else if r.URL.Path == "/healthz" {
			probes.Add(1)
		}
		serve(w, r)
	})
	d.mustRun(client.DownloadOptions{Parallel: 60})
	if most := int64(len(d.Nodes)) * int64(2+time.Since(began)/(350*time.Millisecond)); probes.Load() > most {
		t.Errorf("the nodes were probed %d times, want %d at most", probes.Load(), most)
	}
}

func TestDownloadLeavesABadNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w http.ResponseWriter, r *http.Request, serve http.HandlerFunc){
		"dead":   func(http.ResponseWriter, *http.Request, http.HandlerFunc) { panic(http.ErrAbortHandler) },
		"paused": func(_ http.ResponseWriter, r *http.Request, _ http.HandlerFunc) { fake.Hang(r) },
		"cut off": func(w http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
			fake.Refuse(w, base.Errorf(base.Unavailable, "no quorum"))
		},
		"healthy but trickling": func(w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if !fake.IsDownload(r) {
				serve(w, r)
				return
			}
			r.Header.Del("Accept-Encoding")
			whole := httptest.NewRecorder()
			for serve(whole, r); r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				_, _ = w.Write(whole.Body.Next(1))
				w.(http.Flusher).Flush()
			}
		},
		"wrong bytes": func(w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if query := r.URL.Query(); fake.IsDownload(r) {
				query.Set("offset", "0")
				r.URL.RawQuery = query.Encode()
			}
			serve(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, 45, 5000)
			d.mustRun(client.DownloadOptions{OnPiece: func(at client.Position) error {
				if at.Offset > d.export.Bytes/2 {
					d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
						if node == 0 { // the only one that the client was given
							fault(w, r, serve)
						} else {
							serve(w, r)
						}
					})
				}
				return nil
			}})
		})
	}
}

// The last but one of six pieces lags at its home. The last piece's home has served the third, and is soon idle.
func TestALaggingPieceMovesToTheNextPiecesHome(t *testing.T) {
	const home, second = 1, 2
	for name, sent := range map[string]int{"before its first byte": 0, "halfway": 2500} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newDownload(t, 6, 5000)
				// Leaving a node for being slow or silent is a retry. A move is not.
				d.client = d.Client(t, client.Config{OnRetry: func(err error, _ time.Duration) { t.Errorf("it retried after: %v", err) }})
				lagging := must.Get(d.client.Pieces(t.Context(), d.export.ID, 0))[4]
				var mu sync.Mutex
				var asked []string
				d.onDownloads(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					r.Header.Del("Accept-Encoding")
					whole := httptest.NewRecorder()
					serve(whole, r)
					into := must.Get(strconv.ParseInt(r.URL.Query().Get("offset"), 10, 64)) - lagging.Offset
					if into >= 0 && into < lagging.Bytes {
						mu.Lock()
						asked = append(asked, fmt.Sprintf("node %d from %d", node, into))
						mu.Unlock()
						if node == home {
							_, _ = w.Write(whole.Body.Next(sent))
							w.(http.Flusher).Flush()
							fake.Hang(r)
						}
					}
					_, _ = whole.Body.WriteTo(w)
				})
				d.mustRun(client.DownloadOptions{})
				must.Equal(t, "the requests for the piece", strings.Join(asked, ", "), fmt.Sprintf("node %d from 0, node %d from %d", home, second, sent))
			})
		})
	}
}

func TestDownloadNeverPassesOnABadPiece(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte) []byte{
		"a changed byte":     func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"a clean, early end": func(b []byte) []byte { return b[:len(b)-1] },
		"an extra row":       func(b []byte) []byte { return append(b, "{}\n"...) },
		"far too much":       func(b []byte) []byte { return bytes.Repeat(b, 1000) },
		"nothing":            func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, 5, 5000)
			d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				r.Header.Del("Accept-Encoding")
				whole := httptest.NewRecorder()
				serve(whole, r)
				_, _ = w.Write(spoil(whole.Body.Bytes()))
			})
			if err := d.run(client.DownloadOptions{}); err == nil || !strings.Contains(err.Error(), "do not match") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestDownloadCatchesWhatTheChecksumMisses(t *testing.T) {
	t.Parallel()
	const first, second = `{"id":409899,"balance":481}` + "\n", `{"id":482216,"balance":807}` + "\n"
	for name, wrong := range map[string]string{
		"changes that cancel": strings.NewReplacer("481}", "485}", "807}", "803}").Replace(first + second),
		"swapped rows":        second + first,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, 0, 0)
			d.want = d.SetPieces([][]byte{[]byte(first + second)})
			d.export = must.Get(d.client.CreateExport(t.Context(), client.ExportRequest{Table: "ledger"}))
			must.Equal(t, "the wrong piece's checksum", client.FormatChecksum(schema.Checksum([]byte(wrong))), d.export.Checksum)
			d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				right := httptest.NewRecorder()
				serve(right, r)
				w.Header().Set(digest.Header, right.Header().Get(digest.Header))
				_, _ = io.WriteString(w, wrong)
			})
			if err := d.run(client.DownloadOptions{}); err == nil || !strings.Contains(err.Error(), "do not match") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestDownloadDoesWithoutBadPatches(t *testing.T) {
	t.Parallel()
	const right = "\x01\x00\x01\x01{" // it replaces the first byte with itself
	for name, tc := range map[string]struct {
		patch, shape string
		good         bool
	}{
		"right":            {patch: right, good: true},
		"the wrong bytes":  {patch: "\x01\x00\x01\x01x"},
		"the wrong length": {patch: "\x01\x00\x01\x00"},
		"past the end":     {patch: "\x01\xff\xff\x03\x00\x00"},
		"no shape":         {patch: right, shape: "yes"},
		"a huge shape":     {patch: right, shape: "1-999999999999-00000000"},
		"a short shape":    {patch: right, shape: "1-2-00000000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, 3, 5000)
			var unpatched atomic.Int32
			d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if r.Header.Get(patch.AcceptHeader) == "" {
					unpatched.Add(1)
					if r.Header.Get("Authorization") != "" {
						t.Error("the key went with a request that did not need it")
					}
					serve(w, r)
					return
				}
				r.Header.Del("Accept-Encoding")
				piece := httptest.NewRecorder()
				serve(piece, r)
				shape := patch.Shape{Base: int64(piece.Body.Len()), Total: int64(piece.Body.Len() + len(tc.patch))}
				w.Header().Set(patch.ShapeHeader, cmp.Or(tc.shape, shape.String()))
				_, _ = w.Write(append(piece.Body.Bytes(), tc.patch...))
			})
			d.mustRun(client.DownloadOptions{})
			if (unpatched.Load() == 0) != tc.good {
				t.Errorf("it asked for %d pieces without patches", unpatched.Load())
			}
		})
	}
}

func TestDownloadResumesOnlyTheSameStack(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{"the same": "\x00", "another": "\x00\x00", "none": ""} { // patches without edits
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, 1, 5000)
			var requests atomic.Int32
			d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
				patches := second
				if requests.Add(1) == 1 {
					patches, w = "\x00", fake.CutAfter(w, 1000)
				}
				stack := append(bytes.Clone(d.want), patches...)
				shape := patch.Shape{Base: d.export.Bytes, Total: int64(len(stack))}
				if shape.Patched() {
					w.Header().Set(patch.ShapeHeader, shape.String())
				}
				if has, _ := patch.ParseProgress(r.Header.Get(patch.AcceptHeader)); has.Of == shape {
					stack = stack[has.Bytes:]
				}
				_, _ = w.Write(stack)
			})
			d.mustRun(client.DownloadOptions{})
			if requests.Load() != 2 {
				t.Errorf("it took %d requests", requests.Load())
			}
		})
	}
}

func TestDownloadReportsExpiry(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 30, 1000)
	expired := make(chan struct{})
	expire := sync.OnceFunc(func() { d.Expire(base.EndLease); close(expired) })
	defer expire()
	// The client fetches ahead, and could otherwise have every piece before it has written the first.
	d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Query().Get("offset") != "0" {
			<-expired
		}
		serve(w, r)
	})
	err := d.run(client.DownloadOptions{OnPiece: func(client.Position) error { expire(); return nil }})
	if client.CodeOf(err) != client.SnapshotExpired {
		t.Errorf("got %v", err)
	}
}

func TestASlowWriterHoldsLittleAndIsNotIdle(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownload(t, 30, 1000)
		var fetched, pings atomic.Int32
		d.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if fake.IsDownload(r) {
				fetched.Add(1)
			} else if strings.HasSuffix(r.URL.Path, "/pieces") {
				pings.Add(1)
			}
			serve(w, r)
		})
		errFull := errors.New("disk full")
		err := d.run(client.DownloadOptions{Parallel: 3, OnPiece: func(client.Position) error {
			for deadline := time.Now().Add(20 * time.Second); pings.Load() < 3 && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			return errFull
		}})
		if !errors.Is(err, errFull) || pings.Load() < 3 || fetched.Load() != 3 {
			t.Errorf("while the writer stood still, it fetched %d pieces and showed itself %d times: %v", fetched.Load(), pings.Load(), err)
		}
	})
}

func TestDownloadKeepsToItsRate(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 10, 10_000)
	d.onDownloads(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		r.Header.Del("Accept-Encoding")
		serve(w, r)
	})
	start := time.Now()
	d.mustRun(client.DownloadOptions{BytesPerSecond: 100_000})
	if took := time.Since(start); took < 950*time.Millisecond {
		t.Errorf("100 kB at 100 kB/s took only %s", took)
	}
}

// BenchmarkDownload replays recorded answers, so it times the client alone: decoding and checking.
func BenchmarkDownload(b *testing.B) {
	d := newDownload(b, 32, 2<<20)
	d.client = d.Client(b, client.Config{Transport: &replay{}})
	download := func() {
		if err := d.client.Download(b.Context(), d.export, io.Discard, client.DownloadOptions{}); err != nil {
			b.Fatal(err)
		}
	}
	download()
	b.SetBytes(d.export.Bytes)
	b.ReportAllocs()
	for b.Loop() {
		download()
	}
}

type replay struct{ bodies sync.Map }

func (p *replay) RoundTrip(r *http.Request) (*http.Response, error) {
	if !fake.IsDownload(r) {
		return http.DefaultTransport.RoundTrip(r)
	}
	body, ok := p.bodies.Load(r.URL.RawQuery)
	if !ok {
		resp, err := http.DefaultTransport.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		if body, err = io.ReadAll(resp.Body); err != nil {
			return nil, err
		}
		p.bodies.Store(r.URL.RawQuery, body)
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Encoding": {"zstd"}},
		Body: io.NopCloser(bytes.NewReader(body.([]byte))),
	}, nil
}
