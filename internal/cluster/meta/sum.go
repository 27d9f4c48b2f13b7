package meta

import "github.com/quarrytide/tidemark/internal/storage/recordsum"

// RecordSum implements [recordsum.Machine].
func (m *Machine) RecordSum() recordsum.Sum { return m.Sum }

// beginSum sums up the records that an earlier format has left. The machine's store keeps the sum from then on.
func (m *Machine) beginSum() { m.Sum = recordsum.Of(m.store, m.Intervals()[0]) }
