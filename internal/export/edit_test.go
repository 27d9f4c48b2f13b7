package export_test

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// churn makes a few writes of every kind.
func (l *liveTable) churn(random *rand.Rand) {
	change := func(id int64) { l.put(l.ledger.Row(id, random.Uint32())) }
	for range random.IntN(4) {
		switch id := l.anyID(random); random.IntN(12) {
		case 0, 1:
			l.delete(id)
		case 2, 3:
			change(id | 31) // absent at the start
		case 4, 5: // the number of rows stays
			l.delete(id)
			change(id | 31)
		case 6: // whole blocks go, or come back
			for i, gone := int64(0), random.IntN(2) == 0; i < l.ledger.Rows/8; i++ {
				if gone {
					l.delete(id + i)
				} else {
					change(id + i)
				}
			}
		default:
			change(id)
		}
	}
}

// regularChanges returns a function that gives a run of ids one of two balances in turn, with which they have the same totals.
func (l *liveTable) regularChanges() (change func()) {
	run := func(status string) (rows []ledger.Row) {
		balance := must.Get(strconv.ParseInt("1"+status[1:], 10, 64))
		for id := range int64(checksumtest.Run) {
			rows = append(rows, ledger.Row{ID: firstRegular + id, Balance: balance})
		}
		return rows
	}
	next, other := checksumtest.Statuses(func(status string) (sums [2]uint64) {
		for _, row := range run(status) {
			for _, format := range []base.Format{base.NDJSON, base.CSV} {
				sums[format] += schema.Checksum(l.appendLine(nil, format, row))
			}
		}
		return sums
	})
	return func() {
		for _, row := range run(next) {
			l.put(row)
		}
		next, other = other, next
	}
}

func (l *liveTable) anyID(random *rand.Rand) int64 { return random.Int64N(l.ledger.End() + 40) }

func (l *liveTable) dropCaches() {
	for _, n := range l.nodes {
		n.service.DropCache()
	}
}

// damageCaches changes a byte in about half of the cached files.
func (l *liveTable) damageCaches(random *rand.Rand) {
	for _, n := range l.nodes {
		for _, name := range n.cacheFiles() {
			if content := must.Get(os.ReadFile(name)); random.IntN(2) == 0 {
				at := random.IntN(len(content))
				content[max(at, len(content)-1-at/8*random.IntN(9))] ^= 1 // indexes and patches lie at the end
				must.Do(os.WriteFile(name, content, 0o600))
			}
		}
		n.service.CoolCache()
	}
}

