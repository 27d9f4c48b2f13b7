// Package api is a node's HTTP interface. It checks keys and input, and leaves the rest
// to a [Cluster] and to the export service.
//
// Invariants:
//   - A request gets "not found" only after the node's view of the catalog has been refreshed.
//   - A 2xx to a download means export bytes, and a failure after that aborts the connection.
//   - Connections and requests are bounded in number, size and time.
//   - A caller's key is checked again after each wait that the caller can draw out.
//   - Keys, download URLs and S3 secrets never reach a log.
package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/server/s3"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Config is what the HTTP interface is built from.
type Config struct {
	Cluster     Cluster
	Exports     *export.Service
	Secret      []byte // the cluster's; it signs download URLs and resume tokens
	OtherSecret []byte // optional; what it has signed is accepted too
	Logger      *slog.Logger
	Metrics     *prometheus.Registry
	// Forward, if set, takes every transaction to another node.
	Forward Forwarder
	// PublicPath is the path of the node's public URL, if that has one. Requests may begin with it.
	PublicPath string
	// Clock reads the clocks of the node's machine.
	Clock boottime.Clock
	// ObserveRead, if set, is told how long each point read took.
	ObserveRead func(time.Duration)
	// Governor paces long lists. With many exports or nodes, one would hold up live requests on the link.
	Governor pace.Governor
	// Memory sizes what the node takes on at once.
	Memory memory.Scale
}

type server struct {
	Config
	signer  signing.Signer
	metrics *metrics
	mux     *http.ServeMux
	bucket  http.Handler
	entry   http.Handler // takes off the public path, and dispatches

	calls, downloads, bodyBytes admission.Quota
	otherCalls                  admission.Quota // than those for rows; an overloaded node must still give routes, streams and metrics
	questionBytes               admission.Quota
	perExport                   admission.Quotas[meta.ExportID] // of downloads
	perOwner                    admission.Quotas[meta.KeyID]    // of downloads
	perPartner                  admission.Quotas[meta.KeyID]    // of calls

	bodies    *admission.Bodies
	answers   *admission.Answers
	writing   admission.Gate // by the transactions' own size
	rewriting admission.Gate // by the stored rows that they replace
	reading   *admission.ReadGate
	// Work on a range that is down holds its weight for seconds, so it has gates of its own.
	strandedWriting, strandedReading admission.Gate

	widths  admission.Widths
	streams streams
}

// call is one request on its way through the server.
type call struct {
	w     http.ResponseWriter
	r     *http.Request
	ahead *readAhead // only for some reads on streams
	// The rest is set once the caller is known, and not on public routes.
	view   *meta.View
	key    *meta.Key
	change change // only if the method is not GET
	// signedFor is the secret to which the call's URL or S3 credentials were given, if they name one.
	signedFor meta.SecretID
	// usesExport is as in [route.usesExport].
	usesExport bool
	// retries says that [server.onCurrentTables] refreshes the view. Nothing else may, or [server.stillHas] would miss what had changed in the tables found so far.
	retries bool
	named   map[string]bool // the tables that its latest try has asked for; nil in the first, which is nearly always the only one
	// searched is where a refused transaction has found no earlier outcome.
	searched []txn.Op
}

func (c *call) ctx() context.Context { return c.r.Context() }

func (c *call) byPartner() bool { return c.key != nil && c.key.Role == meta.Partner }

// Handler answers every path.
type Handler interface {
	http.Handler
	// CloseStreams does for streams what [http.Server.Shutdown] does for other connections. It refuses
	// new calls on them, and closes them once the calls in progress have been answered, or when ctx ends.
	CloseStreams(ctx context.Context)
}

// New returns a node's handler. Serve it with [listener.NewServer].
func New(cfg Config) Handler {
	s := &server{
		Config:        cfg,
		signer:        signing.New(cfg.Secret).Accepting(cfg.OtherSecret),
		metrics:       newMetrics(cfg.Metrics, cfg.Cluster),
		mux:           http.NewServeMux(),
		calls:         admission.Quota{Limit: cfg.Memory.Bytes(maxCalls)},
		otherCalls:    admission.Quota{Limit: cfg.Memory.Bytes(maxCalls)},
		downloads:     admission.Quota{Limit: cfg.Memory.Bytes(maxDownloads)},
		questionBytes: admission.Quota{Limit: cfg.Memory.Bytes(maxQuestionBytes)},
		perExport:     admission.Quotas[meta.ExportID]{Limit: maxDownloadsPerExport},
		perOwner:      admission.Quotas[meta.KeyID]{Limit: cfg.Memory.Count(maxDownloadsPerKey)},
		perPartner:    admission.Quotas[meta.KeyID]{Limit: cfg.Memory.Count(maxCallsPerPartner)},
		bodyBytes:     admission.Quota{Limit: cfg.Memory.Bytes(maxBodyBytesInFlight)},
		writing:       admission.NewGate(cfg.Memory),
		rewriting:     admission.NewGate(cfg.Memory),
		reading:       admission.NewReadGate(cfg.Memory),
		answers:       admission.NewAnswers(cfg.Memory),

		strandedWriting: admission.NewGate(cfg.Memory),
		strandedReading: admission.NewGate(cfg.Memory),
	}
	s.bodies = admission.NewBodies(&s.bodyBytes, cfg.Memory)
	handlers := map[string]http.HandlerFunc{}
	for _, r := range s.routes() {
		handlers[r.pattern] = s.handler(r)
		s.mux.Handle(r.pattern, handlers[r.pattern])
	}
	s.streams = streams{
		read: handlers[readPattern], scan: handlers[scanPattern], readKeys: handlers[readKeysPattern], commit: handlers[TxnPattern],
		open: admission.Quota{Limit: cfg.Memory.Bytes(maxStreams)},
	}
	s.streams.alive, s.streams.closeAll = context.WithCancel(context.Background())
	s.mux.Handle("/", s.handler(route{pattern: "other", handle: s.noRoute}))
	s.bucket = s.s3Handler()
	s.entry = newPrefix(cfg.PublicPath, s.routes()).around(http.HandlerFunc(s.dispatch))
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header()["Cache-Control"] = noStore // a proxy that kept a row, a 404 or a 410 would serve it after it had changed
	s.entry.ServeHTTP(w, r)
}

