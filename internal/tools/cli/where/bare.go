package where

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Any text is a string, so a list or a second condition would pass for one that no row has, and != would then pass every row.
// A string without quotes must therefore be one word. This lists what is allowed, since no list of the ways to join two things is complete.
// Every other type has a syntax of its own, which such text does not fit.

const letters = `[\pL\pM\pN_]+`

var (
	wordPattern = regexp.MustCompile(`^[-+]?` + letters + `(?:[-.:@']` + letters + `)*$`)
	// The other patterns only guess at what was meant, for the message.
	joinerPattern = regexp.MustCompile(`(?i)\s*(?:[,;&|/+\n，；、]+|\s(?:and|or)\s)\s*`)
	eitherPattern = regexp.MustCompile(`(?i)\||\sor\s`)
)

const quotesAndBrackets = "'\"`‘’‚“”„«»()[]{} \t"

// isClear reports whether text without quotes can only be one value of a type, if it is any.
func isClear(text string, of schema.Type) bool {
	switch {
	case text == "" || strings.EqualFold(text, "null"):
		return false
	case of == schema.String:
		return wordPattern.MatchString(text)
	case of == schema.JSON:
		return text[0] != '['
	}
	return true
}

func namesColumn(table *schema.Table, word string) bool {
	return slices.ContainsFunc(table.Definition().Columns, func(c client.Column) bool { return strings.EqualFold(c.Name, word) })
}

// likeColumn refuses a word that SQL would take for a column, as in payer != payee.
func likeColumn(column string, op client.Operator, word string) error {
	return fmt.Errorf("%q is also the name of a column, and a condition cannot compare two columns. For exactly that text, write %s", word, asOneValue(column, op, word))
}

func asOneValue(column string, op client.Operator, value string) string {
	return flag(fmt.Sprintf("%s %s %s", spell(column), op, quote(value)))
}

// unclear refuses a value, and spells both of its readings.
func unclear(column string, op client.Operator, value string) error {
	return fmt.Errorf("%q is not clearly one value. For exactly that text, write %s. %s", value, asOneValue(column, op, value), otherReading(column, op, value))
}

func otherReading(column string, op client.Operator, value string) string {
	column = spell(column)
	if value == "" || strings.EqualFold(value, "null") {
		return fmt.Sprintf("For nulls, write %s or %s", flag(column+" is null"), flag(column+" is not null"))
	}
	values, conditions := readApart(value)
	var flags []string
	switch {
	case len(conditions) > 0 && eitherPattern.MatchString(value):
		return "A row must meet every --where, so there is no \"or\". For one of several values, write " + flag(column+" in a,b")
	case len(values) == 0:
		return "Otherwise give each condition its own --where, with one of =, !=, <, <=, >, >= and in"
	case op == schema.In || op == schema.Equal && len(values) > 1:
		flags = []string{flag(column + " in " + strings.Join(values, ","))}
	default:
		for _, v := range values {
			flags = append(flags, flag(fmt.Sprintf("%s %s %s", column, op, v)))
		}
	}
	for _, c := range conditions {
		flags = append(flags, flag(c))
	}
	return "Otherwise write " + strings.Join(flags, " ")
}

// readApart takes text for some words, and then more conditions. It returns no words if the text is not of that form.
func readApart(text string) (words, conditions []string) {
	for i, part := range joinerPattern.Split(text, -1) {
		if i > 0 && Check(part) == nil {
			conditions = append(conditions, part)
			continue
		}
		for word := range strings.FieldsSeq(strings.Trim(part, quotesAndBrackets)) {
			if !wordPattern.MatchString(word) || len(conditions) > 0 {
				return nil, conditions
			}
			words = append(words, word)
		}
	}
	return words, conditions
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// spell writes a column's name as a condition must have it.
func spell(name string) string {
	if wordPattern.MatchString(name) {
		return name
	}
	return quote(name)
}

var shellEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "$", `\$`, "`", "\\`")

// flag writes a condition for a shell, which would take off its quotes if they were the outer ones.
func flag(condition string) string {
	if strings.Contains(condition, "'") {
		return `--where "` + shellEscapes.Replace(condition) + `"`
	}
	return "--where '" + condition + "'"
}
