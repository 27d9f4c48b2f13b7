package history

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// LedgerTable is the number of a table that only grows at its end. Each of its rows follows from its id.
const LedgerTable = 2

// LedgerColumns is the part of that table's definition that follows the name.
const LedgerColumns = `"primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"amount","type":"decimal"},` +
	`{"name":"invoice","type":"string","nullable":true},{"name":"refund","type":"string","nullable":true},{"name":"voided","type":"timestamp","nullable":true}]`

var ledgerNames = [...]string{"id", "amount", "invoice", "refund", "voided"}

// ledgerValues returns the text of a row's columns, with "" for null. The strings of a column all have one shape, so
// a node may send them as numbers. Invoices are null in long runs, and the other two nearly always.
func ledgerValues(id int64) (values [len(ledgerNames)]string) {
	rng := rand.New(rand.NewPCG(uint64(id), 0))
	values[0], values[1] = fmt.Sprint(id), fmt.Sprintf("%d.%02d", rng.IntN(1000), rng.IntN(100))
	if id%1700 < 1000 {
		values[2] = fmt.Sprintf("INV-%07d", id+1000)
	}
	if rng.IntN(150) == 0 {
		values[3] = fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", rng.Uint32(), rng.IntN(1<<16), rng.IntN(1<<16), rng.IntN(1<<16), rng.Int64N(1<<48))
	}
	if rng.IntN(1000) == 0 {
		values[4] = fmt.Sprintf("2027-01-05T09:30:00.%06dZ", rng.IntN(1e6))
	}
	return values
}

func appendLedgerJSON(dst []byte, id int64) []byte {
	for i, value := range ledgerValues(id) {
		switch {
		case i == 0:
			dst = append(append(dst, `{"id":`...), value...)
		case value == "":
			dst = fmt.Appendf(dst, `,"%s":null`, ledgerNames[i])
		default:
			dst = fmt.Appendf(dst, `,"%s":"%s"`, ledgerNames[i], value)
		}
	}
	return append(dst, '}')
}

func appendLedgerCSV(dst []byte, values [len(ledgerNames)]string) []byte {
	return append(append(dst, strings.Join(values[:], ",")...), '\n')
}
