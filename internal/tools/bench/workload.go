package bench

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// workload makes up one stream's requests. The same seed gives the same ones.
// No transaction writes a row twice, and none has a condition that can fail.
type workload struct {
	ledger *ledger.Ledger // gives the ids, which all tables share
	tables int
	table  uint8 // of the request that is being made
	load   Load
	rng    *rand.Rand
	ranks  zipf

	flipped        map[rowName]bool // transient rows that this stream has inserted or deleted an odd number of times
	nextID, idStep int64            // for appends; workers interleave
	steps          int64            // changes of status so far
}

type rowName struct {
	table uint8
	id    int64
}

func newWorkload(l *ledger.Ledger, tables int, load Load, rng *rand.Rand, nextID, idStep int64) *workload {
	return &workload{
		ledger: l, tables: tables, load: load, rng: rng, ranks: newZipf(l.Accounts(), load.Skew),
		flipped: map[rowName]bool{}, nextID: nextID, idStep: idStep,
	}
}

// ranked scatters ranks over the accounts. The multiplier is a prime above any number of rows,
// so no two ranks share an account.
func ranked(l *ledger.Ledger, rank int64) int64 {
	const prime = 1<<61 - 1
	hi, lo := bits.Mul64(uint64(rank+1), prime)
	return l.Account(int64(bits.Rem64(hi, lo, uint64(l.Accounts()))))
}

func (w *workload) account() int64 { return ranked(w.ledger, w.ranks.next(w.rng)) }

func (w *workload) transient() int64 {
	return w.ledger.Transient(w.rng.Int64N(w.ledger.Transients()))
}

// flip returns a transient row that is probably not yet in the wanted state.
func (w *workload) flip(present bool) int64 {
	for range 8 {
		if row := (rowName{w.table, w.transient()}); (w.ledger.Initial(row.id) != w.flipped[row]) != present {
			w.flipped[row] = !w.flipped[row]
			return row.id
		}
	}
	return w.transient()
}

func (w *workload) appended() int64 {
	w.nextID += w.idStep
	return w.nextID - w.idStep
}

// request makes up a stream's next request. The hot account is in the first table, and all else is spread evenly over the tables.
func (w *workload) request(s stream, due time.Duration) request {
	if w.tables > 1 && s != hotStream {
		w.table = uint8(w.rng.IntN(w.tables))
	}
	req := request{due: due, table: w.table}
	switch s {
	case readStream, plainReadStream:
		req.id = w.read()
	case jointStream:
		req.writes = w.transfer(distinct(2+w.rng.IntN(w.load.TxnRows-1), w.account))
	case hotStream:
		req.writes = w.hotTransfer()
	case largeStream:
		req.writes = w.largeTransaction()
	default:
		req.writes = w.transaction()
	}
	joint := s == jointStream || s == hotStream && w.load.JointWrites > 0 && w.rng.Float64() < w.load.JointWrites
	for i := range req.writes {
		req.writes[i].Table = w.table
		if joint && i%2 == 1 {
			req.writes[i].Table = (w.table + 1) % uint8(w.tables)
		}
	}
	return req
}

// read returns the id of a row to read. Now and then it is one that may be absent.
func (w *workload) read() int64 {
	if w.rng.IntN(32) == 0 {
		return w.transient()
	}
	return w.account()
}

// transaction returns one of the mix.
func (w *workload) transaction() []write {
	n, mix := 1+w.rng.IntN(w.load.TxnRows), w.load.Mix
	switch pick := w.rng.IntN(mix.total()); {
	case pick < mix.Transfer:
		return w.transfer(distinct(n, w.account))
	case pick < mix.Transfer+mix.Update:
		return w.put(distinct(n, w.account))
	case pick < mix.Transfer+mix.Update+mix.Insert:
		return w.put(distinct(n, func() int64 { return w.flip(true) }))
	case pick < mix.Transfer+mix.Update+mix.Insert+mix.Delete:
		writes := distinct(n, func() int64 { return w.flip(false) })
		for i := range writes {
			writes[i].Change = remove
		}
		return writes
	default:
		return w.put(w.withRecent(distinct(n, w.appended)))
	}
}

