package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const (
	tableCount = 2
	// A table's rows lie in slots. Each slot begins with an account, which is changed only by adds, so that an add
	// that is applied twice shows for ever. The account is followed by receipts, one for each of many transactions.
	slots     = 8000
	slotWidth = 1 << 32
	// Every registerGap'th slot also has a register, which is put, deleted, added to and fought over.
	registerGap = 500
	hotSlot     = slots / 2

	// These are the lengths of the memos in a run with wide rows.
	wideAccountMemo, widePassingMemo = 2000, 128 << 10

	// There are many writers and each is slow, so that while some are stuck
	// on one range, others are free to meet whatever the fault does next.
	writerCount, readerCount = 400, 8
	// Beside them, a quarter as many share one Go client.
	clientWriterCount, clientReaderCount = writerCount / 4, readerCount / 4

	// patience is how long requests may take to get through once the faults are over.
	patience     = 90 * time.Second
	cleanupLimit = 60 * time.Second
)

// workload is the clients of one run. They start nothing new once their context ends, but go on
// repeating what they have started, under the context finish, until it has an outcome.
type workload struct {
	*caller
	links   sync.Map // the path of each export's present URL, by its id
	seed    uint64
	rate    int
	crowd   int
	stride  int64 // only every stride'th slot has rows; it divides registerGap
	wide    bool
	regular bool
	early   bool // the cluster began at a version that has no updates
	dir     string
	command string // the tidemark executable, or empty
	tables  [tableCount]string
	passing string // the name of [history.PassingTable]
	ledger  string // the name of [history.LedgerTable]
	finish  context.Context
	shared  *client.Client // for the reads and transactions that go through the Go client
	wire    wiretap        // sees the connections of every Go client

	serial  atomic.Int64           // names transactions, exports and snapshots
	serving atomic.Pointer[string] // the node that last began to send a download
	// calm is set between faults. It holds back the crowd, the widest rows, the admins, the ledger and the deletion of tables,
	// since ranges that keep appearing, moving or lagging would never let the cluster look whole.
	calm      atomic.Bool
	replacing atomic.Bool // a DELETE of the passing table has been sent
	settled   ring[settledTxn]
	ended     ring[*download]

	acknowledged chan history.Txn // for the witnesses
}

func newWorkload(c *caller, cfg Config) *workload {
	w := &workload{caller: c, seed: cfg.Seed, rate: cfg.Rate, stride: 1, crowd: max(cfg.Crowd, 1), wide: cfg.Wide, regular: cfg.Regular, dir: cfg.Dir, command: cfg.Command, acknowledged: make(chan history.Txn)}
	run := rand.Uint32() // a cluster may hold the tables of earlier runs
	for i := range w.tables {
		w.tables[i] = fmt.Sprintf("faults_%08x_%d", run, i)
	}
	w.passing = fmt.Sprintf("faults_%08x_passing", run)
	w.ledger = fmt.Sprintf("faults_%08x_ledger", run)
	return w
}

// run loads the tables, keeps the clients busy for as long as during takes, and then takes the final exports.
func (w *workload) run(ctx context.Context, during func()) error {
	finish, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	w.finish = finish
	deadline := time.AfterFunc(patience, giveUp)
	defer deadline.Stop()
	if err := w.load(); err != nil {
		return err
	}
	if err := w.loadLedger(); err != nil {
		return err
	}
	changing, err := w.changingClients()
	if err != nil {
		return err
	}
	deadline.Stop()
	w.shared = w.newClient(clientRetryFor)
	defer w.shared.Close()

	busy, stop := context.WithCancel(ctx)
	clients := []func(context.Context, *rand.Rand){w.repeater, w.splitter, w.probeEndedExports, w.slowPartner, w.namedPartner, w.doomedPartner, w.doomedPartner, w.partner, w.partner}
	for range writerCount {
		clients = append(clients, w.writer)
	}
	for range readerCount {
		clients = append(clients, w.reader)
	}
	clients = append(clients, w.clientPartner, w.scheduledPartner, w.basePartner)
	for range clientWriterCount {
		clients = append(clients, w.clientWriter)
	}
	for range clientReaderCount {
		clients = append(clients, w.clientReader)
	}
	clients = append(clients, w.replacer)
	clients = append(clients, slices.Repeat([]func(context.Context, *rand.Rand){w.witness}, witnessCount)...)
	for range (w.crowd - 1) * writerCount {
		clients = append(clients, w.crowdWriter)
	}
	if w.command != "" {
		clients = append(clients, w.commandPartner)
	}
	clients = append(clients, w.appender, w.ledgerPartner)
	clients = append(slices.Concat(clients, w.admins(), w.keepViewing(), changing), w.historyPartner, w.purger, w.followSource)
	filling, filled := context.WithCancel(ctx)
	defer filled()
	if w.regular {
		clients = []func(context.Context, *rand.Rand){func(ctx context.Context, rng *rand.Rand) { w.keepRegular(ctx, rng, filled) }}
	}
	running := w.start(busy, clients)
	during()
	if w.regular {
		deadline.Reset(fillLimit)
		<-filling.Done()
	}
	stop()
	deadline.Reset(patience)
	running.Wait()
	w.record.Add(history.Event{Traffic: w.wire.traffic()})
	for table := range w.tables {
		w.lastExport(table)
	}
	w.lastExport(history.LedgerTable)
	w.awaitCleanup(context.WithoutCancel(ctx))
	return nil
}

