package api

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"net/http"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
)

// partsAtOnce is how many parts are looked up together for a long list.
const partsAtOnce = 256

func (s *server) getPublicKey(c *call) error {
	key, err := s.Cluster.SigningKey(c.ctx())
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, client.PublicKeyAnswer{PublicKey: client.PublicKey(key.Public().(ed25519.PublicKey))})
}

func (s *server) getManifest(c *call) error {
	e, err := s.ownExport(c)
	if err != nil {
		return err
	}
	if !e.Encoder.IsParquet() {
		return base.Errorf(base.BadRequest, `only an export with "format": "parquet" has a manifest`)
	}
	query, err := c.query()
	if err != nil {
		return err
	}
	tables, err := hex.DecodeString(query.Get("tables_sha256"))
	if query.Has("tables_sha256") && (err != nil || len(tables) != sha256.Size) {
		return base.Errorf(base.BadRequest, "tables_sha256 must have 64 hexadecimal digits")
	}
	if e.Preparing() {
		return e.StillPreparing()
	}
	file, err := s.open(&e)
	if err != nil {
		return err
	}
	signed, err := s.signManifest(c, &e, file, hex.EncodeToString(tables))
	if err != nil {
		return err
	}
	return s.replyLong(c, e.Parts, func() any { return signed })
}

// signManifest gives the same bytes on every node, for as long as the export is active.
func (s *server) signManifest(c *call, e *meta.Export, file *export.File, tablesSHA256 string) (signed client.SignedManifest, _ error) {
	key, err := s.Cluster.SigningKey(c.ctx())
	if err != nil {
		return signed, err
	}
	d := s.describeExport(c, e, nil)
	d.Schema = schemaOf(c.view, e)
	if d.Schema == nil {
		return signed, base.Errorf(base.Unavailable, "this node does not know the export's table just now")
	}
	m := client.Manifest{
		ExportID: d.ID, Table: d.Table, Format: d.Format, Owner: d.Owner, SnapshotTS: d.SnapshotTS, SnapshotTime: d.SnapshotTime, Snapshot: d.Snapshot,
		LateSeconds: d.LateSeconds, Source: d.Source, Since: d.Since, SinceTS: d.SinceTS, TablesSHA256: tablesSHA256, Schema: d.Schema, Rows: d.Rows, Bytes: d.Bytes,
	}
	if e.Recipe != nil {
		m.Where = e.Recipe.Asked.Where
	}
	for p, err := range partsFrom(c.ctx(), e, file, 0) {
		if err != nil {
			return signed, err
		}
		m.Parts = append(m.Parts, client.ManifestPart{Name: e.PartName(p.Number), Rows: p.Totals.Rows, Bytes: p.Bytes, SHA256: hex.EncodeToString(p.SHA256[:])})
	}
	signed.Value, err = s.answers.Build(c.ctx(), func() ([]byte, error) {
		made, err := m.Sign(key)
		return made.Value, err
	})
	return signed, err
}

// partsFrom yields an active export's parts from one with some number on. It looks up few at first, since most callers want only one.
func partsFrom(ctx context.Context, e *meta.Export, file *export.File, number int) iter.Seq2[export.ListedPart, error] {
	return func(yield func(export.ListedPart, error) bool) {
		for most := 1; number < e.Parts; number, most = number+most, partsAtOnce {
			parts, err := file.Parts(ctx, number, most)
			if err == nil && len(parts) != min(most, e.Parts-number) {
				err = base.Errorf(base.Unavailable, "this node does not know all of the export's parts yet")
			}
			if err != nil {
				yield(export.ListedPart{}, err)
				return
			}
			for _, p := range parts {
				if !yield(p, nil) {
					return
				}
			}
		}
	}
}