// recentIDs is how far back an append to a table of tasks rewrites a row.
const recentIDs = 1000

// withRecent adds a recent row to those that are appended to a table of tasks, so that each of a store's flushes overlaps the one before.
func (w *workload) withRecent(appended []write) []write {
	if w.ledger.Shape != ledger.Tasks {
		return appended
	}
	first := appended[0].ID
	return append(appended, write{ID: first - 1 - w.rng.Int64N(min(first, recentIDs))})
}

const (
	// One stretch of tasks in so many changes. With a quarter of the rows, a standing copy would be built again at once.
	stretchGap = 8
	// A stretch is set so many times, and then rests with another status than it began with. The repeats make an export node begin a new log.
	stretchSteps = 8
)

// largeTransaction returns a large transfer, or for tasks one that gives a stretch of consecutive ids one status.
func (w *workload) largeTransaction() []write {
	if w.ledger.Shape != ledger.Tasks {
		return w.largeTransfer()
	}
	writes := make([]write, w.load.LargeRows)
	length := int64(len(writes))
	stretches := w.ledger.Rows / length
	stretch := min(w.steps/stretchSteps%max(stretches/stretchGap, 1)*stretchGap+1, stretches-1) // the first has ids of several lengths, which do not cancel
	for i := range writes {
		writes[i] = write{ID: stretch*length + int64(i), Change: put, Value: w.steps % stretchSteps}
	}
	w.steps++
	return writes
}

// hotTransfer returns a transfer between the most popular account and any other.
func (w *workload) hotTransfer() []write {
	return w.transfer([]write{{ID: ranked(w.ledger, 1+w.rng.Int64N(w.ledger.Accounts()-1))}, {ID: ranked(w.ledger, 0)}})
}

// largeTransfer returns a transfer among accounts all over the table.
func (w *workload) largeTransfer() []write {
	writes := make([]write, w.load.LargeRows)
	step := w.ledger.Accounts() / int64(len(writes))
	for i := range writes {
		writes[i].ID = w.ledger.Account(int64(i)*step + w.rng.Int64N(step))
	}
	return w.transfer(writes)
}

// distinct returns writes to n different rows, or to fewer if so many are hard to find.
func distinct(n int, pick func() int64) []write {
	writes := make([]write, 0, n)
	for tries := 8 * n; len(writes) < n && tries > 0; tries-- {
		if id := pick(); !slices.ContainsFunc(writes, func(w write) bool { return w.ID == id }) {
			writes = append(writes, write{ID: id})
		}
	}
	return writes
}

// transfer makes the first row pay the others. With only one row, it makes a withdrawal.
func (w *workload) transfer(writes []write) []write {
	var sum int64
	for i := range writes {
		writes[i].Change, writes[i].Value = add, 1+w.rng.Int64N(10_000)
		if i > 0 || len(writes) == 1 {
			sum += writes[i].Value
		}
	}
	writes[0].Value = -sum
	return writes
}

func (w *workload) put(writes []write) []write {
	for i := range writes {
		writes[i].Change, writes[i].Value = put, 1+w.rng.Int64N(math.MaxUint16)
	}
	return writes
}

// operations returns the request that makes the writes.
func operations(tables []*table, writes []write) []client.Op {
	ops := make([]client.Op, len(writes))
	for i, w := range writes {
		l, table := tables[w.Table].Ledger, tables[w.Table].name
		switch w.Change {
		case put:
			ops[i] = client.Put(table, l.AppendJSON(make([]byte, 0, l.Width*9/8), l.Row(w.ID, uint32(w.Value))))
		case add:
			ops[i] = client.Add(table, keyOf(l, w.ID), ledger.BalanceColumn, w.Value)
		case remove:
			ops[i] = client.Delete(table, keyOf(l, w.ID))
		}
	}
	return ops
}

func keyOf(l *ledger.Ledger, id int64) []byte { return l.AppendKey(make([]byte, 0, 48), id) }
