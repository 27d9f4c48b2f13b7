package rescue

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

var (
	metaDecoder  = statemachine.NewDecoder[*meta.Command]()
	rangeDecoder = statemachine.NewDecoder[*ranges.Command]()
)

// line is one operation of a discarded entry, or else all of that entry. docs/failures.md describes it.
type line struct {
	Op     string          `json:"op,omitempty"`
	Table  string          `json:"table,omitempty"`
	Key    json.RawMessage `json:"key,omitempty"`
	Row    json.RawMessage `json:"row,omitempty"`
	Set    json.RawMessage `json:"set,omitempty"`
	Column string          `json:"column,omitempty"`
	Delta  string          `json:"delta,omitempty"`

	IfVersion   string `json:"if_version,omitempty"`
	Version     string `json:"version,omitempty"`
	Transaction string `json:"transaction,omitempty"`

	Catalog   json.RawMessage `json:"catalog,omitempty"`
	Command   json.RawMessage `json:"command,omitempty"`
	Undecoded []byte          `json:"undecoded,omitempty"`

	Range base.RangeID `json:"range"`
	Term  uint64       `json:"term"`
	Index uint64       `json:"index"`
}

// undecodedLines returns a line for each entry that has a command. The others change only a range's members.
func undecodedLines(discards []raftlog.Discard) (lines []line) {
	for _, d := range discards {
		if command := wire.Command(&d.Entry); command != nil {
			lines = append(lines, line{Undecoded: command, Range: d.Range, Term: d.Entry.Term, Index: d.Entry.Index})
		}
	}
	return lines
}

// rangeCommand returns the command of an undecoded line, or nil if that is no range's.
func (l line) rangeCommand() *ranges.Command {
	var c ranges.Command
	if l.Range == base.MetaRange || rangeDecoder.Decode(l.Undecoded, &c) != nil || len(c.Key) < len(base.RowKey(0, nil)) {
		return nil
	}
	return &c
}

// verdicts returns those in an undecoded line.
func (l line) verdicts() []ranges.Verdict {
	if c := l.rangeCommand(); c != nil {
		return c.Verdicts()
	}
	var c meta.Command
	if l.Range != base.MetaRange || metaDecoder.Decode(l.Undecoded, &c) != nil || c.VerdictBatch == nil {
		return nil
	}
	return c.VerdictBatch.Verdicts
}

func transactionName(id ranges.TxnID) string { return fmt.Sprintf("%d-%d", id.Coordinator, id.Serial) }

// decodeCatalog returns an undecoded line of the meta group as JSON, or as it is if that fails.
func (l line) decodeCatalog() line {
	var text bytes.Buffer
	if _, err := msgp.UnmarshalAsJSON(&text, l.Undecoded); l.Range == base.MetaRange && err == nil && json.Valid(text.Bytes()) {
		l.Catalog, l.Undecoded = text.Bytes(), nil
	}
	return l
}

// decodeRange returns the operations of an undecoded line, without the columns that a table has dropped. The table may be nil.
// The line stays as it is if its rows do not fit that table.
func (l line) decodeRange(c *ranges.Command, table *schema.Table) (lines []line) {
	common := line{Range: l.Range, Term: l.Term, Index: l.Index}
	var writes []ranges.Write
	var revision base.Revision
	switch {
	case c.OnePhase != nil:
		writes, revision, common.Version = c.OnePhase.Writes, c.OnePhase.Revision, c.OnePhase.TS.String()
	case c.Prepare != nil:
		writes, revision, common.Transaction = c.Prepare.Writes, c.Prepare.Revision, transactionName(c.Prepare.Txn)
	default:
		common.Command, _ = json.Marshal(c) // it has only plain fields
		return []line{common}
	}
	if table == nil || revision > table.Revision() {
		return []line{l}
	}
	defer func() { // rows are read unchecked, and a cluster that has gone back may have given the table's id to another
		if recover() != nil {
			lines = []line{l}
		}
	}()
	common.Table = table.Definition().Name
	for _, w := range writes {
		ops, fits := operations(common, w, table)
		if !fits {
			return []line{l}
		}
		lines = append(lines, ops...)
	}
	return lines
}

func operations(op line, w ranges.Write, table *schema.Table) (lines []line, fits bool) {
	var err error
	if op.Key, err = table.AppendKeyJSON(nil, w.Key.PrimaryKey()); err != nil {
		return nil, false
	}
	if w.IfVersion != nil {
		op.IfVersion = w.IfVersion.String()
	}
	for _, add := range w.Adds {
		if column, delta, shown := table.FormatDelta(add.Column, add.Delta); shown {
			sum := op
			sum.Op, sum.Column, sum.Delta = "add", column, delta
			lines = append(lines, sum)
		}
	}
	if set := setColumns(w.Sets, table); set != nil {
		update := op
		update.Op, update.Set = "update", set
		lines = append(lines, update)
	}
	switch {
	case len(w.Row) > 0:
		row, fits := table.FromStored(new([]byte), w.Row)
		if !fits {
			return nil, false
		}
		op.Op, op.Row = "put", table.AppendObject(nil, row)
		return append(lines, op), json.Valid(op.Row)
	case w.Replace:
		op.Op = "delete"
	case len(w.Adds)+len(w.Sets) == 0:
		op.Op = "check"
	default:
		return lines, true
	}
	return append(lines, op), true
}

// setColumns returns some assignments as a JSON object, or nil if the table has none of their columns.
func setColumns(all []schema.Assignment, table *schema.Table) (object json.RawMessage) {
	for _, a := range all {
		if more, shown := table.AppendAssignment(append(object, ','), a); shown {
			object = more
		}
	}
	if object == nil {
		return nil
	}
	object[0] = '{'
	return append(object, '}')
}

// erase returns some lines without the values of some columns. An undecoded command may have any, so it goes whole.
func erase(lines []line, columns []string) ([]line, error) {
	lines = slices.DeleteFunc(lines, func(l line) bool { return l.Undecoded != nil || l.Command != nil || slices.Contains(columns, l.Column) })
	for i := range lines {
		if err := errors.Join(eraseMembers(&lines[i].Row, columns), eraseMembers(&lines[i].Set, columns)); err != nil {
			return nil, err
		}
	}
	return lines, nil
}

func eraseMembers(object *json.RawMessage, names []string) (err error) {
	if *object == nil {
		return nil
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(*object, &members); err != nil {
		return err
	}
	for _, name := range names {
		delete(members, name)
	}
	*object, err = json.Marshal(members)
	return err
}

func encodeLines(w io.Writer, lines []line) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	for _, l := range lines {
		if err := encoder.Encode(l); err != nil {
			return err
		}
	}
	return nil
}

func decodeLines(r io.Reader) (lines []line, _ error) {
	for decoder := json.NewDecoder(r); ; {
		var l line
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return lines, err
		}
		lines = append(lines, l)
	}
}
