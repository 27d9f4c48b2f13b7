package meta

import "github.com/quarrytide/tidemark/internal/base"

// upgrade brings the state of an earlier format under the present rules, at the first command that was proposed under those.
func (m *Machine) upgrade(to base.Version) {
	from := m.Format
	if to <= from {
		return
	}
	m.Format = to
	m.raiseVersion(to)
	if from < stateSumSince {
		m.beginSum()
	}
	if from < fixedLeasesSince {
		m.dropUncertainty()
	}
	if from < grantsEndSince {
		m.endOrphanedGrants()
	}
	if from < allGrantsEndSince && to >= allGrantsEndSince {
		m.endOutlivedGrants()
	}
	if from < FirstSentSince && to >= FirstSentSince {
		m.Catalog.Recent = nil
		if m.Catalog.Version >= versionLeap { // it has been recovered
			m.noteRecovery()
		}
	}
}

// raiseVersion records that the nodes may take a version. It changes nothing else, since the replica that applies it may not have taken that yet.
func (m *Machine) raiseVersion(to base.Version) Result {
	raised := to > m.Catalog.ClusterVersion
	if raised {
		m.Catalog.ClusterVersion = to
		m.changed()
	}
	return Result{Version: m.Catalog.ClusterVersion, Created: raised}
}
