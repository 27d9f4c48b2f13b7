package pull

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var readers = map[string]func(text []byte) error{
	"csv": func(text []byte) error {
		_, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
		return err
	},
	"ndjson": func(text []byte) (err error) {
		for d := json.NewDecoder(bytes.NewReader(text)); err == nil; {
			err = d.Decode(new(any))
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	},
}

var samples = map[string]string{
	"csv":    "id,memo,note\n1,plain,x\n2,\"two\nlines, and \"\"quotes\"\"\",\n3,,\"last\n\"\n",
	"ndjson": `{"id":1,"memo":"a \"b\" \\","note":null}` + "\n" + `{"id":2,"memo":"","note":true}` + "\n",
}

func TestAMarkerIsRefusedWhereverTheStreamWasCut(t *testing.T) {
	for format, text := range samples {
		job := Job{Request: client.ExportRequest{Format: format}, Container: Plain}
		must.Do(readers[format]([]byte(text)))
		for cut := range len(text) + 1 {
			stream := []byte(text[:cut] + job.markerFor(nil).stored)
			if readers[format](stream) == nil {
				t.Errorf("%q passes as %s", stream, format)
			}
		}
		job.Container = Zstd
		frame := zstd.EncodeTo(nil, []byte(text))
		for cut := range len(frame) + 1 {
			if _, err := zstd.DecodeTo(nil, slices.Concat(frame[:cut], []byte(job.markerFor(nil).stored))); err == nil {
				t.Errorf("the marker passes after %d bytes of a frame", cut)
			}
		}
	}
}

func TestAZstdMarkerBetweenBlocksReachesTheTextsReader(t *testing.T) {
	for format, sample := range samples {
		var stream, text bytes.Buffer
		stream.WriteString(frameHeader)
		must.Get(must.Get(newBlockWriter(&stream)).Write([]byte(sample)))
		marker := Job{Request: client.ExportRequest{Format: format}, Container: Zstd}.markerFor(nil)
		stream.WriteString(marker.stored)
		if unpackZstd(&text, &stream, io.Discard) == nil {
			t.Error("it passes as zstd")
		}
		must.Equal(t, "whether the text ends with its marker", text.String() == sample+marker.text, true)
	}
}

func TestAMarkerNeverCompletesACutRow(t *testing.T) {
	text := samples["csv"] + "4,amount,123456\n"
	whole := must.Get(csv.NewReader(strings.NewReader(text)).ReadAll())
	marker := Job{Request: client.ExportRequest{Format: "csv"}}.markerFor(nil).stored
	for cut := range len(text) + 1 {
		rows := csv.NewReader(strings.NewReader(text[:cut] + marker))
		for i := 0; ; i++ {
			row, err := rows.Read()
			if err != nil {
				break
			}
			if i >= len(whole) || !slices.Equal(row, whole[i]) {
				t.Fatalf("a stream that is cut after %q has the row %.30q", text[:cut], row)
			}
		}
	}
}

func TestTheGuardWritesTheWholeMarker(t *testing.T) {
	for _, container := range []Container{Plain, Zstd} {
		marker := Job{Request: client.ExportRequest{Format: "csv"}, Container: container}.markerFor(nil)
		stream := must.Get(os.Create(filepath.Join(t.TempDir(), "stream")))
		g := startGuard(stream, marker)
		must.Do(g.input.Close(), g.process.Wait(), stream.Close())
		must.Equal(t, "whether the stream is the marker", string(must.Get(os.ReadFile(stream.Name()))) == marker.stored, true)
	}
}

func TestAStreamEndsInsideARowUntilItIsWhole(t *testing.T) {
	for name, pieces := range map[string][]string{
		"csv":    {"id,memo\n1,a\n", "2,b\n3,\"two\nlines\"\n", "4,\"\n\"\n"},
		"ndjson": slices.Collect(strings.Lines(samples["ndjson"])),
	} {
		var got bytes.Buffer
		rows := &withholder{w: &got, format: must.Get(base.ParseFormat(name)), limit: atomicBytes}
		for _, piece := range pieces {
			must.Get(rows.Write([]byte(piece)))
			if readers[name](got.Bytes()) == nil {
				t.Errorf("%q passes as whole", &got)
			}
		}
		must.Do(rows.flush())
		must.Equal(t, "the whole stream", got.String(), strings.Join(pieces, ""))
	}
}

// A kill leaves whole writes in a pipe, if they are short.
func TestAStreamThatIsKilledAfterAnyWriteFailsTheReaderOfItsText(t *testing.T) {
	for _, container := range []Container{Plain, Zstd} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = container
			p.want = p.cluster.SetPieces(fake.Pieces(1, 4, 40_000)) // each is many writes long, even when it is compressed
			var stream []byte
			var ends []int
			must.Get(p.job.ToWriter(t.Context(), base.WriterFunc(func(b []byte) (int, error) {
				if len(b) > 4096 { // PIPE_BUF
					t.Errorf("a write has %d bytes", len(b))
				}
				stream = append(stream, b...)
				ends = append(ends, len(stream))
				return len(b), nil
			})))
			textOf := func(stored []byte) []byte {
				if container == Plain {
					return stored
				}
				var text bytes.Buffer
				_ = unpackZstd(&text, bytes.NewReader(stored), io.Discard)
				return text.Bytes()
			}
			for i := 0; i < len(ends); i += 1 + i/8 {
				cut := stream[:ends[i]]
				text := textOf(cut)
				if len(text) > 0 && len(text) < len(p.want) && !bytes.HasSuffix(text, []byte("\n{")) && string(text) != "{" {
					t.Fatalf("the text of %d writes ends with %q", i+1, text[max(0, len(text)-20):])
				}
				marked := textOf(slices.Concat(cut, []byte(p.job.markerFor(nil).stored)))
				if i < len(ends)-1 && string(marked) != string(text)+ndjsonMarker {
					t.Fatalf("the marker does not reach the reader after %d writes", i+1)
				}
			}
		})
	}
}

