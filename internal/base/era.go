package base

// Era counts the recoveries of a key. It is the upper half of a range's generation, so whatever a recovery
// makes supersedes all that the range's old members may have done, seen or unseen.
type Era uint16

const eraBits = 16

// Era returns the era of a range.
func (d Descriptor) Era() Era { return Era(d.Generation >> eraBits) }

// Next returns the era for a recovery of a range that is known to have been in e.
// It passes over one, which ordinary changes may have reached unseen.
func (e Era) Next() Era { return e + 2 }

// Replaces reports whether a recovery, and not only ordinary changes, lies between an earlier era and e.
func (e Era) Replaces(earlier Era) bool { return e >= earlier.Next() }

// FirstGeneration returns the generation with which a recovered range begins.
func (e Era) FirstGeneration() uint32 { return uint32(e) << eraBits }

// Retires reports whether a recovered range has taken the place of another. A Raft group keeps its first key for life, so that names it.
func (d Descriptor) Retires(old Descriptor) bool {
	return old.ID != MetaRange && old.Generation < d.Generation && d.Span.Contains(old.Span.Start)
}
