package api

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

var errNoPlan = base.Errorf(base.BadRequest, `a recovery may lose writes, so it needs the "plan" that a GET of this path gives`)

// Recoveries rebuilds lost ranges.
type Recoveries interface {
	// Recover describes a table's lost ranges. Given a plan, it first begins that, and reports whether this call did.
	Recover(ctx context.Context, table base.TableID, plan string) (report recovery.Report, began bool, err error)
}

func (s *server) planRecovery(c *call) error {
	t, err := s.table(c, c.r.PathValue("table"))
	if err != nil {
		return err
	}
	report, _, err := s.Cluster.Recover(c.ctx(), t.ID, "")
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, describeRecovery(t, report))
}

// agreedPlan reads the body of a request for a recovery.
func (s *server) agreedPlan(c *call) (string, error) {
	var req struct {
		Plan string `json:"plan"`
	}
	err := s.decode(c, &req)
	if err == nil && req.Plan == "" {
		err = errNoPlan
	}
	return req.Plan, err
}

func (s *server) beginRecovery(c *call) error {
	plan, err := s.agreedPlan(c)
	if err != nil {
		return err
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	name := c.r.PathValue("table")
	t, err := s.table(c, name)
	if err != nil {
		return err
	}
	end := func(_ bool, err error, _ ...any) error { return err }
	if !slices.ContainsFunc(c.view.Recoveries, func(r meta.Recovery) bool { return r.Plan == plan }) { // otherwise it only asks for news
		end = s.beginChange(c, "ranges recovered", "table", name, "plan", plan)
	}
	report, began, err := s.Cluster.Recover(c.ctx(), t.ID, plan)
	if end(began, err) != nil {
		return err
	}
	status := http.StatusOK
	if slices.ContainsFunc(report.Begun, func(r meta.Recovery) bool { return r.Plan == plan && !r.Done }) {
		status = http.StatusAccepted
	}
	return c.reply(status, describeRecovery(t, report))
}

func describeRecovery(t *meta.OpenTable, report recovery.Report) client.Recovery {
	key := func(k base.Key) json.RawMessage {
		if k == "" || k == base.TableSpan(k.Table()).Start { // a table ends at the next one's start
			return nil
		}
		text, _ := t.Schema.AppendKeyJSON(nil, k.PrimaryKey()) // it is that of a row, or one at which the table was split
		return text
	}
	span := func(s base.Span) client.KeySpan { return client.KeySpan{From: key(s.Start), Before: key(s.End)} }
	accounts := report.Accounts
	describe := func(r meta.Recovery) client.LostRange {
		a := meta.Account{Partial: true} // an earlier release gives none
		if len(accounts) > 0 {
			a, accounts = accounts[0], accounts[1:]
		}
		lost := client.LostRange{
			KeySpan: span(r.Range.Span), Sources: mapped(r.Sources, func(id base.NodeID) uint32 { return uint32(id) }),
			Empty: mapped(r.Loss.Empty, span), Unreadable: mapped(r.Loss.Unreadable, span), Plan: r.Plan, Done: r.Done,
			Replaced: r.Table() != t.ID,
			Torn: mapped(a.Torn, func(ts base.Timestamp) client.NamedTransaction {
				return client.NamedTransaction{TS: ts}
			}),
			Unconfirmed: mapped(a.Unconfirmed, func(u ranges.Unconfirmed) client.NamedTransaction {
				return client.NamedTransaction{TS: u.TS, FirstKey: key(u.Keys.First), LastKey: key(u.Keys.Last)}
			}),
		}
		if a.Partial {
			lost.TornAfter = new(a.After)
		}
		return lost
	}
	recovered := mapped(report.Begun, describe)
	return client.Recovery{
		Plan: report.Plan, Lost: mapped(report.Lost, describe), Recovered: recovered,
		EndsExports: mapped(report.Exports, func(id meta.ExportID) string { return string(id) }), EndsSnapshots: append([]string{}, report.Snapshots...),
	}
}

func (s *server) planMetaRecovery(c *call) error {
	query, err := c.query("finished", "unfinished")
	if err != nil {
		return err
	}
	list := func(name string) []string {
		return strings.FieldsFunc(query.Get(name), func(r rune) bool { return r == ',' })
	}
	report, err := s.Cluster.RecoverMeta(c.ctx(), "", statedEnds(list("finished"), list("unfinished")))
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, describeMetaRecovery(report))
}

func statedEnds(finished, unfinished []string) (ends []meta.StatedEnd) {
	for _, load := range finished {
		ends = append(ends, meta.StatedEnd{Load: load, End: meta.LoadFinished})
	}
	for _, load := range unfinished {
		ends = append(ends, meta.StatedEnd{Load: load, End: meta.LoadUnfinished})
	}
	return ends
}

func (s *server) recoverMeta(c *call) error {
	var req struct {
		Plan       string   `json:"plan"`
		Finished   []string `json:"finished"`
		Unfinished []string `json:"unfinished"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if req.Plan == "" {
		return errNoPlan
	}
	end := s.beginChange(c, "meta group recovered", "plan", req.Plan)
	report, err := s.Cluster.RecoverMeta(c.ctx(), req.Plan, statedEnds(req.Finished, req.Unfinished))
	if end(report.Done, err) != nil {
		return err
	}
	return c.reply(http.StatusOK, describeMetaRecovery(report))
}

func describeMetaRecovery(r recovery.GroupReport) client.MetaRecovery {
	return client.MetaRecovery{
		Plan: r.Plan, Done: r.Done, Source: uint32(r.Source), Gone: mapped(r.Gone, func(id base.NodeID) uint32 { return uint32(id) }),
		Keys:   mapped(r.Keys, func(k meta.Key) client.KeptKey { return client.KeptKey{Name: k.Name, Role: string(k.Role)} }),
		Tables: append([]string{}, r.Tables...),
		TableChanges: mapped(r.Fates, func(f meta.TableFate) client.TableFate {
			return client.TableFate{Table: f.Name, Change: string(f.Fate)}
		}),
		Loads: mapped(r.Loads, func(l meta.OpenLoad) client.OpenLoad {
			return client.OpenLoad{ID: l.ID, Table: l.Table, Restore: string(l.Restore), Used: l.Used, End: string(l.End)}
		}),
		InDoubt: mapped(r.InDoubt, func(d recovery.InDoubt) client.PreparedWrites {
			return client.PreparedWrites{Transaction: d.Name(), Table: d.Table, FirstKey: d.First, LastKey: d.Last}
		}),
		EndsExports: mapped(r.Exports, func(id meta.ExportID) string { return string(id) }), EndsSnapshots: append([]string{}, r.Snapshots...),
	}
}

// mapped never returns nil, which would be encoded as null.
func mapped[T, U any](items []T, f func(T) U) []U {
	all := make([]U, len(items))
	for i, item := range items {
		all[i] = f(item)
	}
	return all
}
