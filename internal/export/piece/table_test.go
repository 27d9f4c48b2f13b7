package piece

import (
	"bufio"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestATableIsReadOnlyAsItIsWritten(t *testing.T) {
	const table = "0 12-000000ff #01000000000000000000000000000000\n" +
		"4096 7-00000001 00020000000000000000000000000000 5-9-00000003\n\n"
	want := []Entry{
		{0, Tag{12, 255}, digest.Hash{}, digest.Hash{1}, patch.Shape{}},
		{4096, Tag{7, 1}, digest.Hash{0, 2}, digest.Hash{}, patch.Shape{Base: 5, Total: 9, Sum: 3}},
	}
	must.Equal(t, "the table", string(AppendTable(nil, want)), table)
	body := bufio.NewReader(strings.NewReader(table + "frames"))
	must.Equal(t, "the same entries", slices.Equal(must.Get(ReadTable(body)), want), true)
	must.Equal(t, "what follows", string(must.Get(io.ReadAll(body))), "frames")

	var wrong []string
	for end := range len(table) {
		wrong = append(wrong, table[:end])
	}
	for old, changed := range map[string]string{"4096": "0", "12-000000ff": "0-00000000", "#01": "#", " 0002": " ", "5-9": "9-5", "0 12": "-1 12", "03\n": "03 more\n"} {
		wrong = append(wrong, strings.Replace(table, old, changed, 1))
	}
	for _, text := range wrong {
		if got, err := ReadTable(bufio.NewReader(strings.NewReader(text))); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}
