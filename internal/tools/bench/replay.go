package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// blockIDs is how many consecutive ids are replayed together. A block fits in a core's cache,
// so going over it once more for every instant costs about a nanosecond a row.
const blockIDs = 4096

// instant names the content of an export.
type instant struct {
	ts     base.Timestamp
	format base.Format
	slice  slice
}

// content is what an export holds.
type content struct {
	Digest
	rows int64
}

func (c content) join(next content) content {
	return content{c.Digest.join(next.Digest), c.rows + next.rows}
}

// truth is what a record implies.
type truth struct {
	digests map[instant]content
	newest  base.Timestamp // of any acknowledged transaction
	reads   int64
	wrong   findings // about the reads
}

// findings counts mistakes, and keeps one as an example.
type findings struct {
	count   int64
	example string
}

func (f *findings) addf(format string, args ...any) {
	f.count++
	if f.example == "" {
		f.example = fmt.Sprintf(format, args...)
	}
}

func (f *findings) merge(other findings) {
	f.count, f.example = f.count+other.count, cmp.Or(f.example, other.example)
}

// replay applies the recorded writes to one table in timestamp order, in one parallel pass.
// It digests the table at each wanted instant, and checks every recorded read of it.
func replay(l *table, rec *record, wanted map[instant]bool) truth {
	instants := slices.SortedFunc(maps.Keys(wanted), func(a, b instant) int { return cmp.Compare(a.ts, b.ts) })
	t := truth{digests: map[instant]content{}}
	end, oldest := l.End(), base.Timestamp(math.MaxUint64)
	for _, chunk := range rec.Writes {
		for _, w := range chunk {
			end, t.newest = max(end, w.ID+1), max(t.newest, w.TS)
			if w.TS != 0 {
				oldest = min(oldest, w.TS)
			}
		}
	}
	blocks := int((end + blockIDs - 1) / blockIDs)
	writes := partition(rec.Writes, blocks, func(w *write) (int64, bool) { return w.ID, w.Table == l.index })
	reads := partition(rec.Reads, blocks, func(r *read) (int64, bool) { return r.ID, r.Table == l.index })

	digests, wrong := make([][]content, blocks), make([]findings, blocks)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			b := &block{ledger: l}
			for i := next.Add(1) - 1; i < int64(blocks); i = next.Add(1) - 1 {
				b.load(i*blockIDs, writes[i])
				digests[i] = b.digests(instants)
				wrong[i] = b.checkReads(reads[i], oldest)
			}
		})
	}
	wg.Wait()

	for j, at := range instants {
		var header digester
		_, _ = header.Write(at.slice.view(l).Header(at.format)) // it is short
		d := content{Digest: header.digest()}
		for i := range blocks {
			d = d.join(digests[i][j])
		}
		t.digests[at] = d
	}
	for i := range blocks {
		t.reads += int64(len(reads[i]))
		t.wrong.merge(wrong[i])
	}
	return t
}

// partition sorts the wanted items into their blocks.
func partition[T any](items chunks[T], blocks int, place func(*T) (id int64, wanted bool)) [][]T {
	sizes := make([]int, blocks)
	for _, chunk := range items {
		for i := range chunk {
			if id, wanted := place(&chunk[i]); wanted {
				sizes[id/blockIDs]++
			}
		}
	}
	parts := make([][]T, blocks)
	for i, size := range sizes {
		parts[i] = make([]T, 0, size)
	}
	for _, chunk := range items {
		for i := range chunk {
			if id, wanted := place(&chunk[i]); wanted {
				parts[id/blockIDs] = append(parts[id/blockIDs], chunk[i])
			}
		}
	}
	return parts
}

// block is a run of ids as it stood at some timestamp.
type block struct {
	ledger  *table
	first   int64
	writes  []write // in timestamp order
	applied int

	rows     [blockIDs]ledger.Row
	versions [blockIDs]base.Timestamp
	present  [blockIDs]bool
	slices   [blockIDs]slice     // that each row is in
	lines    [2][blockIDs]Digest // by format; zero until rendered
	buf      []byte
}

func (b *block) load(first int64, writes []write) {
	slices.SortFunc(writes, func(x, y write) int { return cmp.Or(cmp.Compare(x.TS, y.TS), cmp.Compare(x.Change, y.Change)) })
	b.first, b.writes = first, writes
}

