package base

// Revision counts the changes that have been made to a table's columns.
type Revision uint16

// ErrColumnsChanged says that a request was read by an earlier revision of its table. It has changed nothing, and its node reads it again.
var ErrColumnsChanged = Errorf(Unavailable, "the table's columns have just changed: send the request again")
