// Package where reads and writes the conditions of a slice as people type them, such as "bank=7" or "kind in card,wire".
package where

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const quoted = `'(?:[^']|'')*'|"(?:[^"]|"")*"`

var (
	conditionPattern = regexp.MustCompile(`(?is)^\s*(` + quoted + `|[^\s'"].*?)(?:\s*(!=|<=|>=|=|<|>)(.*)|\s+(in)\b(.*)|\s+(is\s+null|is\s+not\s+null)\s*)$`)
	quotedPattern    = regexp.MustCompile(`^(?:` + quoted + `)$`)
	itemPattern      = regexp.MustCompile(`^\s*(` + quoted + `|[^,]*)\s*(,|$)`)
)

// splitCondition returns a condition's column and operator, and its values as they were typed.
func splitCondition(text string) (column string, op client.Operator, values []string, _ error) {
	parts := conditionPattern.FindStringSubmatch(text)
	if parts == nil || strings.HasSuffix(strings.ToLower(parts[1]), " not") {
		return "", "", nil, fmt.Errorf("write a column, then =, !=, <, <=, >, >= or in, and then a value; or a column and then %q or %q", schema.IsNull, schema.IsNotNull)
	}
	op = client.Operator(strings.ToLower(strings.Join(strings.Fields(parts[2]+parts[4]+parts[6]), " ")))
	switch op {
	case schema.IsNull, schema.IsNotNull:
	case schema.In:
		list := strings.TrimSpace(parts[5])
		if strings.HasPrefix(list, "(") && strings.HasSuffix(list, ")") {
			list = list[1 : len(list)-1]
		}
		for more := true; more; {
			item := itemPattern.FindStringSubmatch(list)
			values, list, more = append(values, strings.TrimSpace(item[1])), list[len(item[0]):], item[2] == ","
		}
	default:
		values = []string{strings.TrimSpace(parts[3])}
	}
	return unquote(parts[1]), op, values, nil
}

// unquote takes off quotes of either kind, within which a doubled quote stands for one.
func unquote(text string) string {
	if !quotedPattern.MatchString(text) {
		return text
	}
	return strings.ReplaceAll(text[1:len(text)-1], text[:1]+text[:1], text[:1])
}

// Check refuses a condition that is wrong for any table.
func Check(text string) error {
	_, _, _, err := splitCondition(text)
	return err
}

// Parse reads a condition on one of a table's columns.
func Parse(table *schema.Table, text string) (client.Condition, error) {
	column, op, typed, err := splitCondition(text)
	if err != nil {
		return client.Condition{}, err
	}
	var columnType schema.Type
	for _, c := range table.Definition().Columns {
		if c.Name == column {
			columnType = c.Type
		}
	}
	var values []string
	for _, value := range typed {
		bare := !quotedPattern.MatchString(value)
		if bare && !isClear(value, columnType) {
			return client.Condition{}, unclear(column, op, value)
		}
		if bare && columnType == schema.String && namesColumn(table, value) {
			return client.Condition{}, likeColumn(column, op, value)
		}
		if columnType != schema.JSON || !strings.HasPrefix(value, `"`) { // double quotes are part of a json value
			value = unquote(value)
		}
		encoded, err := table.ValueJSON(column, []byte(value))
		if err != nil && bare && joinerPattern.MatchString(value) {
			return client.Condition{}, fmt.Errorf("%w. Give each condition its own --where, and write a list as %s", err, flag(spell(column)+" in a,b"))
		} else if err != nil {
			return client.Condition{}, err
		}
		values = append(values, string(encoded))
	}
	condition := client.Condition{Column: column, Op: op}
	if op == schema.In {
		condition.Value = []byte("[" + strings.Join(values, ",") + "]")
	} else if len(values) > 0 {
		condition.Value = []byte(values[0])
	}
	_, err = table.Select(schema.Slice{Where: []client.Condition{condition}}) // nothing else has checked the column of "is null"
	return condition, err
}

// Describe writes a condition for people to read.
func Describe(c client.Condition) string {
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", c.Column, c.Op, c.Value))
}
