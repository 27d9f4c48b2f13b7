package week

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAWeekIntoAFolder(t *testing.T) {
	t.Parallel()
	for seed, flags := range [][]string{nil, {"--format", "csv"}, {"--format", "csv", "--zstd"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			runWeek(t, uint64(seed), func(r *rig) warehouse { return books{r, flags} })
		})
	}
}

// books is the folder of that name.
type books struct {
	*rig
	flags []string
}

func (b books) args() []string { return append([]string{"books"}, b.flags...) }

func (b books) check(t *testing.T) {
	b.shell("tidemark verify books")
	must.Equal(t, "the working files", b.shell("ls -A books/.sync"), "memo.json\n")
	if copies := strings.Fields(b.shell("ls -A books/copies")); len(copies) > 2 {
		t.Fatal("the folder keeps", copies)
	}
}

// read follows the link once, as the manual says.
func (b books) read(context.Context) (view, error) {
	to, err := os.Readlink(b.dir + "/books/current")
	if errors.Is(err, fs.ErrNotExist) {
		return view{}, nil
	}
	dir, v := b.dir+"/books/"+to+"/", view{}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if table, _, isCSV := strings.Cut(e.Name(), ".csv"); isCSV && err == nil {
			v[table], err = readCSV(dir + e.Name())
		} else if e.IsDir() && err == nil {
			v[table], err = readParquet(dir + e.Name())
		}
	}
	return v, err
}

// holds fails the test unless the folder has a whole copy of some tables.
func (b books) holds(want view) {
	b.t.Helper()
	if got := must.Get(b.read(b.t.Context())); !got.equal(want) {
		b.t.Fatalf("the folder has\n%vin the place of\n%v", got, want)
	}
	b.shell("tidemark verify books")
}

func readCSV(path string) ([][]string, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if !strings.HasSuffix(path, ".zst") {
		return csv.NewReader(f).ReadAll()
	}
	text := must.Get(zstd.NewReader(f))
	defer text.Close()
	return csv.NewReader(text).ReadAll()
}

func readParquet(dir string) (lines [][]string, _ error) {
	for _, path := range must.Get(filepath.Glob(dir + "/*.parquet")) {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		file, err := parquet.OpenFile(strings.NewReader(string(data)), int64(len(data)))
		if err != nil {
			return nil, err
		}
		var names []string
		for _, field := range file.Schema().Fields() {
			names = append(names, field.Name())
		}
		lines = append(lines, names)
		for reader, rows := parquet.NewReader(file), make([]parquet.Row, 256); err == nil; {
			var n int
			n, err = reader.ReadRows(rows)
			for _, r := range rows[:n] {
				lines = append(lines, cellsOf(r))
			}
		}
		if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return lines, nil
}

func cellsOf(r parquet.Row) []string {
	cells := make([]string, len(r))
	for i, v := range r {
		if !v.IsNull() {
			cells[i] = strings.Clone(v.String())
		}
	}
	return cells
}
