package ledger

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	csvHeader     = "id,revision,balance,tenant,currency,status,updated_at,reference,memo\n"
	accountPrefix = "acct-"
	tenants       = 1000
)

// punctuation is what a format puts before each column's value.
type punctuation struct {
	id, revision, balance, tenant, currency, status, updatedAt, reference, memo string
}

var (
	inJSON = punctuation{`{"id":`, `,"revision":`, `,"balance":`, `,"tenant":"`, `","currency":"`,
		`","status":"`, `","updated_at":"`, `","reference":"`, `","memo":"`}
	inCSV = punctuation{"", ",", ",", ",", ",", ",", ",", ",", ","}

	currencies = [...]string{"USD", "EUR", "GBP", "JPY", "CHF"}
	statuses   = [...]string{"active", "active", "active", "frozen", "closed"}
)

// Header returns what comes before the first row of an export.
func Header(f base.Format) []byte {
	if f == base.CSV {
		return []byte(csvHeader)
	}
	return nil
}

// AppendLine appends a row as an export holds it, without the final LF.
func (l *Ledger) AppendLine(dst []byte, f base.Format, row Row) []byte {
	if f == base.NDJSON {
		return l.AppendJSON(dst, row)
	}
	dst, memo := l.appendColumns(dst, &inCSV, row)
	if bytes.IndexByte(dst[memo:], ',') < 0 { // the only special character that a ledger holds
		return dst
	}
	dst = append(dst, `""`...)
	copy(dst[memo+1:], dst[memo:len(dst)-2])
	dst[memo] = '"'
	return dst
}

// AppendJSON appends a row as a JSON object.
func (l *Ledger) AppendJSON(dst []byte, row Row) []byte {
	dst, _ = l.appendColumns(dst, &inJSON, row)
	return append(dst, `"}`...)
}

// AppendKey appends a row's primary key as a JSON object.
func (l *Ledger) AppendKey(dst []byte, id int64) []byte {
	dst = l.appendID(dst, &inJSON, id)
	if l.Key == CompositeKey {
		dst = append(l.appendTenant(append(dst, inJSON.tenant...), id), '"')
	}
	return append(dst, '}')
}

// appendColumns also returns where the value of the last column, the memo, begins.
func (l *Ledger) appendColumns(dst []byte, p *punctuation, row Row) (_ []byte, memo int) {
	r := l.random(row.ID, row.Revision)
	r.next() // the opening balance
	dst = l.appendID(dst, p, row.ID)
	dst = strconv.AppendUint(append(dst, p.revision...), uint64(row.Revision), 10)
	dst = strconv.AppendInt(append(dst, p.balance...), row.Balance, 10)
	dst = l.appendTenant(append(dst, p.tenant...), row.ID)
	dst = append(append(dst, p.currency...), currencies[r.below(uint64(len(currencies)))]...)
	dst = append(append(dst, p.status...), statuses[r.below(uint64(len(statuses)))]...)
	dst = appendTime(append(dst, p.updatedAt...), &r)
	dst = appendUUID(append(dst, p.reference...), &r)
	dst = append(dst, p.memo...)
	return appendText(dst, &r, l.memoLen), len(dst)
}

func (l *Ledger) appendID(dst []byte, p *punctuation, id int64) []byte {
	dst = append(dst, p.id...)
	switch {
	case l.Key != StringKey:
		return strconv.AppendInt(dst, id, 10)
	case p == &inJSON:
		return append(appendDigits(append(dst, `"`+accountPrefix...), uint64(id), 12), '"')
	default:
		return appendDigits(append(dst, accountPrefix...), uint64(id), 12)
	}
}

func (l *Ledger) appendTenant(dst []byte, id int64) []byte {
	r := l.random(id, 0)
	tenant := r.next() % tenants
	if l.Key == CompositeKey { // it must rise with the id
		tenant = uint64(min(id*tenants/l.End(), tenants-1))
	}
	return appendDigits(append(dst, "tenant-"...), tenant, 4)
}

// ParseJSON recovers a row from what AppendJSON wrote. It reads only the first three columns.
func ParseJSON(line []byte) (Row, error) {
	var numbers [3]int64
	rest := line
	for i, before := range [...]string{inJSON.id, inJSON.revision[1:], inJSON.balance[1:]} {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(","))
		field = bytes.Trim(bytes.TrimPrefix(field, []byte(before)), `"`)
		var err error
		if numbers[i], err = strconv.ParseInt(string(bytes.TrimPrefix(field, []byte(accountPrefix))), 10, 64); err != nil {
			return Row{}, fmt.Errorf("not a ledger row: %.80q", line)
		}
	}
	return Row{ID: numbers[0], Revision: uint32(numbers[1]), Balance: numbers[2]}, nil
}
