package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/input"
)

const (
	defaultLease = 8 * time.Hour
	defaultIdle  = 30 * time.Minute
	maxURLs      = 16
	// usageTimeout is short because an export can be described without its figures.
	usageTimeout = 2 * time.Second
)

func (s *server) createExport(c *call) error {
	var req client.ExportRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	spec, err := s.vetExport(c, req)
	if err != nil {
		return err
	}
	exports, err := s.startExports(c, spec)
	if err != nil {
		return err
	}
	return s.replyExport(c, c.statusOfNew(exports), &exports[0])
}

func (s *server) vetExport(c *call, req client.ExportRequest) (meta.ExportSpec, error) {
	spec, err := exportSpec(req, c.key)
	if err == nil {
		_, err = s.table(c, spec.Table)
	}
	return spec, err
}

// startExports creates exports that share an instant.
func (s *server) startExports(c *call, specs ...meta.ExportSpec) ([]meta.Export, error) {
	// The repeat is identified by the specs and not by the body, so that it may encode the same request differently.
	var content []byte
	for _, spec := range specs {
		content = appendSlice(fmt.Appendf(content, "%q %s %q %d %d %d", spec.Table, spec.Encoder.FormatName(spec.Format), spec.Snapshot, spec.Lease, spec.Idle, spec.Budget), spec.Slice)
		if spec.Since != "" {
			content = fmt.Appendf(content, " since %q", spec.Since)
		}
	}
	repeat := c.change.repeat(c.key, content)
	for i := range specs {
		specs[i].Repeat, specs[i].Owner, specs[i].Async = repeat, c.key.ID, prefersAsync(c.r.Header)
	}
	exports, err := s.Cluster.CreateExports(c.ctx(), specs)
	if err != nil {
		for _, spec := range specs {
			err = s.auditChange(c, false, err, "export created", "table", spec.Table, "format", spec.Encoder.FormatName(spec.Format), "snapshot", spec.Snapshot)
		}
		return nil, err
	}
	if view, err := s.Cluster.View(); err == nil { // which has the columns of the new instant
		c.view = view
	}
	for _, e := range exports {
		details := []any{"export", e.ID, "table", e.TableName, "format", e.FormatName(), "snapshot_ts", e.TS.String(), "snapshot", e.Snapshot}
		if e.Recipe != nil {
			details = append(details, "slice", true, "asked", jsonText(describeGrant(meta.Grant{Table: e.TableName, Slice: e.Recipe.Asked})),
				"grant", jsonText(describeGrant(meta.Grant{Table: e.TableName, Slice: e.Recipe.Granted})))
		}
		if !e.Since.IsZero() {
			details = append(details, "since", e.Since.Snapshot)
		}
		if e.Sized() {
			details = append(details, "rows", e.Rows, "bytes", e.Size.Bytes)
		}
		s.audit(c, "export created", details...)
	}
	return exports, nil
}

// statusOfNew returns the status of an answer that has new exports, and says when to ask again if any is preparing.
func (c *call) statusOfNew(exports []meta.Export) int {
	if !slices.ContainsFunc(exports, func(e meta.Export) bool { return e.Preparing() }) {
		return http.StatusCreated
	}
	c.w.Header().Set("Retry-After", "1")
	return http.StatusAccepted
}

func exportSpec(req client.ExportRequest, key *meta.Key) (spec meta.ExportSpec, err error) {
	spec = meta.ExportSpec{Table: req.Table, Snapshot: req.Snapshot, Since: req.Since}
	if req.Table == "" {
		return spec, base.Errorf(base.BadRequest, `an export needs a "table"`)
	}
	if req.Since != "" && req.Snapshot == "" {
		return spec, base.Errorf(base.BadRequest, `"since" needs "snapshot", which names the later of the two snapshots`)
	}
	if spec.Format, spec.Encoder, err = base.ParseExportFormat(cmp.Or(req.Format, base.NDJSON.String())); err != nil {
		return spec, err
	}
	if spec.Slice, err = sliceOf(req.Columns, req.Where); err != nil {
		return spec, err
	}
	if spec.Lease, err = leaseFor(key, "lease_s", req.LeaseSeconds, defaultLease); err != nil {
		return spec, err
	}
	if spec.Idle, err = leaseFor(key, "idle_s", req.IdleSeconds, defaultIdle); err != nil {
		return spec, err
	}
	if budget := req.StorageBudgetBytes; budget != nil {
		if *budget < 0 {
			return spec, base.Errorf(base.BadRequest, "storage_budget_bytes must not be negative, but is %d", *budget)
		}
		spec.Budget = max(*budget, 1) // zero would mean no limit, and no row fits in one byte either
	}
	return spec, nil
}