// Instants are taken, read in any order and released, while rows come, go and change, and partners join.
// Unless something is broken on purpose nothing may need a second try, since that would hide a mistake.
func TestEveryInstantMatchesTheModel(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range uint64(37) {
		regular := seed >= 30
		if regular && seed%6 != 0 { // it needs narrow rows with a number for a key
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, columns, exportNode, seed := rand.New(rand.NewPCG(seed, 0)), seed >= 12, seed >= 24 && seed < 36, seed%12
			format, o := base.Format(seed/6), narrowRows(2000)
			o.Key, o.segmentBytes = []ledger.KeyShape{ledger.IntKey, ledger.StringKey, ledger.CompositeKey}[seed%3], 300<<10
			instants, damaging, dropping := 60, seed%6 == 1 || seed == 6, seed%6 == 2 || seed == 11
			if seed%6 == 3 {
				o.Rows, o.Width, o.segmentBytes, instants = 100, 70_000, 2<<20, 15 // a row is longer than a frame
			}
			if seed%6 == 4 {
				o.cacheBytes = 235 << 10
			}
			l := newLiveTable(t, o)
			if exportNode {
				l.makeExportNode()
			}

			var changeRun func()
			if regular {
				changeRun = l.regularChanges()
			}

			var pins []pinned
			var partners []*partner
			joined := map[*partner]base.Timestamp{}
			lastSeen := map[uint64]base.Timestamp{} // by a piece's hash
			files := map[base.Timestamp][]byte{}
			for range instants {
				if len(partners) == 0 || random.IntN(10) == 0 {
					p := l.newPartner()
					partners, joined[p] = append(partners, p), l.now
					if dropping {
						p.drops = rand.New(rand.NewPCG(seed, 1))
					}
				}
				if regular && random.IntN(2) == 0 {
					changeRun()
				} else {
					l.churn(random)
				}
				at := l.pin([]func(){nil, func() { l.put(l.ledger.Row(l.anyID(random), 7)) }}[random.IntN(2)])
				pins, files[at.ts] = append(pins, at), l.want(at, format)
				for _, hash := range l.hashPieces(at.ts, format, files[at.ts]) {
					lastSeen[hash] = at.ts
				}

				l.splitAt("")
				if random.IntN(8) == 0 {
					l.splitAt(l.key(l.anyID(random)))
				}
				switch n := l.nodes[random.IntN(2)]; random.IntN(8) {
				case 0:
					n.service.PruneAfter(time.Minute)
				case 1, 2, 3:
					n.service.CoolCache()
				case 4:
					l.restart()
				case 5:
					if damaging {
						l.damageCaches(random)
					}
				}
				for range 1 + random.IntN(2) {
					p, at := partners[random.IntN(len(partners))], pins[random.IntN(len(pins))]
					p.declines, p.wrongWay = random.IntN(4) == 0, random.IntN(4) == 0
					p.columns = columns && random.IntN(8) > 0
					p.download(p.export(at, format), files[at.ts])
					for _, hash := range p.takeShown() {
						if lastSeen[hash] <= joined[p] {
							t.Errorf("a partner that joined at %d was shown a piece that was last seen at %d", joined[p], lastSeen[hash])
						}
					}
				}
				for len(pins) > random.IntN(8) && !t.Failed() {
					i := random.IntN(len(pins))
					l.unpin(pins[i].ts)
					pins = slices.Delete(pins, i, i+1)
				}
				if t.Failed() {
					return
				}
			}

			var retries, resumed int
			for _, p := range partners {
				retries, resumed = retries+p.retries, resumed+p.resumed
			}
			if n := l.retries() + l.counted("mismatches"); !damaging && !dropping && n+retries > 0 || l.counted("mismatches") > 0 {
				t.Errorf("the nodes tried again %d times, and the partners %d", n, retries)
			}
			must.Equal(t, "whether stored rows were sent", l.counted("scanned_bytes") > 0, exportNode)
			if patched := l.counted("patched_pieces"); patched < instants/10 || dropping && resumed == 0 {
				t.Errorf("only %d pieces were patched, and %d of those resumed", patched, resumed)
			}
			for _, n := range l.nodes {
				if onDisk := n.cacheOnDisk(); onDisk != n.service.CacheBytes() || onDisk > o.cacheBytes {
					t.Errorf("%d bytes on disk, %d reported, and the limit is %d", onDisk, n.service.CacheBytes(), o.cacheBytes)
				}
				n.service.DropCache()
				if n.service.CacheBytes() != 0 || n.cacheOnDisk() != 0 {
					t.Errorf("an emptied cache reports %d bytes", n.service.CacheBytes())
				}
			}
		})
	}
}

// cost returns how much some of the nodes' export metrics rise during work.
func (l *liveTable) cost(work func()) map[string]int {
	rise := map[string]int{}
	for _, name := range []string{"rendered_bytes", "surveyed_bytes", "cache_written_bytes", "wire_bytes", "patched_pieces"} {
		before := l.counted(name)
		defer func() { rise[name] = l.counted(name) - before }()
	}
	work()
	return rise
}

func TestOneChangeCostsOneRowOrOneBlock(t *testing.T) {
	for name, change := range map[string]func(*liveTable){
		"update": func(l *liveTable) { l.put(l.ledger.Row(1000, 1)) },
		"insert": func(l *liveTable) { l.put(l.ledger.Row(1023, 1)) },
		"delete": func(l *liveTable) { l.delete(1000) },
	} {
		for _, way := range []string{"forward", "backward", "restarted"} {
			for grain, most := range map[string]int{"row": 400, "block": render.BlockBytes + 1000} {
				t.Run(name+", "+way+", "+grain, func(t *testing.T) {
					memnet.Simulate(t, func(t *testing.T) {
						l := newLiveTable(t, narrowRows(1500))
						p, first := l.newPartner(), l.pin(nil)
						change(l)
						second := l.pin(nil)
						p.declines = grain == "block"
						if way == "backward" {
							first, second = second, first
						}
						p.check(first, base.NDJSON)
						l.unpin(first.ts)
						if way == "restarted" {
							l.restart()
						}
						cost := l.cost(func() { p.check(second, base.NDJSON) })
						if cost["rendered_bytes"] > most || cost["cache_written_bytes"] > most || (cost["surveyed_bytes"] > 0) != (way == "restarted") {
							t.Errorf("it cost %v", cost)
						}
					})
				})
			}
		}
	}
}

