package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// A page ends with the row that takes it to fullPageBytes, as stored or as JSON.
	fullPageBytes = 1 << 20
	// maxReadBytes bounds the answer to a read of several keys.
	maxReadBytes = 16 << 20
	// memberBytes is a guess at what a column's name and punctuation add to a row in JSON.
	memberBytes = 16
)

var errLongRead = base.Errorf(base.TooLarge, "the rows come to over %s: read fewer at once", humanize.IBytes(maxReadBytes))

func (s *server) scanRows(c *call) error {
	query, err := c.query()
	if err != nil {
		return err
	}
	return s.answerRows(c, func(answer *rowList) error {
		t, err := s.table(c, c.r.PathValue("table"))
		if err != nil {
			return err
		}
		scan, err := input.ParseScan(t, query)
		if err != nil {
			return err
		}
		leave, err := s.admitRead(c.ctx(), scan.Span.Start, min(int64(scan.Rows)*s.answerWidth(t), fullPageBytes+s.answerWidth(t)))
		if err != nil {
			return err
		}
		defer leave()
		scan.Bytes = fullPageBytes
		page, err := s.Cluster.ReadPage(c.ctx(), scan.Query)
		if err == nil {
			err = s.stillHas(c, t.ID)
		}
		if err == nil {
			err = s.wereWhole(c, page.TS, t)
		}
		if err != nil {
			return err
		}
		widest := 0
		for i, row := range page.Rows {
			if len(answer.body) >= fullPageBytes {
				_, page.Rest = scan.Divide(page.Rows[i-1].Key)
				break
			}
			if err := answer.add(t, row); err != nil {
				return err
			}
			widest = max(widest, len(row.Row))
		}
		s.widths.Note(t.ID, int64(widest))
		if len(page.Rows) > 0 && !query.Has("_after") { // a client cannot route by a cursor
			s.refer(c, page.Rows[0].Key)
		}
		next := ""
		if !page.Rest.Empty() {
			next = scan.Cursor(page.Rest)
		}
		answer.end(page.TS, next)
		return nil
	})
}

func (s *server) readRows(c *call) error {
	var req struct {
		Reads []wantedRow `json:"reads"`
	}
	switch err := s.decode(c, &req); {
	case err != nil:
		return err
	case len(req.Reads) == 0:
		return base.Errorf(base.BadRequest, `a read needs at least one table and key in "reads"`)
	case len(req.Reads) > input.MaxRows:
		return base.Errorf(base.TooLarge, "a read takes at most %d keys, not %d", input.MaxRows, len(req.Reads))
	}
	return s.answerRows(c, func(answer *rowList) (err error) {
		tables, keys, weight := make([]*meta.OpenTable, len(req.Reads)), make([]base.Key, len(req.Reads)), int64(0)
		for i, wanted := range req.Reads {
			if tables[i], keys[i], err = s.find(c, wanted); err != nil {
				return input.At("reads", i, err)
			}
			weight += s.answerWidth(tables[i])
		}
		leave, err := s.admitRead(c.ctx(), s.mostTroubled(keys), min(weight, maxReadBytes))
		if err != nil {
			return err
		}
		defer leave()
		rows, ts, err := s.Cluster.ReadKeys(c.ctx(), keys, maxReadBytes)
		if err == nil && len(c.view.Sources) > 0 {
			err = s.wereWhole(c, ts, tables...)
		}
		for i := 0; err == nil && i < len(keys) && len(answer.body) <= maxReadBytes; i++ {
			if err = s.stillHas(c, tables[i].ID); err == nil {
				s.widths.Note(tables[i].ID, int64(len(rows[keys[i]].Row)))
				err = answer.add(tables[i], rows[keys[i]])
			}
		}
		s.refer(c, keys[0])
		answer.end(ts, "")
		if errors.Is(err, txn.ErrTooManyBytes) || len(answer.body) > maxReadBytes {
			return errLongRead
		}
		return err
	})
}

type wantedRow struct {
	Table string          `json:"table"`
	Key   json.RawMessage `json:"key"`
}

func (s *server) find(c *call, wanted wantedRow) (*meta.OpenTable, base.Key, error) {
	if wanted.Table == "" || wanted.Key == nil {
		return nil, "", base.Errorf(base.BadRequest, `a read needs "table" and "key"`)
	}
	t, err := s.table(c, wanted.Table)
	if err != nil {
		return nil, "", err
	}
	primaryKey, err := t.Schema.ParseKey(wanted.Key)
	return t, base.RowKey(t.ID, primaryKey), err
}

// mostTroubled returns a key whose range is stranded, or else the first.
func (s *server) mostTroubled(keys []base.Key) base.Key {
	for _, key := range keys {
		if s.Cluster.Stranded(key) {
			return key
		}
	}
	return keys[0]
}

// answerWidth guesses the length of a table's row in an answer.
func (s *server) answerWidth(t *meta.OpenTable) int64 {
	return s.widths.Guess(t.ID) + int64(memberBytes*t.Schema.Width())
}

// rowList is an answer that has several rows.
type rowList struct{ body []byte }

const rowListStart = `{"rows":[`

// Lists of up to pooledListBytes are used again.
const pooledListBytes = 256 << 10

var rowLists = sync.Pool{New: func() any { return new(rowList) }}

// answerRows sends what read makes of the current tables.
func (s *server) answerRows(c *call, read func(*rowList) error) error {
	answer := rowLists.Get().(*rowList)
	defer func() {
		if cap(answer.body) <= pooledListBytes {
			rowLists.Put(answer)
		}
	}()
	if err := s.onCurrentTables(c, func() error {
		answer.body = append(answer.body[:0], rowListStart...)
		return read(answer)
	}); err != nil {
		return err
	}
	sent, err := s.answers.Hold(c.key.ID, int64(cap(answer.body))) // it stays in memory while a slow client reads it
	if err != nil {
		return err
	}
	defer sent()
	c.w.Header().Set("Content-Length", strconv.Itoa(len(answer.body)))
	c.replyEncoded(http.StatusOK, answer.body)
	return nil
}

// add appends a row, or null for the zero value.
func (l *rowList) add(t *meta.OpenTable, found ranges.Found) error {
	if len(l.body) > len(rowListStart) {
		l.body = append(l.body, ',')
	}
	if found.TS == 0 {
		l.body = append(l.body, "null"...)
		return nil
	}
	row, err := shown(t, found.Row)
	if err == nil {
		l.body = endWithTimestamp(appendRow(l.body, t, row), found.TS)
	}
	return err
}

func (l *rowList) end(ts base.Timestamp, next string) {
	l.body = append(l.body, ']')
	if next != "" {
		l.body = strconv.AppendQuote(append(l.body, `,"next":`...), next)
	}
	l.body = append(endWithTimestamp(append(l.body, `,"ts":`...), ts), '\n')
}
