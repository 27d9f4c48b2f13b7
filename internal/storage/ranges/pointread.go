package ranges

// Logged reports whether the row will come from the log alone. The point read may then follow the confirmation.
func (g PointRead) Logged() bool { return !g.found }
