package meta

import "github.com/quarrytide/tidemark/internal/base"

// Each of these is the version from which a rule holds. A log of an earlier version replays without that rule.
const (
	deliveriesSince        base.Version = 4 // an ended export leaves a record of its delivery
	exportTimesSince       base.Version = 4 // an export records when it was created
	endedPerOwnerSince     base.Version = 4 // the ended exports that are kept are shared among their owners
	stateSumSince          base.Version = 4 // the state has a checksum
	grantsEndSince         base.Version = 4 // a partner's grant ends with its table, and the meta group checks it
	presumedLossSince      base.Version = 4 // a node whose address is taken is marked as only presumed lost
	closingRangesGoSince   base.Version = 4 // a closing table's range that has lost its quorum may be given up
	earlyCreatesSince      base.Version = 4 // a table may be created by a node that has yet to hear that its name is free
	revocationsByNameSince base.Version = 4 // each revocation is recorded with its subject
	evictionsSince         base.Version = 4 // a schedule records its snapshots' evictions
	tableTimesSince        base.Version = 4 // a table records when it was created
	fixedLeasesSince       base.Version = 4 // an outage lengthens no lease, and its length is a [Gap]
)

// These are the same for the rules of version 5. Later ones are declared beside their code.
const (
	lateSumsSince          base.Version = 5 // a copy's SHA-256 may come after its export has ended
	DropsSince             base.Version = 5 // dropped columns are on record, and backups and restores carry them
	pairsShrinkSince       base.Version = 5 // removing the third node of a pair lowers the number of replicas
	lateRequestsSince      base.Version = 5 // a request is refused if what it names has gone or changed since it was sent
	allGrantsEndSince      base.Version = 5 // every key's grant ends with its table, which changes the key's tag
	DroppedGrantsSince     base.Version = 5 // a grant remembers which of its columns were dropped
	hurriedLoadsSince      base.Version = 5 // a load's lease is shortened or ended when one of its nodes fails
	pastSchedulesSince     base.Version = 5 // a deleted schedule is kept, and its snapshots may be named in any time zone
	alteredTablesSince     base.Version = 5 // the result of altering a table has its new definition
	RecordedRefusalsSince  base.Version = 5 // an outcome that changes nothing is recorded only if a duplicate could come to another
	hiddenConditionsSince  base.Version = 5 // a slice's identity keeps the granted conditions apart from those that were asked for
	closingRecoveriesSince base.Version = 5 // a closing table's ranges can be recovered
	restoreDeparturesSince base.Version = 5 // a finished restore clears the [Departure] records of its tables
	settingsOnlyIfNewSince base.Version = 5 // a restore brings settings only to a cluster that is still new as it finishes
	grantsOfCopiesSince    base.Version = 5 // a snapshot records the grant under which each key exported it
	outcomeSweepsSince     base.Version = 5 // a deleted key's outcomes are swept
	largerRowsSince        base.Version = 5 // a row may have the present largest size
)

// recentChangesFormat is the only one that keeps [Catalog.Recent].
const recentChangesFormat base.Version = 5
