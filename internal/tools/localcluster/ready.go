package localcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	readyTimeout = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
)

// directClient bypasses any proxy, and keeps no connection to a node that may be killed next.
func directClient(trust *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}, Timeout: time.Minute}
}

// initialize creates the cluster and returns its admin key. If an earlier start was interrupted, it returns the key that that one made.
func (c *Cluster) initialize(ctx context.Context) (string, error) {
	command := c.nodes[0].Command // [Config.OnNew] may have given it another secret
	secret, err := os.ReadFile(command[slices.Index(command, "--secret-file")+1])
	if err != nil {
		return "", err
	}
	var key client.Key
	err = poll(ctx, c.nodes, func(ctx context.Context) (retry bool, err error) {
		status, body, err := c.nodes[0].call(ctx, http.MethodPost, "/v1/init", signing.InitProof(bytes.TrimSpace(secret)))
		switch {
		case err != nil:
			return true, err
		case status != http.StatusCreated && status != http.StatusOK:
			return status >= http.StatusInternalServerError, fmt.Errorf("status %d: %s", status, body)
		}
		return false, json.Unmarshal(body, &key)
	})
	if err != nil {
		return "", fmt.Errorf("creating the cluster: %w", err)
	}
	return key.Key, nil
}

// WaitReady returns once the node serves. It fails if the node exits first.
func (n *Node) WaitReady(ctx context.Context) error {
	err := poll(ctx, []*Node{n}, func(ctx context.Context) (retry bool, err error) {
		status, body, err := n.call(ctx, http.MethodGet, "/healthz", "")
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("status %d: %s", status, body)
		}
		return err != nil && status != http.StatusNotFound, err // a 404 is not from a node
	})
	if err != nil {
		return fmt.Errorf("waiting for node %d at %s: %w", n.Number, n.URL, err)
	}
	return nil
}

// poll repeats try for as long as it asks to be retried and the watched nodes live.
func poll(ctx context.Context, watched []*Node, try func(context.Context) (retry bool, err error)) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		retry, err := try(ctx)
		if !retry {
			return err
		}
		for _, n := range watched {
			if err := n.ExitError(); err != nil {
				return err
			}
		}
		if ended := wait.For(ctx, pollInterval); ended != nil {
			return errors.Join(ended, err)
		}
	}
}

func (n *Node) call(ctx context.Context, method, path, bearer string) (status int, body []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, method, n.URL+path, nil)
	if err != nil {
		return 0, nil, err
	}
	if bearer != "" {
		req.Header.Set("Authorization", "Bearer "+bearer)
	}
	resp, err := n.direct.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	body, err = io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	return resp.StatusCode, body, err
}