func TestRowsOfAnyLengthPassInShortPortions(t *testing.T) {
	const limit = 16
	var text string
	for length := range 3 * limit {
		text += strings.Repeat("x", length) + "\n"
	}
	var got string
	rows := &withholder{format: base.CSV, limit: limit, w: base.WriterFunc(func(b []byte) (int, error) {
		got += string(b)
		if len(b) > limit {
			t.Errorf("a write has %d bytes", len(b))
		}
		return len(b), nil
	})}
	must.Get(rows.Write([]byte(text)))
	must.Get(rows.Write([]byte(text)))
	must.Do(rows.flush())
	must.Equal(t, "the text", got, text+text)
}

func TestNoWriteEndsInsideACharacter(t *testing.T) {
	var text, got string
	for length := range 12 {
		text += strings.Repeat("€", length) + "é😀\n"
	}
	for limit := utf8.UTFMax; limit < 20; limit++ {
		got = ""
		rows := &withholder{format: base.CSV, limit: limit, w: base.WriterFunc(func(b []byte) (int, error) {
			got += string(b)
			if len(b) > limit || !utf8.Valid(b) {
				t.Errorf("with a limit of %d, a write has %q", limit, b)
			}
			return len(b), nil
		})}
		must.Get(rows.Write([]byte(text)))
		must.Do(rows.flush())
		must.Equal(t, "the text", got, text)
	}
}

// A filter that converts text passes on only the marker's start.
func TestDuckDBRefusesTheMarkersValidTextWhereverAStreamWasCut(t *testing.T) {
	if _, err := exec.LookPath("duckdb"); err != nil || os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("it needs duckdb and TIDEMARK_LONG_TESTS")
	}
	t.Parallel()
	takes := func(text string) bool {
		duckdb := exec.CommandContext(t.Context(), "duckdb", "-c", "FROM read_csv('/dev/stdin')")
		duckdb.Stdin = strings.NewReader(text)
		return duckdb.Run() == nil
	}
	marker, _, _ := strings.Cut(Job{Request: client.ExportRequest{Format: "csv"}}.markerFor(nil).text, "\xff")
	for header, row := range map[string]string{"id\n": "17\n", "id,name\n": "17,ann\n", "id,note\n": "17,\"a,\r\n\"\"b\"\"\"\n"} {
		for _, rows := range []int{0, 3, 30_000} { // DuckDB guesses the dialect from the first 20,480
			whole := header + strings.Repeat(row, rows)
			if !takes(whole) {
				t.Fatalf("DuckDB refuses %d whole rows of %q", rows, row)
			}
			for _, cut := range []int{0, 1, len(row) / 2, len(row) - 1} {
				if takes(whole + row[:cut] + marker) {
					t.Errorf("DuckDB takes %d rows, %q and the marker", rows, row[:cut])
				}
			}
		}
	}
}

