package api

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// alteration is [call.origin] for a change to what exists. An etag is never used again, so it identifies the request as an idempotency key does.
func (c *call) alteration(settings ...any) *meta.Origin {
	tags, identified := ifMatch(c.r.Header), *c
	if tags != nil {
		identified.change.idempotencyKey += fmt.Sprint(tags)
	}
	o := identified.origin(settings...)
	o.IfMatch, o.Doubted = tags, c.mayBeRetried() // a refusal must not stick to a tag
	return o
}

func (s *server) changeKey(c *call) error {
	var req client.KeyChange
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	name := c.r.PathValue("name")
	partner := slices.ContainsFunc(c.view.Keys, func(k meta.Key) bool { return k.Name == name && k.Role == meta.Partner })
	change, err := keyChange(req, partner)
	if err != nil {
		return err
	}
	change.Name = name
	if c.view.ClusterVersion >= meta.DroppedGrantsSince {
		nameDropped(change, req.Grants)
	}
	change.Widen = req.Widen && c.view.ClusterVersion >= meta.WideningSince
	end := s.beginChange(c, "key changed", "name", name, "to", jsonText(req))
	key, err := s.Cluster.ChangeKey(c.ctx(), c.alteration(name, req), change)
	return c.replyKey(describeKey(c.view.InForce(key), ""), end(true, err))
}

// nameDropped has a change keep the dropped columns that its request names.
func nameDropped(change meta.KeyChange, given []client.Grant) {
	for i := range given {
		g := &(*change.Grants)[i]
		for _, name := range distinct(given[i].DroppedColumns) {
			g.Dropped = append(g.Dropped, meta.DroppedColumn{Name: name})
		}
	}
}

// jsonText returns a value that came as JSON, for the audit log.
func jsonText(value any) string {
	text, _ := encode(value)
	return strings.TrimSpace(string(text))
}

func keyChange(req client.KeyChange, ofPartner bool) (change meta.KeyChange, err error) {
	grants, err := grantsOf(req.Grants, req.Tables)
	if err = cmp.Or(err, checkTableNames(req.Tables)); err != nil {
		return change, err
	}
	if req.Tables != nil {
		change.Tables = new(distinct(req.Tables))
	}
	if req.Grants != nil {
		change.Grants = &grants
	}
	change.MaxExports = req.MaxExports
	if req.MaxExports != nil && ofPartner {
		change.MaxExports = new(cmp.Or(*req.MaxExports, defaultPartnerExports))
	}
	if req.MaxLeaseSeconds != nil {
		change.MaxLease = new(time.Duration)
		*change.MaxLease, err = input.Seconds("max_lease_s", req.MaxLeaseSeconds, 0)
	}
	if req.ExpiresAt != (client.Expiry{}) {
		change.ExpiresAt = &req.ExpiresAt.At
	}
	if change == (meta.KeyChange{}) {
		return change, base.Errorf(base.BadRequest, `say what to change: "tables", "grants", "max_exports", "max_lease_s" or "expires_at"`)
	}
	return change, err
}

func (s *server) rotateKey(c *call) (err error) {
	var req client.Rotation
	if c.r.ContentLength != 0 {
		err = s.decode(c, &req)
	}
	rotation := meta.Rotation{Name: c.r.PathValue("name")}
	if err == nil && req.OverlapSeconds != 0 {
		rotation.Overlap, err = input.Seconds("overlap_s", &req.OverlapSeconds, 0)
	}
	if err != nil {
		return err
	}
	origin, texts := c.alteration(rotation.Name, rotation.Overlap), []string{rand.Text()}
	if c.change.idempotencyKey != "" {
		// Each repeat makes the same secret again. That takes both the cluster's secret and the idempotency key, which is stored nowhere.
		texts = s.signer.KeyTexts(fmt.Sprintf("%s %x %s", c.view.Cluster, origin.ID, c.change.idempotencyKey))
	}
	end := s.beginChange(c, "key rotated", "name", rotation.Name, "overlap_s", req.OverlapSeconds)
	var key meta.Key
	var secret string
	for _, text := range texts {
		secret = setSecret(&key, text)
		rotation.Hash = key.Hash
		key, err = s.Cluster.RotateKey(c.ctx(), origin, rotation)
		if base.CodeOf(err) != base.AlreadyExists { // which says that an earlier duplicate made another secret
			break
		}
	}
	return c.replyKey(describeKey(c.view.InForce(key), secret), end(true, err))
}

// replyKey answers a change to a key. One that is pending has the key too, or its new secret would be lost.
func (c *call) replyKey(key client.Key, err error) error {
	if pending, ok := errors.AsType[*base.PendingError](err); ok {
		c.w.Header().Set("Retry-After", "1")
		return c.reply(http.StatusAccepted, struct {
			client.Key
			*base.PendingError
		}{key, pending})
	} else if err != nil {
		return err
	}
	return c.reply(http.StatusOK, key)
}