func (s *server) dispatch(w http.ResponseWriter, r *http.Request) {
	if s3.Addressed(r) { // a key need not be a clean path
		s.bucket.ServeHTTP(w, r)
		return
	}
	// The mux would redirect these.
	if p := r.URL.Path; !strings.HasPrefix(p, "/") || path.Clean(p) != p && p != profilesPath {
		s.fail(&call{w: w, r: r}, unknownPath(p))
		return
	}
	s.mux.ServeHTTP(w, r)
}

func (s *server) handler(route route) http.HandlerFunc {
	latency := s.metrics.latency.WithLabelValues(route.pattern)
	return func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		c := &call{w: w, r: r}
		if worker, ok := w.(*streamWorker); ok && worker.ahead != nil {
			c.ahead, start = worker.ahead, worker.ahead.began
		}
		if !route.hot {
			s.tellTime(c)
		}
		if err := s.serve(c, &route); errors.Is(err, errWouldWait) {
			c.ahead.inline = false
			return
		} else if err != nil {
			s.tellTime(c)
			s.fail(c, c.allowForRepeat(err))
		}
		took := time.Since(start)
		latency.Observe(took.Seconds())
		if route.observe != nil && c.key != nil {
			route.observe(took)
		}
	}
}

// serve admits a call and runs it. Only callers who have shown a key or a signature count
// against the node's quotas, so that strangers cannot use those up.
func (s *server) serve(c *call, route *route) (err error) {
	limit := &s.otherCalls
	if route.hot {
		limit = &s.calls
	}
	switch {
	case route.bySecret && signing.IsProof(bearer(c.r)):
		if !s.signer.ProvesInit(bearer(c.r)) {
			return base.Errorf(base.Unauthorized, "that is not the secret of this cluster")
		}
	case route.roles != nil:
		if err := s.authorize(c, route.roles); err != nil {
			return err
		}
	case route.opens != nil:
		if err := route.opens(c); err != nil {
			return err
		}
	case route.signed:
		holder, ok := s.signer.Opens(c.r)
		if !ok {
			return signing.ErrAlteredURL
		}
		c.signedFor = holder
	default:
		return route.handle(c)
	}
	s.sayIfSlow(c)
	c.usesExport = route.usesExport(c.r)
	defer func() { s.noteRefusal(c, route, err) }()
	conn := listener.ConnOf(c.r)
	if conn != nil {
		conn.MarkAuthenticated()
		if route.administers(c.r) && conn.Abandoned() {
			// The request may have been waiting while this node was paused. Its client may since have repeated it on another node, and then undone its effect.
			return base.Errorf(base.Unavailable, "the client closed its connection before the request was read")
		}
	}
	if c.r.Method != http.MethodGet && (c.key != nil || route.signed) {
		if c.change, err = s.identify(c); err != nil {
			return err
		}
	}
	if route.download {
		limit = &s.downloads
	}
	if c.byPartner() {
		if !s.perPartner.Take(c.key.ID) {
			return base.Errorf(base.Busy, "the key %q already has %d calls in progress on this node", c.key.Name, s.perPartner.Limit)
		}
		defer s.perPartner.Give(c.key.ID)
	}
	if !limit.Take(1) && (!route.download || !s.displaceOnNode(c)) {
		return base.Errorf(base.Busy, "this node has too many requests in progress")
	}
	defer limit.Give(1)
	if conn != nil {
		conn.MarkBusy()
		defer conn.MarkIdle()
	}
	return route.handle(c)
}

// noRoute answers a request that matches no route. It answers in JSON, which the mux would not.
func (s *server) noRoute(c *call) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: c.r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if allowed == nil {
		return unknownPath(c.r.URL.Path)
	}
	list := strings.Join(allowed, ", ")
	c.w.Header().Set("Allow", list)
	return base.Errorf(methodNotAllowed, "this path takes %s, not %.20s", list, c.r.Method)
}

func unknownPath(p string) error {
	if strings.HasPrefix(p, signing.DownloadPrefix) {
		return signing.ErrAlteredURL
	}
	return base.Errorf(base.NotFound, "there is nothing at %.200q", p)
}
