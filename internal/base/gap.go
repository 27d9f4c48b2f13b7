package base

// Gap is a stretch of Seqs that a node's log skipped at a start, between Before and After.
// A peer that saw one of them saw a run which that log has forgotten.
type Gap struct {
	Node   NodeID `json:"node"`
	Before uint64 `json:"before"`
	After  uint64 `json:"after"`
}

// Holds reports whether a Seq was skipped.
func (g Gap) Holds(seq uint64) bool { return g.Before < seq && seq < g.After }
