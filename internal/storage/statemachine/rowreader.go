package statemachine

// RowReader is a [Machine] that can tell which rows a command will read, so that they can be read ahead.
type RowReader interface {
	// RowsOf returns the keys of their records, in the order of reading. It may be wrong, which costs only time.
	RowsOf(command []byte) []string
}
