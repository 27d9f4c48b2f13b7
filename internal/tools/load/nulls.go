package load

// Many programs write null as a word without quotes. In a column of text that word is a value too, so only the file's quotes can show which is meant.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

var (
	nullSpellings = []string{textFormatNull, "NULL", "null", "NA", "N/A", "n/a", "None"}

	// plainWord matches text that only a program which quotes everything would quote. SQLite also quotes spaces, and all that is not ASCII.
	plainWord = regexp.MustCompile(`^[\w.@:/+-]+$`)

	errNullOrText = errors.New("could be text or null")
)

func nullOrText(name, word []byte) error {
	return fmt.Errorf("column %s: %s %w: pass --null '%[2]s' for null, or --verbatim for text", schema.Excerpt(name), word, errNullOrText)
}

// nullIsWord reports whether null has a spelling of its own, so that an empty field is the empty string.
func (o *Options) nullIsWord() bool { return o.Null != "" && o.Null != quotedNothing }

func spellsNull(text []byte) bool {
	return slices.ContainsFunc(nullSpellings, func(word string) bool { return word == string(text) })
}

// findQuotedColumns says, by field, whether the head of the input quotes all of a column's text, needed or not. No export does that.
func (l *layout) findQuotedColumns(in *input, opts Options) []bool {
	quoted := make([]bool, len(l.header))
	if l.csv == nil || opts.Null != "" {
		return quoted
	}
	needless := func(f schema.Field) bool { return f.Quoted && plainWord.Match(f.Text) }
	names, _ := l.csv.Split(nil, l.headerLine)
	quotesNames, bare := slices.ContainsFunc(names, needless), make([]bool, len(l.header))
	_ = l.eachRecord(in.headChunk(l), func(record []byte) error {
		fields, _ := l.csv.Split(nil, record) // a bad record is reported when its turn comes
		for i, f := range fields[:min(len(fields), len(bare))] {
			quoted[i] = quoted[i] || needless(f)
			bare[i] = bare[i] || !f.Quoted && !blank(f.Text) && !spellsNull(f.Text)
		}
		return nil
	})
	for i := range quoted {
		quoted[i] = (quoted[i] || quotesNames) && !bare[i]
	}
	return quoted
}

// mayBeNull reports whether the text of a record's i-th field, which has no quotes, could stand for null.
func (l *layout) mayBeNull(i int, text []byte) bool {
	return string(text) == textFormatNull || l.quoted[i] && spellsNull(text)
}

// refuseNullWords stops at a string that could stand for null.
func (c *converter) refuseNullWords(fields []field) error {
	for i, f := range fields {
		if f.mayBeNull && c.columnsOf(fields)[i] != noColumn {
			return nullOrText(f.name, f.text)
		}
	}
	return nil
}
