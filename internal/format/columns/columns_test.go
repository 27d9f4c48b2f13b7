package columns

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

var formats = []base.Format{base.NDJSON, base.CSV}

// printed appends the text that a printer makes, in batches of many sizes.
func (s sample) printed(e *Encoder, f base.Format, text []byte) []byte {
	e.Reset(s.table)
	p := e.Printer(f)
	for i, row := range s.rows {
		e.Add(row)
		if i%131 == 0 || i%97 == 0 {
			text, _ = p.AppendText(text)
		}
	}
	text, _ = p.AppendText(text)
	return text
}

func wantSameText(t *testing.T, s sample, e *Encoder) {
	t.Helper()
	block := s.block(e)
	if !bytes.Equal(block, s.block(new(Encoder))) {
		t.Errorf("%s: an encoder that was used before gives another block", s.name)
	}
	for _, f := range formats {
		d, want := NewDecoder(s.table, f), s.text(f)
		if got, err := d.AppendText([]byte("before"), block, len(want)); err != nil || string(got) != "before"+string(want) {
			t.Errorf("%s as %v: got %.300q and the error %v; want %.300q", s.name, f, got, err, want)
		}
		var batches []byte
		must.Do(e.EachBatch(d, block, len(want), func(lines []byte) { batches = append(batches, lines...) }))
		must.Equal(t, s.name+": its batches make the text", bytes.Equal(batches, want), true)
		must.Equal(t, s.name+": the printer's text", string(s.printed(e, f, nil)), string(want))
		sums := digest.Summer{Format: f}
		text := append(must.Get(d.WithWatcher(sums.AddRows).AppendText([]byte("before\n"), block, len(want))), "after\n"...)
		must.Equal(t, s.name+": the sums of the rows that were watched", fmt.Sprint(sums.Sums(text)), fmt.Sprint(digest.WithChecksum(f, text)))
		for _, wrong := range []int{len(want) - 1, len(want) + 1} {
			if _, err := d.AppendText(nil, block, wrong); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s as %v: %d bytes passed for %d", s.name, f, len(want), wrong)
			}
		}
	}
}

func TestBlocksGiveTheTextOfTheirRows(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	var e Encoder
	for _, s := range pieces(1 << 20) {
		wantSameText(t, s, &e)
	}
	for i, column := range everyKind {
		for _, size := range []int{0, 1, 60, 2000, 100_000} {
			for _, nulls := range []float64{0, 0.4, 1} {
				wantSameText(t, madeUpSample(fmt.Sprint("column ", i, ", ", size, " bytes, nulls ", nulls), uint64(size), size, column.orNull(nulls)), &e)
			}
		}
	}
}

func TestNamesOfEveryLength(t *testing.T) {
	t.Parallel()
	s := madeUpSample("names", 1, 1<<20, slices.Repeat([]madeUp{flags, amounts.orNull(0.3), identifiers[1], paths, oneOf(schema.String, "a", "", "seven 7")}, 12)...)
	for shift := range 5 {
		def := s.table.Definition()
		def.Columns = slices.Clone(def.Columns)
		for i := range def.Columns[1:] {
			def.Columns[i+1].Name = strings.Repeat("n", 4+(i+shift)%60)
		}
		s.table = must.Get(schema.Compile(def))
		wantSameText(t, s, new(Encoder))
	}
}

func TestWordsWhoseEscapesMakeThemLong(t *testing.T) {
	t.Parallel()
	words := []string{"plain ", `a"b `, "é\\ ", `abcdefgh"ijkl `, `abcdefgh"ijklm `, strings.Repeat("\x01", 14) + " "}
	for i := range 300 {
		words = append(words, fmt.Sprintf("%s%x\t ", strings.Repeat(`"`, i%9), i*7919))
	}
	wantSameText(t, madeUpSample("escapes", 1, 400_000, phrases(30, words...).orNull(0.3)), new(Encoder))
}

func TestShortFirstWordsAndLongCommonOnes(t *testing.T) {
	t.Parallel()
	addresses := madeUp{schema.String, func(_ *rand.Rand, i int) any { return fmt.Sprintf("%-2000s", fmt.Sprint(i, " Main St")) }}
	scan := madeUp{schema.JSON, func(_ *rand.Rand, i int) any {
		return map[string]any{"n": i, "scan": strings.Repeat("A", map[int]int{7: 150_000}[i])}
	}}
	wantSameText(t, madeUpSample("padded addresses", 1, 120_000, addresses), new(Encoder))
	wantSameText(t, madeUpSample("a blank scan", 1, 150_000, scan), new(Encoder))
}

// The shortest cells take the most memory for each byte of text.
func TestTheNarrowestTablesFitTheDecodersMemory(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for _, column := range []madeUp{phrases(1, "a", "b"), oneOf(schema.String, nil), oneOf(schema.Decimal, "1", nil), oneOf(schema.Int64, 1, 2)} {
		wantSameText(t, madeUpSample("narrow", 1, 4<<20, slices.Repeat([]madeUp{column}, 100)...), new(Encoder))
	}
}

func TestLedgersStayWithinTheirBytes(t *testing.T) {
	t.Parallel()
	for width, most := range map[int]int{256: 43, 1667: 370} {
		s := ledgerSample(width, ledger.IntKey, 4<<20)
		if got := len(s.block(new(Encoder))) / len(s.rows); got > most {
			t.Errorf("a row of %d bytes takes %d in a block, want %d at most", width, got, most)
		}
	}
}

