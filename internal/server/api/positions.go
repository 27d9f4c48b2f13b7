package api

import (
	"cmp"
	"net/http"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/input"
)

func (s *server) confirmProgress(c *call) error {
	var req struct {
		Offset *int64 `json:"offset"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if req.Offset == nil || *req.Offset < 0 {
		return base.Errorf(base.BadRequest, `progress needs an "offset" that is not negative`)
	}
	e, err := s.ownOrSignedExport(c)
	if err != nil {
		return err
	}
	if e.Preparing() {
		return e.StillPreparing()
	} else if e.Ended != "" {
		return e.Refusal()
	}
	if err := input.CheckOffset(*req.Offset, e.Size.Bytes); err != nil {
		return err
	}
	return c.replyDone(s.Cluster.ConfirmExport(c.ctx(), e.ID, *req.Offset))
}

func (s *server) getToken(c *call) error {
	e, file, offset, err := s.openAtOffset(c)
	if err != nil {
		return err
	}
	at, err := file.PositionOf(c.ctx(), offset)
	if err != nil {
		return err
	}
	token := client.Token{Token: s.signer.Token(&e, at), SnapshotTS: e.TS, Offset: offset}
	if at.LastKey != nil {
		if token.LastKey, err = file.Table().AppendKeyJSON(nil, at.LastKey); err != nil {
			return err
		}
	}
	return c.reply(http.StatusOK, token)
}

func (s *server) listPieces(c *call) error {
	e, file, offset, err := s.openAtOffset(c)
	if err != nil {
		return err
	}
	pieces, err := file.Pieces(c.ctx(), offset)
	if err != nil {
		return err
	}
	list := make([]client.Piece, len(pieces))
	for i, p := range pieces {
		node := cmp.Or(p.Sender.PartnerURL(), partnerURL(c.view, s.Cluster.Self()))
		list[i] = client.Piece{Offset: p.Offset, Bytes: p.Size.Bytes, Checksum: checksumText(p.Size), Node: node}
	}
	c.key = cmp.Or(c.key, ownerOf(&e))
	return replyList(s, c, "pieces", list)
}

// ownOrSignedExport is for the calls that a download makes as it goes. The export's own URL allows those too.
func (s *server) ownOrSignedExport(c *call) (meta.Export, error) {
	if c.key != nil {
		return s.ownExport(c)
	}
	e, err := s.signedExport(c)
	if _, isPart := e.PartNumber(c.r.PathValue("name")); err == nil && isPart {
		err = base.Errorf(base.Forbidden, "a part's URL opens only that part: use the export's own url")
	}
	return e, err
}

// ownerOf returns a stand-in for an export's key, against which a long answer at its URL counts.
func ownerOf(e *meta.Export) *meta.Key {
	return &meta.Key{ID: e.Owner, Name: e.OwnerName, Role: meta.Partner}
}

// openAtOffset opens the export that the path names, and reads the parameter "offset".
func (s *server) openAtOffset(c *call) (e meta.Export, file *export.File, offset int64, err error) {
	query, err := c.query("offset")
	if err == nil {
		offset, err = input.CountIn(query, "offset", 0)
	}
	if err == nil {
		e, err = s.ownOrSignedExport(c)
	}
	if err == nil {
		err = onlyOfText(&e)
	}
	if err == nil {
		file, err = s.open(&e)
	}
	if err == nil {
		err = input.CheckOffset(offset, e.Size.Bytes)
	}
	return e, file, offset, err
}

// open returns the file of an export that [server.findExport] has just found.
func (s *server) open(e *meta.Export) (*export.File, error) {
	if err := e.Refusal(); err != nil {
		return nil, err
	}
	return s.Exports.Open(e.ID)
}
