package load

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyInputThatIsKnownToBeWholeReplacesATable(t *testing.T) {
	const header, first, second = "id,n\n", "id,n\n1,100\n", "id,n\n2,0\n"
	const unvouched, noRows = "nothing shows that the pipe is whole", "has no rows"
	zstdOf := func(text string) string { return string(zstd.EncodeTo(nil, []byte(text))) }
	expecting := func(rows int64) Options { return Options{ExpectRows: &rows} }
	for name, tc := range map[string]struct {
		pipes, files   []string
		opts           Options
		refusal, table string
	}{
		"an empty pipe":                       {pipes: []string{""}, refusal: unvouched},
		"an empty gzip pipe":                  {pipes: []string{gzipped("")}, refusal: unvouched},
		"a header in a zstd pipe":             {pipes: []string{zstdOf(header)}, refusal: unvouched},
		"two empty pipes":                     {pipes: []string{"", ""}, refusal: unvouched},
		"an empty pipe beside a file":         {pipes: []string{""}, files: []string{first}, refusal: unvouched},
		"a short pipe":                        {pipes: []string{first}, refusal: unvouched},
		"a short pipe in a dry run":           {pipes: []string{first}, opts: Options{DryRun: true}, refusal: unvouched},
		"a short pipe with a key":             {pipes: []string{first}, opts: byID, refusal: unvouched},
		"a short gzip pipe":                   {pipes: []string{gzipped(first)}, refusal: unvouched},
		"a short zstd pipe":                   {pipes: []string{zstdOf(first)}, refusal: unvouched},
		"some of several copies":              {pipes: []string{backupOf("t", first) + backupOf("t", second)}, refusal: unvouched},
		"too few rows":                        {pipes: []string{first}, opts: expecting(2), refusal: "has 1 rows"},
		"a last value that is cut":            {pipes: []string{"id,n\n1,10"}, opts: expecting(1), refusal: "may be cut short"},
		"a cut value in the first gzip pipe":  {pipes: []string{gzipped("id,n\n1,10"), second}, opts: expecting(2), refusal: "may be cut short"},
		"a value that is cut after a CR":      {pipes: []string{"id,n\n1,10\r"}, opts: expecting(1), refusal: "may be cut short"},
		"lines that end in CR":                {pipes: []string{"id,n\r1,100\r"}, opts: expecting(1), table: first},
		"an empty file":                       {files: []string{""}, refusal: noRows},
		"an empty gzip file":                  {files: []string{gzipped("")}, refusal: noRows},
		"a bare header beside a file":         {files: []string{first, header}, refusal: noRows},
		"a counted pipe":                      {pipes: []string{backup}, opts: expecting(2), table: backup},
		"a counted pipe beside an empty file": {pipes: []string{gzipped(backup)}, files: []string{header}, opts: expecting(2), table: backup},
		"an object without a line end":        {pipes: []string{`{"id":1,"n":100}`}, opts: expecting(1), table: first},
		"a count of none":                     {pipes: []string{""}, opts: expecting(0), table: header},
		"the user's word":                     {pipes: []string{"id,n\n1,100"}, opts: Options{AssumeWhole: true}, table: first},
		"a piped copy":                        {pipes: []string{backupOf("t", backup)}, table: backup},
		"a stream from pull":                  {pipes: []string{streamOf("t", backup)}, table: backup},
		"the copy of an empty table":          {files: []string{backupOf("t", header)}, table: header},
		"a file without a last line end":      {files: []string{"id,n\n1,10"}, refusal: "may be cut short"},
		"a cut value in a counted file":       {files: []string{"id,n\n1,10"}, opts: expecting(1), refusal: "may be cut short"},
		"a cut value in a gzip file":          {files: []string{gzipped("id\tn\n1\t10")}, refusal: "may be cut short"},
		"a cut in the first of two files":     {files: []string{"id,n\n1,10", second}, refusal: "may be cut short"},
		"a cut between CR and LF":             {files: []string{"id,n\r\n1,100\r"}, refusal: "may be cut short"},
		"a cut after an object":               {files: []string{`{"id":1,"n":100}`}, refusal: "may be cut short"},
		"a cut row in place of the footer":    {files: []string{first + "2,"}, opts: Options{SkipFooter: 1}, refusal: "may be cut short"},
		"a whole footer":                      {files: []string{first + "(1 row)\n"}, opts: Options{SkipFooter: 1}, table: first},
		"a count above an unended footer":     {files: []string{first + "(1 row)"}, opts: Options{SkipFooter: 1, ExpectRows: new(int64(1))}, table: first},
		"the user's word for a file":          {files: []string{"id,n\n1,100"}, opts: Options{AssumeWhole: true}, table: first},
	} {
		t.Run(name, func(t *testing.T) {
			var files []File
			for _, text := range tc.files {
				files = append(files, File{Name: "a file", Content: file(t, text)})
			}
			for _, text := range tc.pipes {
				files = append(files, File{Name: "a pipe", Content: pipe(t, text)})
			}
			c := laterBalances(t).listing("t", first) // a slice may be the start of a longer text
			tc.opts.Replace = true
			_, err := Load(t.Context(), c, "t", tc.opts, files...)
			if tc.refusal == "" {
				must.Do(err)
			} else {
				wantError(t, err, tc.refusal, "Nothing was loaded.")
				tc.table = header + laterRows
			}
			must.Equal(t, "the table", c.export(base.CSV), tc.table)
		})
	}
}

