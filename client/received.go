package client

// Received is a piece that [Client.Receive] has checked.
type Received struct {
	// Text is a run of whole rows.
	Text []byte
	// Zstd, unless it is nil, is whole zstd frames that hold Text. See [DownloadOptions.Zstd].
	Zstd []byte
	// End is the position after the piece.
	End Position

	text, zstd *[]byte
}

// Release lets the piece's memory be used for another. Text and Zstd must not be used afterwards.
func (r *Received) Release() {
	if r.text != nil {
		pieceBuffers.put(r.text)
	}
	if r.zstd != nil {
		wireBuffers.put(r.zstd)
	}
	*r = Received{End: r.End}
}

// received hands over the piece, which begins at a position.
func (f *fetch) received(at Position) *Received {
	r := &Received{Text: *f.data, End: Position{f.end(), at.Checksum + f.checksum}, text: f.data, zstd: f.frames}
	if f.frames != nil {
		r.Zstd = *f.frames
	}
	return r
}
