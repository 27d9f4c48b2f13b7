package meta

// Format is the disk format of the release that proposed a command. A log must replay to the state that it first led to,
// so a rule that changes what a command does applies only from the first command of its format on. Formats before 4 left it zero.
type Format uint8

// CurrentFormat is the format of this release.
const CurrentFormat Format = 4

// upgrade brings the state of an earlier format under the present rules, at the first command that was proposed under those.
func (m *Machine) upgrade(to Format) {
	if to <= m.Format {
		return
	}
	m.Format = to
	m.beginSum()
	m.dropDoubts()
	m.endOrphanedGrants()
}
