package history

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

// Columns is the part of the workload's table definitions that follows the name.
const Columns = `"primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"balance","type":"int64"},` +
	`{"name":"writer","type":"int64"},{"name":"memo","type":"string","nullable":true}]`

func appendCSVHeader(dst []byte, table int) []byte {
	if table == LedgerTable {
		return appendLedgerCSV(dst, ledgerNames)
	}
	return append(dst, "id,balance,writer,memo\n"...)
}

// PassingTable is the number of a table that keeps being deleted and created again. It only takes puts of new rows,
// and is never read. The other rows of its transactions show whether those were atomic, and applied once.
const PassingTable = -1

// Key names a row of one of the workload's tables.
type Key struct {
	Table int
	ID    int64
}

func (k Key) compare(o Key) int {
	return cmp.Or(cmp.Compare(k.Table, o.Table), cmp.Compare(k.ID, o.ID))
}

// Row is a row's columns besides its key.
type Row struct {
	Balance int64
	Writer  int64 // the transaction that put it, so that no two puts look alike
	Memo    Memo
}

// Memo picks a text: 0 is null, 1 the empty string, and the rest need escapes and quotes.
type Memo int

// Memos is the number of short memos. A higher one is so many random letters.
const Memos = 200

func (m Memo) text() string {
	if m <= 1 {
		return ""
	}
	if m >= Memos {
		rng, letters := rand.New(rand.NewPCG(uint64(m), 0)), make([]byte, m)
		for i := range letters {
			letters[i] = 'a' + byte(rng.IntN(26))
		}
		return string(letters)
	}
	awkward := []string{"plain", "a,b", `say "hi"`, "two\nlines", "cr\r", `back\slash`, "tab\t", "naïve ☃", "\x01<&>"}
	return awkward[int(m)%len(awkward)] + strings.Repeat(string(rune('a'+m%26)), int(m))
}

var jsonEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\x01", `\u0001`)

// memoFields is a memo as a JSON value and as a CSV field.
type memoFields struct{ json, csv string }

var knownMemos sync.Map // from Memo to *memoFields

func (m Memo) fields() *memoFields {
	if known, ok := knownMemos.Load(m); ok {
		return known.(*memoFields)
	}
	text := m.text()
	f := &memoFields{`"` + jsonEscaper.Replace(text) + `"`, text}
	if m == 0 {
		f.json = "null"
	} else if text == "" || strings.ContainsAny(text, ",\"\r\n") {
		f.csv = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	knownMemos.Store(m, f)
	return f
}

// AppendJSON appends the row as the server must write it.
func (r Row) AppendJSON(dst []byte, id int64) []byte {
	dst = strconv.AppendInt(append(dst, `{"id":`...), id, 10)
	dst = strconv.AppendInt(append(dst, `,"balance":`...), r.Balance, 10)
	dst = strconv.AppendInt(append(dst, `,"writer":`...), r.Writer, 10)
	return append(append(append(dst, `,"memo":`...), r.Memo.fields().json...), '}')
}

// AppendSet appends the columns that an update sets.
func (r Row) AppendSet(dst []byte) []byte {
	return fmt.Appendf(dst, `{"memo":%s,"writer":%d}`, r.Memo.fields().json, r.Writer)
}

// appendJSONAt is AppendJSON for a row of any table.
func (r Row) appendJSONAt(dst []byte, key Key) []byte {
	if key.Table == LedgerTable {
		return appendLedgerJSON(dst, key.ID)
	}
	return r.AppendJSON(dst, key.ID)
}

func (r Row) appendLine(dst []byte, key Key, format string) []byte {
	switch {
	case format != "csv":
		return append(r.appendJSONAt(dst, key), '\n')
	case key.Table == LedgerTable:
		return appendLedgerCSV(dst, ledgerValues(key.ID))
	}
	for _, n := range [...]int64{key.ID, r.Balance, r.Writer} {
		dst = append(strconv.AppendInt(dst, n, 10), ',')
	}
	return append(append(dst, r.Memo.fields().csv...), '\n')
}

// Op is one operation: a put if Row is set, an update if Set is, an add if Delta is, and otherwise a delete.
type Op struct {
	Key
	Row       *Row    `json:",omitempty"`
	Set       *Row    `json:",omitempty"` // all but its balance
	Delta     int64   `json:",omitempty"`
	Min       *int64  `json:",omitempty"`
	IfVersion *uint64 `json:",omitempty"`
}

// AppendJSON appends the operation as a request holds it.
func (op Op) AppendJSON(dst []byte, table string) []byte {
	dst = fmt.Appendf(dst, `{"table":%q,`, table)
	switch {
	case op.Row != nil:
		dst = op.Row.appendJSONAt(append(dst, `"op":"put","row":`...), op.Key)
	case op.Set != nil:
		dst = op.Set.AppendSet(fmt.Appendf(dst, `"op":"update","key":{"id":%d},"set":`, op.ID))
	case op.Delta != 0:
		dst = fmt.Appendf(dst, `"op":"add","key":{"id":%d},"column":"balance","delta":%d`, op.ID, op.Delta)
	default:
		dst = fmt.Appendf(dst, `"op":"delete","key":{"id":%d}`, op.ID)
	}
	if op.Min != nil {
		dst = fmt.Appendf(dst, `,"min":%d`, *op.Min)
	}
	if op.IfVersion != nil {
		dst = fmt.Appendf(dst, `,"if_version":"%d"`, *op.IfVersion)
	}
	return append(dst, '}')
}

// apply returns the row after op, or the error code with which op must fail.
// An absent row is nil, and has version 0.
func (op Op) apply(row *Row, version uint64) (after *Row, code string) {
	switch {
	case op.IfVersion != nil && *op.IfVersion != version, (op.Delta != 0 || op.Set != nil) && row == nil:
		return nil, "condition_failed"
	case op.Set != nil:
		return &Row{Balance: row.Balance, Writer: op.Set.Writer, Memo: op.Set.Memo}, ""
	case op.Delta == 0:
		return op.Row, ""
	case op.Delta > 0 && row.Balance > math.MaxInt64-op.Delta, op.Delta < 0 && row.Balance < math.MinInt64-op.Delta:
		return nil, "overflow"
	case op.Min != nil && row.Balance+op.Delta < *op.Min:
		return nil, "condition_failed"
	}
	sum := *row
	sum.Balance += op.Delta
	return &sum, ""
}