// A row's version cannot show that it has been replaced since.
func TestLaterInstantIsNoBaseForAComparison(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(1000))
	p, early := l.newPartner(), l.pin(nil)
	l.put(l.ledger.Row(500, 1))
	late := l.pin(nil)
	p.check(late, base.NDJSON)
	l.restart()
	p.check(early, base.NDJSON)
	must.Equal(t, "mismatches", l.counted("mismatches"), 0)
}

func TestNoKeyIsShownAnInstantBeforeItsTimeOnTheWayToAnother(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(500))
	next := func() pinned {
		l.put(l.ledger.Row(100, uint32(l.now)))
		return l.pin(nil)
	}
	senior, first := l.newPartner(), next()
	junior, second, third := l.newPartner(), next(), next()
	for _, at := range []pinned{third, first, second} { // each is patched onto the one before
		senior.check(at, base.CSV)
	}
	junior.check(second, base.CSV)
	must.Equal(t, "the other instants that it was shown", junior.takeShown(), l.hashPieces(third.ts, base.CSV, l.want(third, base.CSV)))
}

// A replica that lags may not have all the writes of an instant that another has already rendered.
func TestWritesUpToAnInstantAreUnknownUntilItIsReady(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(100))
	early := l.pin(nil)
	check := func(wantKnown bool) {
		must.Do(l.nodes[0].Scan(early.ts, base.TableSpan(liveTableID), func(rows render.Rows) error {
			_, known := rows.Written(early.ts + 1)
			must.Equal(t, "known", known, wantKnown)
			return nil
		}))
	}
	l.pin(func() { check(false) })
	check(true)
}

func TestLookUpIsNotMisledByWritesWhileItReads(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(100))
	first := l.pin(nil)
	for id := range int64(4) {
		l.put(l.ledger.Row(id, 1))
	}
	l.delete(4)
	at := l.pin(nil)
	l.put(l.ledger.Row(0, 2))
	l.buffer.Commit()
	instant, _ := l.rng.At(at.ts)
	view := l.db.View()
	defer view.Close()
	l.put(l.ledger.Row(1, 2))
	l.delete(2)
	l.put(l.ledger.Row(4, 2))
	l.buffer.Commit()

	rows, got := instant.Read(view, instant.Span), []string{}
	keys, _ := rows.Written(first.ts)
	must.Do(rows.LookUp(keys, first.ts, func(_ base.Key, row schema.Row) error {
		got = append(got, "")
		if row != nil {
			got[len(got)-1] = string(l.schema.AppendLine(nil, base.NDJSON, row))
		}
		return nil
	}))
	want := make([]string, 5)
	for id := range int64(4) {
		want[id] = string(l.appendLine(nil, base.NDJSON, at.rows[id]))
	}
	must.Equal(t, "the rows", got, want)
}

func TestDamagedStackIsRenderedAgain(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(3000))
	p := l.newPartner()
	p.check(l.pin(nil), base.NDJSON)
	l.put(l.ledger.Row(100, 1))
	at := l.pin(nil)
	p.check(at, base.NDJSON)
	for _, n := range l.nodes {
		for _, name := range n.cacheFiles() {
			content := must.Get(os.ReadFile(name))
			content[len(content)*5/8] ^= 1 // late in the frames, which the index follows
			must.Do(os.WriteFile(name, content, 0o600))
		}
		n.service.CoolCache()
	}
	before := l.counted("cache_misses")
	p.check(at, base.NDJSON) // its link checks every stack that ends cleanly
	must.Equal(t, "pieces rendered again", l.counted("cache_misses")-before, 1)
}

func TestRenderingIsKeptForAPartnerThatIsBehind(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		l := newLiveTable(t, narrowRows(1000))
		p := l.newPartner()
		var pins [3]pinned
		for i := range pins {
			l.put(l.ledger.Row(500, uint32(i)))
			pins[i] = l.pin(nil)
		}
		behind := p.export(pins[1], base.CSV)
		for _, at := range []pinned{pins[0], pins[2]} {
			p.check(at, base.CSV)
			l.unpin(at.ts)
		}
		for _, n := range l.nodes {
			n.service.PruneAfter(time.Hour)
		}
		if cost := l.cost(func() { p.download(behind, l.want(pins[1], base.CSV)) }); cost["rendered_bytes"] > 400 {
			t.Errorf("it cost %v", cost)
		}
	})
}

