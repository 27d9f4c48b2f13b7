package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// KeyChange has the settings of an API key that are to change. A list that is not nil replaces the key's own, and a table that it names leaves the other list.
type KeyChange struct {
	Tables          []string `json:"tables,omitzero"`
	Grants          []Grant  `json:"grants,omitzero"`
	MaxExports      *int     `json:"max_exports,omitempty"` // zero for the default
	MaxLeaseSeconds *float64 `json:"max_lease_s,omitempty"`
	ExpiresAt       Expiry   `json:"expires_at,omitzero"`
	// Widen lets the change show more rows or columns of a table than the key's grant on it does. Without it, such a change fails with [BadRequest].
	// [Client.ChangeKey] needs it too, once the key has been changed, for a further table, or for a looser limit that comes with a list.
	Widen bool `json:"widen,omitzero"`
}

// Expiry is a key's new expiry: either At a time, or Never. The zero value changes nothing.
type Expiry struct {
	At    time.Time
	Never bool
}

// MarshalJSON writes a time, or null for never.
func (e Expiry) MarshalJSON() ([]byte, error) {
	if e.Never {
		return []byte("null"), nil
	}
	return e.At.MarshalJSON()
}

// UnmarshalJSON is the inverse of [Expiry.MarshalJSON].
func (e *Expiry) UnmarshalJSON(text []byte) error {
	*e = Expiry{Never: string(text) == "null"}
	if err := e.At.UnmarshalJSON(text); err != nil || !e.Never && e.At.IsZero() {
		return errors.New("want null, or a time such as 2030-01-31T00:00:00Z")
	}
	return nil
}

// Rotation asks for a new secret for an API key.
type Rotation struct {
	OverlapSeconds float64 `json:"overlap_s"`
}

func keyPath(name string) string { return "/v1/keys/" + url.PathEscape(name) }

// ChangeKey changes an API key, and ends those of its exports that it no longer allows. Like [Client.DeleteKey], it returns once no node can serve what has been taken away.
func (c *Client) ChangeKey(ctx context.Context, name string, change KeyChange) (Key, error) {
	return exchange[Key](ctx, c, call{method: http.MethodPatch, path: keyPath(name), effect: idempotent, admin: true}, change)
}

// ChangeKeyIfMatch is [Client.ChangeKey] for the key that has an etag. It fails with [PreconditionFailed] if that has changed since it was listed.
// Use it for a change that is made from a listing, which could otherwise undo a change that has just been made.
func (c *Client) ChangeKeyIfMatch(ctx context.Context, name, etag string, change KeyChange) (Key, error) {
	tag, err := quoteTag(etag)
	if err != nil {
		return Key{}, err
	}
	return exchange[Key](ctx, c, call{method: http.MethodPatch, path: keyPath(name), effect: idempotent, admin: true, ifMatch: tag}, change)
}

// RotateKey gives an API key a new secret, and returns the key with it. Its earlier secrets work for at most overlap, and so do the URLs and S3 credentials that were given to them.
// It returns the key with a [PendingError] too.
func (c *Client) RotateKey(ctx context.Context, name string, overlap time.Duration) (Key, error) {
	return exchange[Key](ctx, c, call{method: http.MethodPost, path: keyPath(name) + "/rotate", effect: idempotent, admin: true}, Rotation{overlap.Seconds()})
}
