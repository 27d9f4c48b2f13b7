package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// changingRows is how many rows the table has whose columns change. Those with odd ids are only counted up, so a commit that was denied shows for ever.
const changingRows = 16

// changingTable is the clients of that table.
type changingTable struct {
	*workload
	name           string
	revision, made atomic.Int64 // of the last change that was sent, and of the last that was answered
}

// changingClients creates and fills the table, and returns its clients.
func (w *workload) changingClients() ([]func(context.Context, *rand.Rand), error) {
	t := &changingTable{workload: w, name: w.tables[0] + "_columns"}
	var rows []history.CellWrite
	for id := range int64(changingRows) {
		rows = append(rows, t.put(id, 0))
	}
	_, created := t.must(t.finish, request{method: http.MethodPost, path: "/v1/tables", body: fmt.Appendf(nil, `{"name":%q,%s}`, t.name, history.ChangingColumns)})
	if !created || !t.transact(rows, 0, nil).OK() {
		return nil, errors.New("the cluster does not take the table whose columns change")
	}
	t.must(t.finish, request{method: http.MethodPost, path: t.path() + "/split", body: fmt.Appendf(nil, `{"keys":[{"id":%d}]}`, changingRows/2)})
	return append(slices.Repeat([]func(context.Context, *rand.Rand){t.writer}, 4), t.alterer, t.reader, t.partner), nil
}

func (t *changingTable) path() string { return "/v1/tables/" + t.name }

func (t *changingTable) note(e history.ColumnEvent) { t.record.Add(history.Event{Columns: &e}) }

// mostChanges is well within what a table may have in its life.
const mostChanges = 1000

func (t *changingTable) alterer(ctx context.Context, rng *rand.Rand) {
	for ok := true; ok && t.revision.Load() < mostChanges && sleep(ctx, between(rng, 0, 6*time.Second)); {
		e := history.ColumnEvent{Revision: int(t.revision.Add(1))}
		e.Call, ok = t.must(t.finish, request{method: http.MethodPatch, path: t.path(), body: history.ChangeTo(e.Revision), header: t.idempotent(t.serial.Add(1))})
		t.note(e)
		t.made.Add(1)
	}
}

func (t *changingTable) put(id int64, revision int) history.CellWrite {
	row := map[string]int64{}
	names, _ := history.ColumnsAt(revision)
	for _, name := range names {
		row[name] = t.serial.Add(1) << 16
	}
	row["id"] = id
	return history.CellWrite{ID: id, Put: row}
}

// writer goes by the last change that was sent, or by the one before.
func (t *changingTable) writer(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, time.Second)) {
		revision := max(0, int(t.revision.Load())-rng.IntN(4)/3)
		writes := []history.CellWrite{t.put(2*rng.Int64N(changingRows/2), revision), {ID: 2*rng.Int64N(changingRows/2) + 1, AddTo: "count"}}
		if names, _ := history.ColumnsAt(revision); rng.IntN(2) == 0 {
			names = slices.DeleteFunc(names, func(name string) bool { return name == "id" })
			writes[0].Put, writes[0].AddTo = nil, names[rng.IntN(len(names))]
		}
		t.transact(writes, revision, func() bool { return rng.IntN(4) == 0 && sleep(ctx, between(rng, 0, 4*time.Second)) })
	}
}

// transact sends a transaction until it is settled, and once more if again, which may be nil, says so.
func (t *changingTable) transact(writes []history.CellWrite, revision int, again func() bool) history.Call {
	var ops []string
	for _, w := range writes {
		if w.Put != nil {
			ops = append(ops, fmt.Sprintf(`{"op":"put","table":%q,"row":%s}`, t.name, must.Get(json.Marshal(w.Put))))
		} else {
			ops = append(ops, fmt.Sprintf(`{"op":"add","table":%q,"key":{"id":%d},"column":%q,"delta":1}`, t.name, w.ID, w.AddTo))
		}
	}
	r := request{method: http.MethodPost, path: "/v1/txn", body: []byte(`{"ops":[` + strings.Join(ops, ",") + "]}"), header: t.idempotent(t.serial.Add(1))}
	send := func() *history.Attempt {
		var answer struct {
			TS uint64 `json:"ts,string"`
		}
		r.into = &answer
		call := t.insist(t.finish, r)
		return &history.Attempt{Call: call, TS: answer.TS}
	}
	early := t.made.Load() < int64(revision)
	first := send()
	// A refusal for columns that are yet to come settles nothing, since a copy that was held up may suit them.
	for began := first.Start; early && first.Status == http.StatusBadRequest && sleep(t.finish, t.pause); first.Start = began {
		early = t.made.Load() < int64(revision)
		first = send()
	}
	e := history.ColumnEvent{Call: first.Call, TS: first.TS, Writes: writes}
	if again != nil && again() {
		e.Repeat = send()
	}
	t.note(e)
	return e.Call
}

func (t *changingTable) reader(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 400*time.Millisecond)) {
		var answer struct {
			Row     json.RawMessage
			Version uint64 `json:"version,string"`
		}
		r := request{path: fmt.Sprint(t.path(), "/row?id=", rng.IntN(changingRows)), into: &answer}
		if call := t.once(ctx, t.shuffledNodes()[0], firstTimeout, r); call.OK() {
			t.note(history.ColumnEvent{Call: call, Rows: string(answer.Row), TS: answer.Version})
		} else if call.Final() {
			t.complain(r, call)
		}
	}
}

// partner downloads each export a while after its instant.
func (t *changingTable) partner(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 2*time.Second)) {
		var export struct {
			ID, URL string
			TS      uint64 `json:"snapshot_ts,string"`
		}
		header := t.idempotent(t.serial.Add(1))
		header.Set("Prefer", "respond-async")
		created, ok := t.must(t.finish, request{method: http.MethodPost, path: "/v1/exports", body: fmt.Appendf(nil, `{"table":%q}`, t.name), header: header, into: &export})
		if !ok {
			return
		}
		path := "/v1/exports/" + export.ID
		for tries := 0; tries < 5 && sleep(ctx, between(rng, 0, 4*time.Second)) && t.insist(ctx, request{path: path, into: &export}).OK(); tries++ {
			if rows, ok := t.download(ctx, export.URL); ok {
				t.note(history.ColumnEvent{Call: created, Rows: rows, Whole: true, TS: export.TS})
				break
			}
		}
		t.must(t.finish, request{method: http.MethodDelete, path: path})
	}
}

func (t *changingTable) download(ctx context.Context, url string) (rows string, ok bool) {
	_, path, ready := strings.Cut(url, "/download/")
	if !ready {
		return "", false
	}
	ctx, cancel := context.WithTimeout(ctx, maxTimeout)
	defer cancel()
	_, resp := t.open(ctx, t.shuffledNodes()[0], request{path: "/download/" + path})
	if resp == nil {
		return "", false
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err == nil
}
