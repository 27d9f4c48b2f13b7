package node

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	metaTime  = 10 * time.Second
	claimTime = 25 * time.Second
)

func (n *Node) askMeta(ctx context.Context, req *control.Request) (control.Response, error) {
	limit := metaTime
	if req.Claim != nil {
		limit = claimTime
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return n.meta.Call(ctx, req)
}

// change asks for a change to the catalog, and has this node see it before the user is answered.
func (n *Node) change(ctx context.Context, req *control.Request) (meta.Result, error) {
	resp, err := n.askMeta(ctx, req)
	if err != nil {
		return resp.Result, err
	}
	_, _ = n.directory.Refresh(ctx) // the change stands even if this fails
	if resp.WaitingFor != nil {
		return resp.Result, &base.PendingError{WaitingFor: resp.WaitingFor}
	}
	return resp.Result, nil
}

func (n *Node) command(ctx context.Context, c meta.Command) error {
	_, err := n.change(ctx, &control.Request{Command: &c})
	return err
}

// CreateExports implements [api.Cluster]. The ids follow from the request, so a repeat finds the same exports.
func (n *Node) CreateExports(ctx context.Context, specs []meta.ExportSpec) ([]meta.Export, error) {
	for i := range specs {
		spec := &specs[i]
		if spec.Repeat == "" {
			spec.Repeat = rand.Text()
		}
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %q %d %q %q", n.folder.Identity().Cluster, spec.Owner, spec.Table, spec.Format, spec.Snapshot, spec.Repeat))
		var random [8]byte
		rand.Read(random[:])
		spec.ID, spec.Via = meta.NewExportID(digest[:], random[:]), n.directory.Self()
	}
	result, err := n.change(ctx, &control.Request{Claim: &meta.Claim{Export: &specs[0], With: specs[1:], WallTime: n.Clock.Wall()}})
	if err != nil {
		return nil, err
	}
	return result.Exports(), nil
}

// LookupExport implements [api.Cluster].
func (n *Node) LookupExport(ctx context.Context, id meta.ExportID) (meta.Export, error) {
	e, revoked, err := n.meta.LookupExport(ctx, id)
	if err != nil {
		return e, err
	}
	return e, n.directory.CatchUpTo(ctx, revoked)
}

// ReleaseExport implements [api.Cluster].
func (n *Node) ReleaseExport(ctx context.Context, id meta.ExportID, sha256 string, verified bool) error {
	return n.command(ctx, meta.Command{EndExport: &meta.EndExport{ID: id, Reason: base.EndReleased, SHA256: sha256, Verified: verified}})
}

// Deliveries implements [api.Cluster].
func (n *Node) Deliveries(ctx context.Context, q meta.DeliveryQuery) (meta.DeliveryPage, error) {
	resp, err := n.askMeta(ctx, &control.Request{Deliveries: &q})
	if err != nil {
		return meta.DeliveryPage{}, err
	}
	return *resp.Deliveries, nil
}

// ConfirmExport implements [api.Cluster].
func (n *Node) ConfirmExport(ctx context.Context, id meta.ExportID, offset int64) error {
	return n.command(ctx, meta.Command{Confirm: &meta.Confirm{ID: id, Offset: offset}})
}

// CreateSnapshot implements [api.Cluster].
func (n *Node) CreateSnapshot(ctx context.Context, o *meta.Origin, name string, tables []string, lease time.Duration) (meta.Snapshot, bool, error) {
	spec := &meta.SnapshotSpec{Name: name, Tables: tables, Lease: lease, Origin: o}
	result, err := n.change(ctx, &control.Request{Claim: &meta.Claim{Snapshot: spec, WallTime: n.Clock.Wall()}})
	if err != nil {
		return meta.Snapshot{}, false, err
	}
	return *result.Snapshot, result.Created, nil
}

// DeleteSnapshot implements [api.Cluster].
func (n *Node) DeleteSnapshot(ctx context.Context, o *meta.Origin, name string) error {
	return n.command(ctx, meta.Command{Origin: o, DeleteSnapshot: name})
}

// CreateSchedule implements [api.Cluster].
func (n *Node) CreateSchedule(ctx context.Context, o *meta.Origin, s meta.Schedule) (meta.Schedule, bool, error) {
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, CreateSchedule: &s}})
	if err != nil {
		return meta.Schedule{}, false, err
	}
	return *result.Schedule, result.Created, nil
}