func TestInstantsAskedForTogetherShareOneRendering(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		l := newLiveTable(t, narrowRows(8000))
		p := l.newPartner()
		var downloads []func()
		var size int
		for i := range uint32(10) {
			l.put(l.ledger.Row(4000, i))
			at := l.pin(nil)
			e, want := p.export(at, base.CSV), l.want(at, base.CSV)
			downloads, size = append(downloads, func() { p.download(e, want) }), len(want)
		}
		var running sync.WaitGroup
		for _, download := range downloads {
			running.Go(download)
		}
		running.Wait()
		if got, most := l.counted("rendered_bytes"), size+len(downloads)*400; got > most {
			t.Errorf("rendered %d bytes, want %d at most", got, most)
		}
	})
}

func TestANodeThatIsNotAPiecesHomeBorrowsIt(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := narrowRows(4000)
		o.segmentBytes = 100 << 10
		l := newLiveTable(t, o)
		p, at := l.newPartner(), l.pin(nil)
		e, want := p.export(at, base.NDJSON), l.want(at, base.NDJSON)
		p.diverted = must.Get(p.client.Pieces(t.Context(), e.ID, 0))
		p.download(e, want)

		var borrowed int
		for _, n := range l.nodes {
			for _, name := range n.cacheFiles() {
				borrowed += strings.Count(filepath.Base(name), "borrowed")
			}
		}
		must.Equal(t, "the pieces that were borrowed", borrowed, len(p.diverted))
		must.Equal(t, "the bytes that were rendered", l.counted("rendered_bytes"), len(want))
	})
}

func TestIndexStaysOffTheNetwork(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		o := narrowRows(8000)
		o.segmentBytes = 300 << 10
		l := newLiveTable(t, o)
		p := l.newPartner()
		p.check(l.pin(nil), base.NDJSON)
		for id := int64(0); id < o.Rows; id += 500 {
			l.put(l.ledger.Row(id, 1))
		}
		before := l.counted("peer_bytes")
		p.check(l.pin(nil), base.NDJSON)
		if sent := l.counted("peer_bytes") - before; sent == 0 || sent > 16*400 {
			t.Errorf("16 changed rows took %d bytes between the nodes", sent)
		}
	})
}

func TestStacksAreBounded(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, tc := range map[string]struct{ instants, writes int }{"in depth": {patch.MaxPatches + 5, 1}, "in length": {12, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLiveTable(t, narrowRows(1000))
			p, afresh := l.newPartner(), 0
			for i := range tc.instants {
				for n := range tc.writes {
					l.put(l.ledger.Row(l.ledger.Account(int64(n)), uint32(i)))
				}
				at := l.pin(nil)
				p.check(at, base.CSV)
				if len(p.takeShown()) == 0 {
					afresh++
				}
				l.unpin(at.ts)
			}
			if afresh < 2 || afresh > tc.instants/2 || p.retries > 0 {
				t.Errorf("%d of %d instants were rendered afresh, and the partner tried again %d times", afresh, tc.instants, p.retries)
			}
		})
	}
}

func TestWhoIsSentPatches(t *testing.T) {
	t.Parallel()
	l := newLiveTable(t, narrowRows(500))
	owner, rival, admin, monitor := l.newPartner(), l.newKey(meta.Partner, "ledger"), l.newKey(meta.Admin), l.newKey(meta.Monitor)
	first := l.pin(nil)
	lateAdmin := l.newKey(meta.Admin)

	for name, tc := range map[string]struct {
		key, accept, encoding string
		short                 int64 // of the piece
		status                int
		patched               bool
	}{
		"the owner":            {key: owner.key.Name, accept: "0", encoding: "zstd", patched: true},
		"an admin":             {key: admin.Name, accept: "0", encoding: "zstd", patched: true},
		"with another stack":   {key: owner.key.Name, accept: "5/10-20-0000abcd", encoding: "zstd", patched: true},
		"the URL alone":        {accept: "0", encoding: "zstd"},
		"an unknown key":       {key: "wrong", accept: "0", encoding: "zstd"},
		"another partner":      {key: rival.Name, accept: "0", encoding: "zstd"},
		"a monitor":            {key: monitor.Name, accept: "0", encoding: "zstd"},
		"a key that came late": {key: lateAdmin.Name, accept: "0", encoding: "zstd"},
		"without asking":       {key: owner.key.Name, encoding: "zstd"},
		"without zstd":         {key: owner.key.Name, accept: "0", encoding: "identity"},
		"for part of a piece":  {key: owner.key.Name, accept: "0", encoding: "zstd", short: 1},
		"past a stack's end":   {key: owner.key.Name, accept: "20/10-20-0000abcd", encoding: "zstd", status: http.StatusBadRequest},
	} {
		l.dropCaches()
		owner.check(first, base.NDJSON)
		l.put(l.ledger.Row(100, uint32(l.now)))
		at := l.pin(nil)
		e, want := owner.export(at, base.NDJSON), l.want(at, base.NDJSON)
		owner.download(e, want) // so a stack is in the cache
		want = want[:e.Bytes-tc.short]

		req := must.Get(http.NewRequest(http.MethodGet, fmt.Sprint(e.URL, "?length=", len(want)), nil))
		req.Header = http.Header{"Authorization": {"Bearer " + tc.key}, patch.AcceptHeader: {tc.accept}, "Accept-Encoding": {tc.encoding}}
		resp, err := http.DefaultClient.Do(req)
		must.Do(err)
		got := must.Get(io.ReadAll(resp.Body))
		must.Do(resp.Body.Close())
		must.Equal(t, name+": status", resp.StatusCode, max(tc.status, http.StatusOK))
		if tc.status != 0 {
			continue
		}
		if tc.encoding == "zstd" {
			got = must.Get(decoder.DecodeAll(got, nil))
		}
		announced := resp.Header.Get(patch.ShapeHeader)
		must.Equal(t, name+": patched", announced != "", tc.patched)
		if tc.patched {
			got = must.Get(patch.Resolve(nil, got, must.Get(patch.ParseShape(announced)).Base))
		}
		must.Equal(t, name+": right bytes", slices.Equal(got, want), true)
	}
}

