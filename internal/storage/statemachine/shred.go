package statemachine

// Shredder is a [Store] that may keep the former values of overwritten records on its disk.
type Shredder interface {
	// Shred has those of an interval removed soon after the writes so far are saved.
	Shred(in Interval)
}
