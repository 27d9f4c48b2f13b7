package api

import (
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/server/statuspage"
)

const (
	piecesPattern   = "GET /v1/exports/{id}/pieces"
	partsPattern    = "GET /v1/exports/{id}/parts"
	downloadPattern = signing.DownloadPrefix + "{id}/{signature}/{name}"
	readPattern     = "GET /v1/tables/{table}/row"
	scanPattern     = "GET /v1/tables/{table}/rows"
	readKeysPattern = "POST /v1/read"
	profilesPath    = "/debug/pprof/"

	signedPiecesPattern = "GET " + downloadPattern + "/pieces"
)

type route struct {
	pattern  string
	roles    []meta.Role       // whose keys may call it; nil if it takes no key
	bySecret bool              // proof of the cluster's secret does in place of a key, and the call must work without the meta group
	signed   bool              // its path must carry an export's signature
	opens    func(*call) error // if set, it checks another kind of signature than that in the path
	handle   func(*call) error
	download bool                // it may last for hours, so it has a limit of its own
	hot      bool                // its answers leave out the time, unless they are errors
	observe  func(time.Duration) // optional
}

// administers reports whether a request makes a change that only an admin may make.
func (r *route) administers(req *http.Request) bool {
	return len(r.roles) == 1 && r.roles[0] == meta.Admin && req.Method != http.MethodGet
}

// usesExport reports whether a request asks for an export's bytes, pieces or parts.
func (r *route) usesExport(req *http.Request) bool {
	return req.Method != http.MethodHead && (r.download || r.pattern == piecesPattern || r.pattern == signedPiecesPattern || r.pattern == partsPattern)
}

