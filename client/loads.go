package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/quarrytide/tidemark/internal/base"
)

// LoadRequest asks for a hidden table, which will take a table's name once it has been filled.
type LoadRequest struct {
	Table string `json:"table"`
	// Definition is needed to create the table. Without it, the table must exist.
	Definition *Table `json:"definition,omitempty"`
	// Replace lets the load take the place of the table's rows. Without it, the table must not exist.
	Replace      bool     `json:"replace,omitempty"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"` // the default is 60
	// InsteadOf, if set, abandons a load of the same table, and begins afresh with the columns with which that one began. Writes count from that one's beginning.
	InsteadOf string `json:"instead_of,omitempty"`
	// DiscardWrites lets a replacement finish although the table has been written to since it began. Those writes go with the old rows.
	DiscardWrites bool `json:"-"`
}

// Load describes a hidden table that is being filled.
type Load struct {
	ID           string  `json:"id"`
	Table        string  `json:"table"`
	Replace      bool    `json:"replace"`
	LeaseSeconds float64 `json:"lease_s"`
	Nodes        int     `json:"nodes"` // that can build its parts
	// Restore is the id of the [Restore] that the load is part of, if any.
	Restore string `json:"restore,omitempty"`
	// Protected says that it will not finish if that could discard a write. Written, in [Client.Loads], says that it now could.
	Protected bool `json:"protected,omitempty"`
	Written   bool `json:"written,omitempty"`
	// DiscardWrites is as in the request. Set it to finish a load that was refused with [TableWritten].
	DiscardWrites bool `json:"-"`
}

// errUnprotected follows an answer from a node of release 0.5, which replaces a table whatever it has taken meanwhile.
var errUnprotected = base.Errorf(TableWritten, "a node of an earlier release cannot tell whether a replacement would discard writes: "+
	"finish the cluster's upgrade, or stop the writers and pass --discard-writes (DiscardWrites)")

func discardQuery(discardWrites bool) string {
	if discardWrites {
		return "discard_writes=true"
	}
	return ""
}

func loadPath(id string) string { return "/v1/loads/" + url.PathEscape(id) }

// BeginLoad creates a hidden table, for [Client.SendParts] to fill. It is deleted unless [Client.RenewLoad] or [Client.FinishLoad] is called within each lease.
// A replacement needs [LoadRequest.DiscardWrites] before cluster version 6, and while a range of its table is down.
func (c *Client) BeginLoad(ctx context.Context, req LoadRequest) (Load, error) {
	load, err := exchange[Load](ctx, c, call{method: http.MethodPost, path: "/v1/loads", query: discardQuery(req.DiscardWrites), effect: idempotent, admin: true}, req)
	if err == nil && req.Replace && !req.DiscardWrites && !load.Protected {
		_ = c.AbandonLoad(ctx, load.ID) // otherwise its lease runs out
		return Load{}, errUnprotected
	}
	load.DiscardWrites = req.DiscardWrites
	return load, err
}

// Loads lists the loads that are under way.
func (c *Client) Loads(ctx context.Context) ([]Load, error) {
	list, err := get[struct{ Loads []Load }](ctx, c, "/v1/loads", "")
	return list.Loads, err
}

// RenewLoad starts a load's lease again. It fails with [NotFound] if the load has ended without finishing.
func (c *Client) RenewLoad(ctx context.Context, id string) error {
	return c.send(ctx, call{method: http.MethodPost, path: loadPath(id) + "/renew"}, nil)
}

// FinishLoad gives a hidden table its table's name, in one step. It fails with [ConditionFailed] while some keys are in no stored part.
// It is safe to repeat. It fails with [AlreadyExists] if a table that the load may not replace has taken the name.
// It fails with [TableWritten] if the table has been written to or replaced since the load began, unless [Load.DiscardWrites] is set. The load is then kept for at least an hour.
func (c *Client) FinishLoad(ctx context.Context, load Load) error {
	defer c.routes.Delete(load.Table)
	return c.send(ctx, call{method: http.MethodPost, path: loadPath(load.ID) + "/finish", query: discardQuery(load.DiscardWrites), effect: idempotent}, nil)
}

// AbandonLoad deletes a hidden table, if it is still there. It fails with [AlreadyExists] if the load has finished.
func (c *Client) AbandonLoad(ctx context.Context, id string) error {
	return c.send(ctx, call{method: http.MethodDelete, path: loadPath(id), effect: idempotent}, nil)
}
