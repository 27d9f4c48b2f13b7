package meta

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAChangeToAKeyIsPendingOnlyIfItTakesSomethingAway(t *testing.T) {
	below := func(id string) []Grant {
		return []Grant{{Table: "t", Slice: schema.Slice{Where: []schema.Condition{{Column: "id", Op: schema.Less, Value: []byte(id)}}}}}
	}
	for name, c := range map[string]struct {
		key     Key
		change  KeyChange
		pending int
	}{
		"a narrower grant":         {Key{Role: Partner, Grants: below("9")}, KeyChange{Grants: new(below("8"))}, 1},
		"a wider grant":            {Key{Role: Partner, Grants: below("8")}, KeyChange{Grants: new(below("9"))}, 0},
		"a slice for a table":      {Key{Role: Partner, Tables: []string{"t"}}, KeyChange{Grants: new(below("9"))}, 1},
		"a table for a slice":      {Key{Role: Partner, Grants: below("9")}, KeyChange{Tables: &[]string{"t"}}, 0},
		"a list for every table":   {Key{Role: Writer}, KeyChange{Tables: &[]string{"t"}}, 1},
		"a writer's other table":   {Key{Role: Writer, Tables: []string{"t"}}, KeyChange{Tables: &[]string{"u"}}, 1},
		"a writer's further table": {Key{Role: Writer, Tables: []string{"t"}}, KeyChange{Tables: &[]string{"t", "u"}}, 0},
	} {
		r := newRig(t)
		c.key.Name, c.change.Name = "k", "k"
		r.expect("", Command{Format: 4, CreateKey: &c.key})
		change := Command{ChangeKey: &c.change, Origin: &Origin{ID: []byte("id"), Key: 1}}
		r.expect("", change)
		must.Equal(t, fmt.Sprint("revocations after ", name), len(r.Catalog.Revocations), c.pending)
		for _, revocation := range r.Catalog.Revocations {
			must.Equal(t, "what the request waits for", change.Revokes(), []Subject{revocation.Subject})
		}
	}
}