func TestAPipeThatCannotReplaceATableIsNotRead(t *testing.T) {
	for _, start := range []string{backup, gzipped(backup)} {
		_, err := loadOne(t.Context(), laterBalances(t), io.MultiReader(strings.NewReader(start), iotest.ErrReader(io.ErrNoProgress)), Options{Replace: true})
		wantError(t, err, "--expect-rows", "--assume-whole")
	}
}

func TestAPipeMayCreateATableButNotReplaceOneThatAppearsMeanwhile(t *testing.T) {
	opts := Options{Definition: new(newBalances().table.Definition()), Replace: true}
	for name, source := range sources {
		for _, discards := range []bool{false, true} {
			c, opts := new(fakeCluster), opts
			opts.DiscardWrites = discards
			must.Get(loadOne(t.Context(), c, source(t, backup), opts))
			must.Equal(t, "the table, and leave to replace one, from a "+name, []any{c.export(base.CSV), c.mayReplace}, []any{backup, discards && name == "file"})
		}
	}
	for _, text := range []string{"", gzipped("")} {
		c := new(fakeCluster)
		_, err := loadOne(t.Context(), c, pipe(t, text), opts)
		wantError(t, err, "has no rows")
		must.Equal(t, "a table was created", c.table != nil, false)
	}
}

func TestNoLoadStoresAValueThatMayBeCut(t *testing.T) {
	const whole = "id,memo\n1,a\n"
	for _, last := range []string{"2,b", `2,"b"`, "2,", "2,\"b\nc"} {
		for name, source := range sources {
			for _, opts := range []Options{{}, {ExpectRows: new(int64(2))}, byID} {
				c := newCluster("*id int64", "memo string?")
				if opts.creating() {
					c = new(fakeCluster)
				}
				report, err := loadOne(t.Context(), c, source(t, whole+last), opts)
				wantError(t, err, "line 3", "--assume-whole")
				streamed := name == "pipe" && opts.ExpectRows == nil && !opts.creating()
				must.Equal(t, "the first row is loaded, and no other", []bool{report.Rows == 1, len(c.rows) > 1}, []bool{streamed, false})
			}
		}
	}
	c := newCluster("*id int64", "memo string?")
	must.Get(loadOne(t.Context(), c, file(t, whole+"2,b"), Options{AssumeWhole: true}))
	must.Get(loadOne(t.Context(), c, file(t, `{"id":3,"memo":"c"}`), Options{}))
	must.Equal(t, "the table", c.export(base.CSV), whole+"2,b\n3,c\n")
}
