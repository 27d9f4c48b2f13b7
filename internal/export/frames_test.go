package export

import (
	"bytes"
	"context"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/digest"
	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/must"
	"github.com/quarrytide/tidemark/internal/patch"
)

func TestFramesOfAnEarlierRunAreNotTakenForThisOnes(t *testing.T) {
	codec, prefix := must.Get(newCodec()), filepath.Join(t.TempDir(), "home-")
	disk := &disk{governor.Start(t.Context(), governor.Config{Dedicated: true}), func(context.Context, work, int) error { return nil }}
	b := &buffer{frames: codec.appendFrame(nil, []byte("1,old\n"))}
	layout := patch.Layout{{End: int64(len(b.frames))}}
	firstFile := func() *cacheFile { return newCacheFile(must.Get(newCache(prefix, 1<<20, nil)).prefix, 1) }
	check := func(f *cacheFile) error { return must.Get(f.readFrames(t.Context(), nil, layout, disk)).check(6) }

	earlier, current := firstFile(), firstFile()
	must.Do(earlier.write(t.Context(), 0, b, disk))
	must.Equal(t, "checking frames in their own file", check(earlier), nil)
	must.Do(os.Rename(earlier.path, current.path))
	must.Equal(t, "checking them in this run's", check(current), errDamaged)
}

// FuzzFrames checks that frames give their text back, that a changed or missing byte
// is noticed, and that any bytes which pass the check can be cut up safely.
func FuzzFrames(f *testing.F) {
	c, err := newCodec()
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(`{"id":1}`+"\n"+`{"id":2}`+"\n"), uint(5), byte(1))
	f.Add([]byte(c.appendFrame(nil, nil)), uint(9), byte(0x80))
	f.Fuzz(func(t *testing.T, text []byte, at uint, flip byte) {
		if raw := frames(text); raw.check(0) == nil {
			for len(raw) > 0 {
				_, _, raw = raw.cut()
			}
		}

		var whole frames
		for slice := range slices.Chunk(text, 1+int(at%sliceBytes)) {
			whole = c.appendFrame(whole, slice)
		}
		size := int64(len(text))
		if whole.check(size) != nil || whole.check(size+1) == nil {
			t.Fatalf("the frames of %d bytes do not pass for just that many", size)
		}
		var got []byte
		for rest := whole; len(rest) > 0; {
			frame, _, next := rest.cut()
			got, _ = c.decoder.DecodeAll(frame, got) // a failure shows below
			rest = next
		}
		if !bytes.Equal(got, text) {
			t.Fatalf("%q came back as %q", text, got)
		}
		if size == 0 || flip == 0 {
			return
		}
		at %= uint(len(whole))
		if whole[:at].check(size) == nil {
			t.Fatalf("the first %d bytes passed for all %d", at, len(whole))
		}
		if whole[at] ^= flip; whole.check(size) == nil {
			t.Fatalf("a change to byte %d went unnoticed", at)
		}
	})
}

// FuzzIndex checks that an entry comes back as it went in, and that any bytes can be decoded safely.
func FuzzIndex(f *testing.F) {
	f.Add([]byte("key"), uint32(250), uint64(1)<<40+7, uint16(11_000))
	f.Add([]byte{0x80, 3, 1, 2}, uint32(0), uint64(0), uint16(0))
	f.Fuzz(func(t *testing.T, key []byte, textLen uint32, checksum uint64, blockLen uint16) {
		decode := func(index []byte) (first []byte, all indexRun, err error) {
			size := int64(len(index))
			c := must.Get(openIndex(index, patch.Shape{Base: size, Total: size, Sum: crc32.Checksum(index, castagnoli)}))
			first, _ = c.key()
			all = c.pass(untilEnd, nil)
			return first, all, c.err
		}
		_, _, _ = decode(key)
		size := base.Size{Bytes: int64(textLen), Checksum: checksum}
		index := markBlockEnd(appendEntry(nil, key, digest.OfRow(key), size), int(blockLen))
		first, all, err := decode(index)
		must.Do(err)
		must.Equal(t, "the key", string(first), string(key))
		must.Equal(t, "the row", all, indexRun{tally{1, size}, int64(len(index)), int64(blockLen)})
		if _, _, err := decode(index[:len(index)-1]); err == nil {
			t.Error("an entry that was cut short passed")
		}
	})
}

func TestSharedPieceOutlastsItsPlaceInMemory(t *testing.T) {
	hot, buffers, e := must.Get(newHotSet()), newPool(2), new(entry)
	first, second := buffers.tryGet(), buffers.tryGet()
	first.frames = frames("a piece")
	if hot.keep(e, first); !hot.lend(e, second) {
		t.Fatal("the piece was not kept")
	}
	first.release()
	hot.drop(e)
	_ = append(spareFrames.grow(nil, 0), "another"...) // this takes whatever memory has been given up
	must.Equal(t, "the piece", string(second.frames), "a piece")
}

func BenchmarkPassIndex(b *testing.B) {
	const rows = 10_000
	var index []byte
	for i := range uint64(rows) {
		index = appendEntry(index, []byte{byte(i >> 8), byte(i)}, digest.Hash{}, base.Size{Bytes: 256, Checksum: i * 400_000})
	}
	shape := patch.Shape{Base: int64(len(index)), Total: int64(len(index)), Sum: crc32.Checksum(index, castagnoli)}
	for b.Loop() {
		c := must.Get(openIndex(index, shape))
		c.pass(untilKey, []byte{0xff})
		c.close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