// BenchmarkNextInstant times what the nodes do for a table when some rows have been written since the last instant.
func BenchmarkNextInstant(b *testing.B) {
	const rows = 500_000
	o := narrowRows(rows)
	o.segmentBytes = 4 << 20
	l := newLiveTable(b, o)
	p, random := l.newPartner(), rand.New(rand.NewPCG(1, 2))
	skews := map[string]func(n int64) int64{
		"uniform": random.Int64N,
		"zipf":    func(n int64) int64 { return int64(math.Pow(float64(n), random.Float64())) * 2_654_435_761 % n }, // exponent 1
	}
	write := func(skew string, i int) { // one in twenty inserts, and one deletes
		switch transient := l.ledger.Transient(random.Int64N(l.ledger.Transients())); i % 20 {
		case 0:
			l.put(l.ledger.Row(transient|1, random.Uint32()))
		case 1:
			l.delete(transient &^ 1)
		default:
			l.put(l.ledger.Row(l.ledger.Account(skews[skew](l.ledger.Accounts())), random.Uint32()))
		}
	}
	// prepare has every piece made ready at its home, and sends none.
	prepare := func(e client.Export, key meta.KeyID, columns bool) {
		pieces := must.Get(p.client.Pieces(b.Context(), e.ID, 0))
		for _, piece := range pieces {
			home := l.nodes[slices.IndexFunc(l.view.Load().Nodes, func(n meta.Node) bool { return n.URL == piece.Node })]
			must.Do(must.Get(home.service.Open(meta.ExportID(e.ID))).Prepare(b.Context(), piece.Offset, key, columns))
		}
	}
	for _, writes := range []int{rows / 5000, rows / 1000, rows / 200} {
		for _, skew := range []string{"uniform", "zipf"} {
			for _, way := range []string{"afresh", "blocks-scan", "blocks-log", "rows-scan", "rows-log", "columns-afresh", "columns-log"} {
				b.Run(fmt.Sprintf("%d writes/%s/%s", writes, skew, way), func(b *testing.B) {
					grain, source, _ := strings.Cut(way, "-")
					key := map[string]meta.KeyID{"rows": p.key.ID, "columns": p.key.ID}[grain]
					l.dropCaches()
					last := l.pin(nil)
					prepare(p.export(last, base.NDJSON), key, grain == "columns")
					before := l.counted("rendered_bytes")
					for b.Loop() {
						b.StopTimer()
						for i := range writes {
							write(skew, i)
						}
						at := l.pin(nil)
						e := p.export(at, base.NDJSON)
						l.unpin(last.ts)
						if source != "log" {
							l.restart()
						}
						if strings.HasSuffix(way, "afresh") {
							l.dropCaches()
						}
						runtime.GC()
						b.StartTimer()
						prepare(e, key, grain == "columns")
						b.StopTimer()
						last = at
						b.StartTimer()
					}
					l.unpin(last.ts)
					b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
					b.ReportMetric(100*float64(l.counted("rendered_bytes")-before)/float64(b.N)/(rows*256), "%rendered")
				})
			}
		}
	}
}
