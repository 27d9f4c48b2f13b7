package client_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// columnsTest is a download, on virtual time, from nodes that send columns over a link with a round trip.
type columnsTest struct {
	*downloadTest
	entries map[string]piece.Entry // by offset
	frames  map[string][]byte
	packed  int64 // all of those

	roundTrip     time.Duration
	perConnection int                     // bytes a second, if that is limited
	isCold        func(offset int64) bool // so that a batch leaves it out
	onAnswer      func(r *http.Request, body []byte) (sent []byte, then func(*http.Request))

	requests, batches, wire atomic.Int64
	askedOf                 [3]atomic.Int64 // by node
	epoch                   atomic.Int64    // connections from earlier ones are silent
}

func newColumnsTest(t *testing.T, pieces, pieceBytes int) *columnsTest {
	d := &columnsTest{downloadTest: newDownload(t, pieces, pieceBytes), entries: map[string]piece.Entry{}, frames: map[string][]byte{}}
	table := must.Get(schema.Compile(*d.export.Schema))
	var encoder columns.Encoder
	var offset int64
	for _, text := range fake.Pieces(1, pieces, pieceBytes) {
		encoder.Reset(table)
		for line := range bytes.Lines(text) {
			encoder.Add(must.Get(table.ParseRow(nil, line)))
		}
		frames := piece.Frames(nil).Append(len(text), func(dst []byte) []byte { return encoder.AppendBlock(dst, func(int) {}) })
		name, tag := fmt.Sprint(offset), piece.Tag{Bytes: int64(len(frames)), Sum: frames.Sum(0)}
		entry := piece.Entry{Offset: offset, Tag: tag, Digest: digest.OfPiece(base.NDJSON, text)}
		if len(d.entries)%2 == 0 { // the others stand for pieces that have been edited
			var hasher digest.TextHasher
			hasher.Add(text)
			entry.TextHash = hasher.Sum(schema.Checksum(text))
		}
		d.entries[name], d.frames[name] = entry, frames
		offset, d.packed = offset+int64(len(text)), d.packed+tag.Bytes
	}
	d.client = d.Client(t, client.Config{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := d.Dial(ctx, network, addr)
		return &forgettableConn{conn, &d.epoch, d.epoch.Load()}, err
	}})
	d.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if fake.IsDownload(r) {
			d.askedOf[node].Add(1)
		}
		time.Sleep(d.roundTrip)
		if r.Header.Get(piece.AcceptColumnsHeader) != "" {
			serve = d.sendColumns
		}
		serve(w, r)
	})
	return d
}

// forgettableConn loses what is written to it once its epoch has passed.
type forgettableConn struct {
	net.Conn
	epoch *atomic.Int64
	born  int64
}

func (c *forgettableConn) Write(p []byte) (int, error) {
	if c.epoch.Load() > c.born {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (d *columnsTest) sendColumns(w http.ResponseWriter, r *http.Request) {
	d.requests.Add(1)
	body, then := d.answer(w.Header(), r), func(*http.Request) {}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if d.onAnswer != nil {
		body, then = d.onAnswer(r, body)
	}
	for packets := range slices.Chunk(body, 3000) {
		if _, err := w.Write(packets); err != nil || r.Context().Err() != nil {
			return
		}
		w.(http.Flusher).Flush()
		if d.perConnection > 0 {
			time.Sleep(time.Duration(len(packets)) * time.Second / time.Duration(d.perConnection))
		}
	}
	if then != nil {
		then(r)
	}
}

func (d *columnsTest) answer(header http.Header, r *http.Request) (body []byte) {
	if name := r.URL.Query().Get("offset"); name != "" {
		header.Set(piece.ColumnsHeader, d.entries[name].Tag.String())
		header.Set(digest.Header, d.entries[name].Digest.String())
		header.Set(digest.TextHashHeader, d.entries[name].TextHash.String())
		end := must.Get(strconv.Atoi(cmp.Or(r.Header.Get(piece.ColumnsEndHeader), fmt.Sprint(len(d.frames[name])))))
		return slices.Clone(d.frames[name][must.Get(piece.ParseProgress(r.Header.Get(piece.AcceptColumnsHeader))).Bytes:end])
	}
	d.batches.Add(1)
	var entries []piece.Entry
	for name := range strings.SplitSeq(r.URL.Query().Get(piece.BatchParameter), ",") {
		if d.isCold == nil || !d.isCold(d.entries[name].Offset) {
			entries, body = append(entries, d.entries[name]), append(body, d.frames[name]...)
		}
	}
	return append(piece.AppendTable(nil, entries), body...)
}

func isBatch(r *http.Request) bool { return r.URL.Query().Has(piece.BatchParameter) }

func abort(*http.Request) { panic(http.ErrAbortHandler) }

// within downloads, and fails the test if that takes too long or brings any byte twice.
func (d *columnsTest) within(limit time.Duration, onPiece func(client.Position) error) {
	d.t.Helper()
	began := time.Now()
	d.mustRun(client.DownloadOptions{WireBytes: &d.wire, OnPiece: onPiece})
	const tableBytesPerPiece = 70
	if took := time.Since(began); took > limit || d.wire.Load() > d.packed+tableBytesPerPiece*int64(len(d.entries)) {
		d.t.Errorf("it took %v, want %v at most; and %d bytes for %d", took, limit, d.wire.Load(), d.packed)
	}
}

func TestPiecesOfOneHomeShareRequests(t *testing.T) {
	const pieces = 600
	for name, tc := range map[string]struct {
		prepare      func(d *columnsTest)
		mostRequests int64
	}{
		"warm":      {func(*columnsTest) {}, pieces / 3},
		"some cold": {func(d *columnsTest) { d.isCold = func(offset int64) bool { return offset%5 == 0 } }, pieces * 3 / 5},
		"cut short": {func(d *columnsTest) {
			d.onAnswer = func(r *http.Request, body []byte) ([]byte, func(*http.Request)) {
				if isBatch(r) {
					return body[:len(body)*3/5], abort
				}
				return body, nil
			}
		}, pieces},
	} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newColumnsTest(t, pieces, 2000)
				tc.prepare(d)
				d.within(time.Second, nil)
				if d.requests.Load() > tc.mostRequests || d.batches.Load() < pieces/10 {
					t.Errorf("it took %d requests, %d of them batches", d.requests.Load(), d.batches.Load())
				}
			})
		})
	}
}

