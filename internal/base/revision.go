package base

// Revision counts the changes that have been made to a table's columns.
type Revision uint16
