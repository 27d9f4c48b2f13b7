package changes

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// xid is that of every transaction.
const xid = 7

var be = binary.BigEndian

func begin(commitAt uint64) []byte {
	return be.AppendUint32(append(be.AppendUint64([]byte{'B'}, commitAt), make([]byte, 8)...), xid)
}

func commit(end uint64) []byte {
	return append(be.AppendUint64(append([]byte{'C'}, make([]byte, 9)...), end), make([]byte, 8)...)
}

// describe marks the column "id" as the key.
func describe(columns ...string) []byte {
	message := be.AppendUint16(append(be.AppendUint32([]byte{'R'}, docs.OID), "public\x00docs\x00d"...), uint16(len(columns)))
	for _, name := range columns {
		flags := byte(0)
		if name == "id" {
			flags = keyFlag
		}
		message = append(append(append(message, flags), name...), make([]byte, 9)...)
	}
	return message
}

// write takes tuples such as "K 1 n n", in which n is null and u unchanged.
func write(kind byte, tuples ...string) []byte {
	message := be.AppendUint32([]byte{kind}, docs.OID)
	for _, tuple := range tuples {
		words := strings.Fields(tuple)
		message = be.AppendUint16(append(message, words[0]...), uint16(len(words)-1))
		for _, word := range words[1:] {
			if word != "n" && word != "u" {
				message = be.AppendUint32(append(message, 't'), uint32(len(word)))
			}
			message = append(message, word...)
		}
	}
	return message
}

func decodeAll(table *Table, messages ...[]byte) (pieces []Piece) {
	d := NewDecoder([]*Table{table})
	for _, message := range messages {
		piece, complete, err := d.Decode(message)
		must.Do(err)
		if complete {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func TestUnchangedValuesComeFromTheOldTupleOrAreKept(t *testing.T) {
	pieces := decodeAll(docs, begin(10), describe("id", "n", "body"),
		write('U', "N 0 5 u"), write('U', "O 0 5 long", "N 1 6 u"), write('U', "K 1 n n", "N 0 7 u"), write('I', "N 1 NaN x"), write('D', "K 1 n n"), commit(20))
	zero, one := modelKeys[0], modelKeys[1]
	must.Equal(t, "the changes", pieces[0].Changes, []Change{
		{docs, zero, zero, doc(0, 5, ""), keptBody}, {docs, zero, one, doc(1, 6, "long"), nil}, {docs, one, zero, doc(0, 7, ""), keptBody}, {docs, "", one, nil, nil}, {docs, one, "", nil, nil},
	})
	must.Equal(t, "the positions", []LSN{pieces[0].Reach, pieces[0].End}, []LSN{11, 20})
	patch := Write{Table: docs, Row: doc(0, 5, ""), Kept: keptBody}
	must.Equal(t, "a patch", string(patch.AppendSet(nil)), `{"n":5}`)
}

func TestOnlyRowsWithTheTablesFirstColumnsAreFollowed(t *testing.T) {
	table := *docs
	table.History = History{Copied: 10, Added: map[string]LSN{"body": 20}}
	for name, c := range map[string]struct {
		at      uint64
		columns []string
		rows    int
		gap     bool
	}{
		"in the copy":           {9, []string{"id", "x", "y"}, 0, false},
		"before an addition":    {19, []string{"id", "n"}, 1, false},
		"after that":            {20, []string{"id", "n"}, 0, true},
		"without an old column": {10, []string{"id"}, 0, true},
		"an unknown column":     {10, []string{"id", "n", "x"}, 0, true},
		"a further column":      {10, []string{"id", "n", "body", "x"}, 0, true},
		"a missing column":      {10, []string{"id", "body"}, 0, true},
		"names that have moved": {10, []string{"id", "body", "n"}, 0, true},
	} {
		first := decodeAll(&table, begin(c.at), describe(c.columns...), write('I', "N"+strings.Repeat(" 1", len(c.columns))), commit(30))[0]
		must.Equal(t, name, []any{first.Rows, first.Gap != nil}, []any{c.rows, c.gap})
	}
	table.Types = []Type{{}, {OID: 26}, {}}
	first := decodeAll(&table, begin(10), describe("id", "n", "body"), write('I', "N 1 2 3"), commit(30))[0]
	must.Equal(t, "whether another type is a gap", first.Gap != nil, true)
}

func TestAPartitionIsCheckedEvenIfTheCopyHasItsFirstChange(t *testing.T) {
	unknown := describe("id", "n", "body")
	be.PutUint32(unknown[1:], docs.OID+1)
	for described, gap := range map[uint32]bool{xid: true, xid + 1: false} {
		table := *docs
		table.History = History{Copied: 15, Described: described}
		first := decodeAll(&table, begin(10), describe("id", "n", "body"), unknown, write('I', "N 1 2 3"), commit(15))[0]
		must.Equal(t, "whether there is a gap", first.Gap != nil, gap)
	}
}

func TestAChangeUnderAnotherTablesNameIsAGap(t *testing.T) {
	own := describe("id", "n", "body")
	be.PutUint32(own[1:], docs.OID+1)
	for described, gap := range map[uint32]bool{xid: true, xid + 1: false} {
		table := *docs
		table.OID, table.Partitions, table.History = docs.OID+1, []uint32{docs.OID + 1}, History{Copied: 15, Described: described}
		first := decodeAll(&table, begin(10), describe("id", "n", "body"), own, write('I', "N 1 2 3"), commit(15))[0]
		must.Equal(t, "whether there is a gap", first.Gap != nil, gap)
	}
}

func TestAReplicatedTransactionHasNoTime(t *testing.T) {
	origin := append(be.AppendUint64([]byte{'O'}, 1), "branch\x00"...)
	pieces := decodeAll(docs, begin(10), origin, commit(20), begin(30), commit(40))
	must.Equal(t, "which are undated", []bool{pieces[0].IsUndated(), pieces[1].IsUndated()}, []bool{true, false})
}

func TestALongTransactionComesInPieces(t *testing.T) {
	messages := [][]byte{begin(10), describe("id", "n", "body")}
	for range 2*pieceRows + 1 {
		messages = append(messages, write('I', "N 1 2 3"))
	}
	var got [][2]int
	for _, p := range decodeAll(docs, append(messages, commit(20))...) {
		got = append(got, [2]int{p.Rows, int(p.End)})
	}
	must.Equal(t, "their rows and ends", got, [][2]int{{pieceRows, 0}, {pieceRows, 0}, {1, 20}})
}

func FuzzDecoder(f *testing.F) {
	f.Add(describe("id", "n", "body"), write('U', "K 1 n n", "N 0 7 u"))
	f.Add(describe("id"), write('D', "O 1"))
	f.Fuzz(func(_ *testing.T, description, change []byte) {
		d := NewDecoder([]*Table{docs})
		for _, message := range [][]byte{begin(10), description, change, change, commit(20)} {
			piece, _, _ := d.Decode(message)
			writes, _ := Net([]Piece{piece})
			for _, w := range writes {
				docs.KeyJSON(w.Key)
				if w.Row != nil {
					w.AppendSet(nil)
				}
			}
		}
	})
}