// leaseFor converts an optional lease or idle limit. A key's limit shortens the default, and refuses a longer request.
func leaseFor(key *meta.Key, field string, given *float64, fallback time.Duration) (time.Duration, error) {
	longest := key.LongestLease()
	if longest == 0 {
		return input.Seconds(field, given, fallback)
	}
	if given != nil && *given > longest.Seconds() {
		return 0, base.Errorf(base.BadRequest, "%s is %s, but the key %q may ask for at most %s seconds (its max_lease_s)",
			field, humanize.Ftoa(*given), key.Name, humanize.Ftoa(longest.Seconds()))
	}
	return input.Seconds(field, given, min(fallback, longest))
}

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
	described.S3 = s.s3Access(c.view, e)
	if described.Schema = schemaOf(c.view, e); e.Recipe != nil {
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
		SnapshotTS: e.TS, SnapshotTime: snapshotTime(e.TakenAt), Snapshot: e.Snapshot, ExpiresAt: e.ExpiresAt.UTC(),
		SHA256: e.SHA256, StorageBudgetBytes: e.Budget, ConfirmedBytes: e.Confirmed, SentBytes: e.Confirmed,
		Since: e.Since.Snapshot, SinceTS: e.Since.TS,
	}
	if e.Sized() {
		d.Rows, d.Bytes, d.Checksum, d.URLs = e.Rows, e.Size.Bytes, checksumText(e.Size), s.downloadURLs(c.view, e)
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
		d.Progress = new(float64(prepared) / 100)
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

func (s *server) deleteExport(c *call) error {
	e, err := s.ownExport(c)
	if err != nil {
		return err
	}
	return s.release(c, &e)
}

var sha256Pattern = regexp.MustCompile(`^[[:xdigit:]]{64}$`)

// release ends an export. Only its own client can report a verified copy, and may do that after the end too.
func (s *server) release(c *call, e *meta.Export) error {
	query, err := c.query()
	if err != nil {
		return err
	}
	verified, err := flagIn(query, "verified")
	if err != nil {
		return err
	}
	sum := query.Get("sha256")
	if query.Has("sha256") && !sha256Pattern.MatchString(sum) {
		return base.Errorf(base.BadRequest, "sha256 must be 64 hexadecimal digits, not %.100q", sum)
	}
	verified = (verified || sum != "") && (c.key == nil || c.key.ID == e.Owner)
	if e.Ended != "" && (e.Verified || !verified) {
		return c.replyDone(nil)
	}
	err = s.Cluster.ReleaseExport(c.ctx(), e.ID, strings.ToLower(sum), verified)
	return c.replyDone(s.auditChange(c, true, err, "export deleted", "export", e.ID))
}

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
	e, err := s.ownExport(c)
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
	_, file, offset, err := s.openAtOffset(c)
	if err != nil {
		return err
	}
	pieces, err := file.Pieces(c.ctx(), offset)
	if err != nil {
		return err
	}
	list := make([]client.Piece, len(pieces))
	for i, p := range pieces {
		node := cmp.Or(p.Home.PartnerURL(), partnerURL(c.view, s.Cluster.Self()))
		list[i] = client.Piece{Offset: p.Offset, Bytes: p.Size.Bytes, Checksum: checksumText(p.Size), Node: node}
	}
	return replyList(s, c, "pieces", list)
}

// openAtOffset opens the export that the path names, and reads the parameter "offset".
func (s *server) openAtOffset(c *call) (e meta.Export, file *export.File, offset int64, err error) {
	query, err := c.query("offset")
	if err == nil {
		offset, err = input.CountIn(query, "offset", 0)
	}
	if err == nil {
		e, err = s.ownExport(c)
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
