package api

import (
	"cmp"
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
	"github.com/quarrytide/tidemark/internal/server/input"
)

const (
	defaultLease = 8 * time.Hour
	defaultIdle  = 30 * time.Minute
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
	if e.Ended != "" && (!verified || e.Verified && (sum == "" || e.SHA256 != "")) { // there is no news
		return c.replyDone(nil)
	}
	err = s.Cluster.ReleaseExport(c.ctx(), e.ID, strings.ToLower(sum), verified)
	return c.replyDone(s.auditChange(c, true, err, "export deleted", "export", e.ID))
}
