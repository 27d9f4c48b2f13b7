package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

type (
	// LSN is a place in a source's log.
	LSN = base.LSN
	// LogPosition is a state of a source between two transactions. Neither its LSN nor its time may ever go back.
	LogPosition = base.Position
	// SourcePosition says which state of a source an export or a snapshot holds.
	SourcePosition = base.SourcePosition
)

// Source describes a database whose tables a [Follower] keeps in the cluster.
type Source struct {
	Name   string   `json:"name"`
	Tables []string `json:"tables"`
	State  string   `json:"state"` // copying, following or stopped
	// LSN and Time are the last position at which the tables were whole. LSN is zero until a copy is.
	LSN  LSN       `json:"lsn"`
	Time time.Time `json:"time,omitzero"`
	// LagSeconds is the age of Time, or of the copy that is under way.
	LagSeconds float64 `json:"lag_s"`
	// Split says that the tables are not whole now, and may have writes up to Reach. Pinned says that exports can be made meanwhile.
	Split  bool `json:"split,omitempty"`
	Pinned bool `json:"pinned,omitempty"`
	Reach  LSN  `json:"reach,omitzero"`
	// Due, unless it is zero, is the time of the next scheduled snapshot. The source cannot pass it until that is taken.
	Due time.Time `json:"due,omitzero"`
	// Releasing says that someone waits for the follower to catch up, and to call [Follower.Release].
	Releasing bool `json:"releasing,omitempty"`
	// ReleaseRequest numbers that request.
	ReleaseRequest uint64 `json:"release_request,omitempty"`
	// Released is only ever set by [Client.Source], since lists leave such a source out.
	Released bool `json:"released,omitempty"`
	// Reason is why it has stopped, if that is known.
	Reason string `json:"reason,omitempty"`
	// Note is what its followers keep for each other. Lists leave it out, and only an admin is given it.
	Note string `json:"note,omitempty"`
	ETag string `json:"etag"` // no other source will have it
}

// ReleaseRequest says how to release a source.
type ReleaseRequest struct {
	// Force does not wait for the follower, but the tables must be whole.
	Force bool `json:"force,omitempty"`
	// AsIs does not wait either, and takes the tables even with a part of a transaction or of a copy. It is for a source that is lost.
	AsIs bool `json:"as_is,omitempty"`
	// Renew only keeps a request standing, and begins none. [Client.ReleaseSource] sets it.
	Renew bool `json:"renew,omitempty"`
}

// SourceRelease is the answer to a [ReleaseRequest].
type SourceRelease struct {
	// Released says that the tables are ordinary ones. Either way, Source is where they stand.
	Released bool    `json:"released,omitempty"`
	Source   *Source `json:"source,omitempty"`
}

// releasePoll is far shorter than the time for which a request to release stands.
const releasePoll = 100 * time.Millisecond

func sourcePath(name string) string { return "/v1/sources/" + url.PathEscape(name) }

// Sources lists the sources.
func (c *Client) Sources(ctx context.Context) ([]Source, error) {
	list, err := get[struct{ Sources []Source }](ctx, c, "/v1/sources", "")
	return list.Sources, err
}

// Source describes one source.
func (c *Client) Source(ctx context.Context, name string) (Source, error) {
	return get[Source](ctx, c, sourcePath(name), "")
}

// ReleaseSource makes a source's tables ordinary ones, for good, and returns where they stand. It waits until the follower has caught up with
// all that had committed before the call. If ctx ends first, the request lapses within ten seconds.
func (c *Client) ReleaseSource(ctx context.Context, name string, req ReleaseRequest) (Source, error) {
	for {
		answer, err := exchange[SourceRelease](ctx, c, call{method: http.MethodPost, path: sourcePath(name) + "/release", effect: idempotent, admin: !req.Renew}, req)
		if err != nil {
			return Source{}, err
		}
		if answer.Released {
			return *answer.Source, nil
		}
		req.Renew = answer.Source.Releasing
		if wait.For(ctx, releasePoll) != nil {
			return *answer.Source, ended(ctx)
		}
	}
}

// DeleteSource deletes a source and its tables, and stops its follower. Of one that has been released, it only frees the name.
func (c *Client) DeleteSource(ctx context.Context, name string) error {
	return c.remove(ctx, sourcePath(name))
}

// DeleteSourceIfMatch is like [Client.DeleteTableIfMatch], for a source.
func (c *Client) DeleteSourceIfMatch(ctx context.Context, name, etag string) error {
	return c.removeIfMatch(ctx, sourcePath(name), etag)
}
