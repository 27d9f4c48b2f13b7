package client_test

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestStretchesMakeTheirExportWhereverTheyAreCut(t *testing.T) {
	t.Parallel()
	d := newDownload(t, 6, 1000)
	edge := must.Get(d.client.Pieces(t.Context(), d.export.ID, 0))[1].Offset
	var got bytes.Buffer
	var from int64
	var checksum uint64
	for _, to := range []int64{0, 1, edge - 1, edge, edge + 1, d.export.Bytes - 1, d.export.Bytes} {
		var end client.Position
		options := client.DownloadOptions{Stretch: &client.Stretch{From: from, To: to}, OnPiece: func(p client.Position) error { end = p; return nil }}
		must.Do(d.client.Download(t.Context(), d.export, &got, options))
		from, checksum = to, checksum+end.Checksum
	}
	must.Equal(t, "the text", got.Bytes(), d.want)
	must.Equal(t, "the checksum", client.FormatChecksum(checksum), d.export.Checksum)
}
