package client

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// Init creates the cluster and returns its first admin key. secret is the content of the nodes'
// secret file. Only a proof of it is sent.
func (c *Client) Init(ctx context.Context, secret []byte) (adminKey string, err error) {
	create := call{method: http.MethodPost, path: "/v1/init", effect: once, authorization: bearer(SecretProof(secret))}
	key, err := exchange[Key](ctx, c, create, nil)
	return key.Key, err
}

// Healthy returns nil once some node can serve.
func (c *Client) Healthy(ctx context.Context) error {
	_, err := c.do(ctx, &call{method: http.MethodGet, path: "/healthz", accept: isHealthy})
	return err
}

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	status, err := exchange[Status](ctx, c, call{method: http.MethodGet, path: "/v1/status", rescue: true}, nil)
	for _, n := range status.Nodes {
		c.nodes.learn(n.URL) // so that the client outlives the nodes that it was given
		c.nodes.learn(n.PublicURL)
	}
	return status, err
}

// Metrics returns one node's metrics in Prometheus's text format.
func (c *Client) Metrics(ctx context.Context) ([]byte, error) {
	isMetrics := func(body []byte) bool { return bytes.Contains(body, []byte("# TYPE tidemark_")) }
	return c.do(ctx, &call{method: http.MethodGet, path: "/metrics", accept: isMetrics})
}

// CreateKey creates an API key and returns it with its secret, which cannot be had again.
func (c *Client) CreateKey(ctx context.Context, key Key) (Key, error) {
	request := struct {
		Key
		Tables []string `json:"tables,omitzero"` // an empty list must not pass for none, which opens every table
	}{key, key.Tables}
	return exchange[Key](ctx, c, call{method: http.MethodPost, path: "/v1/keys", effect: once, admin: true}, request)
}

// Keys lists the API keys, without their secrets.
func (c *Client) Keys(ctx context.Context) ([]Key, error) {
	list, err := get[struct{ Keys []Key }](ctx, c, "/v1/keys", "")
	return list.Keys, err
}

// DeleteKey revokes an API key and ends its exports.
func (c *Client) DeleteKey(ctx context.Context, name string) error {
	return c.remove(ctx, "/v1/keys/"+url.PathEscape(name))
}

// RemoveNode starts moving a node's replicas away. It leaves [Client.Status] when it has none.
func (c *Client) RemoveNode(ctx context.Context, id uint32) error {
	return c.remove(ctx, "/v1/nodes/"+strconv.FormatUint(uint64(id), 10))
}
