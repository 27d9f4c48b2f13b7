package cli

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// sliceFlags choose some of a table's columns and rows.
type sliceFlags struct {
	columns []string
	where   []string
}

func (f *sliceFlags) addSliceFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.columns, "columns", nil, "only these `columns`, which must include the key's")
	cmd.Flags().StringArrayVar(&f.where, "where", nil, "only rows that meet this `condition`, such as 'bank=7', 'amount>=100', 'kind in card,wire' or 'memo is null'; it may be repeated")
}

// check refuses what is wrong for any table. An unset variable must not mean all columns, or all rows.
func (f *sliceFlags) check(cmd *cobra.Command) error {
	if cmd.Flags().Changed("columns") && len(f.columns) == 0 {
		return usageErrorf("--columns is empty")
	}
	for _, text := range f.where {
		if _, _, _, err := splitCondition(text); err != nil {
			return usageErrorf("--where %.200q: %v", text, err)
		}
	}
	return nil
}

// conditions asks for a table's definition, since the type of a column says how its values are written in JSON.
func (f *sliceFlags) conditions(ctx context.Context, c *client.Client, name string) (where []client.Condition, _ error) {
	if len(f.where) == 0 {
		return nil, nil
	}
	def, err := c.Table(ctx, name)
	if err != nil {
		return nil, err
	}
	table, err := schema.Compile(def)
	if err != nil {
		return nil, err
	}
	for _, text := range f.where {
		condition, err := parseCondition(table, text)
		if err != nil {
			return nil, fmt.Errorf("--where %.200q: %w", text, err)
		}
		where = append(where, condition)
	}
	return where, nil
}

const quoted = `'(?:[^']|'')*'|"(?:[^"]|"")*"`

var (
	conditionPattern = regexp.MustCompile(`(?is)^\s*(` + quoted + `|[^\s'"].*?)(?:\s*(!=|<=|>=|=|<|>)(.*)|\s+(in)\b(.*)|\s+(is\s+null|is\s+not\s+null)\s*)$`)
	quotedPattern    = regexp.MustCompile(`^(?:` + quoted + `)$`)
	itemPattern      = regexp.MustCompile(`^\s*(` + quoted + `|[^,]*)\s*(,|$)`)
	// doubtfulPattern finds a value without quotes that may be meant as something else.
	doubtfulPattern = regexp.MustCompile(`(?i)^$|^null$|^['"=<>]|\s(and|or)\s`)
)

// splitCondition returns a condition's column and operator, and its values as they were typed.
func splitCondition(text string) (column string, op client.Operator, values []string, _ error) {
	parts := conditionPattern.FindStringSubmatch(text)
	if parts == nil || strings.HasSuffix(strings.ToLower(parts[1]), " not") {
		return "", "", nil, fmt.Errorf("write a column, then =, !=, <, <=, >, >= or in, and then a value; or a column and then %q or %q", schema.IsNull, schema.IsNotNull)
	}
	switch op = client.Operator(strings.ToLower(strings.Join(strings.Fields(parts[2]+parts[4]+parts[6]), " "))); op {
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

func parseCondition(table *schema.Table, text string) (client.Condition, error) {
	column, op, typed, err := splitCondition(text)
	if err != nil {
		return client.Condition{}, err
	}
	isJSON := slices.ContainsFunc(table.Definition().Columns, func(c client.Column) bool { return c.Name == column && c.Type == schema.JSON })
	var values []string
	for _, value := range typed {
		if !quotedPattern.MatchString(value) && doubtfulPattern.MatchString(value) {
			return client.Condition{}, fmt.Errorf("%q is not clearly one value: put it in quotes if it is, use %q for nulls, and give each condition its own --where", value, schema.IsNull)
		}
		if !isJSON || !strings.HasPrefix(value, `"`) { // double quotes are part of a json value
			value = unquote(value)
		}
		encoded, err := table.ValueJSON(column, []byte(value))
		if err != nil {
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
	return condition, nil
}

func describeCondition(c client.Condition) string {
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", c.Column, c.Op, c.Value))
}
