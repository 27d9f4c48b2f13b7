package schema

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// anyInt has any number of digits, and often ends in zeros or lies beside a power of ten.
func anyInt(random *rand.Rand) int64 {
	unit := int64(math.Pow10(random.IntN(19)))
	return []int64{int64(random.Uint64()) >> random.IntN(64) / unit * unit, int64(random.Uint64()) >> random.IntN(64), unit - 1, -unit, math.MinInt64}[random.IntN(5)]
}

func TestSlotsHoldWhatTheStandardLibraryPrints(t *testing.T) {
	random, slot := rand.New(rand.NewPCG(1, 2)), new(Slot)
	for range 200_000 {
		v, places := anyInt(random), random.IntN(16)
		if got, want := string(slot[:slot.putInt(v)]), strconv.FormatInt(v, 10); got != want {
			t.Fatalf("%s is printed as %s", want, got)
		}
		if got, want := string(slot[:slot.putDecimal(v, places)]), string(appendDecimal(nil, numberOf(v), places)); got != want {
			t.Fatalf("%s is printed as %s", want, got)
		}
		f := float64(v) / math.Pow10(places)
		if got, want := string(slot[:(&Printer{kind: kindFloat64}).putNumber(slot, Number{Lo: math.Float64bits(f)})]), string(appendFloat(nil, f)); got != want {
			t.Fatalf("%s is printed as %s", want, got)
		}
		sheet := Sheet{Data: make([]byte, SheetSlack), Ends: []uint32{0}}
		PutFloats(sheet, new(Margins), []int64{v}, places)
		if got, want := string(sheet.Data[:sheet.Ends[0]]), string(appendFloat(nil, float64(v)/math.Pow10(places))); got != want {
			t.Fatalf("%d with %d places is printed as %s, not %s", v, places, got, want)
		}
	}
}

func TestEveryDayAndSecondIsPrintedRight(t *testing.T) {
	var got, want []byte
	for micros := int64(minMicros); micros <= maxMicros; micros += microsPerDay - 999_983 {
		got, want = appendTimestamp(got[:0], micros), time.UnixMicro(micros).UTC().AppendFormat(want[:0], "2006-01-02T15:04:05.000000Z")
		if string(got) != string(want) {
			t.Fatalf("%s is printed as %s", want, got)
		}
	}
}

func TestLineCRCOfEveryLength(t *testing.T) {
	line := make([]byte, 600)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	for n := range line {
		if got, want := LineCRC(line[:n]), crc32.ChecksumIEEE(line[:n]); got != want {
			t.Fatalf("%d bytes give %x, not %x", n, got, want)
		}
	}
}
