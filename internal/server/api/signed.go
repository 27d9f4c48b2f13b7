package api

import (
	"cmp"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
)

// A download URL and S3 credentials stand for the secret that asked for them, and open nothing once that has ended.

var errHolderEnded = base.Errorf(base.Forbidden, "this URL or access key was given to a secret that has ended: get the export again with a present one")

// holder returns the secret for which the URLs and the S3 credentials in a call's answer are signed.
func (c *call) holder() meta.SecretID {
	if c.key == nil || c.view.ClusterVersion < meta.SecretIDsSince {
		return c.signedFor
	}
	return cmp.Or(c.signedFor, c.key.SecretID())
}

// signedExport returns the export that a download URL opens. Its route has checked the signature.
func (s *server) signedExport(c *call) (e meta.Export, err error) {
	if c.view, err = s.Cluster.View(); err != nil {
		return e, err
	}
	id := meta.ExportID(c.r.PathValue("id"))
	if c.signedFor == 0 {
		return s.findExport(c, id)
	}
	holder := func(v *meta.View) *meta.Key { return v.KeyOpenedBy(c.signedFor) }
	c.usesExport = c.usesExport && holder(c.view) != nil
	e, err = s.findExport(c, id) // which brings the view up to every revocation
	if err != nil {
		return e, err
	}
	if e.Ended != "" && holder(c.view) == nil {
		return e, e.Refusal()
	}
	key, err := s.liveKey(c, holder)
	if err != nil {
		return e, err
	}
	if key == nil {
		return e, errHolderEnded
	}
	c.r = c.r.WithContext(s.untilRevoked(c.ctx(), key))
	return e, nil
}

// signedFile also opens that export's file, which fails if the export has ended.
func (s *server) signedFile(c *call) (e meta.Export, file *export.File, err error) {
	e, err = s.signedExport(c)
	if err == nil {
		file, err = s.open(&e)
	}
	return e, file, err
}
