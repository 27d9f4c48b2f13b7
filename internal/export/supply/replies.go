package supply

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
)

// Reply is what a node says to a client that compares a piece with its earlier copy.
type Reply struct {
	Body   []byte
	Digest digest.Hash // of the piece
}

// Reply returns the reply to a question about a piece. One caller at a time calls produce, unless the cache has it.
//
// All partners on an instant ask for the same outlines, and those who also shared the last night's instant ask the same other questions.
// They may come hours apart, so a reply is kept as its piece is.
func (s *Supplier) Reply(ctx context.Context, about piece.Request, question []byte, produce func() (Reply, error)) (Reply, error) {
	sum, b := sha256.Sum256(question), new(piece.Buffer)
	defer b.Recycle()
	about.Question = [16]byte(sum[:])
	fill := func(ctx context.Context, req piece.Request, b *piece.Buffer) (*piece.Contents, error) {
		made, err := produce()
		if err != nil {
			return nil, err
		}
		b.Frames = b.Frames.Append(len(made.Body), func(dst []byte) []byte { return append(dst, made.Body...) })
		holds := piece.PlainContents(req.TS, int64(len(made.Body)))
		holds.Digest = made.Digest
		s.cache.Add(ctx, req, piece.Result{Holds: holds}, b, nil)
		return &holds, nil
	}
	got, err := s.cache.Obtain(ctx, fill, about, b, false)
	if err != nil {
		return Reply{}, err
	}
	body, _, _ := b.Frames.Cut()
	return Reply{slices.Clone(body), got.Holds.Digest}, nil
}
