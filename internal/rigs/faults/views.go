package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// viewerCount is how many there are of each of the clients in this file.
const viewerCount = 8

// viewers returns clients that each scan, read several keys or spend, once for each call.
func (w *workload) viewers() []func(context.Context, *rand.Rand) {
	return []func(context.Context, *rand.Rand){(&scan{workload: w}).turnPage, w.readSeveral, w.spend}
}

// keepViewing returns clients that together make about an eighth as many calls of each kind as there are point reads.
func (w *workload) keepViewing() (clients []func(context.Context, *rand.Rand)) {
	for range viewerCount {
		for _, call := range w.viewers() {
			clients = append(clients, func(ctx context.Context, rng *rand.Rand) {
				for sleep(ctx, between(rng, 0, 16*viewerCount*time.Second/time.Duration(w.rate))) {
					call(ctx, rng)
				}
			})
		}
	}
	return clients
}

type rowsAnswer struct {
	Rows []*struct {
		Row     json.RawMessage
		Version uint64 `json:"version,string"`
	}
	TS   uint64 `json:"ts,string"`
	Next string
}

// scan goes through one table after another, and asks any node for each page.
type scan struct {
	*workload
	cursor string
	rest   history.View // what is left of the table
}

func (s *scan) turnPage(ctx context.Context, rng *rand.Rand) {
	if s.cursor == "" || s.rest.First.Table == history.LedgerTable { // only the ledger's end changes
		table := rng.IntN(tableCount)
		if s.shared != nil && rng.IntN(4) > 0 { // a small workload has no ledger
			table = history.LedgerTable
		}
		s.cursor, s.rest.Descending = "", table == history.LedgerTable || rng.IntN(2) == 0
		s.rest.First, s.rest.Last = history.Key{Table: table, ID: math.MinInt64}, history.Key{Table: table, ID: math.MaxInt64}
	}
	v, limit := s.rest, 1+rng.IntN(400)
	var answer rowsAnswer
	r := request{into: &answer, path: fmt.Sprintf("/v1/tables/%s/rows?_limit=%d&_after=%s", s.tableName(v.First.Table), limit, s.cursor)}
	if v.Descending {
		r.path += "&_order=desc"
	}
	defer s.record.Add(history.Event{View: &v})
	v.Call = s.once(ctx, s.shuffledNodes()[0], maxTimeout/2, r)
	if !v.OK() {
		return
	}
	v.TS = answer.TS
	last := history.Key{Table: v.First.Table}
	for _, row := range answer.Rows {
		_ = json.Unmarshal(row.Row, &last) // a row with no id differs from the replay
		v.Rows = append(v.Rows, history.Seen{Key: last, Version: row.Version, CRC: crc32.ChecksumIEEE(row.Row)})
	}
	s.cursor = answer.Next
	if len(v.Rows) > limit || len(v.Rows) < limit && s.cursor != "" {
		s.record.Complain(history.OneInstant, "%s has %d rows, and the next page %q: %v", r.path, len(v.Rows), s.cursor, v.Call)
	}
	switch {
	case s.cursor == "":
	case v.Descending:
		v.First, s.rest.Last.ID = last, last.ID-1
	default:
		v.Last, s.rest.First.ID = last, last.ID+1
	}
}

// readSeveral reads the rows of a recent transaction together with some busy ones.
func (w *workload) readSeveral(ctx context.Context, rng *rand.Rand) {
	v := history.View{Keys: []history.Key{account(0, hotSlot), purse}}
	for range rng.IntN(8) {
		v.Keys = append(v.Keys, anyRegister(rng))
	}
	if t, ok := w.settled.pick(rng); ok && t.ID%passingEvery != 0 {
		for _, op := range t.Ops {
			v.Keys = append(v.Keys, op.Key)
		}
	}
	var reads []string
	for _, key := range v.Keys {
		reads = append(reads, fmt.Sprintf(`{"table":%q,"key":%s}`, w.tableName(key.Table), clientKey(key)))
	}
	var answer rowsAnswer
	r := request{method: http.MethodPost, path: "/v1/read", body: []byte(`{"reads":[` + strings.Join(reads, ",") + `]}`), into: &answer}
	v.Call = w.once(ctx, w.shuffledNodes()[0], maxTimeout/2, r)
	if v.OK() && len(answer.Rows) != len(v.Keys) {
		w.record.Complain(history.OneInstant, "%s got %d rows: %v", r.body, len(answer.Rows), v.Call)
		return
	}
	v.TS = answer.TS
	for i, row := range answer.Rows {
		if row != nil {
			v.Rows = append(v.Rows, history.Seen{Key: v.Keys[i], Version: row.Version, CRC: crc32.ChecksumIEEE(row.Row)})
		}
	}
	w.record.Add(history.Event{View: &v})
}

// purse is an account that is spent faster than it is filled, so its balance stays near its minimum.
var purse = account(1, hotSlot)

// spend moves money between the purse and the hot account. The hot one has a minimum too, and is far above it.
func (w *workload) spend(_ context.Context, rng *rand.Rand) {
	amount := 1 + rng.Int64N(300)
	if rng.IntN(8) == 0 {
		amount *= -5
	}
	t := history.Txn{ID: w.serial.Add(1), Ops: []history.Op{
		{Key: purse, Delta: -amount, Min: new(int64(0))}, {Key: account(0, hotSlot), Delta: amount, Min: new(int64(-1e9))},
	}}
	w.record.Add(history.Event{Txn: &t})
	w.send(t, false)
}
