package api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func (s *server) createExport(c *call) error {
	var req client.ExportRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	asked, err := readExport(req, c.key)
	if err != nil {
		return err
	}
	exports, err := s.startExports(c, []askedExport{asked}, func(_ int, err error) error { return err })
	if err != nil {
		return err
	}
	return s.replyExport(c, c.statusOfNew(exports), &exports[0])
}

// startExports is [server.findOrCreateExports] with its audit lines. The exports share an instant.
func (s *server) startExports(c *call, asked []askedExport, about func(int, error) error) ([]meta.Export, error) {
	exports, err := s.findOrCreateExports(c, asked, about)
	if err != nil {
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
		s.auditExport(c, e.Snapshot, "export created", details...)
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
	return c.replyDone(s.auditChange(c, !e.IsBackupsOwn(), err, "export deleted", "export", e.ID))
}
