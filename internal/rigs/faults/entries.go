package faults

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const (
	entryColumns = `"primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"status","type":"string"},{"name":"memo","type":"string"}]`

	// All ids have eight digits and all statuses four letters, so a row's offset follows from its id.
	firstEntry, batchRows = 10_000_000, 500
	// Each batch also rewrites the first row of the one that came so many before. That is well within one flush, so each flush overlaps only the last.
	rewriteLag = 1
	// An instant is pinned after every batchesPerInstant, and checked once there are heldInstants later ones.
	batchesPerInstant, heldInstants = 12, 36
)

var entryMemo = strings.Repeat("Payment for an invoice, with thanks. ", 27)

// entries is a table whose keys rise, and whose recent rows are rewritten. It has one writer, so its rows follow from the number of batches.
type entries struct {
	*workload
	name    string
	batches int
	held    []entriesInstant
}

type entriesInstant struct {
	id, path string
	batches  int
}

// appendEntry appends the nth row as it is after some batches.
func appendEntry(dst []byte, n, batches int) []byte {
	status := "open"
	if n%batchRows == 0 && n/batchRows+rewriteLag < batches {
		status = "paid"
	}
	return fmt.Appendf(dst, `{"id":%d,"status":"%s","memo":"%s"}`, firstEntry+n, status, entryMemo)
}

// grow appends some batches at full speed, under dozens of staggered instants.
func (e *entries) grow(ctx context.Context, batches int) bool {
	for ; batches > 0 && ctx.Err() == nil; batches-- {
		if !e.appendBatch() || e.batches%batchesPerInstant == 0 && !e.pin() {
			return false
		}
		if len(e.held) > heldInstants {
			e.checkOldest()
		}
	}
	return true
}

func (e *entries) appendBatch() bool {
	first := e.batches * batchRows
	e.batches++
	var rows [][]byte
	for n := first; n < first+batchRows; n++ {
		rows = append(rows, appendEntry(nil, n, e.batches))
	}
	if recent := first - rewriteLag*batchRows; recent >= 0 {
		rows = append(rows, appendEntry(nil, recent, e.batches))
	}
	return e.putAll(e.name, rows)
}

func (e *entries) pin() bool {
	var answer struct{ ID, URL string }
	body := fmt.Appendf(nil, `{"table":%q,"lease_s":%g,"idle_s":%[2]g}`, e.name, longLease.Seconds())
	if !e.getThrough("pinning "+e.name, request{method: http.MethodPost, path: "/v1/exports", body: body, header: e.idempotent(e.serial.Add(1)), into: &answer}) {
		return false
	}
	link, err := url.Parse(answer.URL)
	if err != nil {
		e.record.Complain(history.KnownAnswers, "export %s: %v", answer.ID, err)
		return false
	}
	e.held = append(e.held, entriesInstant{answer.ID, link.Path, e.batches})
	return true
}

// checkOldest compares the end of an instant, which has all the rows that were rewritten since, and releases it.
func (e *entries) checkOldest() {
	at := e.held[0]
	e.held = e.held[1:]
	defer e.remove("/v1/exports/" + at.id)
	first := (at.batches - batchesPerInstant) * batchRows
	var want []byte
	for n := first; n < at.batches*batchRows; n++ {
		want = append(appendEntry(want, n, at.batches), '\n')
	}
	d, offset := &download{path: at.path}, int64(first*(len(appendEntry(nil, 0, 0))+1))
	var got bytes.Buffer
	for node := range e.rounds(e.finish) {
		got.Reset()
		switch l := e.fetch(e.finish, node, maxTimeout, d.byOffset(offset), &got); {
		case l.Whole:
			e.compare(fmt.Sprintf("export %s of %s, after %d batches,", at.id, e.name, at.batches), got.Bytes(), want)
			return
		case l.Final() && !l.OK():
			e.complain(l.request, l.Call)
			return
		}
	}
	e.record.Complain(history.Progress, "export %s of %s could not be downloaded", at.id, e.name)
}
