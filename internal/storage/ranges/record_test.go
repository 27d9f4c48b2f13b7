package ranges

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

// Records are decoded only after the store has checked their bytes, so this fuzzes what is put in them.
func FuzzARecordComesBackAsItWasMade(f *testing.F) {
	f.Add(uint8(0), uint64(1), []byte{}, []byte("row"))
	f.Add(uint8(2), ^uint64(0), bytes.Repeat([]byte{0xff}, 400), []byte{})
	kinds := []recordKind{plainRow, linkedRow, undoCells, coldCells, coldRest}
	f.Fuzz(func(t *testing.T, which uint8, number uint64, note, body []byte) {
		kind, ts := kinds[int(which)%len(kinds)], base.Timestamp(number)&^spareByte
		if kind == plainRow {
			note = nil
		}
		got := decodeRecord(append(beginRecord(kind, ts, note, len(body)), body...))
		if got.kind != kind || got.ts != ts || !bytes.Equal(got.note, note) || !bytes.Equal(got.body, body) {
			t.Fatalf("a record of kind %#x at %v came back as %+v", kind, ts, got)
		}
	})
}
