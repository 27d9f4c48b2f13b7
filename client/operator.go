package client

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// SecretProof returns what shows a node that the caller knows the cluster's secret, which is the content of the nodes' secret file.
// As [Config.Key], it allows only [Client.Status], [Client.Vouch] and [Client.GiveUpNode]. Those then work while the meta group is down, when no API key can be checked.
func SecretProof(secret []byte) string {
	mac := hmac.New(sha256.New, bytes.TrimSpace(secret))
	mac.Write([]byte("init"))
	return hex.EncodeToString(mac.Sum(nil))
}

// Runs lists some processes of nodes.
type Runs struct {
	Runs []Run `json:"runs"`
}

// Run is one process of a node.
type Run struct {
	ID        uint32    `json:"id"`
	StartedAt time.Time `json:"started_at"` // by its own clock
}

// Vouch gives the caller's word that no running node's disk was put back from an image, so that the ranges which wait only for that go on.
// It returns the ids of the nodes that took it. If the word is wrong, acknowledged writes can be lost.
func (c *Client) Vouch(ctx context.Context) (ids []uint32, err error) {
	const path = "/v1/nodes/vouch"
	running, err := exchange[Runs](ctx, c, call{method: http.MethodGet, path: path, rescue: true}, nil)
	if err != nil {
		return nil, err
	}
	vouched, err := exchange[Runs](ctx, c, call{method: http.MethodPost, path: path, effect: idempotent, rescue: true}, running)
	for _, r := range vouched.Runs {
		ids = append(ids, r.ID)
	}
	return ids, err
}

// GivenUp is the outcome of [Client.GiveUpNode].
type GivenUp struct {
	ID uint32 `json:"id"`
	// Recorded is false if the meta group is still down. The running nodes then act on the word, and record it once they can, unless they restart first.
	Recorded bool `json:"recorded"`
}

// GiveUpNode gives the caller's word that a node will never run again. That ends every wait for it which can end without losing a write.
// It fails with [InUse] while the node runs.
func (c *Client) GiveUpNode(ctx context.Context, id uint32) (GivenUp, error) {
	return exchange[GivenUp](ctx, c, call{method: http.MethodPost, path: fmt.Sprintf("/v1/nodes/%d/give-up", id), effect: idempotent, rescue: true}, nil)
}

// StopCheck is the outcome of [Client.CanStop].
type StopCheck struct {
	CanStop bool     `json:"can_stop"`
	Outages []Outage `json:"outages"` // that there would be
}

// CanStop says whether every range, and the meta group, would serve if some nodes stopped now.
func (c *Client) CanStop(ctx context.Context, ids ...uint32) (StopCheck, error) {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = fmt.Sprint(id)
	}
	return get[StopCheck](ctx, c, "/v1/nodes/can-stop", "ids="+strings.Join(texts, ","))
}
