package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestCheckerComparesEveryPieceThatIsLeft(t *testing.T) {
	t.Parallel()
	const count, none = 60, -1 // more than one list
	for name, tc := range map[string]struct {
		swapIn, confirmed, firstChecked int
		ended                           bool
	}{
		"right":                   {swapIn: none},
		"wrong at the start":      {swapIn: 0},
		"wrong at the end":        {swapIn: count - 1},
		"right after progress":    {swapIn: none, confirmed: 20, firstChecked: 20},
		"wrong after progress":    {swapIn: 20, confirmed: 20},
		"ended since it was seen": {swapIn: none, ended: true, firstChecked: count},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDownload(t, count, 1000)
			var pieces []client.Piece
			for end := int64(0); end < d.export.Bytes; end = pieces[len(pieces)-1].Offset + pieces[len(pieces)-1].Bytes {
				pieces = append(pieces, must.Get(d.client.Pieces(t.Context(), d.export.ID, end))...)
			}
			pieces = append(pieces, client.Piece{Offset: d.export.Bytes})
			must.Do(d.client.ConfirmProgress(t.Context(), d.export.ID, pieces[tc.confirmed].Offset))
			export, file := must.Get(d.client.Export(t.Context(), d.export.ID)), slices.Clone(d.want)
			var want error
			if tc.swapIn != none {
				p := pieces[tc.swapIn]
				rows := bytes.SplitAfterN(d.want[p.Offset:], []byte("\n"), 3)
				copy(file[p.Offset:], slices.Concat(rows[1], rows[0]))
				want = fmt.Errorf("the %d bytes at %d do not match their digest", p.Bytes, p.Offset)
			}
			if tc.ended {
				d.Expire(base.EndIdle)
			}

			checker := d.client.NewChecker(t.Context(), export)
			defer checker.Close()
			for chunk := range slices.Chunk(file, 777) {
				must.Get(checker.Write(chunk))
			}
			must.Equal(t, "the mismatch", fmt.Sprint(checker.Mismatch()), fmt.Sprint(want))
			if want == nil {
				must.Equal(t, "the bytes checked", checker.Checked(), export.Bytes-pieces[tc.firstChecked].Offset)
			}
		})
	}
}