// rewind goes back to before the first write.
func (b *block) rewind() {
	b.applied = 0
	clear(b.versions[:])
	clear(b.lines[:])
	for i := range b.rows {
		id := b.first + int64(i)
		b.rows[i], b.present[i] = b.ledger.Row(id, 0), b.ledger.Initial(id)
		b.slices[i] = sliceOf(b.ledger.Tenant(id))
	}
}

// advance applies the writes up to and including ts.
func (b *block) advance(ts base.Timestamp) {
	for ; b.applied < len(b.writes) && b.writes[b.applied].TS <= ts; b.applied++ {
		w := &b.writes[b.applied]
		i := w.ID - b.first
		switch w.Change {
		case put:
			b.rows[i], b.present[i] = b.ledger.Row(w.ID, uint32(w.Value)), true
		case add:
			b.rows[i].Balance += w.Value
		case remove:
			b.present[i] = false
		}
		b.versions[i] = w.TS
		b.lines[base.NDJSON][i], b.lines[base.CSV][i] = Digest{}, Digest{}
	}
}

// digests takes instants in timestamp order.
func (b *block) digests(instants []instant) []content {
	b.rewind()
	digests := make([]content, len(instants))
	for j, at := range instants {
		b.advance(at.ts)
		for i, s := range &b.slices {
			if at.slice.includes(s) && b.present[i] {
				digests[j] = digests[j].join(content{b.sum(i, at), 1})
			}
		}
	}
	return digests
}

// sum returns the digest of a row as an export has it.
func (b *block) sum(i int, at instant) Digest {
	view, cached := at.slice.view(b.ledger), &b.lines[at.format][i]
	if view != b.ledger.Ledger {
		cached = new(Digest) // no other slice has this row
	}
	if cached.Bytes == 0 {
		b.buf = view.AppendLine(b.buf[:0], at.format, b.rows[i])
		*cached = sumRow(b.buf)
	}
	return *cached
}

// checkReads checks that each read gave a version that was written, with that version's value,
// and that it missed no write that its worker had seen acknowledged. oldest is the run's first timestamp.
func (b *block) checkReads(reads []read, oldest base.Timestamp) (wrong findings) {
	if len(reads) == 0 {
		return wrong
	}
	b.assignVersions(reads, oldest)
	slices.SortFunc(reads, func(x, y read) int { return cmp.Compare(x.Version, y.Version) })

	b.rewind()
	for _, r := range reads {
		b.advance(r.Version)
		i := r.ID - b.first
		switch {
		case r.Found != b.present[i]:
			wrong.addf("row %d at version %d: found is %t", r.ID, r.Version, r.Found)
		case r.Version != b.versions[i]:
			wrong.addf("row %d was read at version %d, which no acknowledged transaction wrote", r.ID, r.Version)
		case r.Found:
			b.buf = b.ledger.AppendJSON(b.buf[:0], b.rows[i])
			if r.Hash != xxhash.Sum64(b.buf) {
				wrong.addf("row %d at version %d was not read as %.120s", r.ID, r.Version, b.buf)
			}
		}
	}

	// Going back in time, keep for each worker and row the earliest acknowledgement of a newer version.
	acked := map[uint16]*[blockIDs]time.Duration{}
	newer := len(b.writes)
	for _, r := range slices.Backward(reads) {
		for ; newer > 0 && b.writes[newer-1].TS > r.Version; newer-- {
			w := &b.writes[newer-1]
			if acked[w.Worker] == nil {
				acked[w.Worker] = new([blockIDs]time.Duration)
			}
			if at := &acked[w.Worker][w.ID-b.first]; *at == 0 || w.Acked < *at {
				*at = w.Acked
			}
		}
		if times := acked[r.Worker]; times != nil {
			if at := times[r.ID-b.first]; at != 0 && at < r.Sent {
				wrong.addf("row %d was read at version %d, %v after a newer one was acknowledged", r.ID, r.Version, r.Sent-at)
			}
		}
	}
	return wrong
}

// assignVersions converts the versions of reads to the block's own scale, on which every version from before
// the run is 0. A read that found no row has no version, so it is assumed to have seen that row's last delete.
func (b *block) assignVersions(reads []read, oldest base.Timestamp) {
	removed := map[int64]base.Timestamp{}
	for _, w := range b.writes {
		if w.Change == remove {
			removed[w.ID] = w.TS
		}
	}
	for i := range reads {
		if r := &reads[i]; !r.Found {
			r.Version = removed[r.ID]
		} else if r.Version < oldest {
			r.Version = 0
		}
	}
}
