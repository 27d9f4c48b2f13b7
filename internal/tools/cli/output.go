package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// printJSON writes v as one indented JSON document.
func printJSON(w io.Writer, v any) error {
	enc := json.NewEncoder(w)
	enc.SetEscapeHTML(false)
	enc.SetIndent("", "  ")
	return enc.Encode(v)
}

// printList prints items as the HTTP interface lists them, or as a table with one row each.
func printList[T any](cmd *cobra.Command, flags *clientFlags, name string, items []T, header []string, row func(T) []string) error {
	if flags.json {
		return printJSON(cmd.OutOrStdout(), map[string][]T{name: append([]T{}, items...)})
	}
	rows := [][]string{header}
	for _, item := range items {
		rows = append(rows, row(item))
	}
	return printColumns(cmd.OutOrStdout(), rows)
}

// printColumns aligns cells. A cell that could move the cursor is shown quoted.
func printColumns(w io.Writer, rows [][]string) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			if strings.ContainsFunc(cell, unicode.IsControl) {
				row[i] = strconv.Quote(cell)
			}
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(w)
	return err
}

// printDone reports a change: as v on stdout for --json, or else in words on stderr.
func printDone(cmd *cobra.Command, flags *clientFlags, v any, format string, args ...any) error {
	if flags.json {
		return printJSON(cmd.OutOrStdout(), v)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...)
	return nil
}
