package node

import (
	"crypto/tls"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// theftsSince is the version from which nodes report the CPU time that their hosts take.
const theftsSince base.Version = 6

// load gathers what a member says of itself from all of its parts.
func (n *node) load() meta.Load {
	m := n.member.Load()
	load, room := m.keeper.Load(), n.governor.Report()
	load.ReadP99, load.BaselineP99, load.Crowded = room.ReadP99, room.BaselineP99, room.Crowded
	load.ExportRate, load.CacheBytes = n.exports.WireRate(), n.exports.CacheBytes()
	load.Started, load.Replicas = n.started.UnixMicro(), m.host.Kept()
	load.WentBack, load.Stopping = n.inquiry.WentBack(), n.damage.IsStopping()
	load.Version, load.Release, load.Secrets = n.transport.Version(), n.Release, n.secrets
	load.SyncP99, load.CertificateExpires = m.syncs.P99(), n.certificateExpires()
	load.Sync = room.Sync
	if !m.keeper.CoresSaturated() {
		load.Stall = room.Stall
	}
	if load.Version >= theftsSince && load.Stall != 0 {
		load.Stolen = room.Stolen
	}
	if load.Version >= linksSince {
		load.Link = n.nearest.at(n.Clock.Now())
	}
	load.Damaged = n.damage.Damaged() || !m.scrubber.Sound()
	load.Saturated, load.DiskBound = room.Saturated, room.DiskBound || load.DiskBound
	if m.feed != nil { // an export node has no pace, unless it shares its machine
		load.Saturated = load.Saturated || m.keeper.CoresSaturated()
		load.ObserverLag = m.feed.Lag()
	}
	return load
}

// certificateExpires returns when the certificate that clients are now shown expires, in Unix seconds, or zero if there is none.
func (n *node) certificateExpires() int64 {
	if n.TLS == nil || n.TLS.GetCertificate == nil {
		return 0
	}
	cert, err := n.TLS.GetCertificate(new(tls.ClientHelloInfo))
	if err != nil {
		return 0
	}
	return cert.Leaf.NotAfter.Unix()
}
