package slicetest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

type keyedLine struct {
	text  []byte
	cells map[string]json.RawMessage
}

func keyedLines(ndjson []byte) (lines []keyedLine) {
	for line := range bytes.Lines(ndjson) {
		lines = append(lines, keyedLine{line, decode[map[string]json.RawMessage](line)})
	}
	return lines
}

func compareKeys(def schema.Definition, a, b keyedLine) int {
	for _, name := range def.PrimaryKey {
		if order := compare(column(def, name).Type, a.cells[name], b.cells[name]); order != 0 {
			return order
		}
	}
	return 0
}

// deletion returns the change that deletes a row.
func deletion(def schema.Definition, row keyedLine) string {
	members := []string{`"_op":"delete"`}
	for _, c := range def.Columns {
		if slices.Contains(def.PrimaryKey, c.Name) {
			members = append(members, fmt.Sprintf("%q:%s", c.Name, row.cells[c.Name]))
		} else if row.cells[c.Name] != nil {
			members = append(members, fmt.Sprintf("%q:null", c.Name))
		}
	}
	return "{" + strings.Join(members, ",") + "}\n"
}

// Apply returns what some changes make of a copy of a table or slice. All are NDJSON. It fails unless
// the changes are in key order and each changes something, so only one text of them leads to any result.
func Apply(def schema.Definition, earlier, changes []byte) (later []byte, _ error) {
	rows, all := keyedLines(earlier), keyedLines(changes)
	for i, change := range all {
		if i > 0 && compareKeys(def, all[i-1], change) >= 0 {
			return nil, fmt.Errorf("%s is out of order", change.text)
		}
		for ; len(rows) > 0 && compareKeys(def, rows[0], change) < 0; rows = rows[1:] {
			later = append(later, rows[0].text...)
		}
		var was keyedLine
		if len(rows) > 0 && compareKeys(def, rows[0], change) == 0 {
			was, rows = rows[0], rows[1:]
		}
		if now, ok := strings.CutPrefix(string(change.text), `{"_op":"upsert",`); ok && "{"+now != string(was.text) {
			later = append(later, "{"+now...)
		} else if was.text == nil || string(change.text) != deletion(def, was) {
			return nil, fmt.Errorf("%s is no change to %q", change.text, was.text)
		}
	}
	for _, row := range rows {
		later = append(later, row.text...)
	}
	return later, nil
}
