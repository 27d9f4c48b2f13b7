package cli

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

// changesFile checks --changes, and returns the file that it names, if any. That gets its format as the copy does, or else has the copy's.
func (p *pullCommand) changesFile(cmd *cobra.Command) (*pull.ChangesFile, error) {
	switch {
	case !cmd.Flags().Changed("changes"):
		return nil, nil
	case p.changes == "" || p.base == "":
		return nil, usageErrorf("--changes needs the name of a file, and --base that of your earlier copy")
	case p.since != "":
		return nil, usageErrorf("give either --since, for only the changes, or --changes, for a copy and its changes")
	case p.output == "" || strings.HasSuffix(p.output, "/"):
		return nil, usageErrorf("--changes needs one table, and -o FILE; for several at one instant, pull each with the same --snapshot")
	}
	if info, err := os.Stat(p.changes); strings.HasSuffix(p.changes, "/") || err == nil && info.IsDir() {
		return nil, usageErrorf("%s is a folder; give --changes the name of a file", p.changes)
	}
	output, outputErr := findTarget(p.output)
	to, err := findTarget(p.changes)
	switch err = cmp.Or(outputErr, err); {
	case err != nil:
		return nil, err
	case output.stream || to.stream:
		return nil, usageErrorf("with --changes, both that and -o must name files, not streams")
	case samePlace(to.path, output.path) || samePlace(to.path, p.base):
		return nil, usageErrorf("--changes must name another file than -o and --base")
	}
	format, container := formOf(p.changes, "", false)
	if name := strings.TrimSuffix(strings.ToLower(p.changes), ".zst"); format == "" && !strings.Contains(filepath.Ext(name), "json") {
		format, _ = formOf(p.output, p.format, false)
		_, container = formOf(p.changes, "", p.zstd)
	}
	file := &pull.ChangesFile{Path: pull.Followed(to.path), Container: container}
	switch {
	case format == "csv":
		file.Format = base.CSV
	case format == "parquet" && container == pull.Zstd:
		return nil, errCompressedParquet
	case format == "parquet":
		file.Container = pull.Parquet
	}
	return file, nil
}

// samePlace reports whether two paths name one file, which need not exist yet.
func samePlace(a, b string) bool {
	dirA, nameA := filepath.Split(pull.Followed(a))
	dirB, nameB := filepath.Split(pull.Followed(b))
	return pull.SameFile(a, b) || nameA == nameB && pull.SameFile(dirA+".", dirB+".")
}
