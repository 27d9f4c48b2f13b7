package where

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var table = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"bank"}, Columns: []schema.Column{
	{Name: "bank", Type: schema.Int64}, {Name: "amount", Type: schema.Decimal}, {Name: "kind", Type: schema.String, Nullable: true},
	{Name: "paid on", Type: schema.Date}, {Name: "a=b", Type: schema.Bool}, {Name: "doc", Type: schema.JSON}, {Name: "raw", Type: schema.Bytes},
}}))

func TestConditionsAreReadAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]string{
		`bank=7`:                          `bank|=|7`,
		` bank != -7 `:                    `bank|!=|-7`,
		`bank="7"`:                        `bank|=|7`,
		`amount>=100`:                     `amount|>=|"100.00"`,
		`kind in card,wire`:               `kind|in|["card","wire"]`,
		`kind IN ('a,b', "c""d" , e-f)`:   `kind|in|["a,b","c\"d","e-f"]`,
		`kind in(card)`:                   `kind|in|["card"]`,
		`kind=7`:                          `kind|=|"7"`,
		`kind='a=b, in c'`:                `kind|=|"a=b, in c"`,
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
		`kind=zoë_1.x@example.com`:        `kind|=|"zoë_1.x@example.com"`,
		`kind=東京`:                         `kind|=|"東京"`,
		`doc!=[1,2]`:                      `not clearly one value`,
		`bank!=7,8`:                       `write a list as --where 'bank in a,b'`,
		`amount>1,000`:                    `its own --where`,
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

func TestNoValueSwallowsWhatFollowsIt(t *testing.T) {
	joiners := []string{",", ", ", ";", " && ", "&", "||", "|", " ", "\t", "\n", "\u00a0", "\u200b", "/", "+", "，", "、", " AND ", " or ", " und ", " --where ", "..", "' '"}
	for _, first := range []string{"kind!=a", "kind=a", "kind>a", "kind!='a'", "bank!=1", "amount<1", "doc!=1", "raw!=AAE=", "paid on>2027-01-05", "kind is null"} {
		for _, joiner := range joiners {
			for _, rest := range []string{"2", "b", "bank=7", "bank in 7", "kind is null"} {
				if c, err := Parse(table, first+joiner+rest); err == nil {
					t.Errorf("%q was read as %s", first+joiner+rest, Describe(c))
				}
			}
		}
	}
	for _, value := range []string{"“a”", "‘a’", "«a»", "`a`", "(a)", "[a]", "a'", "a*", "a%", "$KIND", "!a", "a,", "a\\", "not a"} {
		for _, op := range []string{"!=", " in b,"} {
			if c, err := Parse(table, "kind"+op+value); err == nil {
				t.Errorf("%q was read as %s", "kind"+op+value, Describe(c))
			}
		}
	}
}

func TestARefusalSpellsBothReadings(t *testing.T) {
	for text, want := range map[string][2]string{
		`kind!=internal && bank=7`: {`--where "kind != 'internal && bank=7'"`, `--where 'kind != internal' --where 'bank=7'`},
		`kind!=internal,payroll`:   {`--where "kind != 'internal,payroll'"`, `--where 'kind != internal' --where 'kind != payroll'`},
		`kind=card|wire`:           {`--where "kind = 'card|wire'"`, `--where 'kind in card,wire'`},
		`kind!=“internal”`:         {`--where "kind != '“internal”'"`, `--where 'kind != internal'`},
		`kind=a or bank=7`:         {`--where "kind = 'a or bank=7'"`, `there is no "or"`},
		`kind!=Bank`:               {`--where "kind != 'Bank'"`, `cannot compare two columns`},
		`kind=$it's`:               {`--where "kind = '\$it''s'"`, `its own --where`},
		`kind=null`:                {`--where "kind = 'null'"`, `--where 'kind is null'`},
	} {
		_, err := Parse(table, text)
		if said := fmt.Sprint(err); !strings.Contains(said, want[0]) || !strings.Contains(said, want[1]) {
			t.Errorf("%s: got %s; want %q", text, said, want)
		}
	}
}

// FuzzParse checks that any text can be given in quotes, and that none but a word is taken without.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{"a", "a,b", "it's", "a && b=1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = Parse(table, text)
		if !utf8.ValidString(text) {
			return
		}
		var got string
		must.Equal(t, "the error", json.Unmarshal(must.Get(Parse(table, "kind != "+quote(text))).Value, &got), nil)
		must.Equal(t, "the value", got, text)
		bare := strings.TrimSpace(text)
		_, err := Parse(table, "kind != "+bare)
		if err == nil && !quotedPattern.MatchString(bare) && strings.ContainsAny(bare, " ,;&|=<>!()\"") {
			t.Errorf("%q was taken for one value", bare)
		}
	})
}
