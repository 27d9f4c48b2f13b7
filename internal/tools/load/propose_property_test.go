package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// cell is a value as its writer spelled it and meant it. Text means only itself.
type cell struct {
	text string
	// means is a number as big.Rat reads it, a boolean, a time as an export writes it, or "" for text.
	means string
}

// family makes the cells of one kind of column. They come from small sets, so that notations collide.
type family struct {
	plain schema.Type // the type that a column of these alone must get, or "" if it may be text or stop the load
	draw  func(*rand.Rand) cell
}

func pick[T any](rng *rand.Rand, list ...T) T { return list[rng.IntN(len(list))] }

func number(list ...string) func(*rand.Rand) cell {
	return func(rng *rand.Rand) cell { text := pick(rng, list...); return cell{text, text} }
}

func words(list ...string) func(*rand.Rand) cell {
	return func(rng *rand.Rand) cell { return cell{text: pick(rng, list...)} }
}

func day(layout string) func(*rand.Rand) cell {
	return func(rng *rand.Rand) cell {
		at := time.Date(2027, time.Month(1+rng.IntN(3)), pick(rng, 1, 2, 28), 0, 0, 0, 0, time.UTC)
		return cell{at.Format(layout), at.Format("2006-01-02T15:04:05.000000Z")}
	}
}

func oneOf(list ...cell) func(*rand.Rand) cell {
	return func(rng *rand.Rand) cell { return pick(rng, list...) }
}

var families = []family{
	{schema.Int64, number("0", "1", "-7", "20", "1085", "9223372036854775807", "-9223372036854775808")},
	{schema.Decimal, number("0.00", "1.10", "-20.00", "1234.50")},
	{schema.Decimal, number("1.1", "2.25", "-0.5", "3.0625")},
	{"", number("1.085", "1.250", "1.000")},
	{"", number("1", "1.0", "1.1", "1.10", "-0", "-0.00", ".5", "0.5")},
	{"", number("9007199254740992", "9007199254740993", "9223372036854775808", "0.10000000000000001", "0.1", strings.Repeat("9", 39))},
	{"", number("1e-5", "1E-5", "1.5e+3", "1500", "1.50e+1", "0.15e+2", "1e-400", "1e+400", "1.0000000000000001e+0")},
	{"", oneOf(cell{"1,234.50", "1234.5"}, cell{"1234.50", "1234.5"}, cell{"12,34,567.00", "1234567"})},
	{"", oneOf(cell{"1.234,50", "1234.5"}, cell{"12,25", "12.25"})},
	{"", words("3,7", "1,2", "100,200,300", "1,2,3")},
	{"", words("007", "07", "+4930123", "+49.30123", "12E4", "0x1F", "1_000", "(1)", "20-", "1.", "192.168.100.200", "555 123 456", "5'123")},
	{"", words("NULL", "NA", "NaN", "Inf", "n/a", "-")},
	{"", words("2027.1.10", "2027.01.10", "1234-5-6", "0000-12-31", "2027-02-30", "2027-01-01 10:00:00.0000001", "9999-12-31T23:30:00-01:00")},
	{schema.String, words("ann", "Müller", "a,b;c", `say "hi"`, "two\nlines")},
	{schema.Bool, oneOf(cell{"true", "true"}, cell{"false", "false"})},
	{"", oneOf(cell{"TRUE", "true"}, cell{"true", "true"}, cell{"t", "true"}, cell{"f", "false"}, cell{"False", "false"})},
	{schema.Date, day(time.DateOnly)},
	{schema.Timestamp, day(time.RFC3339)},
	{"", day("02/01/2006")},
}

// specimen is a file, and the rows that it is meant to hold.
type specimen struct {
	text  string
	rows  [][]cell      // by id, without it
	plain []schema.Type // by column
	clean bool          // nothing in it is in doubt
}

func drawSpecimen(rng *rand.Rand) specimen {
	s := specimen{rows: make([][]cell, 2+rng.IntN(5)), clean: true}
	header := []string{"id"}
	for column := range 1 + rng.IntN(3) {
		first, second := pick(rng, families...), pick(rng, families...)
		plain := schema.Type("")
		if rng.IntN(3) > 0 {
			second, plain = first, first.plain
		}
		header, s.plain, s.clean = append(header, fmt.Sprint("c", column)), append(s.plain, plain), s.clean && plain != ""
		for id := range s.rows {
			s.rows[id] = append(s.rows[id], pick(rng, first, second).draw(rng))
		}
	}
	if rng.IntN(4) == 0 {
		s.writeNDJSON(rng, header)
	} else {
		s.writeCSV(rng, header)
	}
	return s
}

