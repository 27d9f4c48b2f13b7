package where

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestConditionsAreReadAsPeopleTypeThem(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"bank"}, Columns: []schema.Column{
		{Name: "bank", Type: schema.Int64}, {Name: "amount", Type: schema.Decimal}, {Name: "kind", Type: schema.String, Nullable: true},
		{Name: "paid on", Type: schema.Date}, {Name: "a=b", Type: schema.Bool}, {Name: "doc", Type: schema.JSON}, {Name: "raw", Type: schema.Bytes},
	}}))
	for text, want := range map[string]string{
		`bank=7`:                          `bank|=|7`,
		` bank != -7 `:                    `bank|!=|-7`,
		`bank="7"`:                        `bank|=|7`,
		`amount>=100`:                     `amount|>=|"100.00"`,
		`kind in card,wire`:               `kind|in|["card","wire"]`,
		`kind IN ('a,b', "c""d" , e f)`:   `kind|in|["a,b","c\"d","e f"]`,
		`kind in(card)`:                   `kind|in|["card"]`,
		`kind=7`:                          `kind|=|"7"`,
		`kind=a=b, in c`:                  `kind|=|"a=b, in c"`,
		`kind = O'Brien`:                  `kind|=|"O'Brien"`,
		`kind='O''Brien and null '`:       `kind|=|"O'Brien and null "`,
		`kind=''`:                         `kind|=|""`,
		`kind is null`:                    `kind|is null|`,
		`kind IS  NOT NULL `:              `kind|is not null|`,
		`paid on<2027-01-05`:              `paid on|<|"2027-01-05"`,
		`"a=b"=true`:                      `a=b|=|true`,
		`doc={"a": [1, 2]}`:               `doc|=|{"a":[1,2]}`,
		`doc="x"`:                         `doc|=|"x"`,
		`doc in '[1,2]',3`:                `doc|in|[[1,2],3]`,
		`raw=AAE=`:                        `raw|=|"AAE="`,
		`kind=`:                           `not clearly one value`,
		`kind=null`:                       `not clearly one value`,
		`kind==card`:                      `not clearly one value`,
		`kind<>card`:                      `not clearly one value`,
		`kind=card and bank=7`:            `not clearly one value`,
		`kind='card' OR kind='wire'`:      `not clearly one value`,
		`kind in card,`:                   `not clearly one value`,
		`kind in`:                         `not clearly one value`,
		`kind not in card`:                `write a column`,
		`kind like 'c%'`:                  `write a column`,
		``:                                `write a column`,
		`bank=seven`:                      `"seven" is not an integer`,
		`nope=1`:                          `unknown column "nope"`,
		`kind is null and paid on<"2027"`: `unknown column`,
	} {
		c, err := Parse(table, text)
		got := fmt.Sprintf("%s|%s|%s", c.Column, c.Op, c.Value)
		if err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %s, %v; want %s", text, got, err, want)
		}
	}
}
