package bench

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Mix gives the relative frequency of each kind of transaction.
// As a flag it is written like "transfer=90,insert=10".
type Mix struct {
	Transfer int `json:"transfer"` // adds to balances, summing to zero
	Update   int `json:"update"`   // replaces accounts whole
	Insert   int `json:"insert"`   // puts new rows in mid-table
	Delete   int `json:"delete"`   // deletes rows in mid-table
	Append   int `json:"append"`   // puts new rows at the end
}

func (m *Mix) total() int { return m.Transfer + m.Update + m.Insert + m.Delete + m.Append }

func (m *Mix) weights() map[string]*int {
	return map[string]*int{"transfer": &m.Transfer, "update": &m.Update, "insert": &m.Insert, "delete": &m.Delete, "append": &m.Append}
}

// Set replaces the mix. A kind that is not named gets no weight.
func (m *Mix) Set(text string) error {
	*m = Mix{}
	for item := range strings.SplitSeq(text, ",") {
		kind, number, _ := strings.Cut(item, "=")
		weight, known := m.weights()[kind]
		n, err := strconv.ParseUint(number, 10, 16)
		if !known || err != nil {
			return fmt.Errorf("%q is not transfer, update, insert, delete or append with a weight, like transfer=90", item)
		}
		*weight = int(n)
	}
	return nil
}

func (m *Mix) String() string {
	var items []string
	weights := m.weights()
	for _, kind := range slices.Sorted(maps.Keys(weights)) {
		if n := *weights[kind]; n > 0 {
			items = append(items, fmt.Sprintf("%s=%d", kind, n))
		}
	}
	return strings.Join(items, ",")
}

// Type names the flag's value in help texts.
func (*Mix) Type() string { return "weights" }