// fuzzed has one table for each kind of column.
func fuzzed() (samples []sample) {
	for _, column := range everyKind {
		samples = append(samples, madeUpSample("", 1, 6000, column.orNull(0.1)))
	}
	return samples
}

// wantTextOrError checks what is promised for any bytes at all, and that the decoder's own checks found any fault.
func wantTextOrError(t *testing.T, d *Decoder, block []byte, textBytes int) {
	if text, err := d.AppendText(nil, block, textBytes); err == nil && len(text) != textBytes || err != nil && (len(text) > 0 || err.Error() != ErrMalformed.Error()) {
		t.Fatalf("got %d bytes for %d, and the error %v", len(text), textBytes, err)
	}
}

func TestDamagedBlocksAreSafeToDecode(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range fuzzed() {
		d, block, textBytes := NewDecoder(s.table, base.CSV), s.block(new(Encoder)), len(s.text(base.CSV))
		for at := range block {
			if _, err := d.AppendText(nil, block[:at], textBytes); err == nil {
				t.Fatalf("the first %d bytes passed for all %d", at, len(block))
			}
			damaged := slices.Clone(block)
			damaged[at] ^= byte(1 + random.IntN(255))
			wantTextOrError(t, d, damaged, textBytes)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	var decoders []*Decoder
	for _, s := range fuzzed() {
		for _, format := range formats {
			f.Add(uint8(len(decoders)), s.block(new(Encoder)), uint16(len(s.text(format))))
			decoders = append(decoders, NewDecoder(s.table, format))
		}
	}
	f.Fuzz(func(t *testing.T, table uint8, block []byte, textBytes uint16) {
		wantTextOrError(t, decoders[int(table)%len(decoders)], block, int(textBytes))
	})
}

func FuzzRowDecoder(f *testing.F) {
	var decoders []*RowDecoder
	for _, s := range fuzzed() {
		f.Add(uint8(len(decoders)), s.block(new(Encoder)), uint16(len(slices.Concat(s.rows...))))
		decoders = append(decoders, NewRowDecoder(s.table))
	}
	f.Fuzz(func(t *testing.T, table uint8, block []byte, mostBytes uint16) {
		if rows, _, err := decoders[int(table)%len(decoders)].AppendRows(nil, nil, block, int(mostBytes)); err == nil && len(rows) > int(mostBytes) {
			t.Errorf("the rows take %d bytes, where %d are allowed", len(rows), mostBytes)
		}
	})
}

// FuzzStrings checks that any strings come back, whichever encoding they get.
func FuzzStrings(f *testing.F) {
	f.Add("a1|b2|c3", uint8(20))
	f.Add("one two |two one |one one \"two\"|", uint8(3))
	table := madeUpSample("", 1, 0, noise(0)).table
	var e Encoder
	f.Fuzz(func(t *testing.T, joined string, repeats uint8) {
		if !utf8.ValidString(joined) {
			t.Skip("not UTF-8")
		}
		s, values := sample{table: table}, bytes.Split([]byte(joined), []byte("|"))
		for i := range min(len(values)*(1+int(repeats)), 2000) {
			b := table.NewBuilder()
			must.Do(b.Set(0, []byte("1")), b.Set(1, values[i%len(values)]))
			s.rows = append(s.rows, must.Get(b.AppendRow(nil)))
		}
		wantSameText(t, s, &e)
	})
}

// BenchmarkPiece compares a piece of 4 MiB as a block with the same as zstd frames of text.
func BenchmarkPiece(b *testing.B) {
	for _, s := range pieces(4 << 20) {
		benchmarkPiece(b, s)
	}
}

func benchmarkPiece(b *testing.B, s sample) {
	var e Encoder
	encoder := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)))
	for _, format := range formats {
		text, block, d := s.text(format), s.block(&e), NewDecoder(s.table, format)
		compress := func() (frames []byte) {
			for slice := range slices.Chunk(text, 32<<10) {
				frames = encoder.EncodeAll(slice, frames)
			}
			return frames
		}
		frames, out := compress(), make([]byte, 0, len(text)+slack)
		run := func(name string, wire []byte, work func()) {
			b.Run(fmt.Sprint(s.name, "/", format, "/", name), func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(s.rows)), "ns/row")
				b.ReportMetric(float64(len(wire))/float64(len(s.rows)), "B/row")
			})
		}
		run("encode-text", frames, func() { compress() })
		run("encode-columns", block, func() { s.block(&e) })
		run("decode-text", frames, func() { must.Get(zstdDecoder.DecodeAll(frames, out)) })
		run("decode-columns", block, func() { must.Get(d.AppendText(out, block, len(text))) })
		run("print-rows", text, func() {
			e.Reset(s.table)
			lines := out
			for _, row := range s.rows {
				e.Add(row)
				lines = s.table.AppendLine(lines, format, row)
			}
		})
		run("print-columns", text, func() { s.printed(&e, format, out) })
		run("check", text, func() { digest.WithChecksum(format, text) })
		run("both", block, func() {
			sums := digest.Summer{Format: format}
			sums.Sums(must.Get(d.WithWatcher(sums.AddRows).AppendText(out, block, len(text))))
		})
	}
}

// Clients decode what later nodes encode, so a block that has been released must always read the same.
func TestTheFormatStandsStill(t *testing.T) {
	s := madeUpSample("", 1, 100_000, firstKinds...)
	want := s.text(base.CSV)
	got, err := NewDecoder(s.table, base.CSV).AppendText(nil, must.Get(os.ReadFile("testdata/every-kind.block")), len(want))
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes that are not the rows' %d, and the error %v", len(got), len(want), err)
	}
}