// start runs each client with a random source of its own.
func (w *workload) start(ctx context.Context, clients []func(context.Context, *rand.Rand)) *sync.WaitGroup {
	var running sync.WaitGroup
	for i, work := range clients {
		running.Go(func() { work(ctx, rand.New(rand.NewPCG(w.seed, uint64(i+1)))) })
	}
	return &running
}

func createTable(name string) request {
	return request{method: http.MethodPost, path: "/v1/tables", body: fmt.Appendf(nil, `{"name":%q,%s}`, name, history.Columns)}
}

func (w *workload) load() error {
	const batch = 500
	rng := rand.New(rand.NewPCG(w.seed, 0))
	for _, name := range append(w.tables[:], w.passing) {
		if call := w.insist(w.finish, createTable(name)); !call.OK() {
			return fmt.Errorf("creating a table: %v", call)
		}
	}
	for table := range w.tables {
		for first := int64(0); first < slots; first += batch * w.stride {
			t := history.Txn{ID: w.serial.Add(1)}
			for slot := first; slot < min(first+batch*w.stride, slots); slot += w.stride {
				row := &history.Row{Balance: 1000, Writer: t.ID, Memo: history.Memo(rng.IntN(history.Memos))}
				if w.wide {
					row.Memo += wideAccountMemo
				}
				t.Ops = append(t.Ops, history.Op{Key: account(table, slot), Row: row})
			}
			w.record.Add(history.Event{Txn: &t})
			if !w.send(t, false).OK() {
				return errors.New("the cluster does not take the first rows")
			}
		}
	}
	return nil
}

// tableName returns the name of the table that has a number.
func (w *workload) tableName(table int) string {
	switch table {
	case history.PassingTable:
		return w.passing
	case history.LedgerTable:
		return w.ledger
	}
	return w.tables[table]
}

// splitter splits ranges beyond what their growth causes, half of the time beside a register.
func (w *workload) splitter(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, time.Second, 4*time.Second)) {
		w.splitAnywhere(ctx, rng)
	}
}

func (w *workload) splitAnywhere(ctx context.Context, rng *rand.Rand) {
	key := receipt(w.anyAccount(rng), w.serial.Load())
	if rng.IntN(2) == 0 {
		key = receipt(anyRegister(rng), w.serial.Load())
	}
	w.splitAt(ctx, key)
}

func (w *workload) splitAt(ctx context.Context, key history.Key) {
	split := request{method: http.MethodPost, path: "/v1/tables/" + w.tables[key.Table] + "/split", body: fmt.Appendf(nil, `{"keys":[{"id":%d}]}`, key.ID)}
	if call := w.once(ctx, w.shuffledNodes()[0], maxTimeout, split); call.Final() && !call.OK() {
		w.complain(split, call)
	}
}

func (w *workload) awaitCleanup(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cleanupLimit)
	defer cancel()
	var last status
	for start := w.record.Now(); sleep(ctx, 200*time.Millisecond); {
		if s, ok := w.status(ctx); ok {
			last = s
			if s.Snapshots == 0 && s.HistoryBytes == 0 && s.CacheBytes == 0 {
				w.record.Add(history.Event{Cleanup: &history.Span{Start: start, End: w.record.Now()}})
				return
			}
		}
	}
	w.record.Complain(history.Cleanup, "%v after the last export ended, the status is %+v", cleanupLimit, last)
}

// ring remembers the last few thousand of something.
type ring[T any] struct {
	mu    sync.Mutex
	items [8192]T
	added int
}

func (r *ring[T]) add(item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.items[r.added%len(r.items)] = item
	r.added++
}

// pick returns one of them, a recent one more likely.
func (r *ring[T]) pick(rng *rand.Rand) (item T, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.added == 0 {
		return item, false
	}
	back := rng.IntN(1 + rng.IntN(min(r.added, len(r.items))))
	return r.items[(r.added-1-back)%len(r.items)], true
}
