package client

import "context"

// byKeyOrURL makes a call of a download, which must outlast a rotation of the client's key. Once the key is refused,
// the call goes to the export's signed URL, with an ending. That URL is empty while the export is preparing.
func (c *Client) byKeyOrURL(ctx context.Context, byKey call, signedURL, ending string) ([]byte, error) {
	_, path := splitDownloadURL(signedURL)
	byURL := byKey
	byURL.path = path + ending
	var refused error
	if path == "" || !c.keyRefused.Load() {
		body, err := c.do(ctx, &byKey)
		refused = err
		if path == "" || CodeOf(err) != Unauthorized {
			return body, err
		}
	}
	body, err := c.do(ctx, &byURL)
	useless := CodeOf(err) == NotFound || CodeOf(err) == Forbidden // the URL leads nowhere, or the cluster's secret has changed
	c.keyRefused.Store(!useless)
	switch {
	case !useless:
		return body, err
	case refused != nil:
		return nil, refused
	}
	return c.do(ctx, &byKey)
}
