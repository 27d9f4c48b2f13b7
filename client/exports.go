package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tidwall/gjson"
)

func exportPath(id string) string { return "/v1/exports/" + url.PathEscape(id) }

func offsetQuery(offset int64) string { return "offset=" + strconv.FormatInt(offset, 10) }

// CreateExport pins an instant of a table. While the cluster is busy, it waits and asks again, as the cluster's Retry-After says, and at least every 20 s.
// It also waits while the export is preparing, as a slice is at first. If that fails, it returns the export with the error, so that it can be deleted.
func (c *Client) CreateExport(ctx context.Context, req ExportRequest) (Export, error) {
	return c.CreateExportWithKey(ctx, NewIdempotencyKey(), req)
}

// CreateExportWithKey is [Client.CreateExport] with the caller's idempotency key.
// A repeat returns the same export.
func (c *Client) CreateExportWithKey(ctx context.Context, idempotencyKey string, req ExportRequest) (Export, error) {
	export, err := c.StartExport(ctx, idempotencyKey, req)
	if err != nil {
		return export, err
	}
	return c.AwaitExport(ctx, export, nil)
}

// StartExport is [Client.CreateExportWithKey], but returns as soon as the instant is fixed. The export may then be preparing.
func (c *Client) StartExport(ctx context.Context, idempotencyKey string, req ExportRequest) (Export, error) {
	return start[Export](ctx, c, "/v1/exports", idempotencyKey, req, req)
}

// ExportBatch is the body of a request for several exports, and of its answer.
type ExportBatch[T ExportRequest | Export] struct {
	Exports []T `json:"exports"`
}

// StartExports is [Client.StartExport] for several tables at one instant. It creates all of the exports or none.
// The requests must have the same Snapshot, and the first one's Wait and ForBackup apply.
func (c *Client) StartExports(ctx context.Context, idempotencyKey string, reqs ...ExportRequest) ([]Export, error) {
	if len(reqs) == 0 {
		return nil, nil
	}
	batch, err := start[ExportBatch[Export]](ctx, c, "/v1/exports/batch", idempotencyKey, ExportBatch[ExportRequest]{reqs}, reqs[0])
	return batch.Exports, err
}

func start[T any](ctx context.Context, c *Client, path, idempotencyKey string, body any, first ExportRequest) (answer T, err error) {
	if err := checkIdempotencyKey(idempotencyKey); err != nil {
		return answer, err
	}
	err = c.whenDue(ctx, first.Wait, func() error {
		answer, err = exchange[T](ctx, c, call{method: http.MethodPost, path: path, effect: idempotent, idempotencyKey: idempotencyKey, async: true, forBackup: first.ForBackup}, body)
		return err
	})
	return answer, err
}

// Exports lists the exports that the key may see.
func (c *Client) Exports(ctx context.Context) ([]Export, error) {
	list, err := get[struct{ Exports []Export }](ctx, c, "/v1/exports", "")
	return list.Exports, err
}

// Export describes one export, even if it has ended.
func (c *Client) Export(ctx context.Context, id string) (Export, error) {
	return exchange[Export](ctx, c, call{method: http.MethodGet, path: exportPath(id), ofDownload: true}, nil)
}

// DeleteExport finishes an export, so that the cluster can let go of its instant.
func (c *Client) DeleteExport(ctx context.Context, id string) error {
	return c.endExport(ctx, exportPath(id), "")
}

// FinishExport is [Client.DeleteExport] for a client that has checked all of the export's bytes, so that its [Delivery] shows as verified.
// The cluster keeps their SHA-256, given in hexadecimal, so that a copy can be checked after the export has ended. It may be empty.
func (c *Client) FinishExport(ctx context.Context, id, sha256 string) error {
	return c.endExport(ctx, exportPath(id), verifiedQuery(sha256))
}

func verifiedQuery(sha256 string) string {
	if sha256 == "" {
		return "verified=true"
	}
	return "sha256=" + url.QueryEscape(sha256)
}

// EndExportByURL ends an export by the right of its signed [Export.URL], which may have been given to another key than the client's.
// With a SHA-256 it does as [Client.FinishExport], and with none as [Client.DeleteExport].
func (c *Client) EndExportByURL(ctx context.Context, signedURL, sha256 string) error {
	if sha256 != "" {
		return c.FinishExportByURL(ctx, signedURL, sha256)
	}
	return c.endByURL(ctx, signedURL, "")
}

