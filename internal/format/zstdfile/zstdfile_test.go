package zstdfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func fileOf(texts ...string) []byte {
	file := Head{"ledger", int64(len(strings.Join(texts, "")))}.Bytes()
	for _, text := range texts {
		file = zstd.EncodeTo(file, []byte(text))
	}
	return file
}

func read(file []byte) (string, error) {
	text, err := io.ReadAll(must.Get(NewReader(iotest.OneByteReader(bytes.NewReader(file)))))
	var copied bytes.Buffer // on several cores
	if _, copyErr := io.Copy(&copied, must.Get(NewReader(bytes.NewReader(file)))); (copyErr == nil) != (err == nil) || err == nil && !bytes.Equal(copied.Bytes(), text) {
		panic(fmt.Sprintf("reading gives %d bytes (%v), but copying %d (%v)", len(text), err, copied.Len(), copyErr))
	}
	return string(text), err
}

func TestAFileThatIsCutAnywhereIsRefused(t *testing.T) {
	whole := fileOf("id\n1\n", strings.Repeat("2", 300)+"\n", "3\n")
	for cut := 1; cut < len(whole); cut++ {
		for name, file := range map[string][]byte{"alone": whole[:cut], "after another": slices.Concat(whole, whole[:cut])} {
			if _, err := read(file); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("%d of %d bytes, %s: %v", cut, len(whole), name, err)
			}
		}
		if _, err := read(slices.Concat(whole[:cut], whole)); err == nil {
			t.Errorf("%d of %d bytes pass before another file", cut, len(whole))
		}
	}
}

func TestWholeFilesAreReadAsAnyDecoderReadsThem(t *testing.T) {
	noise := make([]byte, 300_000)
	must.Get(rand.NewChaCha8([32]byte{}).Read(noise))
	long := string(noise) + strings.Repeat("\x00", 400_000) + strings.Repeat("text ", 100_000) // every type of block
	foreign, skippable := zstd.EncodeTo(nil, []byte("foreign\n")), []byte("\x50\x2a\x4d\x18\x02\x00\x00\x00ab")
	unchecked := must.Get(zstd.NewWriter(nil, zstd.WithEncoderCRC(false))).EncodeAll([]byte("unchecked\n"), nil)
	for name, file := range map[string][]byte{
		"no text":       fileOf(),
		"long":          fileOf(long, "end\n"),
		"a head inside": fileOf(string(noise[:100]) + string(Head{TextBytes: 1 << 40}.Bytes())),
		"no head":       slices.Concat(foreign, unchecked, foreign),
		"joined":        slices.Concat(skippable, foreign, fileOf("a\n", "b\n"), fileOf(), fileOf("c\n"), skippable, foreign),
	} {
		got, err := read(file)
		if want := must.Get(zstd.DecodeTo(nil, file)); err != nil || got != string(want) {
			t.Errorf("%s: %d of %d bytes, %v", name, len(got), len(want), err)
		}
	}
}

func TestManyFramesAreReadInOrderAndAllChecked(t *testing.T) {
	var texts []string
	for i := range 100 {
		texts = append(texts, fmt.Sprintln("frame", i))
	}
	whole, want := fileOf(texts...), strings.Join(texts, "")
	for at := len(Head{Table: "ledger"}.Bytes()); at < len(whole); at += 7 {
		if _, err := read(whole[:at]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%d of %d bytes: %v", at, len(whole), err)
		}
	}
	if _, err := read(bytes.Replace(whole, []byte("frame 40"), []byte("frame 41"), 1)); !errors.Is(err, zstd.ErrCRCMismatch) {
		t.Errorf("a changed byte gives %v", err)
	}
	long := strings.Repeat("long\n", 2<<20)
	got, err := read(slices.Concat(fileOf(slices.Concat(texts, []string{long}, texts)...), whole))
	must.Equal(t, fmt.Sprint("whether the text is right, with the error ", err), got == want+long+want+want && err == nil, true)
}
