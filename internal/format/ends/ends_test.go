package ends

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func awkwardText(r *rand.Rand) string {
	parts := []string{`"`, `\`, ",", "{", "}", "[", "]", "|", "~", "^", "\x7f", "\n", "ü", "\u06fb", "a", strings.Repeat("long ", 9)}
	var text strings.Builder
	for range r.IntN(1 << r.IntN(6)) {
		text.WriteString(parts[r.IntN(len(parts))])
	}
	return text.String()
}

func awkwardValue(r *rand.Rand, depth int) any {
	list, object := []any{}, map[string]any{}
	for range r.IntN(depth + 1) {
		list, object[awkwardText(r)] = append(list, awkwardValue(r, depth-1)), awkwardValue(r, depth-1)
	}
	return []any{awkwardText(r), r.Int64(), list, object}[r.IntN(4)]
}

func TestAValueEndsWhereItsWriterEndedIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		value, after := must.Get(json.Marshal(awkwardValue(r, 3))), []string{"", "," + awkwardText(r)}[r.IntN(2)]
		doubled := bytes.ReplaceAll(value, []byte(`"`), []byte(`""`))
		field := `"` + strings.ReplaceAll(awkwardText(r), `"`, `""`) + `"`
		if OfJSON([]byte(string(value)+after), 1) != len(value) || OfJSON([]byte(string(doubled)+after), 2) != len(doubled) || OfCSV([]byte(field+after)) != len(field) {
			t.Fatalf("the end of %s or of %s was missed before %s", value, field, after)
		}
	}
}

func FuzzAnyBytesHaveSomeLength(f *testing.F) {
	f.Add([]byte(`{"a":["` + strings.Repeat("long ", 9) + `\"\\"],"}":1},"\`))
	f.Add([]byte(`"` + strings.Repeat("long ", 9)))
	f.Add([]byte(`["` + strings.Repeat("long ", 9)))
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, n := range []int{OfCSV(text), OfJSON(text, 1), OfJSON(text, 2)} {
			must.Equal(t, "it is within the text", 0 <= n && n <= len(text), true)
		}
	})
}