func (s *server) routes() []route {
	var (
		admins     = []meta.Role{meta.Admin}
		monitors   = []meta.Role{meta.Admin, meta.Monitor}
		readers    = []meta.Role{meta.Admin, meta.Writer, meta.Reader}
		writers    = []meta.Role{meta.Admin, meta.Writer}
		partners   = []meta.Role{meta.Admin, meta.Partner}
		tableUsers = []meta.Role{meta.Admin, meta.Writer, meta.Reader, meta.Partner}
	)
	commit, deleteRows := s.commit, s.refreshed(s.deleteRows)
	if s.Forward != nil {
		commit, deleteRows = s.forwardCommit, s.forwardDeleteRows
	}
	return []route{
		{pattern: "GET /{$}", handle: stock(statuspage.Index)},
		{pattern: "GET /status.css", handle: stock(statuspage.Style)},
		{pattern: "GET /status.js", handle: stock(statuspage.Script)},
		{pattern: "GET /healthz", handle: s.health},
		{pattern: "GET /readyz", handle: s.readiness},
		{pattern: "POST /v1/init", handle: s.initCluster},
		{pattern: "GET /v1/public-key", handle: s.getPublicKey},

		{pattern: "POST /v1/tables", roles: admins, handle: s.createTable},
		{pattern: "GET /v1/tables", roles: tableUsers, handle: s.listTables},
		{pattern: "GET /v1/tables/{table}", roles: tableUsers, handle: s.getTable},
		{pattern: "PATCH /v1/tables/{table}", roles: admins, handle: s.alterTable},
		{pattern: "DELETE /v1/tables/{table}", roles: admins, handle: s.deleteTable},
		{pattern: "GET /v1/tables/{table}/ranges", roles: readers, handle: s.refreshed(s.listRanges)},
		{pattern: "POST /v1/tables/{table}/split", roles: writers, handle: s.refreshed(s.splitTable)},
		{pattern: "GET /v1/tables/{table}/label", roles: writers, handle: s.refreshed(s.getLabel)},
		{pattern: "PUT /v1/tables/{table}/label", roles: writers, handle: s.refreshed(s.setLabel)},
		{pattern: "POST /v1/tables/{table}/count", roles: writers, handle: s.refreshed(s.countRows)},
		{pattern: DeleteRowsPattern, roles: writers, handle: deleteRows},
		{pattern: "GET /v1/tables/{table}/recovery", roles: admins, handle: s.refreshed(s.planRecovery)},
		{pattern: "POST /v1/tables/{table}/recovery", roles: admins, handle: s.beginRecovery},
		{pattern: readPattern, roles: readers, handle: s.readRow, hot: true, observe: s.ObserveRead},
		{pattern: scanPattern, roles: readers, handle: s.scanRows, hot: true},
		{pattern: readKeysPattern, roles: readers, handle: s.readRows, hot: true},
		{pattern: TxnPattern, roles: writers, handle: commit, hot: true},
		{pattern: "GET " + stream.Path, roles: readers, handle: s.openStream},

		{pattern: "POST /v1/loads", roles: admins, handle: s.beginLoad},
		{pattern: "GET /v1/loads", roles: admins, handle: s.refreshed(s.listLoads)},
		{pattern: "POST /v1/loads/{id}/parts", roles: admins, handle: s.refreshed(s.beginLoadPart)},
		{pattern: "POST /v1/loads/{id}/parts/{part}/rows", roles: admins, handle: s.addLoadRows},
		{pattern: "POST /v1/loads/{id}/parts/{part}/finish", roles: admins, handle: s.refreshed(s.finishLoadPart)},
		{pattern: "POST /v1/loads/{id}/renew", roles: admins, handle: s.renewLoad},
		{pattern: "POST /v1/loads/{id}/finish", roles: admins, handle: s.finishLoad},
		{pattern: "DELETE /v1/loads/{id}", roles: admins, handle: s.abandonLoad},
		{pattern: "POST /v1/backups", roles: admins, handle: s.beginBackup},
		{pattern: "GET /v1/backups", roles: admins, handle: s.refreshed(s.listBackups)},
		{pattern: "PUT /v1/backups/{id}", roles: admins, handle: s.advanceBackup},
		{pattern: "POST /v1/backups/{id}/rounds", roles: admins, handle: s.beginRound},
		{pattern: "DELETE /v1/backups/{id}", roles: admins, handle: s.deleteBackup},
		{pattern: "POST /v1/restores", roles: admins, handle: s.beginRestore},
		{pattern: "POST /v1/restores/finish", roles: admins, handle: s.finishRestore},

		{pattern: "POST /v1/exports", roles: partners, handle: s.createExport},
		{pattern: "POST /v1/exports/batch", roles: partners, handle: s.createExports},
		{pattern: "GET /v1/exports", roles: partners, handle: s.listExports},
		{pattern: "GET /v1/exports/{id}", roles: partners, handle: s.getExport},
		{pattern: "DELETE /v1/exports/{id}", roles: partners, handle: s.deleteExport},
		{pattern: "POST /v1/exports/{id}/progress", roles: partners, handle: s.confirmProgress},
		{pattern: "GET /v1/exports/{id}/token", roles: partners, handle: s.getToken},
		{pattern: "GET /v1/exports/{id}/manifest", roles: partners, handle: s.getManifest},
		{pattern: piecesPattern, roles: partners, handle: s.listPieces},
		{pattern: partsPattern, roles: partners, handle: s.listParts},
		{pattern: "GET /v1/deliveries", roles: partners, handle: s.refreshed(s.listDeliveries)},
		{pattern: "GET /v1/copies", roles: partners, handle: s.refreshed(s.listCopies)},
		{pattern: "GET " + downloadPattern, handle: s.download, signed: true, download: true},
		{pattern: "POST " + downloadPattern, handle: s.delta, signed: true, download: true},
		{pattern: signedPiecesPattern, handle: s.listPieces, signed: true},
		{pattern: "POST " + downloadPattern + "/progress", handle: s.confirmProgress, signed: true},
		{pattern: "DELETE " + downloadPattern, handle: s.deleteByURL, signed: true},

		{pattern: "POST /v1/snapshots", roles: admins, handle: s.createSnapshot},
		{pattern: "GET /v1/snapshots", roles: partners, handle: s.listSnapshots},
		{pattern: "DELETE /v1/snapshots/{name}", roles: admins, handle: s.deleteSnapshot},
		{pattern: "POST /v1/schedules", roles: admins, handle: s.createSchedule},
		{pattern: "GET /v1/schedules", roles: admins, handle: s.listSchedules},
		{pattern: "GET /v1/schedules/{name}", roles: partners, handle: s.refreshed(s.getSchedule)},
		{pattern: "DELETE /v1/schedules/{name}", roles: admins, handle: s.deleteSchedule},

		{pattern: "POST /v1/sources", roles: admins, handle: s.withSources(s.openSource)},
		{pattern: "GET /v1/sources", roles: monitors, handle: s.refreshed(s.listSources)},
		{pattern: "GET /v1/sources/{name}", roles: monitors, handle: s.refreshed(s.withSources(s.getSource))},
		{pattern: "POST /v1/sources/{name}/steps", roles: admins, handle: s.withSources(s.takeStep)},
		{pattern: "POST /v1/sources/{name}/release", roles: admins, handle: s.withSources(s.releaseSource)},
		{pattern: "DELETE /v1/sources/{name}", roles: admins, handle: s.withSources(s.deleteSource)},

		{pattern: "POST /v1/keys", roles: admins, handle: s.createKey},
		{pattern: "GET /v1/keys", roles: admins, handle: s.listKeys},
		{pattern: "PATCH /v1/keys/{name}", roles: admins, handle: s.changeKey},
		{pattern: "POST /v1/keys/{name}/rotate", roles: admins, handle: s.rotateKey},
		{pattern: "DELETE /v1/keys/{name}", roles: admins, handle: s.deleteKey},
		{pattern: "DELETE /v1/nodes/{id}", roles: admins, handle: s.removeNode},
		{pattern: "POST /v1/nodes/{id}/cordon", roles: admins, handle: s.cordon},
		{pattern: "POST /v1/nodes/{id}/uncordon", roles: admins, handle: s.uncordon},
		{pattern: "POST /v1/upgrade/finish", roles: admins, handle: s.finishUpgrade},
		{pattern: "POST /v1/nodes/{id}/give-up", roles: admins, bySecret: true, handle: s.operated(s.giveUpNode)},
		{pattern: "GET /v1/recovery", roles: admins, bySecret: true, handle: s.operated(s.planMetaRecovery)},
		{pattern: "POST /v1/recovery", roles: admins, bySecret: true, handle: s.operated(s.recoverMeta)},
		{pattern: "GET /v1/nodes/vouch", roles: admins, bySecret: true, handle: s.operated(s.listRuns)},
		{pattern: "POST /v1/nodes/vouch", roles: admins, bySecret: true, handle: s.operated(s.vouch)},
		{pattern: "GET /v1/nodes/can-stop", roles: monitors, handle: s.refreshed(s.canStop)},
		{pattern: "GET /v1/status", roles: monitors, bySecret: true, handle: s.operated(s.status)},
		{pattern: "GET /metrics", roles: monitors, handle: s.refreshed(stock(promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}).ServeHTTP))},

		{pattern: "GET " + profilesPath + "{$}", roles: admins, handle: s.refreshed(stock(pprof.Index))},
		{pattern: "GET " + profilesPath + "{name}", roles: admins, handle: s.refreshed(stock(pprof.Index))},
		{pattern: "GET " + profilesPath + "profile", roles: admins, handle: s.refreshed(stock(pprof.Profile))},
		{pattern: "GET " + profilesPath + "trace", roles: admins, handle: s.refreshed(stock(pprof.Trace))},
	}
}

// stock adapts a library's handler, which writes its own errors.
func stock(h http.HandlerFunc) func(*call) error {
	return func(c *call) error {
		h(c.w, c.r)
		return nil
	}
}