// FinishExportByURL is [Client.FinishExport] by the right of the export's signed URL.
func (c *Client) FinishExportByURL(ctx context.Context, signedURL, sha256 string) error {
	return c.endByURL(ctx, signedURL, verifiedQuery(sha256))
}

func (c *Client) endByURL(ctx context.Context, signedURL, query string) error {
	_, path := splitDownloadURL(signedURL)
	if path == "" {
		return &Error{Code: BadRequest, Message: "that is not an export's URL"}
	}
	return c.endExport(ctx, path, query)
}

func (c *Client) endExport(ctx context.Context, path, query string) error {
	_, err := c.do(ctx, &call{method: http.MethodDelete, path: path, query: query, effect: deletion, ofDownload: true})
	return err
}

// ConfirmProgress says that the bytes below offset are safely stored and will not be asked for again.
func (c *Client) ConfirmProgress(ctx context.Context, id string, offset int64) error {
	return c.ConfirmProgressOf(ctx, Export{ID: id}, offset)
}

// ConfirmProgressOf is [Client.ConfirmProgress], and tries the export's URL if the client's key is refused.
func (c *Client) ConfirmProgressOf(ctx context.Context, export Export, offset int64) error {
	confirm := call{method: http.MethodPost, path: exportPath(export.ID) + "/progress", body: fmt.Appendf(nil, `{"offset":%d}`, offset), ofDownload: true}
	_, err := c.byKeyOrURL(ctx, confirm, export.URL, "/progress")
	return err
}

// ResumeToken returns the token for an offset of an export.
func (c *Client) ResumeToken(ctx context.Context, id string, offset int64) (Token, error) {
	return get[Token](ctx, c, exportPath(id)+"/token", offsetQuery(offset))
}

// Pieces lists some consecutive pieces of an export, from the one that holds offset.
// Asking keeps the export from going idle.
func (c *Client) Pieces(ctx context.Context, id string, offset int64) ([]Piece, error) {
	return c.piecesFrom(ctx, nil, Export{ID: id}, offset)
}

// piecesFrom asks a given node first, unless that is nil.
func (c *Client) piecesFrom(ctx context.Context, n *node, export Export, offset int64) ([]Piece, error) {
	body, err := c.byKeyOrURL(ctx, call{
		method: http.MethodGet, path: exportPath(export.ID) + "/pieces", query: offsetQuery(offset), prefer: n, ofDownload: true,
		accept: func(body []byte) bool { return gjson.GetBytes(body, "pieces").Exists() },
		// The list may be longer than a bad link can carry without a drop, so the part of it that arrived is used.
		usable: func(prefix []byte) bool { return len(wholePieces(prefix)) > 0 },
	}, export.URL, "/pieces")
	return wholePieces(body), err
}

// wholePieces decodes a list of pieces as far as it goes.
func wholePieces(list []byte) []Piece {
	var pieces []Piece
	gjson.GetBytes(list, "pieces").ForEach(func(_, item gjson.Result) bool {
		var p Piece
		if json.Unmarshal([]byte(item.Raw), &p) != nil {
			return false
		}
		pieces = append(pieces, p)
		return true
	})
	return pieces
}

// CreateSnapshot pins an instant under a name, or returns the snapshot that has that name and the same tables.
func (c *Client) CreateSnapshot(ctx context.Context, req SnapshotRequest) (Snapshot, error) {
	return exchange[Snapshot](ctx, c, call{method: http.MethodPost, path: "/v1/snapshots", effect: idempotent, admin: true}, req)
}

// Snapshots lists the live snapshots. A partner sees only its own tables in them.
func (c *Client) Snapshots(ctx context.Context) ([]Snapshot, error) {
	list, err := get[struct{ Snapshots []Snapshot }](ctx, c, "/v1/snapshots", "")
	return list.Snapshots, err
}

// DeleteSnapshot ends a named snapshot. Exports that use it run on.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	return c.remove(ctx, "/v1/snapshots/"+url.PathEscape(name))
}
