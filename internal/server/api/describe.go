package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	maxURLs = 16
	// usageTimeout is short because an export can be described without its figures.
	usageTimeout = 2 * time.Second
)

func (s *server) listExports(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	exports, err := s.exportsToList(c)
	if err != nil {
		return err
	}
	usage := s.usageIfAny(c, exports...)
	var list []client.Export
	for i := range exports {
		list = append(list, s.describeExport(c, &exports[i], usage))
	}
	return replyList(s, c, "exports", list)
}

func (s *server) getExport(c *call) error {
	if known, limit := c.view.Export(meta.ExportID(c.r.PathValue("id"))), preferredWait(c.r.Header); limit > 0 && known != nil && maySee(c.key, known) {
		ctx, cancel := context.WithTimeout(c.ctx(), limit)
		defer cancel()
		s.Exports.AwaitPrepared(ctx, known.ID)
	}
	e, err := s.ownExport(c)
	if err != nil {
		return err
	}
	return s.replyExport(c, http.StatusOK, &e)
}

func (s *server) replyExport(c *call, status int, e *meta.Export) error {
	return c.reply(status, s.describeInFull(c, e, s.usageIfAny(c, *e)))
}

// describeInFull adds what lists leave out.
func (s *server) describeInFull(c *call, e *meta.Export, usage *meta.Usage) client.Export {
	described := s.describeExport(c, e, usage)
	if e.Ended != "" {
		return described
	}
	described.S3 = s.s3Access(c, e)
	described.Schema = schemaOf(c.view, e)
	if e.Sized() {
		described.SliceID = s.signer.SliceID(e)
	}
	if i := slices.IndexFunc(c.view.Keys, func(k meta.Key) bool { return k.ID == e.Owner }); i >= 0 {
		described.KeyRevision = c.view.Keys[i].Revision
	}
	if e.Recipe != nil {
		described.Where, described.Grant = e.Recipe.Asked.Where, grantShown(c, e)
	}
	return described
}

// usageIfAny returns the meta leader's figures for some exports, or nil if all have ended or it cannot give them in time.
func (s *server) usageIfAny(c *call, exports ...meta.Export) *meta.Usage {
	var ids []meta.ExportID
	for i := range exports {
		if exports[i].Ended == "" {
			ids = append(ids, exports[i].ID)
		}
	}
	if ids == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx(), usageTimeout)
	defer cancel()
	usage, err := s.Cluster.UsageOf(ctx, ids)
	if err != nil {
		return nil
	}
	return &usage
}

func (s *server) describeExport(c *call, e *meta.Export, usage *meta.Usage) client.Export {
	d := client.Export{
		ID: string(e.ID), Table: e.TableName, Format: e.FormatName(), Owner: e.OwnerName,
		Encoder: string(e.Encoder), State: stateOf(e), Reason: string(e.Ended),
		SnapshotTS: e.TS, SnapshotTime: snapshotTime(e.TakenAt), Snapshot: e.Snapshot, LateSeconds: lateSeconds(e.Late), ExpiresAt: e.ExpiresAt.UTC(),
		SHA256: e.SHA256, Verified: e.Verified, StorageBudgetBytes: e.Budget, ConfirmedBytes: e.Confirmed, SentBytes: e.Confirmed,
		Since: e.Since.Snapshot, SinceTS: e.Since.TS, Source: describePosition(e.Source),
	}
	if e.Sized() {
		d.Rows, d.Bytes, d.Checksum, d.URLs = e.Rows, e.Size.Bytes, checksumText(e.Size), s.downloadURLs(c, e)
		d.URL, d.Parts, d.TextBytes = d.URLs[0], e.Parts, e.TextBytes
	}
	if e.Ended != "" {
		return d
	}
	prepared := 0
	left := time.Until(e.ExpiresAt)
	if usage != nil {
		left = e.LeaseLeft(max(usage.Now, e.Created), usage.Walls)
		if i := slices.IndexFunc(usage.Exports, func(u meta.ExportUsage) bool { return u.ID == e.ID }); i >= 0 {
			u := usage.Exports[i]
			d.HeldBytes, d.SentBytes, d.BytesPerSecond = u.HeldBytes, e.SentBytes(u), u.Rate
			d.LimitedBy, prepared = string(u.LimitedBy), u.Prepared
		}
	}
	if c.byPartner() && e.Recipe != nil && !e.Recipe.Granted.IsZero() {
		d.HeldBytes = 0 // it counts other partners' rows too
	}
	if e.Preparing() {
		d.Progress = new(float64(prepared) / meta.AllPrepared)
	}
	d.LeaseLeftSeconds = max(left, 0).Round(time.Millisecond).Seconds()
	return d
}

func stateOf(e *meta.Export) string {
	switch {
	case e.Preparing():
		return "preparing"
	case e.Ended == "":
		return "active"
	case e.Ended == base.EndReleased:
		return "released"
	}
	return "expired"
}

func checksumText(size base.Size) string { return client.FormatChecksum(size.Checksum) }

// partnerURL returns the URL at which partners reach a node, or "" if the view does not have that node.
func partnerURL(v *meta.View, id base.NodeID) string {
	if n := v.Node(id); n != nil {
		return n.PartnerURL()
	}
	return ""
}