func (s *specimen) writeNDJSON(rng *rand.Rand, header []string) {
	idFormat := pick(rng, `{"id":%d`, `{"id":%d.0`)
	for id, row := range s.rows {
		s.text += fmt.Sprintf(idFormat, id)
		for i, c := range row {
			value := must.Get(json.Marshal(c.text))
			if c.text == c.means && json.Valid([]byte(c.text)) {
				value = []byte(c.text)
			}
			s.text += fmt.Sprintf(",%q:%s", header[i+1], value)
		}
		s.text += "}\n"
	}
}

func (s *specimen) writeCSV(rng *rand.Rand, header []string) {
	delimiter := pick(rng, ",", ";", "\t", "|")
	lines := []string{strings.Join(header, delimiter)}
	for id, row := range s.rows {
		line := fmt.Sprint(id)
		for _, c := range row {
			if strings.ContainsAny(c.text, delimiter+"\"\n") {
				c.text = `"` + strings.ReplaceAll(c.text, `"`, `""`) + `"`
			}
			line += delimiter + c.text
		}
		lines = append(lines, line)
	}
	if rng.IntN(4) == 0 {
		fill := func(first, rest string) string { return first + strings.Repeat(delimiter+rest, len(header)-1) }
		stray := pick(rng, fill("Total", "12"), fill("----", "----"), fill("# checked 2027", ""), fill("(2 rows)", ""), fill(" ", " "),
			fill("Source: the ledger", ""), lines[0], strings.ToUpper(lines[0]), `\.`)
		lines, s.clean = slices.Insert(lines, 1+rng.IntN(len(lines)), stray), false
	}
	s.text = strings.Join(lines, "\n") + "\n"
}

// check compares the table with what the file meant.
func (s *specimen) check(c *fakeCluster) error {
	lines := strings.SplitAfter(c.export(base.NDJSON), "\n")
	columns := c.table.Definition().Columns
	if len(c.rows) != len(s.rows) || columns[0].Type != schema.Int64 {
		return errors.New("the rows are not those of the file")
	}
	for i, column := range columns[1:] {
		if want := s.plain[i]; want != "" && column.Type != want && (s.text[0] != '{' || want != schema.Decimal) {
			return fmt.Errorf("%s is not a %s", column.Name, want)
		}
		sources := map[string]string{}
		for id, row := range s.rows {
			var object map[string]json.RawMessage
			must.Do(json.Unmarshal([]byte(lines[id]), &object))
			got, wrote := string(object[column.Name]), row[i]
			if got[0] == '"' {
				must.Do(json.Unmarshal(object[column.Name], &got))
			}
			if !keeps(column.Type, wrote, got) {
				return fmt.Errorf("%s: %q became %s", column.Name, wrote.text, got)
			}
			// In JSON, 1.0 and 1 are one value, and a date is one value however it is written.
			spellingCounts := !isTime(column.Type) && (s.text[0] != '{' || column.Type == schema.String)
			if other := cmp.Or(sources[got], wrote.text); other != wrote.text && spellingCounts {
				return fmt.Errorf("%s: both %q and %q became %s", column.Name, other, wrote.text, got)
			}
			sources[got] = wrote.text
		}
	}
	return nil
}

func keeps(kind schema.Type, wrote cell, got string) bool {
	switch kind {
	case schema.String:
		return got == wrote.text
	case schema.Bool, schema.Timestamp:
		return got == wrote.means
	case schema.Date:
		return got+"T00:00:00.000000Z" == wrote.means
	default:
		meant, ok := new(big.Rat).SetString(wrote.means)
		stored, _ := new(big.Rat).SetString(got)
		return ok && meant.Cmp(stored) == 0
	}
}

func TestCreateKeepsWhatAFileMeansOrStops(t *testing.T) {
	quick.SkipUnlessLong(t)
	// Any other error would be the load refusing a type that it chose itself.
	doubts := []error{errStray, errWhichMark, errWhichOrder, errCommaOrList, errPointOrGroup, errMixedJSON, errNoJSONType}
	const files = 2000
	loaded := 0
	for seed := range uint64(files) {
		s, c := drawSpecimen(rand.New(rand.NewPCG(seed, 0))), new(fakeCluster)
		_, err := loadOne(t.Context(), c, pipe(t, s.text), byID)
		if err == nil {
			loaded++
			err = s.check(c)
		} else if !s.clean && c.table == nil && slices.ContainsFunc(doubts, func(doubt error) bool { return errors.Is(err, doubt) }) {
			continue
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, s.text)
		}
	}
	if loaded < files/2 {
		t.Errorf("only %d of %d files loaded", loaded, files)
	}
}
