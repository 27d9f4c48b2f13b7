package catalog

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
)

// CreateExports implements [api.Cluster]. The ids follow from the request, so a repeat finds the same exports.
func (c *Client) CreateExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error) {
	for i := range specs {
		spec := &specs[i]
		if spec.Repeat == "" {
			spec.Repeat = rand.Text()
		}
		spec.ID, spec.Via = c.proposeID(spec), c.cfg.Directory.Self()
	}
	return c.claimExports(ctx, specs)
}

// FindExports implements [api.Cluster]. Its claim names no table, and so is refused unless it is a repeat.
func (c *Client) FindExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error) {
	bare := make([]meta.ExportSpec, len(specs))
	for i := range specs {
		bare[i].ID = c.proposeID(&specs[i])
	}
	exports, err := c.claimExports(ctx, bare)
	if base.CodeOf(err) == base.TableNotFound {
		return nil, nil
	}
	return exports, err
}

func (c *Client) proposeID(spec *meta.ExportSpec) meta.ExportID {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %q %d %q %q", c.cfg.Folder.Identity().Cluster, spec.Owner, spec.Table, spec.Format, spec.Snapshot, spec.Repeat))
	var random [8]byte
	rand.Read(random[:])
	return meta.NewExportID(digest[:], random[:])
}

func (c *Client) claimExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error) {
	result, err := c.change(ctx, &control.Request{Claim: &meta.Claim{Export: &specs[0], With: specs[1:], WallTime: c.cfg.Clock.Wall()}})
	if err != nil {
		return nil, err
	}
	return result.Exports(), nil
}

// LookupExport implements [api.Cluster].
func (c *Client) LookupExport(ctx context.Context, id meta.ExportID, purpose meta.Purpose) (meta.Export, error) {
	e, revoked, err := c.cfg.Meta.LookupExport(ctx, id, purpose)
	if err != nil {
		return e, err
	}
	return e, c.cfg.Directory.CatchUpTo(ctx, revoked)
}

// ReleaseExport implements [api.Cluster].
func (c *Client) ReleaseExport(ctx context.Context, id meta.ExportID, sha256 string, verified bool) error {
	return c.command(ctx, meta.Command{EndExport: &meta.EndExport{ID: id, Reason: base.EndReleased, SHA256: sha256, Verified: verified}})
}

// Deliveries implements [api.Cluster].
func (c *Client) Deliveries(ctx context.Context, q meta.DeliveryQuery) (meta.DeliveryPage, error) {
	resp, err := c.Ask(ctx, &control.Request{Deliveries: &q})
	if err != nil {
		return meta.DeliveryPage{}, err
	}
	return *resp.Deliveries, nil
}

// ConfirmExport implements [api.Cluster].
func (c *Client) ConfirmExport(ctx context.Context, id meta.ExportID, offset int64) error {
	return c.command(ctx, meta.Command{Confirm: &meta.Confirm{ID: id, Offset: offset}})
}

// UsageOf implements [api.Cluster].
func (c *Client) UsageOf(ctx context.Context, ids []meta.ExportID) (meta.Usage, error) {
	return c.askUsage(ctx, &control.Request{UsageOf: ids})
}

// Sections implements [export.Source].
func (c *Client) Sections(ctx context.Context, at layout.Instant) (all []base.Extent, _ error) {
	for len(all) == 0 || all[len(all)-1].Span.End != base.TableSpan(at.Table).End {
		resp, err := c.Ask(ctx, &control.Request{Sections: &control.SectionsOf{TS: at.TS, Table: at.Table, Recipe: at.Recipe, Skip: len(all)}})
		if err != nil {
			return nil, err
		}
		if len(resp.Sections) == 0 {
			return nil, base.Errorf(base.Unavailable, "the instant %s is no longer pinned", at.TS)
		}
		all = append(all, resp.Sections...)
	}
	return all, nil
}

// Parts implements [export.Source].
func (c *Client) Parts(ctx context.Context, q meta.PartsQuery) (meta.Parts, error) {
	resp, err := c.Ask(ctx, &control.Request{Parts: &q})
	return resp.Parts, err
}

// ReportParts implements [export.Source].
func (c *Client) ReportParts(ctx context.Context, r *meta.PartsReport) error {
	return c.command(ctx, meta.Command{Parts: r})
}

// ReportMeasurement implements [export.Source].
func (c *Client) ReportMeasurement(ctx context.Context, m *meta.Measurement) error {
	return c.command(ctx, meta.Command{Measurement: m})
}
