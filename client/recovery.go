package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
)

// Recovery says which of a table's ranges are lost, and which have been recovered.
type Recovery struct {
	// Plan names what Lost says, for [Client.Recover]. It is empty if no range is lost.
	Plan string      `json:"plan,omitempty"`
	Lost []LostRange `json:"lost"`
	// These end with the reason "recovered" when the plan begins, since their instants need the lost ranges.
	EndsExports   []string `json:"ends_exports"`
	EndsSnapshots []string `json:"ends_snapshots"`
	// Recovered has the ranges of all plans that have begun, the oldest first.
	Recovered []LostRange `json:"recovered"`
}

// KeySpan is the keys from one up to, but not including, another. Each is a JSON object, or nil at an end of the table.
type KeySpan struct {
	From   json.RawMessage `json:"from,omitempty"`
	Before json.RawMessage `json:"before,omitempty"`
}

// LostRange is some keys whose last writes may be lost.
type LostRange struct {
	KeySpan
	// Replaced says that the range has rows which a load has replaced. It is needed only for the outcomes of their transactions.
	Replaced bool `json:"replaced,omitempty"`
	// Sources are the nodes whose replicas it is rebuilt from, the best first.
	Sources []uint32 `json:"sources"`
	// Empty has the keys of which no replica is left.
	Empty []KeySpan `json:"empty"`
	// Unreadable has the keys that a bad block hides in the best replica. Any row there may be missing or out of date.
	Unreadable []KeySpan `json:"unreadable"`

	// Torn has the committed transactions that may lose their writes to these keys, and keep those to others.
	Torn []NamedTransaction `json:"torn"`
	// TornAfter is nil if Torn is complete. Otherwise any transaction that wrote to these keys with a later timestamp may be torn too.
	TornAfter *Timestamp `json:"torn_after,omitempty,string"`
	// Unconfirmed has the transactions that are kept, whole, although nobody can tell whether they had committed.
	Unconfirmed []NamedTransaction `json:"unconfirmed"`

	// These are set once its plan has begun. Done says that it serves again.
	Plan string `json:"plan,omitempty"`
	Done bool   `json:"done"`
}

// NamedTransaction is a transaction that a recovery cannot vouch for.
type NamedTransaction struct {
	// TS is its commit timestamp, and so the version of the rows that it wrote.
	TS Timestamp `json:"ts,string"`
	// FirstKey and LastKey bound the keys that it wrote. Only the first hundred unconfirmed transactions of a range have them.
	FirstKey json.RawMessage `json:"first_key,omitempty"`
	LastKey  json.RawMessage `json:"last_key,omitempty"`
}

func recoveryPath(table string) string { return tablePath(table) + "/recovery" }

// PlanRecovery finds the ranges of a table that are lost for good, and changes nothing. It fails with [InUse] while
// a node that may have a replica is down, and has been neither given up nor silent for as long as the nodes' --dead-after.
func (c *Client) PlanRecovery(ctx context.Context, table string) (Recovery, error) {
	return get[Recovery](ctx, c, recoveryPath(table), "")
}

// Recover begins a plan, which the cluster then finishes by itself. Repeat the call to see how far it has come.
// It fails with [Conflict], and changes nothing, if more or less is lost by now than the plan says.
func (c *Client) Recover(ctx context.Context, table, plan string) (Recovery, error) {
	defer c.routes.Delete(table)
	return exchange[Recovery](ctx, c, call{method: http.MethodPost, path: recoveryPath(table), effect: idempotent, admin: true}, map[string]string{"plan": plan})
}

// MetaRecovery says what a recovery of the meta group does.
type MetaRecovery struct {
	// Plan names the rest, for [Client.RecoverMeta]. It is empty if the group has its majority.
	Plan string `json:"plan,omitempty"`
	Done bool   `json:"done"`
	// Source is the node whose replica the group goes on from. The nodes in Gone are given up.
	Source uint32   `json:"source,omitempty"`
	Gone   []uint32 `json:"gone"`
	// Keys has every API key that will work. One may have been deleted, rotated or limited since any running node last heard.
	Keys         []KeptKey   `json:"keys"`
	Tables       []string    `json:"tables"`
	TableChanges []TableFate `json:"table_changes"`
	// Loads has those whose end no running node knows. The plan counts each as unfinished, and is refused, until it is named in the [LoadEnds].
	Loads []OpenLoad `json:"loads,omitempty"`
	// InDoubt has the transactions that were under way, and may be torn.
	InDoubt       []PreparedWrites `json:"in_doubt"`
	EndsExports   []string         `json:"ends_exports"`
	EndsSnapshots []string         `json:"ends_snapshots"`
}

// OpenLoad is a load, or a table's creation, that may or may not have finished when the meta group was lost.
type OpenLoad struct {
	ID      string `json:"id"`
	Table   string `json:"table"`
	Restore string `json:"restore,omitempty"`
	// Used says that it has been written, pinned or altered, and so had finished. False says nothing.
	Used bool `json:"used"`
	// End is "finished" or "unfinished", once the operator has said which.
	End string `json:"end,omitempty"`
}

// LoadEnds is the operator's word on a plan's loads. Each is named by its id, by its table if that has no other, or by its restore.
type LoadEnds struct {
	Finished   []string `json:"finished,omitempty"`
	Unfinished []string `json:"unfinished,omitempty"`
}

func joinEnds(ends []LoadEnds) (all LoadEnds) {
	for _, e := range ends {
		all.Finished, all.Unfinished = append(all.Finished, e.Finished...), append(all.Unfinished, e.Unfinished...)
	}
	return all
}

// KeptKey is an API key that outlasts a recovery of the meta group.
type KeptKey struct {
	Name string `json:"name"`
	Role string `json:"role"`
}

// TableFate is a table whose replicas show the catalog to be out of date.
type TableFate struct {
	Table string `json:"table"`
	// Change is "deleted", "found", "altered", "unaltered" for a change of columns that may not have committed and is left out, or "set_aside" for rows that are kept under a new name.
	Change string `json:"change"`
}

// PreparedWrites is one range's part of a transaction.
type PreparedWrites struct {
	Transaction string          `json:"transaction"`
	Table       string          `json:"table"`
	FirstKey    json.RawMessage `json:"first_key"`
	LastKey     json.RawMessage `json:"last_key"`
}

const metaRecoveryPath = "/v1/recovery"

// PlanMetaRecovery finds out whether the meta group has lost its majority for good, and changes nothing. The client's key must then
// be a [SecretProof]. It fails with [InUse] while a member is down, and has not been given up.
func (c *Client) PlanMetaRecovery(ctx context.Context, ends ...LoadEnds) (MetaRecovery, error) {
	all, query := joinEnds(ends), url.Values{}
	for name, loads := range map[string][]string{"finished": all.Finished, "unfinished": all.Unfinished} {
		if len(loads) > 0 {
			query.Set(name, strings.Join(loads, ","))
		}
	}
	return exchange[MetaRecovery](ctx, c, call{method: http.MethodGet, path: metaRecoveryPath, query: query.Encode(), rescue: true}, nil)
}

// RecoverMeta carries out a plan, and takes the same ends. It fails with [Conflict], and changes nothing, if that no longer holds. A repeat gets an answer without a plan.
func (c *Client) RecoverMeta(ctx context.Context, plan string, ends ...LoadEnds) (MetaRecovery, error) {
	body := struct {
		Plan string `json:"plan"`
		LoadEnds
	}{plan, joinEnds(ends)}
	return exchange[MetaRecovery](ctx, c, call{method: http.MethodPost, path: metaRecoveryPath, effect: idempotent, rescue: true}, body)
}