func TestAWholeStream(t *testing.T) {
	for _, container := range []Container{Plain, Zstd, Parquet} {
		t.Run(string(container), func(t *testing.T) {
			p := newPullTest(t)
			p.job.Container = container
			var got bytes.Buffer
			result := must.Get(p.job.ToWriter(t.Context(), &got))
			wantMeasured(t, got.Bytes(), p.want)
			must.Equal(t, "the stream's SHA-256", result.SHA256, sha256Of(got.Bytes()))
			if container == Zstd {
				must.Equal(t, "the tail", zstdfile.ParseTail(got.Bytes()), zstdfile.Head{Table: "ledger", TextBytes: int64(len(p.want))})
				must.Equal(t, "whether the first frame has all of the text", bytes.Equal(must.Get(zstd.DecodeTo(nil, firstFrame(got.Bytes()))), p.want), true)
			}
			export := p.cluster.Exports()[0]
			must.Equal(t, "the export", export.State+" "+export.SHA256, "released "+sha256Of(p.want))
		})
	}
}

// firstFrame returns all that some readers take of a stream.
func firstFrame(stream []byte) []byte {
	var header zstd.Header
	must.Do(header.Decode(stream))
	n := header.HeaderSize
	for last := false; !last; {
		block := int(stream[n]) | int(stream[n+1])<<8 | int(stream[n+2])<<16
		size := block >> 3
		if block>>1&3 == repeatedByteBlock {
			size = 1
		}
		n, last = n+3+size, block&1 == 1
	}
	if header.HasCheckSum {
		n += 4
	}
	return stream[:n]
}

func TestAZstdStreamWithoutTextIsWhole(t *testing.T) {
	stream := bytes.NewBufferString(frameHeader)
	must.Do(must.Get(newBlockWriter(stream)).Close(nil))
	must.Equal(t, "the text", string(must.Get(zstd.DecodeTo(nil, stream.Bytes()))), "")
}

func TestAFailedStreamEndsWithTheMarker(t *testing.T) {
	for name, spoil := range map[string]func(p *pullTest, interrupt func()){
		"no export":   func(p *pullTest, _ func()) { p.job.Request.Table = "missing" },
		"expired":     func(p *pullTest, _ func()) { p.atHalf(func() { p.cluster.Expire(base.EndLease) }) },
		"interrupted": func(p *pullTest, interrupt func()) { p.atHalf(interrupt) },
		"interrupted before the export's answer": func(p *pullTest, interrupt func()) {
			p.cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				serve(w, r)
				if r.URL.Path == "/v1/exports" {
					interrupt() // the answer is still in the server's buffer
				}
			})
		},
	} {
		for _, container := range []Container{Plain, Zstd} {
			t.Run(name+"/"+string(container), func(t *testing.T) {
				p := newPullTest(t)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				p.job.Container, p.job.Parallel = container, 1
				spoil(p, cancel)
				var got bytes.Buffer
				if _, err := p.job.ToWriter(ctx, &got); err == nil {
					t.Fatal("it succeeded")
				}
				text := got.Bytes()
				if container == Zstd {
					var unpacked bytes.Buffer
					if unpackZstd(&unpacked, &got, io.Discard) == nil {
						t.Error("it passes as zstd")
					}
					text = unpacked.Bytes()
				}
				if rows, marked := bytes.CutSuffix(text, []byte(ndjsonMarker)); !marked || !bytes.HasPrefix(p.want, rows) {
					t.Errorf("its %d bytes are not a right prefix and the marker", len(text))
				}
				for _, export := range p.cluster.Exports() {
					if export.State == "active" || export.SHA256 != "" {
						t.Errorf("it left %+v", export)
					}
				}
			})
		}
	}
}

func (p *pullTest) atHalf(do func()) {
	p.job.Progress = func(done, total int64) {
		if done > total/2 {
			do()
		}
	}
}

func TestAStreamToAFailingDiskFailsAndEndsItsExport(t *testing.T) {
	for _, operation := range []string{"write", "sync"} {
		t.Run(operation, func(t *testing.T) {
			p := newPullTest(t)
			f := must.Get(os.Create(p.paths.target))
			defer f.Close()
			if _, err := p.job.ToWriter(t.Context(), &faultyFile{File: f, fails: operation}); !errors.Is(err, errDisk) {
				t.Errorf("got %v", err)
			}
			must.Equal(t, "the export's state", p.cluster.Exports()[0].State, "released")
		})
	}
}
