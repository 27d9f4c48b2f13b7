package recovery

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAnAnswerAtVersion4HasNoLaterFieldAndNoRowThatIsInDoubt(t *testing.T) {
	full := Answer{
		Replicas: []Replica{{Knows: []ranges.Knowledge{{}}, Unconfirmed: []ranges.Unconfirmed{{}}}},
		Page: Page{
			Keys: []string{"a", "b"}, Values: [][]byte{{1}, {2}}, Next: "z",
			Shadowed: []string{"a"}, Checked: true, Hidden: []Interval{{}}, Deleted: []string{"c"}, Unsure: []Unsure{{Key: "d"}}, Log: []Entry{{}},
		},
	}
	sent, check := full.At(4), statemachine.DecoderAt[*Answer](4).Check
	must.Do(check(statemachine.Encode(nil, &sent)))
	must.Equal(t, "the page", sent.Page, Page{Keys: []string{"b"}, Values: [][]byte{{2}}, Next: "z"})
	must.Equal(t, "whether version 4 knows all of a later answer", check(statemachine.Encode(nil, new(full.At(5)))) == nil, false)
}
