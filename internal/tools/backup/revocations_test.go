package backup

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAKeyComesBackWithOnlyWhatItHadAtBothInstants(t *testing.T) {
	names := func(tables ...string) []string { return tables }
	some := func(table string, columns ...string) []client.Grant {
		return []client.Grant{{Table: table, Columns: columns}}
	}
	partner := func(tables []string, grants []client.Grant) client.Key {
		return client.Key{Role: "partner", Tables: tables, Grants: grants}
	}
	reader := func(tables ...string) client.Key { return client.Key{Role: "reader", Tables: tables} }
	for name, c := range map[string]struct {
		then, later, want client.Key
		withheld          []client.WithheldGrant
	}{
		"a table was taken away":        {then: partner(names("a", "b"), nil), later: partner(names("b", "later"), nil), want: partner(names("b"), nil)},
		"a table was narrowed":          {then: partner(names("a", "b"), nil), later: partner(names("b"), some("a", "id")), want: partner(names("b"), nil)},
		"a grant was narrowed":          {then: partner(nil, some("a", "id", "n")), later: partner(nil, some("a", "id")), want: partner(nil, []client.Grant{})},
		"a grant was made whole":        {then: partner(nil, some("a", "id")), later: partner(names("a"), nil), want: partner(nil, some("a", "id"))},
		"a grant has stayed":            {then: partner(nil, some("a", "id")), later: partner(nil, some("a", "id")), want: partner(nil, some("a", "id"))},
		"its source is missing":         {then: partner(names("a"), nil), later: partner(nil, nil), want: partner(names("a"), nil), withheld: []client.WithheldGrant{{Grant: client.Grant{Table: "a"}}}},
		"a coming table was taken away": {then: partner(names("a", "later"), nil), later: partner(names("a"), nil), want: partner(names("a"), nil)},
		"a coming table was narrowed":   {then: partner(nil, some("later", "id", "n")), later: partner(nil, some("later", "id")), want: partner(nil, []client.Grant{})},
		"a coming table has stayed":     {then: partner(names("later"), nil), later: partner(names("later"), nil), want: partner(names("later"), nil)},
		"a reader lost a coming table":  {then: reader("a", "later", "old (deleted)"), later: reader("a"), want: reader("a", "later (deleted)", "old (deleted)")},
		"a reader got a list":           {then: reader(), later: reader("a", "later"), want: reader("a", "later (deleted)")},
		"a reader lost its list":        {then: reader("a"), later: reader(), want: reader("a")},
		"a reader lost its only one":    {then: reader("a"), later: reader("b"), want: reader("a (deleted)")},
	} {
		later := client.Settings{Keys: []client.HashedKey{{Key: c.later, Hash: []byte{2}}}, Withheld: c.withheld}
		keys := []client.HashedKey{{Key: c.then, Hash: []byte{1}}, {Key: client.Key{Name: "deleted", Role: "admin"}}}
		kept, _ := revokeSince(keys, later, func(table string) bool { return table == "a" || table == "b" })
		must.Equal(t, name, kept, []client.HashedKey{{Key: c.want, Hash: []byte{2}}})
	}
}