// DeleteSchedule implements [api.Cluster].
func (n *Node) DeleteSchedule(ctx context.Context, o *meta.Origin, name string) error {
	return n.command(ctx, meta.Command{Origin: o, DeleteSchedule: name})
}

// CreateTable implements [api.Cluster].
func (n *Node) CreateTable(ctx context.Context, o *meta.Origin, def schema.Definition) (bool, error) {
	table, err := schema.Compile(def)
	if err != nil {
		return false, err
	}
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, CreateTable: &meta.CreateTable{Definition: table.Definition()}}})
	return result.Created, err
}

// AlterTable implements [api.Cluster].
func (n *Node) AlterTable(ctx context.Context, o *meta.Origin, change meta.AlterTable) error {
	return n.command(ctx, meta.Command{Origin: o, AlterTable: &change})
}

// DeleteTable implements [api.Cluster].
func (n *Node) DeleteTable(ctx context.Context, o *meta.Origin, name string) error {
	return n.command(ctx, meta.Command{Origin: o, DeleteTable: name, CloseFirst: true})
}

// CreateKey implements [api.Cluster].
func (n *Node) CreateKey(ctx context.Context, o *meta.Origin, key meta.Key) error {
	return n.command(ctx, meta.Command{Origin: o, CreateKey: &key})
}

// DeleteKey implements [api.Cluster].
func (n *Node) DeleteKey(ctx context.Context, o *meta.Origin, name string) error {
	return n.command(ctx, meta.Command{Origin: o, DeleteKey: name})
}

// RemoveNode implements [api.Cluster].
func (n *Node) RemoveNode(ctx context.Context, o *meta.Origin, id base.NodeID) error {
	if id == 0 {
		return base.Errorf(base.NotFound, "there is no node 0")
	}
	return n.command(ctx, meta.Command{Origin: o, Drain: id})
}

// Usage implements [api.Cluster].
func (n *Node) Usage(ctx context.Context) (meta.Usage, error) {
	return n.askUsage(ctx, &control.Request{Usage: true})
}

// UsageOf implements [api.Cluster].
func (n *Node) UsageOf(ctx context.Context, ids []meta.ExportID) (meta.Usage, error) {
	return n.askUsage(ctx, &control.Request{UsageOf: ids})
}

func (n *Node) askUsage(ctx context.Context, req *control.Request) (meta.Usage, error) {
	resp, err := n.askMeta(ctx, req)
	if err != nil {
		return meta.Usage{}, err
	}
	return *resp.Usage, nil
}

// Sections implements [export.Source].
func (n *Node) Sections(ctx context.Context, at layout.Instant) (all []base.Extent, _ error) {
	for len(all) == 0 || all[len(all)-1].Span.End != base.TableSpan(at.Table).End {
		resp, err := n.askMeta(ctx, &control.Request{Sections: &control.SectionsOf{TS: at.TS, Table: at.Table, Recipe: at.Recipe, Skip: len(all)}})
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
func (n *Node) Parts(ctx context.Context, q meta.PartsQuery) (meta.Parts, error) {
	resp, err := n.askMeta(ctx, &control.Request{Parts: &q})
	return resp.Parts, err
}

// ReportParts implements [export.Source].
func (n *Node) ReportParts(ctx context.Context, r *meta.PartsReport) error {
	return n.command(ctx, meta.Command{Parts: r})
}

// ReportMeasurement implements [export.Source].
func (n *Node) ReportMeasurement(ctx context.Context, m *meta.Measurement) error {
	return n.command(ctx, meta.Command{Measurement: m})
}
