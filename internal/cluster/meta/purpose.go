package meta

// Purpose says why a node asks the meta leader about an export.
type Purpose uint8

// The purposes.
const (
	ToUse  Purpose = iota // a client wants its bytes, pieces or parts
	ToPoll                // any other request, which does not keep it from being idle
)
