package client

import (
	"context"
	"net/http"
	"net/url"
)

// LoadRequest asks for a hidden table, which will take a table's name once it has been filled.
type LoadRequest struct {
	Table string `json:"table"`
	// Definition is needed to create the table. Without it, the table must exist.
	Definition *Table `json:"definition,omitempty"`
	// Replace lets the load take the place of the table's rows. Without it, the table must not exist.
	Replace      bool     `json:"replace,omitempty"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"` // the default is 60
	// InsteadOf, if set, abandons a load of the same table, and begins afresh with the columns with which that one began.
	InsteadOf string `json:"instead_of,omitempty"`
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
}

func loadPath(id string) string { return "/v1/loads/" + url.PathEscape(id) }

// BeginLoad creates a hidden table, for [Client.SendParts] to fill. It is deleted unless [Client.RenewLoad] or [Client.FinishLoad] is called within each lease.
func (c *Client) BeginLoad(ctx context.Context, req LoadRequest) (Load, error) {
	return exchange[Load](ctx, c, call{method: http.MethodPost, path: "/v1/loads", effect: idempotent, admin: true}, req)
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
func (c *Client) FinishLoad(ctx context.Context, load Load) error {
	defer c.routes.Delete(load.Table)
	return c.send(ctx, call{method: http.MethodPost, path: loadPath(load.ID) + "/finish", effect: idempotent}, nil)
}

// AbandonLoad deletes a hidden table, if it is still there. It fails with [AlreadyExists] if the load has finished.
func (c *Client) AbandonLoad(ctx context.Context, id string) error {
	return c.send(ctx, call{method: http.MethodDelete, path: loadPath(id), effect: idempotent}, nil)
}
