package base

// Version numbers the formats of all that nodes store and send to each other. A cluster has one version, which only rises.
// A node uses nothing that is new in a version until its own folder has that version.
// docs/versions.md says how to add to the formats.
type Version uint8

// IsZero lets an encoding leave a version out.
func (v Version) IsZero() bool { return v == 0 }

// OldestVersion is the first that this release can run at. A folder of an earlier one is raised to it at its start.
const OldestVersion Version = 4

// LatestVersion is the last that this release knows.
const LatestVersion Version = 7

// SecondObserversSince is the version from which a range may have a second observer.
const SecondObserversSince Version = 6
