package api

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

const (
	maxReasonBytes  = 4 << 10
	maxSourceTables = 4096
	// maxStepBytes has room for a note in which every byte is escaped.
	maxStepBytes = maxControlBytes + 6*meta.MaxNoteBytes
)

// withSources has a handler wait for a cluster version that has sources.
func (s *server) withSources(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if c.view.ClusterVersion < meta.SourcesSince {
			if err := s.refresh(c); err != nil {
				return err
			}
		}
		if c.view.ClusterVersion < meta.SourcesSince {
			return base.Errorf(base.BadRequest, "sources need cluster version %d: run 'tidemark upgrade finish'", meta.SourcesSince)
		}
		return handle(c)
	}
}

func (s *server) openSource(c *call) error {
	var req client.SourceRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if err := input.CheckName("source", req.Name); err != nil {
		return err
	}
	open := meta.OpenSource{Name: req.Name, Adopt: req.Adopt}
	var err error
	if open.Tables, err = tablesOfSource(req.Tables); err != nil {
		return err
	}
	if open.Lease, err = input.Seconds("lease_s", req.LeaseSeconds, defaultLease); err != nil {
		return err
	}
	origin := c.origin(open.Name, open.Tables, open.Adopt, open.Lease)
	id := sha256.Sum256(origin.ID) // so a repeat is the same follower
	open.Follower = hex.EncodeToString(id[:12])
	end := s.beginChange(c, "source followed", "source", open.Name, "tables", open.Tables, "adopt", open.Adopt)
	created, err := s.Cluster.OpenSource(c.ctx(), origin, open)
	if end(true, err) != nil {
		return err
	}
	report, err := s.source(c, meta.SourceQuery{Name: open.Name, Note: true})
	if err != nil {
		return base.Errorf(base.OutcomeUnknown, "the source has its new follower, but could not be read: %v", err)
	}
	return c.reply(createdOrOK(created), client.FollowerGrant{Follower: open.Follower, Source: describeSource(report)})
}

func tablesOfSource(names []string) ([]string, error) {
	if len(names) > maxSourceTables {
		return nil, base.Errorf(base.TooLarge, "a source takes at most %d tables, not %d", maxSourceTables, len(names))
	}
	for _, name := range names {
		if err := input.CheckName("table", name); err != nil {
			return nil, err
		}
	}
	return distinct(names), nil
}

func (s *server) takeStep(c *call) error {
	var req client.FollowerStep
	if err := s.decodeUpTo(c, maxStepBytes, &req); err != nil {
		return err
	}
	step, err := stepOf(c.r.PathValue("name"), req)
	if err != nil {
		return err
	}
	end := func(_ bool, err error, _ ...any) error { return err }
	if what, audited := auditedSteps[step.Action]; audited {
		end = s.beginChange(c, what, "source", step.Source, "tables", step.Tables, "reason", step.Text)
	}
	report, err := s.Cluster.Step(c.ctx(), step)
	if end(true, err, "lsn", report.Following.Position.LSN.String()) != nil {
		return err
	}
	return c.reply(http.StatusOK, describeSource(report))
}

// auditedSteps are those that change who may use a table, or that end its instants.
var auditedSteps = map[meta.Action]string{meta.Tables: "source's tables changed", meta.Restart: "source's copy begun", meta.Stop: "source stopped", meta.Release: "source released"}

func stepOf(source string, req client.FollowerStep) (step meta.Step, err error) {
	step = meta.Step{Source: source, Turn: base.Turn{Follower: req.Follower, Step: req.Step}, Action: meta.Action(req.Action), Serial: req.Serial}
	switch step.Action {
	case meta.Commit, meta.Split, meta.Leap:
		if req.Position != nil {
			step.Position = *req.Position
		}
		err = step.Position.Check()
	case meta.Note:
		step.Text = req.Text
		if len(req.Text) > meta.MaxNoteBytes {
			err = base.Errorf(base.TooLarge, "a note has at most %d bytes, not %d", meta.MaxNoteBytes, len(req.Text))
		}
	case meta.Stop:
		step.Text = strings.ToValidUTF8(req.Text[:min(len(req.Text), maxReasonBytes)], "")
	case meta.Tables:
		step.Adopt = req.Adopt
		step.Tables, err = tablesOfSource(req.Tables)
	case meta.Restart, meta.Resume, meta.Refresh, meta.Release:
	default:
		err = base.Errorf(base.BadRequest, `a follower's step has no "action" %.40q`, req.Action)
	}
	return step, err
}

func (s *server) listSources(c *call) error {
	var reports []meta.SourceReport
	if len(c.view.Sources) > 0 { // so the meta leader knows the question
		var err error
		if reports, err = s.Cluster.DescribeSources(c.ctx(), meta.SourceQuery{}); err != nil {
			return err
		}
	}
	return replyList(s, c, "sources", mapped(reports, describeSource))
}

func (s *server) getSource(c *call) error {
	report, err := s.source(c, meta.SourceQuery{Name: c.r.PathValue("name"), Note: c.key.Role == meta.Admin})
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, describeSource(report))
}

func (s *server) source(c *call, q meta.SourceQuery) (meta.SourceReport, error) {
	reports, err := s.Cluster.DescribeSources(c.ctx(), q)
	if err == nil && len(reports) == 0 {
		err = meta.ErrNoSource(q.Name)
	}
	if err != nil {
		return meta.SourceReport{}, err
	}
	return reports[0], nil
}

func (s *server) releaseSource(c *call) error {
	var req client.ReleaseRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	release := meta.ReleaseSource{Name: c.r.PathValue("name"), Force: req.Force || req.AsIs, AsIs: req.AsIs, Renew: req.Renew && !req.Force && !req.AsIs}
	var err error
	if release.Renew {
		err = s.Cluster.ReleaseSource(c.ctx(), nil, release)
	} else {
		end := s.beginChange(c, "source's release requested", "source", release.Name, "force", release.Force, "as_is", release.AsIs)
		err = end(true, s.Cluster.ReleaseSource(c.ctx(), c.origin(release.Name, release.Force, release.AsIs), release))
	}
	if err != nil {
		return err
	}
	report, err := s.source(c, meta.SourceQuery{Name: release.Name})
	if err != nil {
		return base.Errorf(base.OutcomeUnknown, "the request stands, but the source could not be read: %v", err)
	}
	if release.Force {
		s.audit(c, auditedSteps[meta.Release], "source", release.Name, "lsn", report.Following.Position.LSN.String(), "whole", !report.Following.Split)
	}
	return c.reply(http.StatusOK, client.SourceRelease{Released: report.Source.Released, Source: new(describeSource(report))})
}

func (s *server) deleteSource(c *call) error {
	return s.deleteNamed(c, "source deleted", "source", c.r.PathValue("name"), s.Cluster.DeleteSource)
}
