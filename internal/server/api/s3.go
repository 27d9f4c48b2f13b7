package api

import (
	"context"
	"crypto/sha256"
	"iter"
	"net/http"
	"net/url"
	"sort"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/s3"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// An export's folder is laid out as pull's is, so that a copy of it can be verified:
//
//	ID/manifest.json
//	ID/TABLE/PART
//
// S3's tools ignore Retry-After, and some give up within a second or two. So a request that would be told to come back
// is held and tried again instead, for up to s3Patience.
const s3Patience, s3Pause = 20 * time.Second, 100 * time.Millisecond

// s3Handler answers whatever is addressed to the bucket.
func (s *server) s3Handler() http.HandlerFunc {
	route := &route{pattern: "s3", signed: true, opens: s.checkS3Signature, download: true, handle: s.serveS3}
	latency := s.metrics.latency.WithLabelValues(route.pattern)
	return func(w http.ResponseWriter, r *http.Request) {
		defer func(start time.Time) { latency.Observe(time.Since(start).Seconds()) }(time.Now())
		patience, cancel := context.WithTimeout(r.Context(), s3Patience)
		defer cancel()
		for {
			err := s.serve(&call{w: w, r: r}, route)
			if err == nil {
				return
			}
			if code := base.CodeOf(err); code != base.Busy && code != base.Unavailable || wait.For(patience, s3Pause) != nil {
				s.metrics.errors.WithLabelValues(string(code)).Inc()
				w.Header().Set("Tidemark-Error", string(code))
				s3.WriteError(w, err)
				return
			}
		}
	}
}

// checkS3Signature gives the request the path value "id", as a download URL has it.
func (s *server) checkS3Signature(c *call) error {
	signature, err := s3.ReadSignature(c.r, s.Clock.Wall())
	if err != nil {
		return err
	}
	view, err := s.Cluster.View()
	if err != nil {
		return err
	}
	id, holder := signing.ParseS3AccessKey(signature.AccessKeyID)
	c.r.SetPathValue("id", string(id))
	c.signedFor = holder
	return signature.Check(s.signer.S3Secrets(id, holder), publicURLs(view, s.Cluster.Self()))
}

// publicURLs returns those of all nodes, since a load balancer sends a failed node's requests to another. The node's own is first.
func publicURLs(v *meta.View, self base.NodeID) (urls []*url.URL) {
	seen := map[string]bool{"": true}
	add := func(n *meta.Node) {
		if n == nil || seen[n.PublicURL] {
			return
		}
		if u, err := url.Parse(n.PublicURL); err == nil {
			urls, seen[n.PublicURL] = append(urls, u), true
		}
	}
	add(v.Node(self))
	for i := range v.Nodes {
		add(&v.Nodes[i])
	}
	return urls
}

func s3Folder(e *meta.Export) string { return string(e.ID) + "/" }
func s3Prefix(e *meta.Export) string { return s3Folder(e) + e.TableName + "/" }

// s3Access returns nil unless the export is of Parquet parts, and all have been made.
func (s *server) s3Access(c *call, e *meta.Export) *client.S3Access {
	if !e.Encoder.IsParquet() || !e.Sized() {
		return nil
	}
	endpoints := s.downloadRoots(c.view, e)
	return &client.S3Access{
		Endpoint: endpoints[0], Endpoints: endpoints, Region: s3.Region, Bucket: s3.Bucket, Prefix: s3Prefix(e),
		AccessKeyID: signing.S3AccessKey(e.ID, c.holder()), SecretAccessKey: s.signer.S3Secrets(e.ID, c.holder())[0],
	}
}

func (s *server) serveS3(c *call) error {
	e, file, err := s.signedFile(c)
	if err != nil {
		return err
	}
	s.Exports.NoteUse(e.ID)
	objects := s3Objects{s, c, &e, file}
	return s3.Folder{Prefix: s3Folder(&e), Data: s3Prefix(&e), Modified: e.CreatedAt, From: objects.from}.Serve(c.w, c.r)
}

// s3Objects are an export's files, for one request.
type s3Objects struct {
	server *server
	call   *call
	export *meta.Export
	file   *export.File
}

func (o s3Objects) partKey(number int) string { return s3Prefix(o.export) + o.export.PartName(number) }

// from is [s3.Folder.From].
func (o s3Objects) from(key string) iter.Seq2[s3.Object, error] {
	return func(yield func(s3.Object, error) bool) {
		manifest := s3.Object{Key: s3Folder(o.export) + client.ManifestName, Open: o.manifest}
		wanted, first := manifest.Key >= key, manifest.Key < s3Prefix(o.export)
		if wanted && first && !yield(manifest, nil) {
			return
		}
		number := sort.Search(o.export.Parts, func(n int) bool { return o.partKey(n) >= key })
		for p, err := range partsFrom(o.call.ctx(), o.export, o.file, number) {
			if !yield(s3.Object{Key: o.partKey(p.Number), Open: func() (s3.Content, error) { return o.part(p), nil }}, err) || err != nil {
				return
			}
		}
		if wanted && !first {
			yield(manifest, nil)
		}
	}
}

func (o s3Objects) part(p export.ListedPart) s3.Content {
	return s3.Content{Bytes: p.Bytes, SHA256: p.SHA256, Type: "application/vnd.apache.parquet", Send: func(start, end int64, writeHead func()) error {
		return o.server.sendBytes(o.call, o.export, o.file, p.Offset+start, p.Offset+end, writeHead)
	}}
}

func (o s3Objects) manifest() (s3.Content, error) {
	e := o.export
	signed, err := o.server.signManifest(o.call, e, o.file, "")
	if err != nil {
		return s3.Content{}, err
	}
	body, err := encode(client.FolderManifest[client.SignedManifest]{
		SnapshotTS: e.TS, SnapshotTime: snapshotTime(e.TakenAt), Snapshot: e.Snapshot, LateSeconds: lateSeconds(e.Late), Source: describePosition(e.Source), Tables: []client.SignedManifest{signed},
	})
	return s3.Content{Bytes: int64(len(body)), SHA256: sha256.Sum256(body), Type: jsonType[0], Send: func(start, end int64, writeHead func()) error {
		return o.server.sendLong(o.call, &meta.Key{ID: e.Owner, Name: e.OwnerName, Role: meta.Partner}, body[start:end], writeHead)
	}}, err
}
