package export

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestUnpackerSharesFramesAndConfusesNone(t *testing.T) {
	t.Parallel()
	u := unpacker{codec: must.Get(piece.NewCodec())}
	unpack := func(i int) (worked bool) {
		want := fmt.Appendf(nil, "row %8d\n", i)
		got, worked, err := u.appendPlain([]byte("before"), u.codec.AppendPacked(nil, want), int64(len(want)))
		if err != nil || !bytes.Equal(got, append([]byte("before"), want...)) {
			t.Errorf("frame %d came back as %q, with the error %v", i, got, err)
		}
		return worked
	}
	leaveFirst, leaveSecond := u.join(), u.join()
	u.trim()
	if !unpack(0) || unpack(0) {
		t.Error("two clients did not decompress one frame just once")
	}
	var clients sync.WaitGroup
	for range 3 {
		clients.Go(func() {
			for i := range 2 * unpackedFrames { // so that frames meet in a slot
				unpack(i)
			}
		})
	}
	clients.Wait()

	damaged := u.codec.AppendPacked(nil, []byte("row\n"))
	damaged[len(damaged)-5] ^= 1
	for range 2 {
		if got, _, err := u.appendPlain(nil, damaged, 4); err == nil {
			t.Errorf("a damaged frame came back as %q", got)
		}
	}

	leaveFirst()
	u.trim()
	if u.slots.Load() != nil {
		t.Error("one client keeps the memory")
	}
	leaveSecond()
}