func TestADamagedBatchCostsOnlyMoreRequests(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newColumnsTest(t, 2000, 500)
		d.onAnswer = func(r *http.Request, body []byte) ([]byte, func(*http.Request)) {
			if isBatch(r) {
				body[int(d.batches.Load())*7%len(body)] ^= 1 // in its table, or in its frames
			}
			return body, nil
		}
		d.mustRun(client.DownloadOptions{})
		if d.batches.Load() < 200 {
			t.Errorf("only %d batches were damaged", d.batches.Load())
		}
	})
}

func TestALongLinkGetsEnoughConnections(t *testing.T) {
	for name, tc := range map[string]struct {
		pieces, pieceBytes, perConnection int
		limit                             time.Duration
	}{
		"many pieces":     {pieces: 24, pieceBytes: 150_000, perConnection: 8600, limit: 8 * time.Second},           // four connections would take 18 s
		"one piece":       {pieces: 1, pieceBytes: 6000_000, perConnection: 86_000, limit: 6 * time.Second},         // one connection would take 12 s
		"one short piece": {pieces: 1, pieceBytes: 2000_000, perConnection: 86_000, limit: 2200 * time.Millisecond}, // and here 4 s
	} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newColumnsTest(t, tc.pieces, tc.pieceBytes)
				d.roundTrip, d.perConnection = 240*time.Millisecond, tc.perConnection
				d.within(tc.limit, nil)
			})
		})
	}
}

func TestALongLinkIsNotHeldAgainstAHome(t *testing.T) {
	for name, forgets := range map[string]bool{"that is thin": false, "that forgets its connections": true} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newColumnsTest(t, 1, 600_000) // which takes 12 s
				d.roundTrip, d.perConnection = 240*time.Millisecond, 8600
				d.onAnswer = func(_ *http.Request, body []byte) ([]byte, func(*http.Request)) {
					if !forgets || d.requests.Load() > 1 {
						return body, nil
					}
					return body[:len(body)/4], func(r *http.Request) {
						var calls sync.WaitGroup
						for range 40 { // which leave idle connections
							calls.Go(func() { must.Get(d.client.Export(t.Context(), d.export.ID)) })
						}
						calls.Wait()
						d.epoch.Add(1)
						fake.Hang(r)
					}
				}
				d.mustRun(client.DownloadOptions{})
				must.Equal(t, "the requests to other nodes", d.askedOf[1].Load()+d.askedOf[2].Load(), 0)
			})
		})
	}
}

func TestStripesThatAreCutOrStallLeaveNoGap(t *testing.T) {
	for name, fault := range map[string]func(*http.Request){"cut": abort, "stalled": fake.Hang} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newColumnsTest(t, 1, 4000_000)
				d.roundTrip, d.perConnection = 240*time.Millisecond, 86_000
				d.onAnswer = func(r *http.Request, body []byte) ([]byte, func(*http.Request)) {
					if r.Header.Get(piece.AcceptColumnsHeader) == "0" && d.requests.Load() > 1 {
						t.Error("the piece began again")
					} else if d.requests.Load() == 3 {
						return body[:1000], fault
					}
					return body, nil
				}
				d.mustRun(client.DownloadOptions{})
				if d.requests.Load() < 4 {
					t.Errorf("it took only %d requests", d.requests.Load())
				}
			})
		})
	}
}

func TestAStalledConnectionIsReplacedSoon(t *testing.T) {
	for name, share := range map[string]int{"before its answer": 0, "halfway": 1} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				d := newColumnsTest(t, 1, 5000)
				d.onAnswer = func(_ *http.Request, body []byte) ([]byte, func(*http.Request)) {
					if d.requests.Load() == 1 {
						return body[:len(body)*share/2], fake.Hang
					}
					return body, nil
				}
				d.within(2200*time.Millisecond, nil)
			})
		})
	}
}

func TestConnectionsThatANATHasForgottenCostOneStall(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newColumnsTest(t, 400, 500)
		d.roundTrip, d.isCold = 90*time.Millisecond, func(int64) bool { return true }
		var forget sync.Once
		d.within(7*time.Second, func(at client.Position) error {
			if at.Offset > d.export.Bytes/2 {
				forget.Do(func() { d.epoch.Add(1) })
			}
			return nil
		})
		d.epoch.Add(1)
		began := time.Now()
		if err := d.client.FinishExport(t.Context(), d.export.ID, ""); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("finishing the export took %v: %v", time.Since(began), err)
		}
	})
}

func TestListsAreAskedForWhilePiecesArrive(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		d := newDownload(t, 200, 500) // four lists
		d.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if strings.HasSuffix(r.URL.Path, "/pieces") {
				time.Sleep(300 * time.Millisecond)
			} else if fake.IsDownload(r) {
				time.Sleep(9 * time.Millisecond)
			}
			serve(w, r)
		})
		began := time.Now()
		d.mustRun(client.DownloadOptions{Parallel: 1})
		if time.Since(began) > 2400*time.Millisecond {
			t.Errorf("it took %v, though the pieces and the first list take 2.3 s", time.Since(began))
		}
	})
}
