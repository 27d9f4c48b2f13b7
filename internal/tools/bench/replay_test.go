package bench

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

func testLedger(rows int64) *table {
	return &table{Ledger: must.Get(ledger.New(ledger.Spec{Seed: 7, Rows: rows, Width: 256, Key: ledger.IntKey}))}
}

// history returns transactions, the nth of which has timestamp n+1.
func history(l *table, skew float64, count int) [][]write {
	load := Load{TxnRows: 8, Skew: skew, Mix: Mix{Transfer: 6, Update: 1, Insert: 1, Delete: 1, Append: 1}}
	source := newWorkload(l.Ledger, 1, load, rand.New(rand.NewPCG(1, 2)), l.End(), 3)
	txns := make([][]write, count)
	for n := range txns {
		txns[n] = source.transaction()
		for i := range txns[n] {
			txns[n][i].TS = base.Timestamp(n + 1)
		}
	}
	return txns
}

func TestReplayEqualsANaiveTable(t *testing.T) {
	l, rng := testLedger(3*blockIDs), rand.New(rand.NewPCG(3, 4))
	table := map[int64]ledger.Row{}
	for n := range l.Rows {
		table[l.ID(n)] = l.Row(l.ID(n), 0)
	}
	want, wanted := map[instant]content{}, map[instant]bool{}
	var writes []write
	for n, txn := range history(l, 0.99, 5000) {
		writes = append(writes, txn...)
		for _, w := range txn {
			switch row := table[w.ID]; w.Change {
			case put:
				table[w.ID] = l.Row(w.ID, uint32(w.Value))
			case add:
				row.Balance += w.Value
				table[w.ID] = row
			case remove:
				delete(table, w.ID)
			}
		}
		if n%1000 > 2 {
			continue
		}
		at := instant{base.Timestamp(n + 1), base.Format(n % 2), whole}
		file := l.Header(at.format)
		for _, id := range slices.Sorted(maps.Keys(table)) {
			file = append(l.AppendLine(file, at.format, table[id]), '\n')
		}
		var d digester
		for part := range slices.Chunk(file, 1+rng.IntN(700)) {
			must.Get(d.Write(part))
		}
		want[at], wanted[at] = content{d.digest(), int64(len(table))}, true
	}
	rng.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	if got := replay(l, &record{Writes: chunks[write]{writes}}, wanted).digests; !maps.Equal(got, want) {
		t.Fatalf("got %v\nwant %v", got, want)
	}
}

func TestDigestsTellFilesApart(t *testing.T) {
	seen := map[Digest]string{}
	for _, file := range []string{"", "\n", "a", "a\n", "a\nb", "a\nb\n", "b\na\n", "ab\n\n", "a\nb\nc\n", "c\nb\na\n", "b\nc\na\n"} {
		var d digester
		must.Get(d.Write([]byte(file)))
		if other, ok := seen[d.digest()]; ok {
			t.Errorf("%q and %q have the same digest", file, other)
		}
		seen[d.digest()] = file
	}
}

func TestReadsAreChecked(t *testing.T) {
	l := testLedger(1000)
	account, transient := l.Account(3), l.Transient(0)
	writes := chunks[write]{{
		{ID: account, Change: add, Value: 5, TS: 10, Acked: 100},
		{ID: account, Change: add, Value: 7, TS: 20, Acked: 200},
		{ID: transient, Change: remove, TS: 30, Acked: 300},
		{ID: transient, Change: put, Value: 1, TS: 40, Acked: 400},
	}}
	hash := func(delta int64) uint64 {
		row := l.Row(account, 0)
		row.Balance += delta
		return xxhash.Sum64(l.AppendJSON(nil, row))
	}
	for name, tc := range map[string]struct {
		read
		wrong int64
	}{
		"as loaded":                     {read{ID: account, Found: true, Version: 3, Hash: hash(0), Sent: 50}, 0},
		"newest":                        {read{ID: account, Found: true, Version: 20, Hash: hash(12), Sent: 250}, 0},
		"beside a write":                {read{ID: account, Found: true, Version: 10, Hash: hash(5), Sent: 199}, 0},
		"by another worker's clock":     {read{ID: account, Found: true, Version: 10, Hash: hash(5), Sent: 201, Worker: 1}, 0},
		"stale":                         {read{ID: account, Found: true, Version: 10, Hash: hash(5), Sent: 201}, 1},
		"stale as loaded":               {read{ID: account, Found: true, Version: 3, Hash: hash(0), Sent: 101}, 1},
		"another version's value":       {read{ID: account, Found: true, Version: 20, Hash: hash(7), Sent: 250}, 1},
		"a version that was not":        {read{ID: account, Found: true, Version: 15, Hash: hash(5), Sent: 150}, 1},
		"a missing account":             {read{ID: account, Sent: 50}, 1},
		"absent after its delete":       {read{ID: transient, Sent: 350}, 0},
		"absent after it was put again": {read{ID: transient, Sent: 450}, 1},
		"a row that never was":          {read{ID: l.Transient(1), Found: true, Version: 3, Sent: 50}, 1},
	} {
		got := replay(l, &record{Writes: writes, Reads: chunks[read]{{tc.read}}}, nil)
		if got.wrong.count != tc.wrong || got.reads != 1 {
			t.Errorf("%s: %+v", name, got.wrong)
		}
	}
}

// BenchmarkReplay has the size of a night on the reference cluster.
func BenchmarkReplay(b *testing.B) {
	const txns, instants = 2_000_000, 40
	l, wanted := testLedger(50_000_000), map[instant]bool{}
	rec := &record{Writes: history(l, 0, txns)}
	for i := range instants {
		wanted[instant{ts: base.Timestamp(i * txns / instants)}] = true
	}
	for b.Loop() {
		replay(l, rec, wanted)
	}
}

func TestJointTransferSpansTwoTablesAndSumsToZero(t *testing.T) {
	l := testLedger(1000)
	source := newWorkload(l.Ledger, 3, Load{TxnRows: 8, Skew: 0.99}, rand.New(rand.NewPCG(1, 2)), l.End(), 1)
	for range 1000 {
		tables, sum := map[uint8]bool{}, int64(0)
		for _, w := range source.request(jointStream, 0).writes {
			tables[w.Table], sum = true, sum+w.Value
		}
		must.Equal(t, "the number of tables", len(tables), 2)
		must.Equal(t, "the sum", sum, 0)
	}
}
